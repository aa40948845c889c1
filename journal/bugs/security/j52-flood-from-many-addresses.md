# J52: a flood from very many addresses closed users' new connections

Found by a tester, as a part of [W50](w50-silent-connections.md).

**How it showed.** During 3,000 hellos a second from 4,000 addresses, 20 of 20 users' new connections were closed. Open connections were not harmed. With 0.2.0 they timed out.

**Cause.** Addresses take turns, and each of the flood's then looked like a user's.

**What failed.** Dropping the oldest handshake, and no longer that of the lowest address, only made the loss even.

**Fix.** A node remembers the last eight addresses at which each user showed a token. Their handshakes have a queue of their own, and their new connections are closed last.

**Tests.** `test_j52_`, and the second case of `test_w50_`, in `tests/regressions/security/test_hostile_requests.py`.

In the tester's script, where one user asks from 20 addresses, eight of them now get through.

**Cost.** During two floods, an open connection waits for two handshakes in each round, where it waited for one.

**Left.** Nothing can tell the first connection from a new address from such a flood, since the token comes after the handshake. A node that restarts forgets the addresses. That is [J61](j61-first-connection-in-a-flood.md).

**Second reader.** Eight of one user's 20 addresses got through. A known address that opened 30 connections at once kept only nine ([U50](u50-burst-from-a-known-address.md), since mended).
