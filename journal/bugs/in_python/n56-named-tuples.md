# N56: Python ignored the names of a `window` or a `bbox`

Found by a tester who looked for siblings of [I9](../in_r/i9-named-bbox.md).

**How it showed.** A named tuple with the fields `row, col, rows, cols` gave the transposed window, and a set gave a window in no particular order.

**Cause.** Anything iterable was sent as a list.

**Fix.** A named tuple is read by its names. Unknown names and sets are refused.

**Tests.** `test_n56_*`.

**Cost.** None.

**Attacked.** A tester tried rows of pandas, mappings and other names. Each was read rightly or refused. Names such as `x_min`, which used to work by their order, are refused.
