# A busy worker keeps its heap

A worker that has lately had a task does not call `malloc_trim`, and a busy thread's buffers count among the tasks' memory.
We raced two other allocators, and kept glibc's.

## The problem

Under [the observatory's mix](observatory-tuned.md#two-causes-at-24-g-cells), 30 to 43% of the workers' time was the kernel's. Threads ended all the time, because
their buffers passed [a quarter of the budget](bugs/limits/j73-buffers-of-threads.md). Each that ended called `malloc_trim`, which calls `madvise` on every free stretch of every heap,
under that heap's lock. Each call interrupts the other cores. On real machines, tiny questions then waited 100 to 200 ms for those locks.

## What was tried

The counts are from `strace` on one worker of five cores, for 15 s of the mix at 15 questions a second, on 40 maps of 576 M cells. Each is a single run.

| Change, on top of those above | `madvise` | New threads | Page faults |
|---|--:|--:|--:|
| Only idle threads' buffers count against the quarter. A busy thread's count as its task's memory does. An idle thread ends without a trim while its pool is busy. | 68,536 | 113 | not counted |
| Or while any pool works for a user. This run and the next also had more of other changes. | 71,606 | 390 | 552,000 |
| Nor when a thread is retired, and [fewer folds of parts](part-folds.md) | **81** | 71 | **46,000** |

**Our wrong guess** was that ending the retirements would do. After a burst, fourteen idle threads of 45 MB still filled the quarter. But without the trim a retirement
is cheap, since the next thread finds the pages in the heap. [An earlier test](observatory-tuned.md#where-the-workers-time-goes) had cleared `malloc_trim`, on a cluster that was overloaded for other reasons too.

The trim never bounded a busy worker: what a task frees has always stayed in the heap. A worker still trims when it falls idle, after a task was refused memory,
and at a retirement while it is over its budget.

Three smaller changes were made from profiles, and not timed alone:

- `side_by_side` takes its threads from a pool.
- The event loop keeps small blocks as tasks do, and glibc's fast bins are off. `malloc_consolidate` had 2% of a farm, on both kinds of node.
- A user's small queries have their own [account of processor time](processor-accounts.md). A portal's states had put its farms at a low priority.

## Together

All of this and [the cheaper places](small-places.md) took turns with a nearly equal commit that had them taken out. The machine had 32 otherwise idle cores, with 8 workers and 40 maps of 2.4 G cells.
Each run restarted the nodes, sent 8 and then 12 s of the mix at 200 a second, and then 2 and 4 s of tiny windows at 10,000. Answers were not checked in these runs.

| The three runs | Without | With | With jemalloc preloaded too |
|---|--:|--:|--:|
| Up to a town: unanswered, of 2,270 | 151, 10, 0 | none | none |
| Their p50, ms | 266, 133, 84 | 44, 38, 42 | 30, 91, 47 |
| Their p99, s | 2.45, 1.63, 0.83 | 0.83, 0.42, 0.44 | 0.38, 1.25, 0.59 |
| Workers' ms a question | 155, 148, 137 | 145, 139, 139 | 151, 145, 139 |
| Windows: p99, ms | 1,520 with half refused, 318, 372 | 271, 29, 432 | 20, 28, 35 |
| Workers' ms a window | 2.36, 1.45, 1.43 | 1.48, 1.18, 1.23 | 1.06, 1.05, 1.04 |

So soon after a start, new states fill every core that is left, and the time for a question says little. In the first run without the changes, the workers were also busy in the background.
In the third with them, the machine waited 53 s for its host, where the others waited under 6.

## Why not another allocator

jemalloc 5.3 saved the windows an eighth, and met their target of 50 ms in all three runs, where glibc met it once. It always ran second, on a warmer cache. It did nothing for the mix.
For farms and towns asked one at a time, neither it nor mimalloc 2.0 was quicker: a farm took 191 and 216 µs a map with glibc, 226 and 238 with jemalloc, and 229 and 230 with mimalloc.

The limits on memory, under `RLIMIT_DATA` and in the sandboxes, are built and tested on glibc's behaviour. We did not test them on another. That is the next step for tiny windows.
