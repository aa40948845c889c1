# W110: A total loss was a gap in the page's trend

**Found by** the independent test of the page.

**How it showed.** A wetland that was gone in 2020 ended its line at 2000, and had no row in the CSV.

**Cause.** Only a result with regions says what an absent class has.

**Fix.** The catalogue of metrics says which are amounts (`is_amount`). `result/absent_classes.ts` gives those 0 in any landscape that has data, for the trend, Before and after, and Compare.
A code that two years name differently is now two lines, with a notice.

**Other ways.** Putting `absent_class` into every result would lengthen each answer, and do nothing for stored ones.

**Test.** The tests named W110 in `web/tests/years.spec.ts` and `compare.spec.ts`.

**Cost.** One more member in `GET /v1/metrics`.
