# V81: a node that took part in forgotten elections was no half of a quorum

Noticed while [U72](u72-unmarked-skip.md) was tested. The tests of O72 and U72 pass over it by making A's log the longer one.

**How it showed.** A and C go on without B and the store. C returns on an old disk, and confirms a job with B. Then C is down, and A and B run. They answered 503 for as long as we waited.
Only C has had a fault, and only C is down, so promise 16 was broken. Nothing was lost.

**Cause.** A has applied entries that the ledger has since done without, and etcd never takes those back. So A must rejoin, which takes a quorum of the others.

**Fix.** A notices that a majority runs, while its own log ends before the latest skip, beyond its mark, and does not grow. It stands aside, with a second note, `behind_`, which says that its disk is sound.
Such notes count as votes for a node that holds every mark, and with a majority that node goes on alone. A then rejoins it.

This loses nothing. A has seen no entry since the skip, so none was shown without a mark, and B's log reaches every mark. B and C could both see A's note while they are cut off from each other. So each announces itself, and then gives up if it finds the other's announcement.

**What was weighed.** Counting every node that stands aside would be unsafe: a lost disk may have held an entry that all three had, and that therefore has no mark. Cutting A's log back would restore the quorum, but not its database.

**Cost.** A node that merely missed a skip, and takes no entry for 10 s while the third is down, causes a needless repair.

**Test.** `test_v81_` in `tests/regressions/requests/test_unnoted_terms.py`, with either log the longer. It took 25 and 36 s in all. While it was expected to fail, it waited only 30 s. It passed with that limit, and now allows the promise's minute.
