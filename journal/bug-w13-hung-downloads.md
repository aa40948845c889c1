# W13: threads of the API that hang are not replaced (open)

Found while mending [W5](bug-w5-hung-step.md).

**How it shows.** A result is a pipe, and its user asks for it 30 times. After the file is put back, that node answers none of that user's downloads.

**Cause.** The API has its own pools of threads, which no `HangWatch` sees. By reading, a hung call stops a node's collector likewise.

**Not mended.** A download that waits for a slow client gives no signs of life either, so watching these threads as they are would let any user gain threads, or make the node start anew.
Only time inside a call to the store may count.

**Test.** `test_w13_` in `tests/regressions/test_hangs.py`, which is expected to fail.
