# Recovery

A control node or a pool that lost only the store held up its jobs for as long as the fault lasted.
Now the node notices within half a second, says so, and others take the work: 0.8 to 2 s more for a control node, and 2 to 3 s for a pool, which misses the target of 2 s.
The other faults cost about what they did: 0.3 to 1.7 s in the calmer runs, and up to 3.6 s when our machine was most overloaded.

## The measurement

`bench/recovery.py` sends 8 jobs a second (whole maps, windows, patch tables and grids) to three control nodes and 20
workers, with Ceph as the store and a map of 400 M cells. Each job comes from a new command line or Python client, and its
digests are compared with `run`'s. Each fault lasts 8 s, and the load goes on for 8 s after the repair. No answer was wrong,
and no client gave up.

All runs shared a 32-core VM with compilers and other clusters, **at load averages of 40 to 140**. The `none` row shows only
part of that noise. The second run of "before" and the first of "after" ran side by side at the worst of it, and the last
run shared the machine with two fault tests. The first runs of 0.1 and of "before" had no grid jobs and a fixed number of pools.
"Before" is "cluster: a map that cannot be opened does not end the worker that preloads it". Only the last run of "after" has
"cluster: a leaf whose backups all lack the store gets one from another pool". The calmer runs are of that code too, at load averages of
about 40 to 80. We did not repeat 0.1 then, so that column shows no gain over it.

The worst extra wait of 136 jobs, in seconds, during the fault or after it. "Leader" means etcd's, and every control node holds
the streams of one lane. Clients still reach a node that is isolated, but not one that is unplugged.

| Fault | 0.1 | Before | After | After, calmer |
|---|---|---|---|---|
| none | 0.7, 0.3 | 0.2, 0.5 | 0.6, 0.1, 0.4 | 0.1, 0.2, 0.2, 0.2 |
| kill-follower | 0.5, 0.6 | 0.5, 2.5 | 1.9, 0.9, 2.0 | 0.8 |
| kill-leader | 0.7, 0.8 | 1.0, 3.0 | 2.6, 1.5, 1.4 | 0.9 |
| freeze-follower | 1.1, 1.6 | 1.6, 2.8 | 2.8, 1.7, 1.2 | 1.3 |
| freeze-leader | 1.2, 1.6 | 1.5, 2.4 | 3.1, 2.0, 3.6 | 0.7, 0.8 |
| isolate-follower | 1.4, 1.0 | 1.0, 2.6 | 2.5, 1.6, 1.1 | 1.4 |
| isolate-leader | 1.8, 1.2 | 1.1, 3.1 | 1.9, 1.0, 2.2 | 0.7, 0.7 |
| unplug-follower | 2.2, 1.1 | 2.3, 2.2 | 1.5, 1.1, 1.5 | 1.1 |
| unplug-leader | 1.7, 1.1 | 2.2, 1.4 | 1.3, 1.2, 1.2 | 1.1 |
| freeze-etcd-leader-only | 1.7, 1.4 | 1.8, 1.9 | 1.6, 1.2, 1.4 | 1.7 |
| freeze-nats-only | 0.8, 0.9 | 0.8, 0.7 | 0.9, 1.8, 2.3 | 0.8, 0.7 |
| store-silent-for-control | 16.1, 7.6 | 14.0, 13.9 | 1.3, 2.0, 0.8 | 0.8 |
| store-refuses-control | 15.0, 14.8 | 14.5, 13.6 | 1.1, 1.7, 1.3 | 1.3 |
| store-silent-for-pool | 14.1, 13.3 | 4.4, 5.3 | 3.0, 2.8, 2.3 | 3.1 |
| store-refuses-pool | 7.5, 13.9 | 3.9, 7.4 | 2.4, 1.9, 2.5 | 2.9 |
| first-jobs-after-partition | 0.3 | 0.7 | 1.9, 0.7, 1.2 | 0.3 |

At 70% of the capacity measured just before, the p99 rose by this many seconds. The target is 1 s.

| Fault | 0.1 | Before | After | After, calmer |
|---|---|---|---|---|
| kill-10%-of-workers | -0.4, 0.3 | -1.9, 1.6 | 1.4, 0.4, -0.2 | 0.0 |
| freeze-5%-of-workers | -0.1, 0.2 | -3.3, 0.8 | 0.7, 0.3, 0.5 | 0.2 |

We changed nothing for these two faults. The negative figures show that the noise is as large as the effect. The workers also
share their cores, so a dead worker takes no capacity away. This row needs real machines.

## Where the seconds went

**A control node without the store** went on accepting jobs. It stopped its heartbeat after 2 s of refusals, or 17 s of
silence, but every job that it accepted counted as a sign of life, so nobody took over. The fault campaign missed this because
its S3 faults strike all nodes at once. Now the node measures how long the store has answered nothing, probes while a call is
unanswered, and writes the figure into its heartbeat. Another node claims a job once the silence has lasted half a second (more
after each takeover), and also as long as the work that would be lost. Claiming and fencing are unchanged.

We rejected refusing jobs on such a node, because the store may be away for everybody, and jobs must then wait, not fail.

**A pool without the store** was given its failed leaves again and again, and its workers sat in calls that hung for 10 s.

- A request to S3 now gives up when the kernel has retransmitted a packet twice in vain. A slow server still acknowledges
  packets, so this does not punish a busy store. We rejected `TCP_USER_TIMEOUT`, which also ends uploads that a busy server reads slowly.
- After such a failure a circuit breaker fails further calls at once, so the pool goes on with what it has cached.
- A leaf whose worker lacks the store is offered to other pools first.

With no second attempt after lost packets, a silent store cost the pool 1.5 s, in one run. We put the second attempt back, since one
congested connection would otherwise fail a long import task. The first failure now takes 2.2 s.

**After a partition,** the NATS server still held the pulls of the workers' dead connections, and gave tasks to them. One job
took 2.3 s, which matches the first three redelivery waits. A worker's new connection now receives what is sent to its old ones, and
`unit/engine/partition_test.cpp` fails without that. Reading the code also showed that the returning node took the first few
workers that it heard for all of them, and could merge pools. It now listens for 5 s first, as after a start. That change has no
test of its own. We could not repeat the 7.1 s that a first job once took on 800 workers, so neither change is shown to cure it.

**During an election,** a node whose call failed turned to the next etcd member, which could be the dead one. It now asks for a
member's status first, with a timeout of 0.1 s. The Python client polls for 0.25 s, as the command line does. The table is too noisy to
show a gain from either.

## What still misses the target

- **A pool that loses the store.** If the store is silent, one job with a patch table can block all the pool's workers for 2.2 s. Other jobs' leaves
  then wait the usual 1.5 s for their pool, and run cold elsewhere. A shorter wait would help, but it once made bursts collapse ([dispatch](dispatch.md)).
  A store that refuses connections cost nearly as much, and we did not trace that case.
- **Any fault that leaves two etcd members, on a slow store.** Each answer of the ledger then waits for a write to the
  store ([old disks](old-disks.md)), and a job needs about seven answers. In the worst run the median wait rose from 0.2 s to between 0.5 and 1.0 s.
  A client may then abandon a slow but healthy node for the frozen one. Keeping the first request open while asking a second node should help; we did not build it.
- **Slow jobs one to three seconds after a repair,** in some runs and on all nodes. They did not recur in the calmer runs, and we did not find the cause.
- A long job loses its work when its control node dies, so it waits that much more.
