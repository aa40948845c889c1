# Control nodes upgrade together

Up to 0.3.0 a cluster could be upgraded one control node at a time. Now all stop, and then all start. That takes the cluster away for some seconds,
and loses no job. Two releases cannot form one ledger, even by mistake.

## The problem

Every change had to be right while an older node ran beside it, and several could not be.

- An old node ended a late import, and undid a delete ([B6](bugs/upgrades/b6-old-node-in-an-upgrade.md)).
- Transposing one kind of map took five fixes, of which three were only for a mixed cluster: [Q73](bugs/upgrades/q73-window-admitted-by-020.md), [P81](bugs/upgrades/p81-job-run-by-020.md) and
  [D82](bugs/upgrades/d82-early-job-called-wrong.md). Their code lay in admission, in the start of each job and in each task.
- A former ledger of 0.2.0 could destroy what its successor had restored ([V82](bugs/backups/v82-former-collector-of-0-2-0.md)).

## Keeping two releases apart

Released programs cannot be taught anything, so the rule must hold without their help. The version string does not tell a development build from the release before it either.

| Option | Why not |
|---|---|
| Ask each node for its version before starting | It is a look and no fence. A node that is frozen, or that starts a second later, gets in. |
| A key in the ledger | Only a member can read it, and by then it has joined. An old node ignores it. |
| Another cluster token for etcd | etcd uses that only to found a cluster. |
| Stop serving while an old node is seen | One forgotten machine would take the cluster down. |
| **Secrets that depend on the release** | Chosen. Only this one was built. |

The control nodes already share a key. From it, the version and the format, each derives the same Ed25519 certificate, which is all that etcd then trusts. The password of the control nodes on NATS is
derived likewise. To a node of another release this is a partition, which the ledger, the marks and the proofs already survive. So there is no new case to reason about.

Ed25519 was taken because it signs without randomness. With ECDSA each start would have written another file, and a node could not have started on a full disk.

A look remains, for the message only. A node that starts, finds a member with the old certificate, and has no quorum of its own release, waits and says what to do.
Later releases will be kept apart in the same way, but will say only that they lack a quorum, unless they add a look for this one's certificate.

At first `ledger backup` could not read a running older cluster either, which the trial `upgrade` of `tests/promises` found. The nightly backup would have failed from the installing of the package until the restart.
So a backup that fails tries the old certificate, if a member answers to that.

## Taking over

A former ledger may run at addresses that we do not know, so the store must tell. Nodes now keep a note of their release beside the marks, and every release removes names there that it does not know.
If the note of this release is missing, `take-over` puts such a name, and watches for a minute. It gives up if the name goes or a mark moves.

The marks alone would not do, since an idle ledger may not move them. Skipping the minute for a store whose marks are old would need the times of objects, which copies do not keep.

## What the old releases stored

`control/earlier_records.h` rewrites each old record of a map once, and each pending job with a window. The first plan was one pass that held up the whole cluster until it had ended.
But one unreadable manifest would then either stop everything, or be skipped and leave a wrong size for ever. So each record says for itself whether it is done, and only a map with swapped axes waits.

A rewritten record keeps the revision that clients see. Otherwise a pending import with `if_revision` would have failed in the upgrade.

## What was checked

With the released 0.3.0, three control nodes, nine pending jobs with a window, and two pending imports with `if_revision`. Each ran once, on four cores of a busy machine.

| Steps | Outcome |
|---|---|
| Stop all, and start all with this program | It served 9 s after the start. All eleven jobs were done, with the digests of 0.3.0. |
| Replace one node at a time | The first answered 503 and named an older node, while the other two served. After the second, nobody served. All did 7 s after the third, and all eleven jobs were done. |
| Stop all, and start 0.3.0 again | It ran a job. |
| `take-over` while an idle cluster of 0.3.0 ran at other addresses | Refused after 1.2 s. |

The suite has no old program. `tests/regressions/upgrades/test_releases.py` runs a real etcd with the certificate that the old releases gave it.

## Cost and limits

- An upgrade is an outage of some seconds, which clients sit out.
- A take-over from another release takes a minute longer.
- A node of 0.2.0 that is paused for that whole minute, in the middle of a removal, shows no sign of life. Nor does a removal that the store delays for longer.
