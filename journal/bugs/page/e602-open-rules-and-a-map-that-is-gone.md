# E602: Compare paired a class that an open end had merged, once the other map was gone

**Found by** the independent test of the last fixes. It was left of [S501](s501-compare-and-a-map-without-rules.md).

**How it showed.** One map had no rules, and another `30..=30`. After the first was deleted, a group of 30 was paired, with 2,500 and 5,000 ha of the same land.

**Cause.** The deleted map was taken to hold only the values that the rules name, and these rules leave those alone.

**Fix.** It may also have held the values beside them.

**Cost.** A few more classes stay unpaired once a map is gone.

**Test.** "E602" in `web/tests/compare.spec.ts`.
