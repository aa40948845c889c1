# One dispatcher

Jobs went through queues and queries did not. The queues cost a job of a burst 700 messages, and held a tiny job for 40 s after a NATS server had been frozen.
Now every task is pushed to a worker, and NATS only relays. The queues are kept as [a patch](rivals/queues.patch), which applies to the commit "tests: successors of the tests of queues".

## Three faults

**The stall.** A worker's new connection subscribes to its old inbox, so that a pull request from before a partition still reaches it. After a freeze the old connection has closed, and the request's way back
has gone with it. The queue still sees a subscriber, and each dead request swallows one delivery. With 60 workers, a job of 64 x 64 cells was still pending after 20 s.

| Option | Why, or why not |
|---|---|
| A new inbox for each connection | It is one line, and ended the stall. But after a partition each old request then swallows a task, which is the same stall with another cause. |
| Ask whether the old connection lives, and subscribe only then | It needs subscriptions that come and go, in code that was about to be deleted. Not built. |
| **Send an untaken task straight to a worker with a free core** | It does not care why the queue fails. A small job's task goes after 1 s, and any other after 3 s if some workers are idle. |

On 200 replayed workers, a tiny job then took 1.1 s after a freeze, in one run. That rule went with the queues.

**A restarted control node reshuffled the caches.** It told each worker of the partners that it had heard so far, so workers took over shards that were not theirs. Six restarts cost 932 MB of fetches.
It now tells a worker nothing for five seconds, if it has met one that another node had assigned. Without that condition, every new cluster would hear of its first map five seconds late.

**It also said that no workers were alive,** until the next presence came. It now calls the roll on each lane, holds queries for a second, and is not ready meanwhile.
A worker that loses a lane says so on the others, which used to take the five seconds of a missed presence. A task that goes unheard is sent again on another lane.

## No workers at rest

With `query_wait_for_workers_seconds`, a query that finds no worker waits and then begins again. It waits before admission, so its time there is not mistaken for an overload.
Clients give a query 61 s, so the wait ends at 50. That is enough for a pod on a machine that runs, and seldom for a new machine. The setting is off, because without an autoscaler it only delays the news of an outage.
The autoscaler counted queries once they had ended, so a waiting one would have started no worker. It now has a gauge for those.
At first a waiting query was looked at only once it was a second old. Its test found that, by passing through 64 workers in less than a second without an answer.

## The design

Every task goes from its lead straight to a worker, as those of queries [already did](direct-dispatch.md). NATS only relays. The dispatcher assumes three things: any worker can run any task,
a hash of the place prefers one because its cache is then likely warm, and nothing is loaded ahead. What workers report of their caches only narrows the choice.

The first attempt was 13 to 23% slower on workers of one core. A full worker handed each leaf back, and idled while it told the leads that it had room. So this time **a leaf waits where it will run.**

| What the queues did | What does it now |
|---|---|
| Held the backlog | Each process may leave one leaf of each user with a worker, however full that is, and more while it has room. The rest wait with their lead. So a worker's line is bounded by the number of leads. |
| Spread a pool's leaves over its members | Leads that know nothing of each other *deal*: the leaves of a pool are numbered, and the number picks the member. The same place gets the same worker, until the driver is busy. Then each job starts one member further on. |
| Gave a late leaf to an idle worker | The lead offers it to a worker with a free core. After a refusal, the whole process asks ever more seldom, or a full cluster would drown in offers. |
| Kept users apart, in four flows | Once a user's leaf starts, that user's others go to the back of the worker's line. There is no limit of four. |
| Took a leaf to the member with its shard, by referral | The lead chooses that member in the first place. |
| Took a leaf away from a pool without the store | The lead prefers workers of other pools for the retry. |
| Noticed nothing of a dead worker, who pulls no more | This is the cost. A task that is sent to a dead worker waits for its first heartbeat, until the worker is set aside or forgotten. |

An index job's leaves *give way*. They start only on a core that no other leaf wants, always run at a low priority, and have credits of their own.
With shared credits, a user would have had only half of a worker's cores, since the index job counted as a second user.

A task costs itself, its answer and its heartbeats. A lone job is worth quick heartbeats, since noticing a death is most of what that costs it, and the lanes are idle. The tasks of a busy driver are *calm*:
their first heartbeat is due only after most have answered.

A busy driver gives the whole of a plain census to one worker, which cuts and merges it exactly as the driver would have. The driver still concludes it.

## What each step gains

`bench/scale.py --size 400000x300000 --rest 0 rest lone burst queries`, with 800 replayed workers and a folder as the store, on 32 cores of an AMD EPYC. Each cell has three turns, and every large job's digest was that of a true worker.
The first column dispatches as 0.4.0 does, with the fixes above. Costs are in ms for all three control nodes together, above rest.

**The machine's host was busy,** and its cores waited for 200 to 620 s in each turn. So costs are about twice those of a quiet machine, and the waits show no winner. Trust the counts and the large ratios.
We also measured rest too early, while etcd was still busy, so its figures are left out. In the first turn it took 31 to 37 ms for a job of a burst, in every design.

| | Queues | No loops, and roots on workers | And push |
|---|--:|--:|--:|
| A habitat job among 250: the node | 111, 94, 101 | 36, 26, 27 | 32, 28, 29 |
| The same: NATS | 82, 85, 90 | 106, 107, 85 | 47, 40, 39 |
| The same: messages for each task | 6.7, 6.7, 6.6 | 7.0, 6.9, 7.2 | **2.5, 2.4, 2.4** |
| The same: until the last, s | 5.3, 3.6, 5.3 | 4.1, 5.3, 3.2 | 4.9, 4.2, 3.4 |
| With seven classes: the node | 202, 167, 178 | 40, 34, 38 | 35, 30, 30 |
| The same: NATS | 100, 87, 86 | 111, 135, 128 | 50, 49, 44 |
| The same: until the last, s | 7.5, 4.2, 5.8 | 4.7, 7.1, 5.2 | 5.9, 5.6, 4.6 |
| A lone job: messages for each of 528 tasks | 5.3, 5.2, 5.2 | 5.1, 5.2, 5.1 | 3.2, 3.2, 3.1 |
| The same: the median wait, s | 0.26, 0.21, 0.23 | 0.16, 0.23, 0.14 | 0.21, 0.22, 0.20 |
| A query, on the main thread | 2.22, 1.36, 2.05 | 1.00, 0.92, 0.83 | 1.39, 1.07, 1.24 |
| 32 true workers of one core, `bench/dispatch.py`: a lone job, s | 0.150, 0.086, 0.138 | | 0.154, 0.112, 0.103 |
| The same: ten at once, s | 0.59, 0.30, 0.46 | | 0.53, 0.48, 0.41 |

The middle column has two changes. Queries have no such roots, so their row shows the loops alone, and the main thread is too small a part of a job to explain the rows of the node.

- **Roots on workers** take 70 to 85% off the node. But each answer now passes NATS to a worker, which costs that server more, so with the queues the sum falls by only about a third.
- **Push** then more than halves NATS, and meets the target of three messages in a burst.
- **The target of 30 ms is missed:** the node and NATS take 68 to 85 together, before etcd. No burst came near 1.6 s. We took no profile. Three nodes run only 96 jobs at once, and the client is one Python process; both are suspects.
- Whether 32 workers stay within 5% is not shown, since the turns differ by a factor of two. Push did nothing for the cost of rest.

## The shipped code

The same benchmark ran on a quiet machine, with 800 replayed workers, 120 G cells and no tables: twice with the queues, and three times with push. Every digest was right.

| | Queues | Push | Target |
|---|--:|--:|--:|
| The control nodes' ms for a habitat job of a burst | 192 | 97 to 109 | 30 |
| The same with seven classes | 249 to 267 | 112 to 128 | 30 |
| Of those, the node | 90 to 159 | 31 to 40 | |
| NATS | 75 | 31 to 48 | |
| etcd | 26 | 34 to 42 | |
| Messages for each task | 7.0 | 2.3 to 2.5 | 3 |
| 250 habitat jobs: the median wait, s | 1.4 to 1.5 | 0.7 to 0.9 | |
| The same: until the last, s | 2.8 to 3.0 | 2.4 to 2.7 | 1.6 |
| With seven classes: until the last, s | 3.3 to 3.7 | 3.1 to 3.5 | 1.6 |
| A control node's cores at rest | 0.43 | 0.43 | 0.2 |
| A tiny job after a server's freeze, s | | 0.05 | 2 |

32 true workers were equal within the noise. **The control nodes' cost halved, but it and the last wait miss their targets.** No profile was taken.
The three programs now cost about the same, and etcd costs more than before. It also takes 3 to 4 of a query's 7 ms.

## What the tests of faults showed

The simulator passed at the first try, and so did the 22 trials of real nodes. It gained two options first, which the queues passed too: `--burst` kills leads in their last merge and has all workers connect again at once,
and `--rest` lets 1,000 workers rest for 20 minutes before a job. Its costs, for the same seeds:

| | Queues | Push |
|---|--:|--:|
| 600 usual seeds: seconds until the jobs were done | 2,693 | 2,540 |
| The same: steps that workers computed | 23,112 | 23,971 |
| The same: messages, and for the queues their tasks but not their pulls | 361,000 | 364,000 |
| 100 bursts: seconds until the jobs were done | 3,676 | 2,793 |
| The same: steps | 41,613 | 40,823 |
| The same: messages | 341,000 | 255,000 |

Rewriting the scripts of the rules found more than the faults did:

- A leaf whose whole pool was silent stood in no line, so the leaves that did took every credit before it. It now stands in line at the workers of other pools.
- The prototype dealt a cold shard's leaves to all members of its pool, so each would have fetched the shard. They go to the keeper of its first copy, as referrals took them.
- Once a task had come through a queue, a worker had to remember dead leads ([below](#a-job-that-shows-no-progress-after-its-driver-restarts)). A dead lead sends nothing more, so that went again.

One rule is weaker. A leaf that had spilled could also be taken by its own pool, which might finish first. Now its pool gets it only as the backup of a straggler.

## What is left

The shipped code has not met `bench/stress.py`, or a rest of 20 minutes on real servers.

- **Admission** still measures one pace for the whole cluster, and not each worker's line. The dispatcher's `Peer` knows those lines.
- **A stored set is placed again for each job.** `Placer` could keep it under the set's upload, the grid and the options that place it.
  A task could name a large attachment by its checksum, so that a worker asks for the body only if its memory lacks it.
- **The cost of rest** is unchanged: each presence goes on three lanes, to three control nodes.

Two ideas were not tried. NATS can tell a sender at once that nobody has an address, which would end the wait for a killed worker's first heartbeat. And once nothing is loaded ahead, pools and seats could give way to one rendezvous hash.

## A job that shows no progress after its driver restarts

`test_clean_restarts_of_its_driver_are_not_held_against_a_job` failed in one of two runs of the end-to-end tests: after a clean restart of its driver, a long import showed
no progress for 60 s. At first its cause was not known. These are copies of that test, run side by side:

| Limit, and load | 0.4.0 | This code | With jobs begun only at the next tick |
|---|--:|--:|--:|
| 25 s, 14 at once beside the suite | | 25 of 28 failed | |
| 18 s, 16 at once | 2 of 8 failed | 7 of 8 failed | |
| 25 s, 16 at once beside the simulator | | | 11 of 16 failed |
| The test's own 60 s, 27 at once | 0 of 9 failed | 0 of 9 failed | 0 of 9 failed |

The 25 failures all came after the fourth restart. In the second row, the workers that were still there computed. One guess is that the worker goes on with a leaf of an earlier attempt.
Another was that the roll call lets a job begin too soon, but the third row does not bear that out, so that change was undone.

A log of each task that the worker took then showed the cause. A restarted driver may hear the roll call on another node's lane before its own is up, and put the job's 64 tasks in that node's queue.
When it dies, they outlive it. The worker ran each for 9 s, until it presumed their lead dead, and then took the next: up to ten minutes in all. The roll call had only made that lane likelier.

Waiting for the node's own lane would hide this case, but a driver must use another lane whenever its own is down. So a worker now remembers a lead that fell silent, and starts its further tasks only once it says that it wants them.
With a limit of 25 s, 9 of 9 copies failed before, and none of 8 afterwards: their progress came back after 7.9 to 8.9 s.
