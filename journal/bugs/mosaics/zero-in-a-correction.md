# A correction's undeclared 0 became a class

It was a lead of the independent test of edits.

**How it showed.** `import --from` took a tile whose eastern half was 0, and the map gained the class 0 without a word.

**Cause.** A correction may add one class, and the tile alone was not taken to hold fill.

**Fix.** If the old map neither holds nor names 0, the import asks: `--fill 0` or `--reclass 0=0`.

**Test.** `tests/regressions/mosaics/test_zero_in_a_correction.py`.

**Cost.** None in time, since it is one comparison for each code. A tile that does add the class 0 needs that rule.
