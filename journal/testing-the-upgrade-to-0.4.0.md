# The independent test of the upgrade to 0.4.0

It ran on d24cecde and four cores of a shared machine. Nodes were separate processes, mostly with the files of `cluster init --tls`.

## What it found

| Id | What went wrong | Control |
|---|---|---|
| O501 | A backup of the store that lists first and copies 40 s later has no stamps. `take-over` then takes it for a store of 0.2.0: expired results cannot be restored, and a restored map gets a new version. Seen twice | A copy in one go works |
| O503 | Such a backup has no marks either. Control nodes with empty disks found a new ledger on it: a done job is 404, and the revoked first token works. Seen twice | On a copy in one go they wait |
| O502 | `cluster up` rewrites `config/` with settings that 0.3.0 refuses, so going back by a restore fails | It works with the earlier files |

In a rehearsal, `tokens create` takes 9 s and exits with 3, although the node answers 409. The other changes that we tried exit with 2 at once. 7bab56d9 does the same. This was not traced, and has no test.

## What held

| What was tried | Outcome |
|---|---|
| The upgrade with warm caches and an old worker: 48 kinds of request from 7bab56d9, and 28 from 0.3.0 | Pending jobs, fresh jobs, the old client's jobs and queries all equalled `run`, and earlier results did not change. Two of the 48, for `focal`, had no reference |
| Going back to each by a restore | The same results as before |
| One control node at a time from 7bab56d9, under load | All 241 jobs were right, and a backup worked at each stage. One submission ended with status 3 while two old nodes ran on a busy machine |
| Load from old and new clients through an upgrade, growth to five nodes, an empty disk, a move, a restore and a rolling restart, with kills. Seed 1: 0.3.0 and a folder. Seed 2: 7bab56d9 and Ceph, where the move was a new endpoint | All 429 jobs and 99 maps had the digest of `run`, and 42 items were in the trash. No command failed, and `store check` found no loss |
| A rehearsal of each earlier release's backup; `take-over` beside its running nodes | The same result; the take-over was refused. A rehearsal of 0.4.0's backup answered 409 to ten kinds of change |

## Not tried

Running the systemd units, the Helm chart or Slurm; roles and temporary keys; a full ledger; `store accept-losses`; the steps after a leaked file.
Pending `density` and `morphology` jobs were left out by a wrong option in the script.
