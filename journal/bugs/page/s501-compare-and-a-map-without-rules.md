# S501: Compare paired a merged class with that of a map without rules

Found by the author of the fix of S422, by reading.

**How it showed.** One file was imported with `20=10` and without rules. Compare set the two classes 10 side by side, and showed class 20 as lost.

**Cause.** `unlikeClasses` asked the cluster only if both maps had rules, and did not say which classes they hold.

**Fix.** It asks whenever the rules differ, and sends the classes. For a map that is gone, it sends those that were counted.
If a job's groups hide them, it sends none, and `/v1/unlike-classes` takes a map without rules to hold every code that the other's rules name.

**Cost.** In that last case, classes may stay unpaired although the map had no such code.

**Test.** "S501" in `web/tests/compare.spec.ts`, before and after the map is deleted.
