# C4: a restore was silently undone if the store was put back with it

Found by an outside reviewer of 0.2.0.

**How it showed.** After the store had been put back and a backup restored, twice, all three nodes served the first restore.

**Cause.** A founding took the generation after the store's. A store that was put back gave out the same one again, so the disks of the first restore passed for those of the second, and outvoted it.

**Fix.** The generation is now the founding's identity. It is the time in milliseconds, or a random step beyond the newest known if the clock is behind that. A disk votes, and a quorum
is joined, only if its generation *equals* the store's. There is still no second number to keep in step with Raft's term, and the store's format is the same.

A disk of a later generation than the store's could have been a founding that was broken off. So a founding now works on a copy in `founding/`, which replaces the disk only
once the store names it. Any other such disk waits and says why. It does not stand aside, or an old disk beside an old store could go on alone and replace it.

A node that goes on alone also looks once more, just before it takes the store, whether the others still stand aside.

**Tests.** `tests/cluster/test_foundings.py`, and the case of C4.

**Cost.** A founding needs room for a second copy of the ledger. A store that is put back to before a founding, without a restore, now stops the ledger until the right store is back or a restore is made.

**Second reader.** Seven restores in a random order, from backups with pending jobs and imports, and with a quick collector, each gave a ledger with that backup's jobs and results. The store was not put back in these.
