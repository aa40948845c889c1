# O205: a slow name server stopped the cluster

Found by the independent test of the operator's tools.

**How it showed.** With 1.5 s for a lookup, no control node voted. A running cluster stopped taking jobs when the first of two name servers fell silent.

**Cause.** The lookup counted towards timeouts of 0.1 to 4 s, and libcurl drops an answer that comes late. So no try ever filled its cache.

**Fix.** `net/address_book.h` looks names up on threads of their own, and keeps the last addresses that it found. The ledger, the lanes and the command line's client take theirs from it, unless a proxy may be in use.
Longer timeouts would have slowed every failover instead. The store already gives a slow lookup a second, longer try.

**Test.** `test_o205_` in `tests/regressions/nodes/test_new_addresses.py`. It now also runs a job, with a client and a worker over TLS.

**Cost.** A thread for each lookup under way, and a name's former address stays in use while no name server answers. Not timed.
