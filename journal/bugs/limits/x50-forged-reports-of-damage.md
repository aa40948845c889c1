# X50: the names on forged reports of damage piled up on a control node

Found beside [J51](../security/j51-false-workers.md), which bounded the sentences of such reports.

**How it showed.** With `worker.json` alone, reports of one damaged object under ever new names took as much memory as those names, and kept it.

**Cause.** The count of an object's failures kept the name of every sender, though it only matters whether there are several.

**Fix.** It keeps two.

**Test.** `test_x50_` in `tests/regressions/nodes/test_leftovers.py`.

**Cost.** None.

**Second reader.** A tester read the change, and found no fault.

**Attacked.** A tester forged 90,000 reports with the longest names and sentences, on up to 5,000 objects. It held: the node grew by 7 MiB, and true damage still failed its job.
