# A faster suite

`./dev test` took about 22 minutes for 0.3.0, on 32 cores with a warm compiler cache. The aim is 12, with no check dropped and no
fault test changed. A run that fails now and then costs more than a slow one, so each choice below leaves some slack.

## Where the time went

Nobody had recorded the stages of 0.3.0. [Those of 0.2](one-run.md#stages-side-by-side) were 527 s of end-to-end tests and 503 s of fault stories.
Since then the end-to-end cases have grown to 3,200, on the same 11 processes, and the 17 stories ran after them, four at a time.

The work was about 14,000 core-seconds in 0.2, and is more now. So 32 cores cannot do it in much under 8 minutes, and 12 needs them two thirds busy.

## What changed

All figures are from three cores of a 32-core EPYC VM that was busy with other work, at a load of 20 to 180. **No whole run was timed for this table.**
The last column is arithmetic.

| Change | Measured | Expected gain, by itself |
|---|---|---|
| 20 end-to-end processes in place of 11 | | Up to 45% of that stage, until the cores are full |
| A test's cluster is killed before `cluster down` | 2.08, 2.14 and 1.80 s became 1.12, 0.04 and 0.05 s, in turns | 2 s for each of over 400 clusters: 40 s on 20 processes |
| Six fault trials at once in place of four | | A third of that stage, less the new trial below |
| Tests begin in the order of `tests/slowest.tsv`, not of a list of folders | Several that mostly sleep take 60 to 145 s | No such test begins last. Up to its own length. |
| clang-tidy begins with the tests, not after the unit tests and the page's | | It is no longer at the end of the longest chain |
| Tests that watch the clock run beside the fault trials | 24 cases: 203 s on 5 processes | About 750 test-seconds leave the busy phase |
| A short run of `tests/promises` joins the trials | 143 s; and 220 s with 325 core-seconds when more crowded | It costs one trial's place |

That suggests one minute to build, six for the first phase and six for the second. `build/logs` now has the seconds of each stage and each test.

The first `tests/slowest.tsv` is rough. Its whole numbers are mostly guesses, and the others were measured on crowded cores. A whole run writes a better one.

## The first whole run

It passed in 1,001 s on an otherwise idle machine, at 7487df91. The release was already built. clang-tidy had no earlier passes, and the compiler cache held only part of the sanitizers' builds.

| Stage | From, s | Took, s |
|---|--:|--:|
| Lint, layers and the manual | 1 | 16 |
| Unit tests, and then the page | 17 | 157 + 134 |
| clang-tidy | 17 | 363 |
| Building with sanitizers, and then their tests | 17 | 569 + 153 |
| End-to-end tests | 17 | 642 |
| Tests that watch the clock | 739 | 132 |
| Faults under load | 739 | 261 |

The arithmetic above was wrong twice. The first phase took twelve minutes and not six, with the load near 100 while the compilers ran. The second took four and a half.

## What we did not do

- **Overlap the fault trials with the other stages.** It would save most, but [the story `cores` has missed its minute](rare-failures.md#a-storys-target-took-over-its-minute) that way.
  A low priority for the other stages does not help: each node is a session of its own, and the kernel shares the cores between sessions first.
- **Give each trial cores of its own.** Six trials would have five cores each, and a story drops faults below eight. Its peaks could not use the others' idle cores either.
- **Run eight trials at once.** They take three to four cores each, which would leave none idle.
- **Shorten the program's timeouts by a setting.** That changes the timing of fault tests, and a sleeping test costs only a process.
- **A network for each test.** No test names a port, and [the counter of ports](bugs/nodes/c13-taken-port.md) comes round only after 1,900 clusters.

## Tests that could not fail, or failed by chance

- **The tests of open bugs are strict,** so one that passes fails the suite. We ran those with a cluster three times on the crowded cores, and all showed their bugs
  each time but U80's. It must hit a window of one second, and passed twice, so it stays lenient. So do H8's and B80's, which run only on request.
- **`test_a17_`** accepted any failure that did not blame the disk, a crash too. It now compares the cells and the rings in the GeoJSON with those in a GeoPackage.
- **`test_p26_`** raised a `TypeError` in one run of two. It took the largest of some tuples, and where two ages were equal it compared `None` with a number.
  It now takes the largest age, against the same limit.
- **`test_a_backlog_of_costly_bodies_`** took 3.14 s of its 3 s, with eleven clusters on the three cores. It is one of those that now run in the quieter phase.
- **The property tests and the fuzzers have a fixed seed** in `./dev test`. A fuzzer still stops by the clock, so a faster machine gets further along.
- **With `pytest -v`, a process of xdist 3.1 can die as it starts,** with "signal only works in main thread". xdist then asks each process for its version first,
  and the tests' code may land on a second thread. `tests/conftest.py` now sets its handler only where SIGINT is ignored, which it never is in those processes.
