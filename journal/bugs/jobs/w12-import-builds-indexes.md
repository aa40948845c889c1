# W12: with a shared cache, an import waited for its indexes

Suspected by an outside reviewer of 0.2.0.

**How it showed.** Under `cluster up`, an import took longer than it did without a cache. Promise 21 says that it does not wait for indexes.

**Cause.** With a shared cache, `store_pack` built each fold while it had the cells.

**Fix.** No import on a cluster builds an index. Idle workers build them afterwards, as they do with caches of their own.

**Test.** `test_w12_` in `tests/regressions/jobs/test_hangs.py` looks into the cache as the manifest is written. Its first form compared processor times of under 0.1 s, and failed by chance. A test in `tests/cluster/test_caches.py` had asserted the bug, and now waits for the indexes.

**Cost.** A job that follows its import at once on a local cluster may have to label the cells. Each pack is read once more.

**Second reader.** Killed the worker just after each of five imports. The jobs that followed had the digest of `run`.
