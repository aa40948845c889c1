# W13: threads of the API that hang were not replaced

Found while mending [W5](w5-hung-step.md).

**How it shows.** A result is a pipe, and its user asks for it 30 times. After the file is put back, that node answers none of that user's downloads.

**Cause.** The API has its own pools of threads, which no `HangWatch` sees.

**Fix.** Whenever such a pool is given work, it replaces the threads that have been silent for 15 s inside a call to the store. They count toward the node's renewal.
Only that time counts (`net/store_call.h`), or a client that reads slowly could gain threads, or make the node start anew.

**Cost.** A request that waits behind hung ones goes on only once another comes.

**Left.** A hung call still stopped that node's collector ([D5](d5-hung-calls.md), since mended).

**Test.** `test_w13_` in `tests/regressions/jobs/test_hangs.py`.

**Second reader.** After 70 hung downloads of a result, a table, labels or regions, the node answered within 7 s of the repair. Two hung submissions with regions blocked that user's later ones (P25).
