# D52: a late request of an older client undid a delete

What was left of [C22](../requests/c22-free-names.md), which outside reviewers found.

**How it showed.** A paused node held a request with `if_revision=0` and no `free_since`. Its client gave up, filled the name through another node, and deleted it. The node woke, and the name was back.

**Cause.** Such a request has the same bytes as a fresh one for a name that was deleted.

**Fix.** The connection tells them apart. The node looks at the ledger, and then at the socket. If the client has hung up, any delete that the ledger remembers gives 409. The fix of [D53](../requests/d53-request-held-by-a-proxy.md) has since replaced this.

**Test.** `test_d52_` in `tests/regressions/requests/test_late_free_names.py`.

**Attacked.** A tester used deleted names again at once through another node, and repeated abandoned requests; both held. An import that was read just before the pause still undid a delete (F50).

**Cost.** One system call for each such request. A client that closes its sending side before the answer needs `free_since` to use a deleted name again.

**What failed.** At first the socket was looked at only as the body ended. A tester of the fixes paused the node just after that, and an import undid the delete (F50).

A second tester ran the case of F50 three times with that change, and it held.
