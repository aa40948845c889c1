# T102: the tests' S3 server now and then did not start

Found by CI, in the unit tests under ASan, beside the whole suite.

**How it showed.** `ceph osd new`, the first command that needs the monitor, did not end in 180 s. The fixture did not look at the monitor, and its logs went with the scratch folder.

**Cause. Not found.** The steps before it had taken half a second, so the machine was not simply slow. Either the monitor had ended, or it or the command hung. None of the program's code had run.

| Guess | What we tried | Outcome |
|---|---|---|
| A client that connects while the monitor starts | 3,138 starts of the monitor, 0 to 150 ms after the command, eight at once on five cores | None hung |
| A race among Ceph's threads | 4,785 starts in the usual order, with random pauses of up to 30 ms after unlocks and at the start of threads, at a load of 50 to 100 | None hung |
| The kernel gives the reserved port to another socket | 100,000 binds to port 0, half of them with `SO_REUSEADDR`, beside 300 reserved ports | It never did |
| Another test removes folders named `patchcensus-*` | Read the tests and the program | None does |

One guess is untried: by our recollection of Ceph's code, its monitor ends if under 1% of the disk is free.

**Fix.** Every step now watches the daemons. A failure names the step, says how each daemon ended, and prints the end of each log.
The two steps that first need the monitor get 60 s, and a start that fails is made once more in an empty folder, with a new port and a new id. That hides nothing, since no test has used the server by then.
If the failures are independent, two in a row are very rare. If they are not, the logs will name the cause.

**The same mistake elsewhere.**

| Fixture | Before | Now |
|---|---|---|
| The unit tests' etcd | Waited for ever for a server that had ended | Stops at once, or after two minutes |
| The unit tests' NATS | Did not wait, and lost the log | Waits until it listens, and prints the log otherwise |
| Kubernetes | Waited five minutes for a server that had ended | Stops at once, and prints the log |
| The plain etcd of `test_old_disks.py` | Threw its log away | pytest shows it on a failure |

**Test.** `tests/cli/test_s3_fixture.py` kills or freezes the monitor as it starts. The old fixture has no second start, and would wait its 180 s there.

**Cost.** None.
