# D53: a request that a proxy has held back can undo a delete

What remains of [C22](c22-free-names.md) and [D52](../upgrades/d52-abandoned-request.md).

**How it shows.** A request has `if_revision=0` and no `free_since`. Its client gives up, fills the name and deletes it. Then a proxy delivers the request and waits for the answer, and the name is back. Nothing is lost.

**Why no fix was possible while such clients were served.** The node gets the same bytes, on the same kind of connection, as from a client that wants to use the deleted name again. That must succeed: it is how every client of 0.2.0
imports a map again after a delete. Refusing both would close each deleted name to those clients for `job_expiry_seconds`, which is worse. This version's clients send `free_since`.

Refusing such a request once with 503, and taking its repeat, would not do either. The proxy may hold several copies with one key, since clients repeat, or may itself repeat after a 503.

**A second opinion.** Another developer agrees. A limit on a request's age would need a time or a revision in it, and that is just what these requests lack.

**Fix.** They no longer are. `if_revision=0` without `free_since` gets a 400 that says what to add. A purge takes no name, and is exempt. The look at the client's socket (D52) went with it.

**Cost.** Clients of 0.2.0 cannot use a free name. The command line of 0.3.0 gets that 400 when it deletes a name that is not listed.

**Test.** `test_d53_` in `tests/regressions/requests/test_late_free_names.py`.
