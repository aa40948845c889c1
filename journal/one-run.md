# The whole suite in one run

`./dev test` must pass at its first try, within 15 minutes, on a fresh Debian.
Release 0.1 took six minutes. By 0.2 it took 22, so the stages now run side by side.
The first whole runs found a crash, a leaked thread, and tests that failed only on a busy machine.

`./dev test` has to pass at its first try, within 15 minutes. All figures are from a shared 32-core Xeon VM.

## The order of the stages

Four builds and clang-tidy take most of the processor time, while the end-to-end tests mostly wait: they
took 179 s and kept about 5 cores busy. So the sanitizer builds now run at the lowest priority beside the
tests of the release build, and clang-tidy beside the tests of the sanitizer builds. With an empty
compiler cache the run takes 5 min 58 s, and 137 minutes of processor time. We did not time the old order.

The price is that the tests meet a busy machine in each run.

## What the first whole runs found

**A crash under ASan, in 7 of 231 tests.** Threads of the offload pool call `malloc_trim` as they end.
Where `malloc` is replaced, nothing has set up glibc's heap by then, and two first calls at once crashed
in it. The first thread now makes one call as it starts.

**The crawling worker, twice.** Its test demanded a retry, but the job had become so fast (0.4 s) that it
met only two or three pauses, and a crawler could finish its leaf and hold nobody up: 1 of 16 runs had no
retry. The test now has longer leaves, and also demands that the crawler finishes none.

That failed in 1 of 8 runs beside 24 busy loops. The log showed that the crawler had run for 106 ms on
end, where it should have had 4: the test itself had been late with its second signal. With a
real-time priority for those 4 ms, 64 of 64 runs passed beside 40 busy loops. Without the right to that
priority, the test can still fail in this way on a busy machine.

## On a fresh Debian

A clone in a minimal Debian 12 made with debootstrap, as a user with `sudo`, with no real maps beside it: ten
jobs under `nice`, on a busy 32-core Xeon VM. `./dev demo` passed each time, in 180 s with its packages.
`./dev test` did not pass until the fourth run, each after a fix:

| Commit | What happened |
|---|---|
| 7081919 | It hung, in the test that interrupts an import. A script's background job ignores SIGINT, and so do all its children. The suite now restores it (a21bd98, "tests: hear SIGINT even when …"). I had taken it for a deadlock. |
| 70c1335 | Clang 14 refused a line that GCC accepts, in the last stage. |
| b7ea3d3 | A frozen etcd answered a write. The second server did not hold it, so the client had not sent it again: the freeze was late. Just after SIGSTOP some thread had yet to stop in 654 of 1,000 tries, and after `waitid` in none (faaa765, "tests: a freeze waits until the server has stopped"). |
| faaa765 | All 11 stages passed, in 562 s with the packages installed and the compiler's cache warm. |
| 53069c7 | ThreadSanitizer reported a leaked thread. On a crowded machine a worker had been idle for 3 s, so a thread had ended unjoined before the process did. Waiting 5 s showed it in both of two workers (6487261, "net, node: a worker lets go of its threads before it ends, also of those that idled out"). |
| 35d419e | The release's code. All 11 stages passed at the first try, in 1,045 s on 8 cores beside the fault campaign. |

It skips 22 tests: 19 want the real maps, and three leave out the faults that need root.

Typing out the documents' commands found that nothing put the program on the `PATH`, that Debian refuses
`pip install`, and that two examples used a map that nobody had imported. Typed again in one folder, three pages'
examples wanted the same file names, so that a later one showed another's map. The systemd steps
[had faults of their own](operations.md#what-trying-it-showed). Not typed: the long campaign, a million seeds, and `pip` with its own index.

`./dev plant` on b7ea3d3 caught all six bugs, but the part counted twice in only 1 of 2,000 seeds, where it
had been 76. It now stops at a `CHECK`, which [ends the run](simulation.md#planted-bugs) at the first such seed.

## Stages side by side

With a warm compiler cache, 0.2's suite took 1,344 s on 32 cores: 527 s of end-to-end tests, 503 s of fault stories,
and the rest in turn. But its work is only about 14,000 core-seconds, or 440 s of the machine. The stories take about 6,000 (scaled
from two of them), the end-to-end tests 3,500, the unit tests 2,000 in both builds, and clang-tidy 1,400.

| Change | Why |
|---|---|
| Four groups of stages run at once, each with a share of the cores. | A story keeps about four cores busy, and an end-to-end test less than one. Below 24 cores the stories still run alone. |
| pytest hands out tests one by one, the longest first. Tests that share a cluster stay together. | By default it hands out long runs of neighbours. In one run of 680 s, a single process spent the last three minutes alone. |
| The simulator takes four threads, and no longer the whole machine. | Its 10,000 seeds are about 300 core-seconds, yet everything waited 42 s for them. |
| clang-tidy checks twelve files as one translation unit, and then alone those that it objects to. | A file took about 10 s, nearly all in library headers, and there are 481. All of them now take 1,380 core-seconds. A planted violation is still found. |

In a rehearsal on 28 cores with a load of 70 to 178 from other work, the stories took 476 s and the end-to-end tests 483 s, at the same time.
Every story passed, and no target took over 21 s of its 60. No limit, seed or load of a story has changed.

We did not pin each group to cores of its own, which would leave them idle when a group ends. Nor do we keep clang-tidy's
passes outside the checkout, which would do nothing for a first run. Two guesses at waste were wrong. OpenBLAS's threads cost
nothing at start-up. And etcd, which takes a quarter of the stories' processor time, is answering 300 real requests a second.

## On four cores

A clone of 15934d7 in a minimal Debian 12, as a user with `sudo`, with a warm compiler cache and the stages still in turn.
`./dev demo` took 287 s and 5 GB with its packages. The tests' packages took 297 s, the unit tests 161 s, the end-to-end tests 3,049 s
and the page's 96 s, and all passed. The disk then held 18 GB: 6 of packages, 9 of builds and 3 of temporary files.

**The story `workers` failed.** Its target, every patch's measures in tiles of one cell, was at 98% when its minute ended, and took 69 s.
The job was made cheaper ("measuring: a cell that one side leaves in sight is not tried from the other", among others). It then took 42 s, and
all 14 stories held, in 756 s. On so few cores each runs only its first three faults.

**A test lost its premise.** `test_the_limit_does_not_depend_on_earlier_jobs` needs a job that passes its memory limit only on a new thread.
That job's need fell from about 148 to 116 MiB, so it fitted the 128. The limit is now 108 MiB. With the second run in `within_memory`
taken out, the test fails at 104, 108 and 112, but would pass at 96.

With the stages side by side, the same four cores needed about 35 minutes for all but the stories. On 28 cores of a minimal Debian 13, a first run took 1,009 s,
and the next 377 s. `./dev quick` takes 48 s on that many.

**Two runs on one machine can upset each other.** `cluster up` knows a cluster's processes by their folder, so two roots that share a list of processes
need different temporary folders. Each run also leaves some 3 GB there, and once we let those fill the disk.

**A later run on Debian 13 failed three times,** in ways that the two before it had not:

- A test built its VRT from a netCDF file of the wrong size, and the program rightly refused it. We infer that GDAL still had another test's `map.nc` open. The names are now absolute.
- A control node that was started again found its port taken, and ended. Nothing holds a local node's ports while it is down, and other clusters were starting. Not mended.
- ThreadSanitizer reported a race within OpenSSL, between two threads' first calls. We take it for synchronization that it cannot see, and have not shown that. Not mended.

In a minimal Debian 13, `./dev dist` made the three packages, and we ran every example of the manual with them. Two instructions
failed: the first example of regions used CSV, which the wheel's GDAL lacks, and `R CMD INSTALL` had no library that a user may write to.

## A fault that found nothing to hit

On db5412f, `test_every_promise_holds[packs]` failed twice in two runs as root. Every promise held, but `cache-bit-flips` found
no cached file to damage. We blamed forecasts, which could displace a worker's wish to cache the map that it had worked on, and wrote
a test for that. The old code passed it. It failed the two cases that we had added beside it: after a job of regions, or one with a
labelled map, a worker cached nothing, ever. Filling the cache was a method of each kind of job, those two inherited one that did nothing
and reported success, and the map was then marked as warm. No answer was wrong, but on S3 such a worker would have stayed cold.

The cache is filled for a map and not for a job, and the code now says so (ab5c847, "cluster: a job of regions or labels no
longer passes for having filled the cache"). The fault test is unchanged, and passes.

## The runs for 0.3.0

None of these had the machine to itself.

| Where | Commit | Outcome |
|---|---|---|
| Four cores | d9d0c2d3 | Stopped after a test of the page had shown [H89](bugs/nodes/h89-port-that-browsers-refuse.md). |
| Four cores | a6e019e3 | `./dev test` passed, in 115 minutes. On so few cores most fault trials leave out some faults. |
| A minimal Debian 12, as a user with `sudo` | d9d0c2d3, c320a214 | `./dev demo` passed on the first. In `./dev test` on the second, six end-to-end tests failed while another user's clusters ran on that network, apparently from [taken ports](rare-failures.md). The other stages passed, and the fault trials were stopped. |
| A minimal Debian 13, likewise | d7681e5e, 17197c64 | `./dev demo` passed on the first. `./dev test` on the second was stopped for lack of time, with no failure in the unit tests, the page's, and the first 38% of the end-to-end tests. Three files of new tests then showed a hole in [T80](bugs/in_r/t80-stars-factors.md)'s fix. |
