# One machine's threads

`run` on 32 threads reached only 41% of a linear speed-up, and its cores idled for a quarter of each job.
The causes were a slow start, a tail of work on one core, and page faults. Mending them cut the wait by a third.
It now reaches over 80% of what 32 separate processes get from the same machine.

`run` on 32 threads reached 41% of a linear speed-up at 120 G cells and 8% at 3 G, against an aim of 85%,
and its cores idled for a quarter of a job. Nobody had profiled it. We suspected fresh memory, copying
files out of the page cache, checksums, and the last merges.

## The ceiling

First we asked what the machine can give. `bench/targets.py FOLDER scaling` runs the same job as 32
separate one-thread processes at once, which share nothing but the hardware. On a quiet 32-core AMD EPYC
VM (Zen 3), they ran at **56 to 76%** of the speed of one alone at 120 G cells, and at 64 to 86% at 3 G.
The VM does not say so, but its cores behave like halves of 16. So no design reaches 85% there, and this
is also why a job costs nearly twice the core-seconds on 32 busy cores. The ceiling is if anything too
high, since the copies read the same files at about the same time.

## Where the rest went

We counted `perf`'s samples in steps of 10 ms. Busy cores, in one job of 120 G cells on that VM:

```
before   1 1 9 16 13 14 20 23 24 24 24 26 ... 26 31 ... 32 23 5 1 1 1 1 1 1 2
after    1 1 26 32 32 32 32 32 32 32 32 32 ...           32 21
```

Checksums and copying were innocent: about 2% and 5%, on one thread or on 32. There were three faults.

- **A slow start.** In two profiles of three, several threads did not join for a quarter of a second. Each
  new thread's heap grew in small steps, 1,400 `mprotect` calls in a small job, and those take the lock
  that starting a thread needs. Heaps now grow by 16 MB, and we start the threads ourselves. We did not
  find out how much of the delay was the lock's and how much was TBB's way of waking workers.
- **A tail of 70 ms on one core.** The main thread measured the counted outlines of all 32 threads, at
  about 2 ms each. Now each thread does its own. And a thread that waited for a half stole other work, so
  merges piled up behind it. Now nobody waits: whoever finishes the second half merges (now `exec/merge_parts.h`;
  39878b1, "census: threads sweep the map from one stack, and never wait for a half"). On a shared Xeon VM
  that commit alone took 3 G cells from 51 to 35 ms. Regions use the same sweep, and gained nothing from it.
- **Fresh memory**: 72,000 page faults for 3 G cells on 32 threads, against 6,300 on one. Lists that grew
  were copied, and a graph's buffer had gaps for the sections that a job skips. e079696, "graph, run: touch
  less fresh memory in each thread", left 40,000.

From cells, a leaf of one pack takes some 25 ms, so leaves now shrink towards the end of the map (92f7742,
"census: smaller leaves towards the end of the map").

## Before and after

7081919 against b764164, "graph: a narrow pack of noise gets no graph, as a whole one gets none", taking
turns on the quiet EPYC. Each pair had the same new reclass. The later commit also has a faster tally and
[scan](kernel.md), which speed up one thread too. Balance is the wall time over an even share of the
core-seconds.

| | | 1 thread, s | 32 threads, s | Of linear, % | Ceiling, % | Balance |
|---|---|---|---|---|---|---|
| Graphs, 120 G | before | 8.23, 6.84, 8.06 | 0.520, 0.465, 0.538 | 49, 46, 47 | 65, 68, 69 | 1.28, 1.36, 1.31 |
| | after | 5.46, 5.36, 5.45 | **0.354, 0.314, 0.356** | 48, 53, 48 | 56, 65, 59 | 1.10, 1.14, 1.10 |
| Graphs, 3 G | before | 0.212, 0.197, 0.227 | 0.067, 0.079, 0.071 | 10, 8, 10 | 71, 72, 77 | 4.0, 4.9, 3.8 |
| | after | 0.181, 0.180, 0.145 | **0.026, 0.024, 0.029** | 22, 23, 16 | 81, 86, 64 | 2.3, 2.3, 2.5 |
| Cells, 3 G | before | 4.55, 5.25, 4.58 | 0.297, 0.352, 0.312 | 48, 47, 46 | 69, 64, 65 | 1.32, 1.44, 1.36 |
| | after | 3.97, 4.37, 4.02 | **0.211, 0.231, 0.202** | 59, 59, 62 | 81, 69, 72 | 1.08, 1.11, 1.09 |

The host was busy during the second run before. Peak memory at 120 G fell from 1.0-1.3 GB to 0.5 GB.

**The share of linear at 120 G hardly moved**, though the wait fell by a third. With the old tally, the same
threads had reached 57 to 60% (b087955, against a ceiling of 65 to 71%). The new tally is vector code, which
presumably leaves less for a core's other half to use. Of the ceiling we now reach 81 to 86%, and reached 68
to 75%. At 3 G there are only six packs for each thread, and each thread still pays for its start and its memory.

## What failed

- **Huge pages**, through glibc's tunable, cut the processor time of the best runs by a quarter, but
  raised the median wait from 53 to 70-74 ms (3 G, the shared Xeon).
- **Faster merges gained little.** A merge copied each patch three times, and now copies it once (333f37e,
  "merge: copy each piece once, to its final place"). Merging the 16 parts of 12 G cells, as a cluster's root
  does, went from 5.8 to 5.2 ms, and decoding them stayed at 3.0 ms. Meanwhile a patch had grown from 72 to 96
  bytes for true areas, which ate part of the gain.
- **Walking a seam without branches**, as the scan does, took 5.3 ms against 5.0. What is left of a merge
  is spread thinly over all its steps. We threw that away uncommitted.
