# Why FRAGSTATS counts fewer cores

On the Augusta map, FRAGSTATS finds 5,609 disjunct cores. We, landscapemetrics and pylandstats find 5,714. FRAGSTATS's table behaves as if its scan
for cores lost its place, and skipped 105 of them. We keep our count.

The two tables differ in 92 of 17,141 patches. In each, FRAGSTATS has both fewer cores and less core area, so it drops whole cores and does not join them.
In the small patches that we drew, the missing core always shared a row with another.

That suggested a flood fill which shares its row and column with the scan that calls it. So we tried this rule:

1. Scan a patch's cells row by row, until a core cell that has not been counted.
2. Fill that core with a stack. Push the neighbours to the north, east, south and west, and then the four corners, clockwise.
3. Go on scanning **from the last cell that was taken from the stack**, and not from where the scan stopped.

A core that lies wholly between those two cells is never met. The rule gives FRAGSTATS's `CORE` and `NCORE` for all 17,141 patches. A queue in place of
the stack does not, nor do most other orders of the neighbours. We have not seen FRAGSTATS's source, so this is an inference from its table.

`tests/cli/test_fragstats_cores.py` has the rule. It also shows that the same scan, if it keeps its place, gives our numbers.
