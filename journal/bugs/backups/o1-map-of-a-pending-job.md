# O1: a young backup lacked the deleted map of its pending job

Found by a tester of backups and restores.

**How it showed.** A job was pending on a deleted map when the backup was made. The job ended, and the map was collected soon after. Once the backup was restored, the job failed.

**Cause.** The map's time in the trash counted from its delete, and not from its last use.

**Fix.** Each round of the collector starts that time again while a pending job is bound to the map. Doing so at the job's end would have brought back items that had already left the trash.

**Test.** `test_o1_a_deleted_map_keeps_its_time_in_the_trash_while_a_job_is_bound_to_it`.

**Cost.** Such a map stays longer, unless it is purged, and takes one write to the ledger in each round.

**Second reader.** A job whose map and named regions were both deleted ran again after the restore.
