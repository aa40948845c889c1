# H201: on a folder whose syncs took over 2 s, no change was ever confirmed

Found by the independent test of the promises.

**How it showed.** With the store on a disk whose flushes took a second, each submission got 503 and no job ended, for as long as that lasted.

**Cause.** Each node tidies the witness's folder every second, and took every draft there for the remains of an interrupted put. So a mark's draft was removed before its sync ended, and the put began again, to the same end.

**Fix.** A draft goes only once a node has seen it for 15 minutes. Making empty objects without a draft would also do, but would change how every stamp and notice is written.

**Test.** `test_h201_` in `tests/regressions/store/test_slow_folders.py`, and `WitnessTest.TidyingLosesNoMark`.

**Cost.** What a killed node left stays 15 minutes longer.
