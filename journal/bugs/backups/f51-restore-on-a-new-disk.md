# F51: a left-over restore on a new disk still answered

Found by a tester of the fixes. It is a hole in the fix of [D23](d23-restore-starts-first.md).

**How it showed.** The others had gone on. Started first, the node denied a job and took a revoked token.

**Cause.** A node without a ledger of its own passed for a new machine beside a cluster that runs elsewhere.

**Fix.** That exception was narrowed, and after [G54](g54-backup-from-before-a-move.md) dropped.

**Test.** `test_d23_`, which now replaces the disk.

**Cost.** See G54.
