# D1: the command line could not submit on a store that takes 0.8 s a call

Found by a tester of the fixes.

**How it showed.** It gave up after 13 s, though the job had been entered. The proof of the store (H1) caused this.

**Cause.** A change now waits for several calls to the store, and the client took that silence for frozen nodes.

**Fix.** When no node has answered a change in time, but one answers `/healthz`, the next round gets 30 s.

**What failed.** At first only one node was asked, which might be the dead one, and for `/readyz`, which is slow on such a store too (Y1). `test_y1_...` shows that.

**Tests.** `test_d1_...` in `tests/regressions/store/test_slow_proofs.py`.

**Cost.** A node that freezes just then is waited for that long.

**Second reader.** With one control node of three dead, `submit` still gave up after about 10 s, where 0.2.0 succeeds (Y1). Only one node is asked for `/readyz`, and that answer can wait for the store too.

Another reader: Y1 held: five commands succeeded on a slow store while the first node was dead, and while it was frozen.
