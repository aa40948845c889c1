# N60: Python refused named tuples that used to work

Found by a tester of [N56](n56-named-tuples.md), whose fix caused it.

**How it showed.** A `bbox` with the fields `x_min, y_min, x_max, y_max`, or a `window` with `x, y, width, height`, was refused.

**Cause.** Few names were known.

**Fix.** Underscores do not count, and the usual spellings are known. Other names are still refused, since nothing tells their order.

**Tests.** `test_n60_*`.

**Cost.** None.

**Attacked.** A tester tried nine sets of names for a `bbox`, in several orders. It held.
