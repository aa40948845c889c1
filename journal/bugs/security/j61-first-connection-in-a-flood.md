# J61: a flood from very many addresses closes a user's first connection from a new one (open)

What [the fix of J52](j52-flood-from-many-addresses.md) left. It breaks promise SEC1.

**How it shows.** A user connects from an address at which the node has seen no token. Before the request is sent, 800 other addresses connect to a node with few file descriptors. The user's connection is closed.
A request that has arrived whole before them is answered. A burst from such an address was a bug of its own ([J72](j72-burst-from-a-new-address.md)).

**Cause.** The token comes after the connection and its handshake, so until then the user looks like any address of the flood. The table of anonymous connections has a limit, and some must go.

**What failed.** Dropping the oldest made the loss even, and remembering addresses spares only those that were seen before. We also had the kernel hold back connections until their first byte (`TCP_DEFER_ACCEPT`).
That saved a user who had sent nothing yet. But a flood that sent one byte each still closed a user who had sent half a request, and a TLS handshake is such a half. We did not keep it.

**Why no fix is possible.** A flood can send exactly what the user has sent so far, from addresses that are just as new. No rule can then tell them apart, and a table of any size can be filled.
Only a secret in the first packet would do, and browsers send none.

The two means that mended [B80](b80-flood-of-connections.md) do not reach it. The kernel's filter needs a known address, and a connection without a TLS stream still takes a file descriptor.

We also closed a stranger at random in place of the oldest. The user then got through in 2 runs of 6, but J72's burst lost a connection in 5 of 6. We undid it.

**Cost.** None, since no change was kept.

**Test.** `test_j61_` in `tests/regressions/security/test_hostile_requests.py`.

**Second reader.** The argument holds. Accepting no connection until an older one has had its time would only make the user wait behind the flood, which breaks SEC1 too.
