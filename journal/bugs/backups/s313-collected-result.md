# S313: after a restore, an expired result that was duly collected is called a loss, and a whole copy of the store is refused

Found by the independent test of the store's fixes.

**How it showed.** A result had expired at the backup, and was collected in its due time. After a restore of that young backup, `store check` gave status 1 and named its head as missing. So it did for an import's report. On a whole copy of the store, the node called the copy incomplete and answered 503, also to reads.

**Cause.** `review_results` prolongs the results that the take-over found, but does not give up the others. The collector's note is written only for maps and sets. So the check cannot tell these from true losses.

**Test.** `test_s313_` in `tests/regressions/backups/test_results_collected_since_a_backup.py`.

**Cost.** One more PUT, listing and later DELETE for each collected result. See [the fix](s312-collected-since-a-backup.md).
