# S10: a tall map in degrees took nodes far past their memory

Found by an outside reviewer of 0.2.0.

**How it showed.** A census of 1 x 150,000,000 cells took a worker to 3.5 GB, and it stayed there.

**Cause.** `Ground` kept 24 bytes for each row that it had met, for as long as the map was open.

**Fix.** A process keeps 128 MiB of rows for all its maps together. Any others are weighed again, by the same code, into 1.5 MB for each thread.
A limit on one map's height would not have been enough, since a worker keeps many maps open. A cluster also refuses over 134 million rows in degrees, for the time that they take.

**Tests.** `Ground.RowsThatThereIsNoRoomToKeepWeighTheSame`, and `test_s10_` in `tests/regressions`, which now has a fifth of the rows and half the memory, and wants the job done.

**Cost.** Jobs on maps in degrees are slower in a process whose open maps have over 5.6 million rows together. That was not measured.

**Second reader.** A map of 7 million rows in degrees, which is more than are kept, gave the classes of 0.2.0 in about the same time.
