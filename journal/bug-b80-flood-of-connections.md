# B80: a flood of new connections slows users at known addresses (open)

Found in [the fifth check of the promises](promise-check-5.md). It breaks promise SEC1, and costs only time.

**How it shows.** Two processes without a token open 6,000 to 7,000 connections a second to one node, and send a ClientHello on each. One address does as well as a thousand.
A user at another, known address then waits 0.7 to 0.9 s for a request on a new connection, and 35 to 40 ms on an open one. With the flood aimed at another port, that is 11 to 30 ms and 2 to 7 ms.
Every request was answered. The machine's load was about 180, and a quiet one was not tried.

**Cause.** The kernel's queue of new connections stays full, as its count of overflows shows, and it knows no users. So the turns that [K6](bug-k6-handshakes.md) and [J52](bug-j52-flood-from-many-addresses.md) gave to handshakes come too late.
From reading `api/http_server.cpp`, the one thread makes a TLS stream for each connection and closes another, more slowly than the flood arrives. That was not profiled.

**No fix was tried,** for lack of time. Closing strangers' surplus connections before they get a TLS stream might raise the rate that a node can bear. A fast enough flood would still fill the queue.

**Test.** `test_b80_` in `tests/regressions/test_connection_flood.py`. Like H8's it compares waits, so it runs only with `QUIET_MACHINE=1`.
