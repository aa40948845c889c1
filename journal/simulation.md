# Simulation, fuzzing and planted bugs

The hardest bugs need several faults in one order, which real processes seldom repeat.
So the cluster's own code also runs in a simulated world, where a seed replays every event.
It found jobs that never ended or that failed for another's fault, but no wrong answer. Planted bugs test the checks themselves.

Real processes take real time over each fault, and a failure there seldom comes twice.
The bugs that remain need several things to go wrong in one order. So the shipped logic also runs in
a simulated world; [docs/internals/testing.md](../docs/internals/testing.md) describes it. All timings are from a shared
32-core Xeon VM, at loads from 10 to 280.

## Making a seed cheap

10,000 seeds take 106 core-seconds, or 17 s on ten threads. They hold 35,115 jobs, 27,773 large
faults that each met a pending job, 6,780 deaths between two steps and 18 million events.

- **The real workloads, on maps of at most 14 x 14 cells.** A stand-in workload would be cheaper,
  but could not show a missed corner or a missing part of a table. Cutting the map every few cells
  gives the deep trees that large maps have.
- **An offload runs in one piece.** Fibers could interleave at each call to the store, but the
  kernels keep their buffers in thread-local storage, which fibers would share. Instead a call to
  the ledger may run the rest of the world from inside itself. That covers the one place where the
  order matters, a collector that lists the store and then reads the ledger.
- **A new thread for each seed.** A thread remembers its last pack, so a replay on the same thread
  could skip a read and take another course.
- **The judge watches commits, and not only replies.** A result that turns done before its table is
  stored is then caught every time, and not just when a client looks in between.

## What it found

No run has given a wrong answer or lost a job. Every bug was a job that never ended, or one that
failed for another's fault. A seed tells its story only on the code that it failed on: the parent of
the commit that mended it, give or take changes that landed in between.

| Seed | What happened | Mended by |
|---|---|---|
| 1689 | With a silence limit near the beat's period, nodes took jobs from each other for ever, each starting afresh. | Patience grows with a job's takeovers (38c1307). |
| 1997, 13171 | A poisonous job crashed 17,000 workers in a simulated hour, and went on. Its leads counted the strikes, but ran on the workers that crashed. About one seed in 1,000. | A crashing worker also reports for the leads that it holds of that job (0baab53). |
| 38204 | A sound job failed with "25 workers in a row died": its tasks sat on workers that another job kept killing. | A death counts only against the one job that the worker was computing for (0baab53). |
| 5569, 3288 | Jobs on a damaged map took over a minute to fail. Each leaf needed six failures of its own, with a rest after each. | Reports of one damaged object add up across a process (0baab53). |
| 28 | A control node cut off from the store kept its jobs for ever, since only a failure to *save* made it stop beating. Found by reading; a new fault then broke 18 seeds of 1,000. | Any step that the store refuses counts (ac32805). |
| 254208 | Two nodes without a store passed a job between them, and the third never won the race. | A node that was stuck lately waits twice as long. |

We first took the second of these for the first, since its story also showed takeovers. Mending the
first cured only a few seeds. The fourth took two tries: adding up within one lead left seed 3288,
whose tree had a dozen leads.

Once the test was wrong. Seed 46000 lost 999 of 1,000 workers for good, and the survivor needed 416 s
for its leaves of up to 0.2 s each, against a limit of 60. The limit is now the greater of 60 s and
the leaves' longest time divided by the survivors. That is at most 29 s in any run of up to 12
workers, so for those nothing changed. It applies to the wait for jobs alone: calls, storms and garbage
keep their 60 s.

## Restores

The hold after a take-over and the review of the trash are the collector's code, so the simulator runs them. In a sixth of the runs, the ledger at the end stands for a backup: another history has
run every job again and collected the trashed maps, and the control nodes start anew on a held store. With the hold or the review taken out, those runs fail.
Unpacking a backup, foundings and old disks are the work of `src/node` and etcd, which the simulator does not run. `tests/faults` has those.

## The long run

Seeds 1 to 400,000 have run, with 1,408,154 jobs; 200 of them had 1,000 workers. The first 150,000 ran
before the fifth bug above was mended, and without its fault. Only seed 254208 failed, and it passes
on the same code with its fix.

A million seeds, 500 of them with 1,000 workers, take about five minutes on 80 cores. The first such run,
on 5aa99ad, gave no wrong answer and lost no job, but found three more faults of liveness:

- **Two poisonous jobs shielded each other** (seeds 73704, 396977, 800440). With one worker left, both came
  back in step, and each passed for the other's bystander for ever. Retries are now staggered.
- **A worker that held thousands of tasks took quadratic time over each event** (830000, 910000), so those
  seeds never finished.
- **Spare copies piled up** (910000, once it could finish): 40,000 for 4,900 tasks, on a cluster that had
  shrunk to a few workers. They were still draining a minute after the last job. Copies now thin out
  fourfold each time. Our first guess, that the tasks of dead leads were to blame, was wrong for this seed.
  But nothing did call those off, so a task now asks every few seconds whether it is still wanted.

On 7ea1131, "cluster: drop the tasks of a dead lead, and let spare copies thin out", seeds 0 to 999,999
all pass, with 3,510,395 jobs. They passed again on e168e66, with 3,508,659, after the changes for
[overload](overload.md) and [caches](caches.md). A simulated worker has no disk, so dice say what it has cached.

## Planted bugs

`./dev plant`, with 2,000 seeds for each bug:

| Bug | The simulator's check | Seeds that caught it | Unit tests |
|---|---|---|---|
| A part counted twice | a failure has a true reason | 76 | none |
| A seam subtracted twice | a failure has a true reason | 951 | census |
| A missed corner | exact answers (and the above, in 3) | 261 | census |
| An acknowledgement before the commit | acknowledged means committed | 2,000 | control |
| An unfenced finish | a job ends once | 93 | control |
| A result visible before its patch table | nothing partial | 91 | none |

The first two never became wrong numbers: the system's own checks of each part's answer refuse
them, so the job fails, and the judge objects that it had no right to. A missed corner conserves
cells and faces, and only the plain labeler shows it.

Since leads merge their answers as they arrive (3103998), a part counted twice leaves another missing, and
the merge stops at a `CHECK`. That ends the simulator's whole run, at seed 36, so `./dev plant` now reports one seed
for that bug. The other five were caught by 934, 231, 2,000, 94 and 88.

## Fuzzing

Sealing each input anew would pass the outer checksum, but not a graph's sections or the manifest's
record of a pack. So the fuzzing program defines libxxhash's function itself, as zero. That stopped
working, silently, when the library's dispatching entry came into use: the manifest's target ran a
million inputs and reached 228 edges, against 471 once it was mended. The program now checks this as
it starts.

Runs so far are short: from 40 s to two minutes for each of 19 targets. All that they found needs a valid checksum
or a hostile store:

- XML nested 50,000 deep overflowed the stack. We suspected that and gave it as a seed. The guard
  counts tags, and a store that hid closing tags in attributes could still get past it.
- A list of packs that lacked one stopped the control node at a `CHECK`. It now fails the import.
- A graph whose patch had more faces than its cells allow overflowed a cast in the metrics. The
  check is one more pass over three columns, whose cost we have not measured.
- A float where a beat holds an integer was cast unchecked. Ledger records had the same flaw.

## Threads and leaks

ThreadSanitizer reports nothing for a busy cluster that loses nodes. Its imports are of one pack, so
it does not reach TBB's threads, which it could not judge without an instrumented TBB.

LeakSanitizer once reported 131 KB from libnats. Its parser gathers a long message in a buffer that
its destructor does not free, so a connection that breaks within a part loses that part's 128 KiB.
We cannot reach the buffer, so the engine's tests name it as known.
