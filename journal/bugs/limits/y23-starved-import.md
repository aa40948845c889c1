# Y23: one user's idle sandbox starved another's import

Found by a tester who attacked [the fix of S21](../security/s21-libraries-in-the-node.md), which had caused it.

**How it showed.** On a worker of one core, an import with large blocks stayed at 1% for as long as another such import ran.

**Cause.** Idle sandboxes counted against the node's memory, and the oldest large one was always spared.

**Fix.** An idle sandbox gives way to any task or active sandbox. Active large ones take turns call by call (`sandbox/memory_turn.h`), and a task waits up to 20 s for its turn before it is handed back.

**Test.** `test_y23_` in `tests/regressions`, and `Sandbox.AnIdleOneGivesWayToTasks`.

**Cost.** Two such imports on a small worker start their sandboxes again at each turn.

**Second reader.** Five imports with large blocks, by five users, shared a worker of two cores, and one was cancelled. The other four had the digest of `run`. Found that a read which hangs keeps its sandbox's memory ([X20](x20-hung-sandbox.md)).
