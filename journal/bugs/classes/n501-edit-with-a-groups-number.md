# N501: an edit with a group's number went into another group

Found by the independent test of plain use.

**How it showed.** Under `--group forest=10 --group other=*`, a planting of class 1 took 6,112 ha from the forest of São Tomé, with no warning. `rank --to-class 1` refuses the same polygon. 7bab56d9 counts both.

**Cause.** Edits are in the codes of the map, so 1 is a new code, which `*` takes. Only `check_code_to_rank` asked whether the number of a group was meant.

**Fix.** One check now serves both, on this machine and on a cluster. It refuses a group's number that the map does not hold, that no rule names, and that would end in another group or in no-data.
Taking the number for the group was rejected: on a map that holds a class 1, the same file would mean something else.

**Cost.** Such an edit is refused even if a new code was meant, or a rare class that a file's sample lacks. Naming it in a group settles that.

**Test.** `test_n501_` in `tests/regressions/clients/test_plain_use.py`.
