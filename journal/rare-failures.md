# Why the suite failed now and then

A test that fails once in twenty runs hides real faults and blocks good work. These are the causes that we knew of in 0.2.0.
Three were bugs of their own: C12, C13 and H4 each have a page. The others are below.

## A lane gave up its server during a large task

`Queues.TheLargestTaskGetsThrough` had timed out on an overloaded machine. On one core beside twelve busy loops it failed in 2 of 14 runs, and each log said "its server fell silent".
A task travels in one piece, and pings wait behind it. So the sender took the time that its own 5 MiB needed for silence, cut the connection, and lost the task. A slow link would do the same at every try.

`SilenceJudge` now allows one more tick for each 512 KiB of ours that no echo has yet followed, and ten at most. The unchanged test then passed 15 of 15 such runs.
`Queues.ALargeTaskGetsTheTimeThatItTakesToSend` shows it with a pause of the server.

`Messages.OfHundredsOfMegabytes...` had failed with the same line in the one such run that we made of it, and then passed 3 of 3. That is too few to be sure, and a node that only receives gets no more time.

**Cost:** a server that freezes just as a node sends it megabytes is given up as much as 1.5 s later by a control node, and 2.5 s later by a worker.

## A story's target took over its minute

In `test_every_promise_holds[cores]`, one worker must finish a long job while the four others are frozen. It missed its minute only when other stages had the machine's cores.
`./dev test` now runs the stories when all other stages have ended, on a machine of any size. Their limits, load and seeds are unchanged. **Cost:** a few minutes of the suite's time.

## Two false reports of ThreadSanitizer

- **Inside OpenSSL 3.5.** It publishes the names of its algorithms with atomics, which ThreadSanitizer cannot see in a library that was built without it. A reviewer showed that the report goes
  when OpenSSL is instrumented too, and that `called_from_lib:libcrypto.so.3` ends it (4 of 4 runs, where 4 of 4 had failed). `test_threads.py` now has that one line. Debian 12's OpenSSL never gives the report.
- **`open` in a new child.** ThreadSanitizer does not notice `_Fork`, and took the child's descriptor for the parent's of the same number, in 1 run of 19. The child now makes bare system calls, so nothing is suppressed.

## Two more, after the fixes

- **`kill-warm-workers` never hit its job.** Before its blow it submits three more jobs. Since [the store is proven](bugs/store/h1-copy-of-the-store.md) for each, their answers took 1.1 to 1.4 s on a busy machine with S3, and the target
  had ended. No promise was broken, but the story `caches` fails if a fault hits nothing. The three are now sent side by side, and the blow came after 0.15 s in our run, without waiting for their answers.
- **A test of the page** looked for "2,000 × 2,000 cells", which two other maps in the list also show if certain tests ran before it. It now looks for the whole sentence.

**Second reader,** by reading. `kill-warm-workers` and `freeze-warm-workers` are as strict: the three requests are still recorded and judged, and the same share of workers is struck. The timing did change.
The blow comes within about 0.08 s, not 0.15 s, so on a slow machine the three may not have begun by then. Only the target must be hit, as before.

The other changes to `tests/faults/rig`, `trial.py` and `test_import_waits.py` add faults or ask for more. So do those to `tests/sim`, with one exception: a second control node now gets its life and its store back *before* the jobs must end.
In 0.2.0 they also had to end while two live nodes of three had lost the store for good. That is no longer tested, since a proof needs a majority. It is a cost of [H1](bugs/store/h1-copy-of-the-store.md) in availability.

## And one more

- **Under ThreadSanitizer, one `cluster up` in about ten never got its etcd.** gdb showed the new child spinning on a lock of the sanitizer's own, which another thread had held at the `_Fork`.
  The child now resets its signals with bare system calls too, in code that the sanitizer does not see.
  After that, 105 starts in a row succeeded.

## Another cluster took the port of a node that was down

Three tests each failed once with "Address already in use" or "The token is unknown", on a machine that ran other clusters too.
[The counter of ports](bugs/nodes/c13-taken-port.md) keeps only one user's clusters apart. A cluster of another user, or with another `/tmp`, has a counter of its own, and 0.2.0 draws at random.
Our counter did not come round again: it moved by 200 to 700 a minute, of 22,000.

We then caught a fourth. A run of the suite by another user, in a container on the same network, had written two of the test's ports into its own cluster's file, 0.03 s after the test's NATS had ended.
Setting the counter back while two nodes are down gives both symptoms at will.

The tests' `Cluster` now binds the ports of the nodes that it kills or brings down, without listening, and other clusters pass over them. At first it did so only after `cluster down`
had returned, which was too late for that fourth. A gap of some milliseconds is left, and so are nodes that end by other means. A suite that is alone on its network meets none of this.
The program is unchanged: for a user, `cluster up` replaces a port that was taken.

## Limits that measured the machine

- **`test_a17_`** needs 36 s of processor time on Debian 13, and once met the 100 s after which any command of these tests is taken to hang. It says nothing of speed, and now has 900 s.
- **`test_b70_`** gave both copies of a manifest 2 s, though only the first is meant to get no answer. It now waits until the bucket holds the first, and the second has the usual limit.

## What was tried and did not fail

All on 28 cores at a load of 60 to 200: the 64 newest tests of clusters once, and most of those with faults six times; most of the tests of the fixes that followed three or four times;
and about 650 other regression tests once, of which only the fourth above failed. The unit tests passed on two of those cores, and all 632 that had their turn on one core beside four busy loops.
The ten property tests, whose seeds are random, passed over 100 times each. The fuzzers' seeds are random too, so a new crash could still fail one run and not the next.

## A test that waited for a coincidence

`test_old_stamps_are_removed` failed once, after its whole minute. It waited until a node had just one stamp. But an idle node writes one about every 2 s, and keeps the last but one for 2 s.
In 17 of 48 repeats there were two or three at each look for 8 s, and none of those was old. So the program was right, and the test passed only when the two rhythms drifted apart.
It now demands, twice, that every stamp from before a later change is removed, and that one or two are left.

The suite has also shown three real bugs by chance: [W80](bugs/limits/w80-heap-in-pieces.md), [H88](bugs/store/h88-first-round-on-a-slow-store.md) and [H89](bugs/nodes/h89-port-that-browsers-refuse.md).

**Second reader** of the test of stamps. An idle node never had just one in 1,000 looks, and none lasted over 5.4 s. By reading, the new test is as strict about leaks.

## A job that should have failed, on the page

One run of the page's tests in five failed, at a load of about 40. A test imported a map, moved its files away, and expected the next job to fail.
But workers begin to load a new map at once, and if one had opened the file first, the job succeeded. The test now kills the workers, empties their cache,
moves the files and starts them again. A failed `./dev test` also ends with the last lines of each failed stage, since only its end had been kept.

## Two tests that the new caches broke

**A stuck leaf** stops a worker's busy thread, and expects its leaf to run elsewhere. Under load it failed at least 7 times in 60, with no retry. That worker now seems to build the map's index,
and the test could stop that thread. It now waits for the index first, and passed 42 times in 42. A second reader found it as strict.

**The limit of memory must not depend on earlier jobs.** A job that had failed passed when it came again. We blamed the pyramid's smaller squares, and gave the test `no_reuse`. The second reader showed that this was wrong:
the task had passed on its thread's old buffers and remembered its summary, so its repeat on a new thread only recalled it. Such a task now keeps no summary, and the test is unchanged.

## A former machine that noticed too soon

B71's test failed in three of four whole runs. It pauses a machine just after its first proof, replaces it, wakes it and has it revoke a token. The collector's first round now waits for that proof,
so it began on waking. The machine then missed its own stamp, and rightly wrote nothing. Staging up to five machines did not help, as under load all five lost the race.
The test now lets that round pass, and has the machine prove once more before the pause, so that its last stamp is still unrecorded. Its assertions are the same.
