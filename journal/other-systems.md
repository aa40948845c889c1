# Debian 13, R, QGIS and Slurm

Running the tests on a second system found four bugs that Debian 12 had hidden.
A control node now runs only the two releases of etcd that have been tested.
R and QGIS call the program and interpret nothing themselves, and their options are generated from its declarations.

## What Debian 13 found

The program compiled there at once, and the demo gave the same digest. We expected trouble with etcd's file formats, and had none. Instead:

| Symptom | Cause | Remedy |
|---|---|---|
| Some clusters never started, because one etcd was silent. | It had never been run. In glibc 2.41, `_Fork` holds a lock that `signal(SIGABRT)` needs, and the child had inherited it from another thread's fork. | The child leaves that signal alone. |
| The only sound member of the ledger declared itself damaged. | It saw that the other two agreed against it, and then fetched their copies. They had healed by the time that those arrived. A slow `etcdctl` shows this with etcd 3.4 too. | It compares again after the copy. |
| A member that had skipped a write made reads fail. | etcd 3.5 gives its errors no `error` field, only a `message`. | We read `message`, which both have. |
| S3 refused the second page of a listing. | libcurl 8.14 and 8.16 sign a plus sign in a query wrongly, and 7.88 does not. The wheel has 8.16. | We sign requests ourselves, in 60 lines. |

## Which etcd

Accepting all of 3.4 and 3.5 would have spared users of other systems a refusal. But we write etcd's log, and early releases of 3.5 could
lose writes. So the list names exact releases, and the refusal points to the wheel, which has its own etcd.

## R

"Change one line" could have meant only the same tibble. We also export landscapemetrics's function names, so that the line is `library()`.
The same name must then give the same number, so those functions ask for that package's definitions, while `census()` follows FRAGSTATS.

Passing on a `SpatRaster`'s file is fast, but terra still names the file after the CRS, extent, window, scale or no-data value has been
changed in R. So we open the file again and compare, and write a copy if anything differs. QGIS's layers have the same trap.

R talks to a cluster over HTTP itself, at the price of 130 lines. Calling `patchcensus submit` would have left out Windows and macOS.

## QGIS

QGIS has its own Python, which cannot see the wheel's environment, so the plug-in runs the program. Its test of cancelling showed
that an interrupted `run` left its half-written output in a hidden folder. The program now removes that.

## Slurm

Each allocation makes a new cluster and a new store. Keeping the store would mean keeping the ledger, which lives on the disks of nodes that the
next allocation does not get. Each node has its own `srun` step, since Slurm ends a whole step when it loses one node.
