# X20: a read that hung under a large sandbox kept a worker's memory

Found by a tester who attacked [the fix of Y23](y23-starved-import.md).

**How it showed.** A worker of one core imported an upload with 94 interleaved bands in tiles of 2,048 cells. One piece was a pipe for 3 s, and the job was cancelled. A small import of the same kind then got no room.

**Cause.** A thread that hangs in a read for its sandbox no longer watches it. So no cancel ended that sandbox, its bytes went on counting, and the call kept any `MemoryTurn`.

**Fix.** Another thread stands in during each such read (`sandbox/stand_in.h`). It ends the sandbox if the work is called off, which a worker also does to a task that it begins again.
After 15 s of silence a large sandbox gives up its turn, and gives way to others as an idle one does. A call that found the node full now waits for room, where it used up its tries at once.

**Rejected.** Letting the worker start anew would have cost all its other work, and a minute.

**Tests.** `test_x20_` in `tests/regressions/jobs/test_hung_sandboxes.py`, and the two tests of `Sandbox` whose read hangs.
The first passed as it was, but its wait of 28 s depended on the machine's speed. It now waits longer, and wants the worker not to have started anew.

**Cost.** One more thread while an import reads. Beside a job whose reads go on hanging, another large import on a small worker may wait 15 s for each of its turns.

**Attacked.** A tester let a read hang for 20 s and then return, beside another large import. Both maps were whole, and no sandbox was left.

**Checked.** A second reader saw the changed test fail without the fix after all of its 200 s. It is as strict about the bug, but no longer shows that room comes within 28 s.
