# D5: one call to the store that hung stopped a part of a node for good

Found by a tester of the fixes.

**How it showed.** After a restore, one read of `held` hung. That node then refused to restore anything from the trash.

**Cause.** The review of the trash runs one step at a time, and never gave one up. So did the collector, the measuring of results, the threads that write and read the marks, the one that looks after etcd,
and the watch of the store's identity on every node.

**Fix.** All of them give up a call after 15 s without a sign of life. Those on the loop use `HangWatch::offload_or_give_up`, and the threads use `store/deadlines.h`.

**Tests.** The three `test_d5_` in `tests/regressions/ledger/test_cut_off_repairs.py`.

**Cost.** Each call for the marks or the identity is handed to another thread. A call that hangs keeps that thread.

**Second reader.** Found O23: a listing of a folder that was slow but steady was given up in every round, so nothing was collected.

**What failed.** A folder's listing showed no life, so one that took over 15 s was given up in every round (O23, found by a tester of the fixes). Now each entry is a sign. The test is `FolderStore.ALongListingIsNotTakenToHang`.

**Attacked (O23).** A tester slowed the listing of 16,000 folders to over 20 s, with `strace`. It held: a purged map went after 27 s.
