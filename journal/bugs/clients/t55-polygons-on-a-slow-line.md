# T55: the command line could not send polygons over a slow line

Found by a tester of the clients.

**How it showed.** 6 MB at 1 Mbit/s ended with "check that it can be reached". L12 was the same in Python.

**Cause.** The limit on a request's time assumed 1 MB/s.

**Fix.** For a body of over 64 KiB, that limit starts again whenever the other side has acknowledged more of it.

**Tests.** `test_t55_*`.

**Cost.** Such a request may be given up as much as a second later than before.

**Attacked.** A tester tried nodes that read nothing, answer nothing or drip their answer. The next node was asked within a second of when it was before.
