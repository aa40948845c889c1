# R401: a revoked token went on working while the store's folder was away

The independent review of the promises found that two pages disagree ([X2](../../contradicting-promises.md)). We then tried the stronger wording.

**How it showed.** With the folder unmounted on every node, a revocation got 503, and the token went on reading. Cancels and purges met the same refusal.
The manual says that all three take effect in spite of their 503 (P104), and in a bucket's outage they did.

**Cause.** `LedgerWhileFit` lets a node without its folder read the ledger, but not write to it. Before [P72](../store/p72-reads-without-the-folder.md) it could not read either, so the token was of no use meanwhile.

**Fix.** A transaction says whether it `only_withdraws`, and such a one passes while the folder is merely away. A folder that holds another store, or a copy, still cuts off all.

**Also weighed.** Letting every user's change pass, and leaving the rest to the proof, as for a bucket. A node that had just lost its mount would then record jobs that it cannot run.

**Cost.** One test of a flag for each transaction. No format changes.

**Test.** `test_r401_` in `tests/regressions/store/test_missing_folder.py`. It fails on 1540d812.
