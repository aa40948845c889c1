# Breaking the store's fixes

The independent test of the store's fixes read the changes for S101, S103 to S105, S107, S108, S110 to S112, O101 to O107, O209, H201, K106 and K111.
It ran the program of 9ee1ea0d, on folders and on real Ceph. A find counts as caused by a fix if 7bab56d9 does not show it.

## Finds

| Id | Rank | What goes wrong | Caused by the fix of |
|---|---|---|---|
| S202 | 2 | Back on 0.3.0, a pending import with `--fill` is done with its fill counted | |
| S203 | 2 | A token does not expire while the store's folder is away | |
| S204 | 2 | After a restore, a deleted set that lacks its one object is given up in silence | |
| S201 | 3 | `trash purge` does not purge an item that lacks objects, and may exit with 0 | O209 |
| S206 | 3 | An import fails at once if its keys are refused while they cannot be renewed | S105 |
| S207 | 3 | An import fails with the former error of a slow `credential_process` | S108 |
| S210 | 3 | Back on 0.3.0, `jobs` fails if any job was pending in the upgrade | O102 |
| S205 | 3 | `store check` blames the wrong object of a large set that 0.3.0 restored | |
| S208 | 3 | An object with a key of over 1,016 bytes cannot be imported | |
| S209 | 3 | Keys without an expiry stop serving while their renewal fails | |

## What held

Each upgrade ran once, under load. All nodes were killed and started on the new program, and two were killed again. A restore and a take-over followed.
Before and after those, every acknowledged job was done, each class had SciPy's cells and patches, and `store check` found no loss.

| From | Store | Maps | Of those, by `--from` | Censuses |
|---|---|---|---|---|
| 0.3.0 | Folder | 29 | 8 | 95 |
| 0.3.0 | Ceph | 18 | 3 | 51 |
| 7bab56d9 | Folder | 39 | 17 | 103 |
| 7bab56d9 | Ceph | 18 | 4 | 45 |

- **S101.** 51 corrections on Ceph met a pack, table or picture that was swapped, lengthened, zeroed or flipped, 15 of them with an empty cache. Four failed and named the pack. The other 47 maps were right and whole.
- **O102.** Of 13 kinds of census that were pending on the way back to 0.3.0, seven failed and six had the right digests.
- **O103.** The set could be downloaded, picked from, counted and tabled.
- **O106.** The legend outlasted a purge, a restore under another name, and a take-over.
- **K106.** A lost or cut piece failed its import in 2 s. One that is listed but always gets 404 failed it at the deadline.
- **S107.** 18 renewals with the same options, of files from three releases, were accepted.
- **S105.** A renewal that hung cost only time. So did 8 s of 403 from the store while renewal failed.

The changes for S103, S111, S112, O101, O107, H201 and K111 were only read.

## The changed tests

The cases were compared with their ports token by token.

- `TidyingLosesNoMark` and `test_upgrade.py` keep every assertion and add some.
- The ported cases ask for the same. O104's 30 s only give its backup more time. Without `job_stall_seconds`, S105 and S110 fail later if their bugs return. Two cases that always passed are now controls. H105's assertions are unchanged.
- `MAY_NOT_SHOW` and `NEED_IDLE_CORES` apply only to open bugs, and loosen no assertion. But ten bugs can now be mended without the suite saying so.
- `test_s110_a_bucket_may_refuse_to_copy_in_any_words` never imports `s3_error`. So its server raises an error in place of each of the four answers that it is meant to give. With the import, all four pass.
- Q106 covers H103. Q104 is a little weaker than H101, which asked a second control node that had not been asked for those regions before. H101's own case passes.
- A101, Q107, A102, A104 to A106 and A111 are open and were not ported, so they have no test that is expected to fail.
- A103, A107 and H102 have other, smaller tests. The first cases of A103 and A107 pass. That of H102 was not run.

## Leads

- Slurm takes a backslash in `--output` as a sign to expand nothing, so S112 may remain for a folder with one in its name.
- The second row of recovery.md's table on a full ledger still says "the same two" settings.
- A renewal with the first options still brings back keys that were replaced in the files.
- `copy_out_of_reach`, `make_spare` and `copy_region_set` still copy without reading.
