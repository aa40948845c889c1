# A dead node's note let another go on alone

Found by reading [V81's fix](v81-no-quorum-beside-forgotten-terms.md), as a lead.

**How it showed.** With C dead and its note `behind_` in the store, A founded the ledger anew as soon as B was down too. Nothing was lost, but the disks of B and C then counted as old, so the cluster depended on A's.

**Cause.** The note counts as a vote, and only its own node removes it.

**Fix.** It counts only while that node's NATS server answers. Going on alone is of no use unless that node rejoins.
Others removing the note would race with its writer, and an age would depend on clocks.

**Test.** `tests/regressions/ledger/test_notes_of_a_dead_node.py`. It writes the note itself.

**Cost.** One connection for each look at such a note, which may take 2 s, and only while there is no quorum. The repair of V81 now also needs that port.
