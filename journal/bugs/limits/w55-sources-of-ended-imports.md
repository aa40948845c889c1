# W55: imports that had ended kept 100 MiB each in a worker

Found by a tester of jobs and workers. Version 0.2.0 had it too.

**How it showed.** Sixteen uploads of 400 kB, each one strip of 102 million columns, left an idle worker of one core with 1.5 GB.

**Cause.** A worker keeps its last 16 sources open, and weighs each only as it is opened. The temporary copy of a one-strip file (`Spool`) later grew its compressor's buffer to a whole row.

**Fix.** `Spool` compresses in pieces of 1 MiB, and stops decoding once its task is called off. A source that is idle is also closed ([W56](w56-temporary-copies.md)).
The tester's worker now ends at 26 MiB.

**Test.** `test_w55_` in `tests/regressions/nodes/test_leftovers.py`.

**Cost.** None that was seen.

**Second reader.** In the tester's script the worker stayed under 130 MiB. One-strip maps with rows of up to 3 million cells gave 0.2.0's digests, alone and on a cluster.
