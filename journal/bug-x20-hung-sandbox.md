# X20: a read that hangs under a large sandbox keeps a worker's memory (open)

Found by a tester who attacked [the fix of Y23](bug-y23-starved-import.md).

**How it showed.** A worker of one core imported an upload with 94 interleaved bands in tiles of 2,048 cells. One piece was a pipe for 3 s, and the job was cancelled. A small import of the same kind then got no room.
With 70 bands, a hang of 3 s was overcome. After one of 24 s, the import itself still stood at 6% when the repair was 100 s old.

**Cause**, by reading. A thread that hangs in a read for its sandbox no longer watches it. So the sandbox's bytes go on counting, and the call keeps any `MemoryTurn`.
The worker does not start anew, since `bytes_of_lost_threads` leaves sandboxes out, and all together stay below its other limit.

**Fix.** None was tried, as it was found at the round's end. Counting the sandbox, and its turn, in what the lost thread holds would make the worker start anew.

**Test.** `test_x20_` in `tests/regressions/test_hung_sandboxes.py`. It waits 28 s, so a fix that renews the worker needs a longer wait. Version 0.2.0 fails it too.
