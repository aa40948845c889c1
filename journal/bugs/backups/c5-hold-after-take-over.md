# C5 and H2: restoring an older backup destroyed what a newer one needed

Found by an outside reviewer of 0.2.0.

**How it showed.** A job was pending in Monday's backup and done in Tuesday's. After Monday's had been restored,
Tuesday's gave 500 for that job's result.

**Cause.** The restored ledger ran the job again, and took the first result for a losing attempt, which gets no time in
the trash. The same held for an upload that it showed as open, and for an item of the trash or an expired result that
had since been restored.

**Fix.** `take-over` lists every folder of the store in the object `held`, once the former ledger has been disowned. The
collector removes none of them for `trash_expiry_seconds` of running time, unless a user purges it
(`control/garbage/hold.h`). Items of the trash stay listed for that long, so they can still be purged.

**Tests.** `HoldTest.*` has each kind of folder, a second take-over and a purge. `test_c5_*` and `test_h2_*` are the
first cases.

**Cost.** Garbage from before a take-over stays for a week by default. After a restore, each round of the collector
reads one more object, with a line for each folder. Records of the trash have a new field, `purged`.

**Second reader.** Seven restores in a random order, from backups with pending jobs and imports, and with a quick collector, left every map and result of each backup whole.
