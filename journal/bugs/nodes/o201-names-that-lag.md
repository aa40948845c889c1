# O201: a host's name led to another control node

Found by the independent test of the operator's tools, with [O202](o202-cached-addresses.md) and [O205](o205-slow-name-server.md).

**How it showed.** Pods restart, one gets the address that another had, and the names follow 5 s later. That other node said "already runs" for as long as we watched. Once in four tries, no quorum came back.

**Cause.** All control nodes share a certificate, and nothing checked who had answered. libcurl keeps a connection by the host's name, so a busy one never followed the name.
Reading on, we found two more effects. The witness took one member's position for two, and so counted a copy that did not exist. And a NATS connection to the wrong lane's server lasted for good.

**Fix.**

- A thread closes its connections when a name has lost an address (`net/address_book.h`).
- A member's status counts only if its id has the expected name or peer URL. That costs one request for each new id. Hosts that are given as addresses are not checked.
- A node that dials a lane by name signs in as a user that only this lane's server knows. libnats 3.4 cannot tell a server's name, which would have been plainer.

A node whose own name leads to a member without a quorum still ends at its start with "already runs", since that member does not say who it is. Its supervisor starts it again.

**Tests.** The three `test_o201_` in `tests/regressions/nodes/test_new_addresses.py`.
