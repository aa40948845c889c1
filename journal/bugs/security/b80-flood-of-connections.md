# B80: a flood of new connections slows users at known addresses

Found in [the fifth check of the promises](../../checks/promise-check-5.md). It breaks promise SEC1, and costs only time.

**How it shows.** Two processes without a token open 6,000 to 7,000 connections a second to one node, and send a ClientHello on each. One address does as well as a thousand.
A user at another, known address then waits 0.7 to 0.9 s for a request on a new connection, and 35 to 40 ms on an open one. With the flood aimed at another port, that is 11 to 30 ms and 2 to 7 ms.
Every request was answered. The machine's load was about 180, and a quiet one was not tried.

**Cause.** The kernel's queue of new connections stays full, as its count of overflows shows, and it knows no users. So the turns that [K6](k6-handshakes.md) and [J52](j52-flood-from-many-addresses.md) gave to handshakes come too late.
From reading `api/http_server.cpp`, the one thread makes a TLS stream for each connection and closes another, more slowly than the flood arrives. A profile later confirmed that.

**The fix** has two parts.

1. The port has a second listening socket, with a queue of its own. A filter has the kernel send known addresses there, however fast the flood is.
2. A stranger's connection gets its TLS stream only in its address's turn. A flood's surplus is closed before that, so the first queue empties too.

These are the waits for a request on a new connection, with the node and the flood on the same four cores of a busy machine. Beside a flood of another port, it is 11 to 22 ms.

| | Runs | A known address, median | A new address |
|---|--:|--:|--:|
| Before | 3 | 510 to 630 ms | 0.5 to 1.5 s |
| With part 1 | 3 | 100 to 130 ms | 0.5 to 2.9 s |
| With both | 3 | 43 to 45 ms | 50 to 110 ms |

**What is left.** The flood still gets one handshake in each round of the thread, as a user would.

**Cost.** One more turn for a stranger's connection. A process of the node's own user could now share the port, if it asks to.

**Tests.** `tests/regressions/security/test_connection_flood.py`. One fills the kernel's queue of a frozen node. `test_b80_` compares waits, so it runs only with `QUIET_MACHINE=1`.
