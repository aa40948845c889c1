# A result's last digit depended on the version of Boost

**Found by** building for other platforms. Some means and deviations differed in their last digit.

**Cause.** The exact sums are integers of up to 512 bits, and Boost turned them into doubles. Version 1.74 rounded 0.94% of wide integers wrongly, and 1.91 none.

**Fix.** `nearest_double` in `src/metrics/exact.cpp` takes the top 64 bits, sets the last of them if any lower bit is set, and lets the processor round.
Requiring a newer Boost would have shut out Debian 12.

**What 0.4.0 stored.** A result is stored as its text and its files, which are never computed again or compared with a new run. Digests cover only integers.
Remembered answers end with their process. So nothing is refused, but a job that is run again may differ from its stored result in a last digit.

**Test.** `WideSum.BecomesTheNearestDouble` compares 300,000 sums, two thirds of them at or beside a tie, with what `strtod` makes of their digits.
