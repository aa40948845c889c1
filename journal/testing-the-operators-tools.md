# The independent test of the operator's tools

It took under an hour, on 7bab56d9 and three cores of a shared machine. The store was always a folder.

## What it found

| Id | Rank | What goes wrong | Test in `tests/regressions` |
|---|---|---|---|
| O209 | 2 | After a restore, a map in the trash that lacks an object is given up in silence, and an incomplete copy can pass its check | `test_time_in_the_trash.py` |
| O201 | 2 | A control node stays out for good if another got its former address before its name followed | `test_new_addresses.py` |
| O205 | 2 | With lookups of 1.5 s no node starts to vote, and the loss of the first name server stops a running cluster | the same |
| O202 | 3 | A node that starts before its name has followed is out for 63 s | the same |
| O203 | 3 | After a restore, an expired result gets no new term in the trash | `test_time_in_the_trash.py` |
| O204 | 3 | Lowering `collect_every_seconds` lets results expire early | the same |
| O208 | 3 | `store check` reads neither `held` nor `kept` | the same |
| O206 | 3 | `labels` and R begin a broken download from its first byte | `test_interrupted_downloads.py` |
| O207 | 3 | R blames the network for a damaged part | the same |

O209 was found because the first control of O208's test failed.

## What held

Nodes ran with the chart's commands, each as process 1 of its own namespaces: with its own address, the user 7420, a read-only root, TLS, and the units' umask.

| What was tried | Outcome |
|---|---|
| 15 minutes of imports, jobs, deletes, purges and restores from the trash. Meanwhile 21 changes between 1, 3 and 5 control nodes, 12 restores from a disk, 7 renewals, 7 backups, 6 moves, 4 checks and some empty disks. Nodes were killed or cut off in most of these, and `restore` and `take-over` were killed at random | All 481 jobs had the digest of `run`, and kept their tables' bytes. 282 maps and 110 items of the trash were all there. Each backup had the id of every earlier job, but for one that was refused while the only node was down. Nodes were ready within 17 s |
| Downloads of 12 to 65 MB by the command line, Python and R: one break, and 75 s of refused or frozen connections | The same bytes. Without `--wait`, the command line gives up after about a minute, with status 3 and no file |
| A rehearsal | The same result, table and labels; 409 for four kinds of change; no write to the store |
| SIGTERM to a worker and its sandboxes together, as the unit sends it, six times in one import | The digest of `run` |
| The wheel under Python 3.10: a cluster, and 2,001 tests of the command line and of inputs | 1,945 passed. The others ask for formats that its GDAL lacks, or for another wording or refusal; those were judged by their names and eight samples |
| `helm lint`, five sets of values, and `systemd-analyze verify` | No complaint |

## Not tried

A booted systemd, a kubelet, the Containerfile and the Debian package (both need a build), buckets, files over 4 GiB, and a restore from a file under load.

## Leads

- In a pod, `ledger restore` without `--dir` goes to `/var/lib/patchcensus/control-N`, which the pod does not use. kubernetes.md has no steps for a restore.
- By reading, the timer keeps seven backups of up to 8 GiB each on the control node's recommended 20 GB. It also lacks `Persistent=`, so a night is skipped if the machine is off.
- By reading, a moved store that lacks `held` or `kept` passes its check, and so loses their protection.
- With names that lag, a node with a sound disk once called it old. A mark may have been recorded for the wrong node.
- The wheel reads no `.xlsx` or `.ods`, which install.md does not say.
