# D52: a late request of an older client undid a delete

What was left of [C22](bug-c22-free-names.md), which outside reviewers found.

**How it showed.** A paused node held a request with `if_revision=0` and no `free_since`. Its client gave up, filled the name through another node, and deleted it. The node woke, and the name was back.

**Cause.** Such a request has the same bytes as a fresh one for a name that was deleted.

**Fix.** The connection tells them apart. If the client has hung up when the body has been read, any delete that the ledger remembers gives 409. For a set of regions whose client still waits,
a delete since the request was read does. [D53](bug-d53-request-held-by-a-proxy.md) remains.

**Test.** `test_d52_` in `tests/regressions/test_late_free_names.py`.

**Cost.** One system call for each request with a body. A client that closes its sending side before the answer needs `free_since` to use a deleted name again.

**Attacked.** A tester used deleted names again at once through another node, and repeated abandoned requests; both held. An import that was read just before the pause still undid a delete (F50).
