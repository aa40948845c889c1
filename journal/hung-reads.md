# Workers whose reads hang

**The problem.** Under the fault `worker-reads-hang` of `tests/promises`, with four of eight workers hit, a census once stood at 82% for
over a minute, and `waiting_for` was empty. That breaks promise 16.

**Making it repeat.** It needs no special seed, only several jobs. We started eight one-core workers with caches of their own and `fan_in=4`, four of them with
the checker's `shim.c`. Four users each sent one job after another for 75 s: whole maps, a window, core areas and medians. Every result was compared with that
of the healthy cluster. In three runs of three, some jobs had not ended 20 s after that.

## Four causes

1. **A task that waits behind a hung one counts as making progress.** Its worker says "waiting its turn", so the lead sees no fault. Each task before it then takes 15 s to be found hung.
2. **Small jobs are referred to the workers that have their cells,** and the sick ones still have them.
3. **A wait that polls shows life.** The shim looks every 20 ms whether it may go on, and so uses 20 ms of processor time in some 20 s. One such sample revived the read, and reset every timer. Real libraries wait in that way too.
4. **Each backup began the 15 s anew,** and went to the same pool. The status said "seems to hang" only between the end of those 15 s and the next worker's first heartbeat.

## What we chose

`cluster/hung_leaves.h` has the worker's rule. It gives a task back as an *outage*, so the lead treats it like a worker that has lost the store: the job is not blamed, its status
names the worker, and its retries turn to other pools. That needed no new message.

Not built, and why:

- *Leave the cluster at the first hang.* One bad file would then take every worker out, and a read that never returns would keep it out. A cluster without workers also stops the jobs' deadlines.
- *Probe the store.* The worker does so already, and the probe passes: only cells and indexes hang.
- *Give back only the same job's tasks.* Every new job would cost each sick worker a thread, and twelve make it start anew and forget.

## What each step gained

Jobs done in 75 s, and the longest wait in seconds, for three seeds. "Over" means that the job had not ended. The machine was busy with other work, and two or three runs shared three to six cores.

| | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| 0.3.0 | 90; over 80 | 20; over 95 | 121; over 88 |
| Tasks are given back, and not referred there (causes 1 and 2) | 159; 73 | 2; over 96 | |
| A wait that polls shows no life (3) | 286; 62 | 216; 46 | 342; 19 |
| Backups follow after a second, and leave the pool (4) | 251; 62 | 122; 61 | 360; 18 |

Our wrong guess was that the first step would do. Its scripts passed, and on seed 2 it was worse than before: no read stayed hung for long enough to count.

Jobs that began after the first 20 s then took 0.1 to 0.15 s at the median, and 15 s at worst. The last step gained nothing at first,
because each backup shows life as it starts, and that reset the task's clock. Each worker that holds a task now has a clock of its own. In two further runs of 25 s,
the longest wait was 29 s on seed 1. On seed 2, two whole-map jobs had not ended after 45 s, but they now said that their workers seem to hang.

## What is left

- A job that begins with the fault can still wait for about a minute, while its tasks meet sick workers that do not know it yet. [Hedges](direct-dispatch.md#jobs-whose-reads-hang) came later.
- The first hang on each worker still takes 15 s to notice, and the job says nothing meanwhile.
- Each trial costs a thread, so a worker that stays sick starts anew every few minutes, and needs those 15 s again.
- If a task meets four sick workers in a row, none of which knows yet, the fifth is asked only a minute later. That limit keeps one bad file from costing every worker a thread.

**Tests.** `tests/cluster/test_hung_reads.py`; the last three scripts of `worker.txt` and the last of `slot.txt`; `TheProcessorTimeOfAWaitThatPollsShowsNoLife`.
