# R50: a folder store was emptied whatever had made the notice fail

Left by the fix of [O53](o53-former-ledger-deletes.md), and found by a reader.

**How it showed.** The notice could not be written, on a disk with room. The map was removed all the same, so a new ledger could not have known.

**Cause.** Every folder was taken to be possibly full.

**Fix.** Only a lack of room is passed over, and an uploaded file that has the name of the notice's folder.

**Test.** `test_r50_` in `tests/regressions/backups/test_former_collectors.py`.

**Cost.** Such a folder stays until its notice can be written.

**Attacked.** A tester put the maps on a tmpfs. Without free blocks or inodes, a purged map was removed. On a read-only one, it was removed once that was writable again.
