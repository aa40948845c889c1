# Jobs that are too heavy

Each task's heap is counted as it is allocated, and a task past its limit fails its job with advice.
If a job kills nodes all the same, it is run alone, and fails on evidence that it used up their memory.
Three suspected hangs and misjudgements were confirmed by tests, and mended.

## The problem

Admission bounded regions times metrics, but not classes, and a killed node said nothing. So one legal job on a map of 250
classes could kill each control node in turn, for ever. No test had a map with many classes.

With 250 classes even 256 squares were slow. `iji` built the whole table of pairs for each class, so its cost grew with the cube
of their number. With one row for each class, a test's job of 256 squares took 1.4 s.

## Memory

| Option | Outcome |
|---|---|
| A formula at admission | Kept only for the result's size. It must assume that every region has every class, so it refuses at 4 GiB, eight times the limit. |
| Adding up the sizes of summaries and totals | Not built: each new structure would need its own estimate. |
| Watching the process's resident memory | It cannot say which job holds it. Kept only as evidence after a death. |
| **Counting in operator new, for each task** | Chosen. One check after each tile and merge covers regions, medians, labels and whatever comes next. |

On 64 million cells of noise in 250 classes, or a checkerboard, with 4 workers and the limit then at 256 MiB:

| Job | Outcome | Largest worker, MB |
|---|---|--:|
| Grid of 224 | Done in 25 s; the control node's peak was 343 MB | 210 |
| Grid of 16, `np` | Failed in 1 s, before any task | 37 |
| Grid of 20, `np` | Failed after 26 s, as its result passed 512 MiB | 171 |
| Medians, in degrees | Failed in 3.5 s, at the task's limit | 375 |
| Edge depth 100, `tile` 4096 | Done in 4 s | 430 |
| Labels, table and cores of a checkerboard | Done in 7.5 s | 601 |

We guessed that a check between tiles was enough. It was not: one tile of 4096 x 4096 cells with cores took 3.9 GB before the
first check. A wide tile now has fewer rows. The limit became 384 MiB, to leave those last jobs a margin.

## Buffers that a thread keeps

About 35 buffers belong to their thread and outlast a task, and the meter charged them to whichever task grew them. With the limit at
128 MiB, a census of a checkerboard failed on a fresh worker and then succeeded five times.

| Option | Outcome |
|---|---|
| Charge them to nobody | The verdict is steady, but the limit no longer bounds the worker. |
| A wrapper type that charges each buffer as it is used | Not built: it touches every one of them, and the next plain `thread_local` brings the fault back. |
| Free them after each task | Not built: they are kept because faulting memory in afresh is slow. |
| Charge all that the thread keeps, and ask a new thread before failing | Every task that really is too heavy ran twice, and the worker peaked at 870 MB. |
| **Ask a new thread if the task passed by less than its thread keeps** | Chosen. Only a task near the limit runs twice. |

Buffers that the shard loader or a lead's merge grew on the same thread are still free to a leaf.

## Deaths

These counts were later [replaced by one policy](failure-policy.md).

A count alone cannot tell a poisonous job from bad luck: a fault test kills four drivers of one job in turn, and the job must
still succeed. So heartbeats say whether the node has much memory in use, and only such a death fails a job quickly.
Without that evidence it takes eight deaths of control nodes, or 25 of workers on one task. A restarted node counts its own
death from its last beat. Counting takeovers would have counted freezes and partitions too.

The simulator found that the first version blamed an innocent suspect for the memory that a failed job's thread still held.
Memory now counts only if it was low when the suspect began to run alone.

## Suspicions from reading the code

| Suspicion | Test | Remedy |
|---|---|---|
| A lead whose thread hangs keeps its task for ever | 14 of 1,500 seeds hung, with the remedies taken out | It says that it is stalled, and gets a backup. |
| One garbled answer at the root fails the job | 62 of the same 1,500 | The driver starts the pass again, up to twice. |
| A stack overflow is not reported as a crash | A unit test | Compute threads have a stack for signals. |
| `Tally` can be copied | Nothing copied one | Copying no longer compiles. |

The first remedy was not enough. A hung worker that led four nested branches cost 15 s for each in turn, in one seed of 40,000.
Once one step hangs, its later steps now count as stalled at once.

## Bytes of results

A counter in the ledger would make all of a user's jobs contend as they end. Each node lists each result's folder once
instead, which also counts the results of 0.1. The price is that nodes learn of each other's results a round of the collector late.
