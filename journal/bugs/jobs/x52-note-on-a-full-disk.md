# X52: on a full disk, a job could have its workers killed for ever

Suspected by a tester of jobs and workers.

**How it showed.** A worker that was over its memory budget could not write the note by which its next life reports the job. So no such death was counted.

**Cause.** The note's file was emptied and written again, which needs a free block.

**Fix.** The file gets 32 KiB when the node starts, and is overwritten in place. A control node's note of a clean stop is the same file.

**Test.** `test_x52_` in `tests/regressions/jobs/test_workers_disks.py`.

**Cost.** The note is now followed by a line break and zeros; that of 0.2.0 is still read. A node whose disk was full at its very first start has no such room, and a file system that copies on write does not keep it.

**Second reader.** A tester read the change and all readers of the note, and found no fault.

**Attacked.** A tester began with an empty note, one of zeros and 63 kB of rubbish, and filled the disk. It held: eight innocent kills did not fail the job, and kills over the budget did.
