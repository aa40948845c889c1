# J61: a flood from very many addresses closes a user's first connection from a new one (open)

What [the fix of J52](bug-j52-flood-from-many-addresses.md) left. It breaks promise SEC1.

**How it shows.** A user connects from an address at which the node has seen no token. Before the request is sent, 800 other addresses connect to a node with few file descriptors. The user's connection is closed.
While strangers keep the table full, such an address also loses all but about eight of the connections that it opens together, which 0.2.0 served ([U50](bug-u50-burst-from-a-known-address.md)).

**Cause.** The token comes after the connection and its handshake, so until then the user looks like any address of the flood. The table of anonymous connections has a limit, and some must go.

**What failed.** Dropping the oldest made the loss even, and remembering addresses spares only those that were seen before. A fix needs a proof that comes earlier than the token, and so a new protocol. We did not try that.

**Test.** `test_j61_` in `tests/regressions/test_hostile_requests.py`.
