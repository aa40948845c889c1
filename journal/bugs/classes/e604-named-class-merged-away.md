# E604: a named class that an import had merged away had a trend down to 0

**Found by** the independent test of the last fixes.

**How it showed.** WorldCover was imported with its legend, once as it is and once with `--reclass 30=10`. Grassland fell from 1.84% to 0 on the same land.

**Cause.** A name settled an unlike code unless some layer held it unnamed. The layer that had lost the code could not object.

**Fix.** Names settle it only if every layer has it by name. Otherwise Python and R refuse the trend, and the page's trend and Compare leave a gap.

**Cost.** If the imports' rules conflict, a named class that one year merely lacks needs a rule such as `--reclass 30=30`. One legend for all years does for it only in Python and R, and only if that year's map has no rules. A result does not tell a job's legend from a saved one.

**Tests.** `tests/regressions/classes/test_trends_of_absent_classes.py`, and "E604" in `web/tests/compare.spec.ts`.
