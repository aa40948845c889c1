# O104: an expired token worked again after a restore

Found by the independent test of the operator's tools.

**How it showed.** A backup from before a token's date was restored. A rehearsal then took the token without end, and the real nodes did for a moment.

**Cause.** A token ends once most nodes have noted its date in the ledger, and the backup lacks those notes.

**Fix.** If the date had passed when a node started, that node answers 503 for the token until it has expired again, or until another node has since written that the date is still to come. So one wrong clock still ends no token. A node that only reads, as in a rehearsal, goes by its own clock.

| Option | Why not |
|---|---|
| 503 whenever a node's own clock is past the date | Every ordinary expiry would show a 503, and a wrong clock would last. |
| 503 for the first seconds | The first node of a take-over may be alone for long. |
| `ledger restore` ends the tokens | One wrong clock would end them all, and a cluster that was merely stopped has the same gap. |

**Test.** `test_o104_` in `tests/regressions/upgrades/test_across_releases.py`, and `TokenExpiryTest.ANodeThatStartsPastATokensDateTakesItOnlyOnAnothersFreshWord`.

**Cost.** A token's record has a further field. A node whose clock is ahead answers 503 for such tokens for a poll or two after its start, or for as long as the ledger takes no writes then.
