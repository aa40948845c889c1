# S411: `tokens revoke` and `trash purge` sent nothing while the store's folder was away

Found by the independent test of the ledger's fixes.

**How it showed.** After the fix of [R401](r401-withdrawals-without-the-folder.md), a revocation by plain HTTP took effect without the folder. The command failed, and the token went on reading.

**Cause.** To find a node that answers, the client first asked for `/readyz`, which is 503 without the folder.

**Fix.** That question is gone. Both commands have just read a list, so they know such a node.

**Cost.** None: it is one request fewer.

**Test.** `test_s411_` in `tests/regressions/store/test_missing_folder.py`.
