# N501: an edit with a group's number went into another group

Found by the independent test of plain use.

**How it showed.** Under `--group forest=10 --group other=*`, a planting of class 1 took 6,112 ha from the forest of São Tomé, with no warning. `rank --to-class 1` refuses the same polygon. 7bab56d9 counts both.

**Cause.** Edits are in the codes of the map, so 1 is a new code, which `*` takes. Only `check_code_to_rank` asks whether the number of a group was meant.

**Fix.** None was tried, so there is no cost yet.

**Test.** `test_n501_` in `tests/regressions/test_plain_use.py`.
