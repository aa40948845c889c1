# W5: one read that hung in a lead's step stopped its whole worker

Found by an outside reviewer of 0.2.0.

**How it showed.** A manifest was a pipe for one second. From 15 s later, no job of any user ran, and none said why.

**Cause.** A worker refused all work while any step of a lead was over 15 s old, even if that lead was gone.

**Fix.** All work that may read the store goes through `HangWatch` (`base/hang_watch.h`). A thread that gives no sign of life for 15 s is replaced, and the worker goes on
taking tasks. A task that hangs is begun again after 30 s, and then [every 45 s](p27-mended-hang.md), since there may be no other worker. A node that has lost too many threads executes
itself anew (`node/renewal.h`). The same now holds for the loader, for a referral's look into the cache, and for the gates of a control node, each of which lost a place for good.

**Tests.** `test_w5_` in `tests/regressions/jobs/test_hangs.py`; `tests/cluster/test_lost_threads.py`; scripts in `worker.txt`, `referral.txt` and `shard_loader.txt`; the simulator's `hang_a_read`.
The script `AWorkerWhoseStepHangsSaysSoAndTakesNoMoreTasks` asserted the bug, and now asserts that the next task runs.

**What failed.** A tester of this fix found three holes. J1: a download showed life only at its end, so on a slow store a worker began ever more of them, and none ended. Each 8 KiB over HTTP, and each 256 KiB of a stored file, is now a sign (`test_j1_`).
 J2: a node started anew if any thread was lost while the *process* held much memory. One hung file that only the loader read then ended a healthy long leaf every
minute, for ever. It now goes by what the lost threads hold. J3: a thread whose read had returned stayed lost until its task ended. It now counts again, and takes its turn back.
`test_j2_` in `tests/regressions/nodes/test_renewals.py` and `HangWatchTest` show them.

A renewal also left zombies ([W20](../nodes/w20-zombies.md)).

**Cost.** A worker whose every read hangs goes on taking tasks, though it asks for a backup of each at once. A renewal hands back all that the node holds.

**Left.** The threads of the API and of the collector were not replaced ([W13](w13-hung-downloads.md) and [D5](d5-hung-calls.md), since mended).

**Second reader.** A control node that had lost over 256 threads renewed itself and ran the next jobs at once. Found that a file which only the loader reads can renew a worker every minute (J2), and that a thread whose read has returned stays lost (J3).
