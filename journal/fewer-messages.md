# Fewer messages: a job's cost follows the machines

With a folded index, a job on the continent was 533 tasks of 7 ms each, and a burst waited for the control nodes while the workers idled.
A map now has about one shard for each pool, and a busy driver sends each pool one task, straight from the root.
A burst of 250 jobs went from 7.0 s to under 3, and with the rest of this version to about 2. Merging on each machine before it answers did not help, and was removed.

## The problem

On 100 machines of eight cores, 250 habitat jobs took 5.7 to 6.2 s, although their work was 1.2 s for 800 cores. One control machine was 80% busy, with
three cores in NATS. Every task costs a lane six messages: the task in and out, a pull, a heartbeat, an acceptance and an answer.

## The rivals

Both are in "cluster: two rival ways to cut a job's messages, with switches to race them".

- **Fewer shards.** The continent has 64 shards in place of 256. An idle cluster cuts each into eight leaves, as one job is quickest on every core. A
  driver with two large jobs running cuts no further than the shard, unless a leaf would then be very costly.
- **Batches.** A task is a branch of up to eight leaves in one shard. The worker that pulls it leads it, runs its leaves on its own cores, and
  sends one answer. A job is then always 64 tasks on the lanes, and no driver has to guess whether the cluster is busy.

We did not build the third, more NATS servers than control nodes. It would spend more machines on messages that need not exist.

All rows ran on one set of 100 machines within five minutes, with the prototype of the folded index. Bursts are from one user, and each figure is one burst.

| | Tasks on the lanes in a burst | 250 jobs, s | Core-seconds each | One job: median, worst of 12 | Its core-seconds |
|---|--:|--:|--:|--:|--:|
| Eight leaves a shard, each a task, as before | 528 | 7.0 | 5.3 | 0.24, 0.29 | 5.5 |
| Batches | 72 | 6.2 | 5.8 | 0.28, 0.37 | 7.7 |
| Fewer shards, under 8 leads, 8 jobs at once on each node | 72 | 4.3, 3.8 | 3.9 | as in the first row | |
| **The same, with no leads and 16 jobs at once** | 64 | 3.1, 2.7 | 3.9 | as in the first row | |
| The same, with 128 shards and pools, and a seat for two cores | 128 | 2.9, 3.1 | 4.0 | 0.21, 0.38 | 4.8 |

Batches sent as few messages as the winner, so messages were not the whole cost. Each of their 512 leaves still opens the job, encodes a summary and has it
decoded and merged, which is half as much again as the census itself. They also give a whole shard to one machine, and these machines differ in
speed by a factor of two, so one job waited longer. They were about a tenth quicker for grids and core areas, in two jobs each, which did not pay for a second kind of task.

128 pools were no quicker than 64. Our model says that they lose less when machines die, but they need twice the queues.

## What we got wrong

We expected the bytes of the answers to be the limit, as they had been [before](dispatch.md#what-a-lane-can-carry). A shard's answer to a habitat job is 1 to 35 KB, so a
burst moves about 100 MB through each control node.

## What limited a burst next

In the best burst above, the last job was acknowledged after 1.0 s, and a result took 0.46 s to fetch, so the API is the first limit. The second is the slowest
pool. Half of a job's shards were done in 0.07 s and the last in 0.33 s, and that was nearly always one of the same few: cities, on slow machines.

[Group commit](group-commit.md) then dealt with the first, and the shards were cut by the cost of folds.

## The finished code, against the version before

Another set of 100 machines ran "bench: the day's requests are prepared beforehand", then "tests: damage to caches counts as a hit only if it reached the target's own files"
with 800 workers of one core, and then the new version again. All turns had the same jobs. [The manual](../docs/explanation/performance.md#on-a-cluster) has the rest, and later figures.

| Seconds | New, first turn | Before | New, second turn | Target |
|---|--:|--:|--:|--:|
| 250 jobs at once from one user | 2.3, 2.3 | 10.7 | 1.8 | 2 |
| The slowest small window meanwhile | 0.73, 1.26 | 0.61 | 0.46 | 0.3 |
| One habitat job: median, worst of 20 | 0.20, 0.60 | 0.20, 1.19 | 0.13, 0.17 | 0.2 |
| Its core-seconds | 4.0 | 12.5 | 3.6 | |
| 3,000 districts: median, worst | 1.9, 2.3 of 8 | 1.3, 1.8 of 3 | | 1 |
| A 10 km grid: median, worst | 1.5, 2.1 of 8 | 1.2, 1.3 of 3 | | 1 |
| The first job after the import | 6.0 | 8.4 | | |
| The first job on empty caches | 4.3 | | 5.9 | 4 |

The first turn's single jobs began nine seconds after the first answer, while some copies were still being indexed. The old version's worst was one slow
acknowledgement, and its next worst was 0.25 s. The two versions gave the same digests for all 277 jobs that both ran and that have one.

Where the missed targets' time goes:

- **Districts and grids got slower.** Without chips they cost 107 core-seconds in place of 52, and run for 0.7 to 0.8 s in place of 0.6. The rest is the control
  node's: 0.8 s to acknowledge 40 MB of polygons, and 0.7 s to hand over a grid's 58 MB.
- **A small window** in a burst runs for 0.04 s. It spends the rest in three calls to a busy API.
- **The first job** reads 4.5 to 5.2 GB from the store, at about a gigabyte a second.
- **Lost machines.** Two seats spread a dead machine's load over only four or five others, and a worker that moves to a short pool must first fetch its shard.
  Our model had warned of it: with a tenth of the machines dead, a burst took 11.8 s with two seats and 7.2 s with four. We raced four seats only without faults, so that is the next thing to try.
  The job that waited 7.2 s came just after the frozen machines returned, and we did not trace it.

We did not measure 200 cores against 800, the day on 64 cores, a control node that is cut off, or the loss of the store.

The check first reported 15 wrong answers. It had filed its expected answers by map and seed, and those 15 were exactly the jobs that shared a seed with a
later job of another kind. It now files them by kind too, but the machines were gone before it could run again.
