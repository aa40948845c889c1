# The second independent test of the operator's tools in 0.4.0

It ran on 94b69b80 and four cores of a busy machine. Nodes were separate processes, mostly with the files of `cluster init --tls`.
It began with the fixes of O501 and O503, and then followed the manual.

## What it found

| Id | What went wrong | Control |
|---|---|---|
| O601 | On a backup of the store without marks, `restore --from-disk` took a stale disk unasked. A map, a job and a revocation were lost. Seen twice, and once with 7bab56d9 | On a copy in one go it names the better disk |
| O602 | O501 remained for a store of 0.3.0. Seen twice | A copy in one go works, as does a store of 7bab56d9 |
| [O603](bugs/store/o603-folder-moved-to-a-bucket.md) | After a take-over and a move from a folder to a bucket, a restored map gets a new version. Seen twice | The move alone keeps it |
| O604 | With O602 mended, it returned if the take-over was killed and run again. Seen twice | A take-over in one go works |

The cases of O601 and O602 passed on e9fbf265, and that of O604 on e704ba9b.

## What held

| What was tried | Outcome |
|---|---|
| Under load, a backup of the ledger with jobs pending, and one of the store that read 20 s after it listed. Then every process was killed, some or all disks were emptied, and the first `take-over` was killed at random. Seed 1: three rounds on a folder. Seed 2: four on Ceph | Before each restore, every node answered 503. All 378 jobs had the digests of `run`, 68 maps kept their versions, and 50 sets were there. `store check` found no loss |
| 24 first starts of 1, 3 or 5 control nodes, with kills | None was taken for a store that has lost its marks |
| A store's backup that is older than the ledger's, `accept-losses`, and then the real store again | Each loss was named, and jobs that needed one failed with its name |
| A renewal, the steps after a leaked file, `--cluster-id`, and 3, 1, 5 and 3 control nodes | No map was lost, and the new `first_admin_token` opened nothing |
| A take-over beside a running cluster, and a wrong backup, each undone with `--give-back` | The same maps |
| On one machine: from 0.3.0 to 0.4.0, back, and forward again | The same digest |
| A pending import whose source changed before the restore, with warm workers | Jobs and queries followed the new cells |
| A backup, a revocation and a restore with a full ledger; five kinds of damaged backup | All 469 jobs were done; each damaged file was refused |

## Runs that failed

- In a first run of seed 1, the worker ended by SIGHUP while the script had it stopped, just as the shell that began the run ended. Its sender was not traced. The run above had a process group of its own.
- In a first run with a full ledger, on a machine with a load of 180, one job did not show as done within 20 s. Its answer was not kept.

## Leads

- An import that runs again after a restore keeps its version, even if its source has changed. By reading, a browser may then show the former picture for a day.
- The marks in any backup of the store are as old as that backup, so `--from-disk` cannot see that a disk fell behind later.
- After a take-over elsewhere, the former nodes call their disks old and advise a restore. They do not name the take-over.
- In a rehearsal, `tokens create` and `import` exit with 3 after 9 s. The first asks `/readyz`, which gives 503 there.

Not tried: systemd, Helm, Slurm, roles and temporary keys, and going back to 7bab56d9.
