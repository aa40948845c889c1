# A111: 24 reads of one job's request killed a control node

Found by the independent test of access and heavy requests.

**How it showed.** Each `GET /v1/jobs/ID/request` of a job with 14 million vertices of barriers took 0.4 GB, for an answer of 125 bytes.

**Cause.** The node read the whole stored request and copied it, only to drop the shapes. It reserved nothing. A job's driver and `store check` read it in the same way.

**Fix.** All three read it in pieces of 4 MiB, which pass through the checksum, and keep only the opening. The route reserves those pieces, and the parsed options.
Storing the options apart would spare the reading too. But it changes a format, and would not help the requests that are stored already.

**What our first test missed.** It passed on the old program too, as the node's start had set a higher peak. With the peak reset it failed on the new one:
a folder store read the whole file for any range of over 1 MiB. It now reads only the range.

**Cost.** A request of 200 MB takes 50 reads in turn, in place of one.

**Test.** `test_a111_` in `tests/regressions/limits/test_memory_of_shapes.py`.
