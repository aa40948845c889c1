# W56: a small upload could fill a worker's TMPDIR, and the file stayed

Found by a tester of jobs and workers.

**How it showed.** A GeoTIFF of 700 kB in one strip put 1.2 GB into `TMPDIR`, though its owner's quota was 1 MiB. The file stayed after the import had ended, as did that of any good one-strip map.

**Cause.** A file that can only be decoded from the top is copied as far as it is read (`Spool`), with no ceiling. The copy was closed only when 16 later sources had pushed it out.

**Fix.** On a worker, the copy may take 64 MiB and 16 times the room that its owner has for the map. Beyond 16 MiB it also stops before its disk has less free than half of
what a cache leaves there, so a cache gives way first. A worker closes an import's source once no task has used it for 10 s.

**Tests.** The three `test_w56_` in `tests/regressions/nodes/test_leftovers.py`.

**Cost.** A one-strip file past either limit is refused, with the advice to export it in tiles or import it with the command line, which has neither limit.
The copies of three real maps took 1.6 to 1.8 times their packs, and those of one enlarged 10 and 30 times took 6 to 7 times.
A worker whose next task of the import comes after more than 10 s decodes the file from the top again. Each worker has one more thread, which wakes every 2 s.

**Second reader.** The tester's script left no file. An import whose copies were closed half-way, while the control node was frozen, gave the right digest.
