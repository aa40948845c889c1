# Z9: a machine that had been replaced and its successor threw each other out of the ledger

Found by a tester of the operator's manual.

**How it showed.** The old machine booted again. Each removed the other's member some 20 times in two minutes, and with one more node down no job was accepted.

**Cause.** A node looked for a twin only at its own address, and the old machine took that name to mean itself. A rejoin removed any member of its name.

**Fix.** Before it removes that member, a node asks the others whether they still receive anything from it. If so it waits, says why, and does not stand aside.

**Limits.** If the successor is down just then, the old machine gets the place, and the successor waits until one is stopped.

**Test.** `test_z9_` in `tests/regressions/ledger/test_forgetful_members.py`.

**Cost.** A rejoin takes six of the ledger's heartbeats longer.

**Second reader.** Ran jobs through all three nodes beside a twin, and all were done at once. After a short restart of the successor, it was the one that waited, as the limits say.
