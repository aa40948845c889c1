# W107: Changing a class rewrote the rules for other years' classes

**Found by** the independent test of the page.

**How it showed.** Leaving out water in 2020 also left out the wetland that only 1985 has. A join made in 2020 vanished at the next change in 1985.

**Cause.** Each change rebuilt all rules from the classes of the year in sight. That also turned background into no-data, and the legend's editor dropped other years' names in the same way.

**Fix.** `form/regroup.ts` edits the rules themselves, and never sees the map. A range is split round the class that moves. When a class is left out of groups, `*` becomes the ranges between the other rules.

**Other ways.** Using the classes of all years would fail again for a year that is imported after a link was made.

**Test.** The tests named W107 in `web/tests/years.spec.ts`.

**Cost.** None.
