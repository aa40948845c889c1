# P26: a control node whose writes of results hung kept its jobs ever longer

Found by a tester of the fixes for hangs. That of [K7](k7-hang-on-control-nodes.md) had probably caused it.

**How it showed.** One node's writes below `results/` got no answer. After 130 s its oldest job had waited for 104 s, with no reason in its status. Version 0.2.0 never passed 18 s.

**Cause.** Calls of attempts that had been taken over still waited at the gate, and each then held a place for 15 s. The live attempts waited behind them, which counts as a queue and not as a hang.

**Fix.** The call of an attempt that has been dropped is not made. And a node offers its queue for a minute after any job was stuck while the store answered ([J20](j20-queue-behind-stuck-jobs.md)).

**What failed.** The first alone still left a job for 74 s: the node seemed fit again as soon as its stuck jobs had been taken, and so kept its queue.

**Test.** `test_p26_` in `tests/regressions/jobs/test_hung_results.py`.

**Cost.** None. A live attempt may still wait 15 s for calls that had begun, so such a node keeps a job for about half a minute.
