# H1 and K1: a control node on a copy of the store confirmed what the real store never got

Found by an outside reviewer of 0.2.0.

**How it showed.** With one control node of three on a copy, jobs were `done` and sets of regions got 200. Back on the store, they gave 500, "is missing".
With only workers on the copy, good jobs failed as damaged.

**Cause.** A copy has the store's identity too. The check that a job's objects are there was made by the node that wrote them, in the same copy.

**Fix.** One rule mends this, [C1](../backups/c1-former-collector.md), [C2](../backups/c2-former-ledger.md) and [C11](../ledger/c11-unmarked-job.md): a node writes data, confirms or deletes only on
[proof](../../../docs/operations/recovery.md#proof-before-every-change) (`src/control/proof`).

- In a round, a control node puts a new stamp in its store, and a majority must find it in theirs. It waits for the marks, and reads that its ledger still owns the store.
  It needs a round before it answers any change, before a job starts, and between writing an object and naming it in the ledger.
- A task names its job's stamp. A worker that lacks it writes nothing, reports nothing as missing, and leaves until it has the stamp.
  A copy that is younger than the job can still make an object seem missing, so damage must show twice before a job fails.
- Each change carries its node's newest stamp into the ledger. So a lone node, or a majority, refuses a copy that lacks confirmed data, and follows a store that was moved.

These were weighed and not built:

| Option | Why not |
|---|---|
| A lease, renewed each second | A copy may be younger than the lease. |
| One chain of stamps in the ledger | A node on a fresh copy could extend it first, and make the store look like the copy. |
| Looking for the others' stamps | A replica receives those too, but never passes on its own. |
| Asking through the ledger | Three more writes for each change, and a wait for the others' polls. |

**Tests.** `test_h1_`, `test_k1_`, and `tests/regressions/store/test_proof.py` for a copy that appears beneath a running node, a minority down, one control node, a full store and a move.
The simulator gives a control node a copy, and no longer excuses a job that fails for one copy. The fault tests have the story `copies`.

**Cost.** Medians in milliseconds for small jobs, one at a time and in turns with 0.2.0, with three control nodes. There were 80 jobs on a folder, and 30 on a
bucket that takes 20 ms for each call. The machine was busy, with a load of 40 to 70 on 32 cores.

| Store | Acknowledged | Done |
|---|---|---|
| A folder | 16, now 36 | 38, now 59 |
| A folder, with one control node down | 29, now 52 | 65, now 93 |
| The bucket | 17, now 180 | 54, now 288 |
| The bucket, with one control node down | 43, now 207 | 112, now 339 |

While the bucket was away for 6 s, 0.2.0 accepted every job. Now each got 503 after about 1.5 s, reads went on, and the first job was accepted 0.7 s after its return.

A round takes a put, a delete, two listings and a read of the store, a read of the ledger, and a read by each other control node. Changes are refused, and jobs wait, unless most control nodes reach the store and a
common NATS server. Before, one node with the store was enough. The workers' format is 39. A node of 0.2.0 answers no question, so in an upgrade the first
new control node refuses changes until there is a second.

**What failed.** A tester of the proof found these holes in it. Their tests are in `tests/regressions/store/test_proof_corners.py`.

| Id | How it showed | Cause, and fix |
|---|---|---|
| G1 | The bucket failed over to a replica that lagged by one change, and two idle nodes confirmed changes there. | A running node looked only for its own last stamp. Now every round looks for all that the ledger has recorded, which costs a read of the ledger and a listing. |
| G6 | After a change of ports or two lost disks, the cluster accepted an old copy of its store. | Any new generation voided the recorded stamps. Now only `take-over` does, by an object in the store. Such a repair still happens on the copy, so the real store then needs `restore --from-disk` and `take-over`. |
| G8 | After a move, the original store was accepted again if its stamps had run ahead. | Any higher number passed for a descendant. Now only a later stamp of the same process does, and each process's last stamp stays while the ledger may need it. |
| G7 | One read that hung stopped a node's changes for good. | There is one round at a time, and none was ever given up. Now a call that hangs for 15 s fails its round, or its look for another node. |
| G5 | With 1.5 s for each call to the store, no change was ever confirmed. | A client's wait was 5 s at most. It is now three times the last round, between 5 and 25 s. |

[G2](../ledger/g2-unmarked-ending.md), [G4](g4-worker-on-a-replica.md) and [G21](g21-incomplete-copy.md) have pages of their own.

Two of the simulator's control nodes of three could stay away, or lose the store, for good, since its ledger needs no quorum. Jobs now need a majority, so it brings one back after the storm.

**Second reader.** Broke it in six ways. An old copy was accepted beneath running nodes (G1), in an automatic repair (G6), and after a move if its stamps had run ahead (G8). A worker on a current replica failed imports (G4), one hung read stopped all proofs (G7), and a store that takes 1.5 s a call confirmed nothing (G5). Restarts on an old copy, and a purge of a full store after a restart, held.

**Another reader.** Tried the command line on slow buckets. It cannot submit at 0.8 s a call (D1), its repeats use up a user's uploads from 150 ms on (D2), and a refused `tokens create` leaves several tokens (D3).

Another reader: G1, G6, G7 and G8 held: against copies that lacked only the last object of five kinds of change, a move after a take-over with two disks then lost, and reads that hung on all three nodes.
