# O202: a former address was used for a minute

Found by the independent test of the operator's tools.

**How it showed.** A control node that started 5 s before its name followed was out for 63 s.

**Cause.** libcurl keeps a lookup for 60 s, even after the connection has failed.

**Fix.** The ledger's hosts are looked up once a second while they are in use, as in [O205](o205-slow-name-server.md). Three control nodes so make about nine lookups a second. Workers make them only while they dial.

**Test.** `test_o202_` in `tests/regressions/nodes/test_new_addresses.py`.

**Cost.** Those lookups. Their processor time was not measured.
