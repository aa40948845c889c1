# O501: a backup of a running store was taken for a store of 0.2.0

Found by the independent test of the operator's tools.

**How it showed.** The store was backed up by a tool that lists first and reads later. After a restore from that copy, an expired result could never be restored, "after a take-over from 0.2.0", and a deleted map came back with a new version.

**Cause.** Stamps are replaced every few seconds, so the copy had none. A take-over took that for the sign of 0.2.0, which wrote none.

**Fix.** A store with a note of a release is not of 0.2.0, which removes such notes. That name lasts, so every copy has it. 0.3.0 wrote no such note, which was [O602](o602-backup-of-a-store-of-0.3.0.md).

**Test.** `test_o501_` in `tests/regressions/backups/test_backups_of_a_running_store.py`.

**Cost.** None: the take-over has already read that listing.
