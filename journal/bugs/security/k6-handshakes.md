# K6: TLS handshakes without a token slowed every user

Found by an outside reviewer of 0.2.0.

**How it showed.** While one process replayed a ClientHello, a request on an open connection took 700 ms in place of 3.

**Cause.** The server's one thread did every handshake that was ready before it came round to anything else.

**Fix.** During a handshake, OpenSSL gets the bytes that have arrived only in the connection's turn (`api/handshake_queue.h`). All handshakes share one step in each round of the thread,
and their addresses take turns for it. Waiting for a turn only before the first byte would not do, since a client chooses when the rest comes.

**Tests.** `test_k6_` in `tests/regressions`. It replaces one that timed a flood: it judges the order of the answers, for a new connection too.

**A hole in it (X3),** found by a tester who attacked the fix: a flood from 250 addresses now filled the table of connections, which closed every newcomer before its turns came.
So only 2,048 handshakes may wait, and the address with the most loses its oldest. `HandshakeQueue.AFloodLosesItsOwnOldestAndANewcomerGetsItsTurn` shows that.

**Cost.** During a flood a request waits for a few handshakes. A new connection from the flood's own address, as behind a proxy, still waits behind it.

**Second reader.** Flooded a node with whole, cut and reset handshakes, and it did not crash. With one address, a new connection took 38 ms. With 250, every new
connection was closed unanswered, where 0.2.0 took 9 s (X3).
