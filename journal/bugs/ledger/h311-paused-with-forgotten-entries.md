# H311: a node that was paused with forgotten entries keeps the ledger down

Found by the independent test of the control nodes' fixes.

**How it showed.** This is V81, but A is paused and resumed instead of killed and started. With C down, A and B answered 503 for all the 120 s that we waited, whichever log was the longer.
With C up, A had not rejoined after a minute. With a kill in place of the pause, both cases pass. Nothing was lost.

**Cause.** A resumed member answers `status` at once, so its forgotten position becomes its mark (`held_8.118_455.40_452.17`): `KnownTerms::may_mark` allows any term that follows the node's own mark.
`is_stuck_behind` and `holds_forgotten_terms` both want a log that ends beyond the mark.

**Fix.** A member is stuck if its log ends before the skip, and has not grown since it lost its vote. Its mark no longer matters. The witness also counts no revision of such a member, since those are of other writes. Only the members' check of each answer had kept that from confirming a change.

**Test.** `test_h311_` in `tests/regressions/ledger/test_marked_forgotten_entries.py`.

**Cost.** Such a member rejoins, so it copies the whole ledger. That was not timed.
