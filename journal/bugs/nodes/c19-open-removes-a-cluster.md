# C19: `patchcensus open` deleted a user's own cluster

Found by an outside reviewer of 0.2.0.

**How it showed.** A cluster in `/var/tmp/patchcensus-open-data` was ended and removed by the next `patchcensus open`.

**Cause.** The sweep for abandoned clusters went by the name's prefix and a `config` folder. Its proof was a free
`keeper.lock`, which taking the lock created.

**Fix.** `open` writes the folder's own name into `keeper.lock`, and the sweep requires that. So a renamed copy of a
temporary cluster is safe too.

**Tests.** `test_a_folder_that_open_did_not_make_is_left_alone`, and `test_c19_*`. The older test of the sweep now gives
its abandoned folder such a lock.

**Cost.** What a loss of power left of an `open` of 0.2.0 is no longer removed.

**Second reader.** Folders with an empty lock, with another name in it, or behind a link were all left alone.
