# Accounts of processor time, and a lock in malloc

A hostile user made the others' slowest 1% wait five times as long, even on a machine with cores to spare.
Most of that was one lock: a worker's threads shared an arena of malloc. The rest was threads that nobody was charged for.
A task now keeps its small blocks, and every node lowers the priority of whoever has lately computed much. The factor is now 1.9 to 2.5.

## First, a test that can tell

[The old trial](hostile-user.md#a-second-round-what-the-others-wait-for) drew new questions in each period, so its ratio was that of the few costliest ones drawn.
It also asked fewer questions when answers were slow, which hid the slowest times. Both periods of a pair now follow one script, and the attack lasts until the script
is done. The factor, the attacks and the mix of questions are the same. Someone else checked it, and had us drop a head start of 2 s for the attacker: his
first seconds, before any limit has noticed him, are his most harmful.

## Where the time went

We split each wait into its steps, on the old program. With everything on eight cores, each attack ran for one period. These are medians in ms:

| Attack | Whole wait | Acknowledged | Leaves | Heard of the end | Downloaded |
|---|--:|--:|--:|--:|--:|
| None, on two machines | 86, 134 | 10, 17 | 10, 14 | 21, 31 | 18, 31 |
| Jobs that need memory, take long, or pass for small | 285 to 320 | 37 to 41 | 17 to 23 | 67 to 84 | 88 to 104 |
| Large imports | 312 | 36 | 25 | 83 | 93 |
| Filling the ledger | 391 | 56 | 22 | 112 | 116 |
| Large downloads | 320 | 52 | 19 | 84 | 96 |
| Slow polygons, large bodies | 203, 202 | 29, 26 | 14, 15 | 55, 52 | 62, 58 |
| Anonymous connections, costly JSON | 166, 120 | 18, 15 | 18, 13 | 40, 26 | 36, 32 |
| All at once | 1,225 | 189 | 53 | 317 | 479 |

So the median job waits for the ledger, several times over, and etcd waits for a core: its threads computed for 0.6 s of each second and were kept waiting for 8.
The kernel there shares the cores equally between the nodes, and only then between their threads. So no priority within a node can mend that.

The slowest jobs are another matter. They are single leaves of 2 to 3 core-seconds. We had always blamed the shortage of cores, but on 32 quiet cores they
were slower still: 13 to 16 s, and their *processor time* had grown to 9 s. A worker has [one arena for each core](sharing-workers.md#what-we-got-wrong), to save
memory. With cores to spare, three threads ran at once and fought for its lock. A worker of eight cores has the same trouble whenever two of its threads draw the same arena.

## The lock

One such leaf ran on a worker of one core, alone and then beside three kinds of his jobs. The machine was busy, and each ran once.

| Seconds | Alone | Beside his jobs | Its processor time there |
|---|--:|--:|--:|
| Before | 2.4 | 5.7 to 7.6 | 3.8 to 3.9 |
| glibc's own cache of blocks, raised from 7 to 20,000 of each size | 2.0 | 2.3 to 3.4 | 2.2 to 2.5 |
| **A task keeps up to 2 MiB of small blocks** | 2.3 | 3.2 to 3.5 | 2.0 |

glibc's cache can be set only in the environment, and has no limit in bytes. An arena for each thread had already passed the recommended memory. Another allocator would change
what every limit on memory was measured with, and we did not try one. `operator new` was ours already, for the meters, so the cache is a few lines there. It ends with its task, since
blocks that outlived one would cut up the free memory.

## The accounts

Only leaves had ever been charged. His merges, his polygons and his downloads ran beside the others' as equals, some twenty threads on each control node. They could also
take all the threads of a node, including those that its calls to the ledger need.

Now all work that leaves a node's loop names its user, and one pool treats it alike on workers and control nodes:

1. A timer samples each thread's processor time, and charges the user. An account gains a quarter of each core's time, up to 5 s for each. A control node counts as one core.
2. A thread that works for an overdrawn account gets a niceness of 15. It cannot be raised again, so that thread is kept for overdrawn accounts.
3. One user gets half of the threads at most.

That replaced the leaves' 200 ms and their allowances. It differs from [what we took out earlier](hostile-user.md#a-second-round-what-the-others-wait-for) in that an honest user's second request
runs like her first.

**Accounts alone gained nothing** on 32 cores: the p99 was 8.1 and 7.8 s against 8.2, because of the lock. With each node held to its recommended cores it was 4.6 against 4.2. He began each attack
with full accounts, and 5 s last long when twenty threads share one core. So a user with more threads at work than the node has cores now pays that many times as much.

Two smaller things came to light. A thread that had given way could start its own replacement, which inherited its low priority and then ran anybody's leaves. And a node accepted
one connection in each round of its HTTP thread, so on eight cores a new client waited up to 15 s behind his 4,200. It now accepts 64, which halved that. The old trial's clients had connected before he began.

## Results

All attacks at once, on a machine of 32 cores that ran nothing else unless it says so. These are all such runs of the old and the final program.

| Seconds | Pairs | Quiet p99 | Hostile p99 | Ratio | Quiet median | Hostile median |
|---|--:|--:|--:|--:|--:|--:|
| Before, with the head start | 2 | 1.69 | 8.18 | 4.8 | 0.075 | 0.21 |
| Before | 2 | 1.09 | 6.13 | 5.6 | 0.064 | 0.17 |
| **After** | 4 | 1.06 | 2.00 | 1.9 | 0.062 | 0.14 |
| After, with other questions | 3 | 0.63 | 1.18 | 1.9 | 0.065 | 0.14 |
| After, on a busy machine | 4 | 1.15 | 2.24 | 1.95 | 0.12 | 0.31 |
| Each node held to its recommended cores: before, with the head start | 2 | 2.10 | 4.17 | 2.0 | 0.064 | 0.24 |
| The same, after | 2 | 0.95 | 2.37 | 2.5 | 0.055 | 0.18 |

The two runs of four pairs were the whole trial, and every promise held in them. The others were not judged for their answers.

So the trial passes, but by too little to rely on, and it does not pass once each node has only its own cores. The median still more than doubles. **We therefore do not promise it.**
What remains on the open machine is mostly that a leaf takes more processor time while every core is busy: 1.6 s against 1.0 at the p99. We did not separate the processors'
shared caches from what is left of the lock. With nodes held to their cores, processor times hardly change, and a leaf of 0.7 s waited for its core until 2.2 s had passed.
We suspect his first seconds, in which his two leaves are the equals of her one.

No attack doubles a wait alone. Each ran for one period on the open machine, and these are its ratios to the quiet periods:

| Attack | p99 | Median |
|---|--:|--:|
| Large downloads | 1.5 | 1.7 |
| Jobs that need memory, take long, or pass for small | 1.3 to 1.5 | 1.2 to 1.3 |
| Filling the ledger | 1.2 | 1.7 |
| Imports, polygons, large bodies, costly JSON, anonymous connections, slow clients | 0.9 to 1.2 | 1.0 to 1.2 |

The two attacks with harmful names were not run alone.

A burst of 250 tiny jobs (`bench/burst.py`) took 0.32 to 0.57 s before and 0.31 to 0.62 s after, in two runs of each. We did not time the change on a large cluster.

## What is left

- Each request polls the ledger, and for that etcd reads every pending job. A user with hundreds of those makes every poll slower. A poll whose cost follows the changes would need another layout of the ledger.
- When a worker is short of memory, the large task that is spared may be his. Another user's large task then starts again elsewhere, or waits.
- Helper threads for polygons and compression inherit their user's priority, but their time is not charged.
- Two users who are both overdrawn share the cores by their numbers of threads.
- The simulator has no priorities, and does not limit a user's threads.
