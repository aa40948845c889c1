# Sharing workers: the machine is the worker, and users take equal parts of it

One user's long jobs made everybody wait until he stopped, and a burst left two thirds of the cores idle.
A worker now has all the cores of its machine and sits in several pools, each user has queues of their own, and long leaves give way.
Beside such jobs, the others' slowest 1% wait about half a second in place of 13 to 20.

## The problem

[The hostile user](hostile-user.md) showed that a leaf waits for another user's in three places: in a queue that all users share, behind
the one leaf that a worker runs, and for a slot on its control node. A task that failed also paused its whole worker, and any user can make
tasks fail. [The bursts](bursts.md) showed that the costliest pool sets the pace, because a core served one pool and could not help a
neighbour on its own machine.

## The options

We first compared designs in a small model of 100 machines of eight cores, with the measured spread of leaves' costs. It was fitted to one
number, the burst of the first row. Later, real machines gave 12.2 s for that row and 6.5 to 7.2 s for the second, so trust only the ratios.

| Seconds | Copies on the fullest disk | 250 jobs | The same, a tenth of the machines dead | One job beside 24 long ones |
|---|--:|--:|--:|--:|
| A worker for each core, as before | 3.1 | 11.6 | 25.3 | 28 |
| The same, with 32 large pools | 25 | 5.9 | 6.8 | 27 |
| Time slices on the worker | 3.1 | 11.7 | 25.2 | 21 |
| Time slices, and queues for each user | 3.1 | 11.6 | 25.2 | 0.20 |
| And a worker for each machine: shards placed by hashing | 6.3 | 5.8 | 7.3 | 0.21 |
| One task pushed to each machine | 3.1 | 7.8 | 18.0 | 0.16 |
| Pools of machines that do not overlap | 3.1 | 6.6 | 18.1 | 0.21 |
| **Pools of machines that overlap** | 3.1 | 5.1 | 6.5 | 0.20 |

Time slices alone do nothing, because the other user's leaves are still in the queue. Overlap is what survives dead machines: a pool that is short
of workers gets more of their time, and their other pools make that up with other partners.

A prototype of the last row, with one seat in a pool for each core, took a real burst from 12.2 s to 6.8, and the first job on empty caches from 15.4 s
to 4.9. We kept its design, with one seat for four cores, since every pool costs each job a task and each lane four queues.

## The rules

1. A driver gives each user one of four **flows**, which are sets of queues. JetStream cannot make a queue for each user cheaply.
2. A worker pulls a flow until that flow holds an equal part of its cores. The prototype pulled every flow until it could fill all the cores. With
   many users, the queues were then always empty, and a slow worker took as many leaves as a quick one.
3. Each user runs an ordinary and an urgent leaf on each core, and nobody holds more places than are left free. The same rule replaced the control
   node's spare slots.
4. A timer on the thread's processor clock lowers its priority after 200 ms. The kernel does the sharing, so no leaf has to look up from its work.
   [Accounts for each user](processor-accounts.md) later took the place of those 200 ms.
5. A failure pauses only the queue that the task came from.

With many jobs on one worker, a crash could no longer be blamed on "the only job computing". The crashed thread now names its job, as on a control node.

A leaf can still wait in a worker, behind its own user's long ones. One of 0.2 ms waited 2.7 s so, while other workers were idle. After 250 ms its lead now
offers it to another worker, and the first drops it.

## Memory

Four users' leaves on one core may each hold 384 MiB, and a core has 1 GB. The prototype answered that by recommending 2 GB.

| Option | Why, or why not |
|---|---|
| Reserve the most that a leaf may need | Then only two leaves fit on a core, although nearly all need a tenth of that. |
| Make a growing leaf wait | It keeps what it holds meanwhile, and a wait inside `operator new` can deadlock. |
| Throw from `operator new` | It is the only exact bound, but the exception would pass through GDAL and curl. [Added later](hostile-user.md#memory-within-one-step), with those two exempt. |
| **Stop large leaves between two steps, once all together pass the budget** | Built. It uses the checks that each task's own limit already has. A step can overshoot, so the budget is half of the recommended memory. |

Our first version stopped every task that held more than an equal part. Four users' largest tasks then stopped each other in turn, and after two minutes
none had ended. Now the first large task to be asked is spared until it ends.

## What we got wrong

- [Our first attempt](hostile-user.md#a-first-attempt-at-a-fix-taken-out-again) kept shared queues and moved long users' tasks to slower ones. One
  leaf of 0.3 ms then lay untaken for 14 s. Its waits of 116 s were not real: the judge had timed a result that only the final audit read.
- We blamed the workers' aborts on tasks that were too large together. Much of it was memory that threads kept afterwards: each had a malloc
  arena and scratch buffers at their peak. One arena a core cut the reserved memory from 1,101 to 692 MiB, and a thread that keeps 96 MiB now ends.
- The simulator's maps are so small that all its censuses counted as small jobs, so they never used a pool's queue. Most now do.
