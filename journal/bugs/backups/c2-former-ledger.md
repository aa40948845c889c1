# C2: a former ledger went on acknowledging jobs, and they were lost

Found by an outside reviewer of 0.2.0.

**How it showed.** After `take-over` had returned, the former ledger answered 202 to 54 more jobs. If it could not reach the store, it never stopped.

**Cause.** An answer waited only for the ledger's members. Who owns the store was read once a second, and a failure to read it was ignored.

**Fix.** The answer to every change waits for [a proof](../store/h1-copy-of-the-store.md), which reads the marks after the change was made. That is done once for all routes
(`src/api/confirmed_exchange.h`), so it covers repeated requests too. There is no lease: once the new marks are in the store, no further proof succeeds.
`take-over` waits a second more, for answers and removals that were under way. A node that slept through a restore does not confirm with the new ledger's proof.

**Tests.** The two `test_c2_`, and `ALedgerSeesAtOnceThatAnotherHasTakenOver`.

**Cost.** See [H1](../store/h1-copy-of-the-store.md). `take-over` takes a second longer.

**Second reader.** A former ledger without the store answered 503 to deletes and their repeats, a purge, tokens, uploads and regions.
