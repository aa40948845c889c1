# W50: a flood without a token still closed other users' new connections

Found by a tester who attacked [the fix of X3](k6-handshakes.md).

**How it showed.** While one address opened 12,000 silent connections a second, every user who took 0.4 s to send a request was cut off. During hellos from 4,000 addresses, users whose address sorts low were all cut off at once.

**Cause.** The table of connections closed the oldest anonymous one of any address. And among addresses with equally many handshakes, the first by name always lost.

**Fix.** The address with the most anonymous connections loses its own oldest, if it has more than eight, since a browser opens six. Otherwise the oldest of all goes, as it now does among equal handshakes.

**Tests.** `test_w50_` in `tests/regressions/security/test_hostile_requests.py`, and `HandshakeQueue.AmongEqualAddressesTheOldestIsLost`.

**Cost.** Behind a proxy, a flood from elsewhere with very many addresses closes the proxy's anonymous connections first, down to eight. [U50](u50-burst-from-a-known-address.md) ended that for a proxy that has shown a token.

**Left.** In the tester's script, all users now get through beside silent connections, with or without hellos from 250 addresses. Beside hellos from 4,000, none did ([J52](j52-flood-from-many-addresses.md)).

**Second reader.** The tester's script gave the same. But idle connections from 500 addresses now closed 21 of a burst of 30 from one address, which 0.2.0 served (U50).
