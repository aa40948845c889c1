# C26: a restored node answered 409 to `HEAD`

Found by an outside reviewer of 0.2.0.

**How it showed.** In a rehearsal, a client that asked for a table's size first was told that the node only reads.

**Cause.** Every method but `GET` was taken for a change.

**Fix.** `ApiRoute::is_change` knows `HEAD` too. It also decides which answers wait for proof.

**Test.** `test_c26_a_rehearsal_answers_head_for_a_table`. The fix cost nothing.

**Second reader.** A restored node gave a live one's statuses for `HEAD`, `GET` and `OPTIONS` on six paths, with and without a range.
