# O74: as a container's first process, a command ignored Ctrl-C

Found by a tester of the operator's tools.

**How it showed.** In a namespace of its own, `verify` ran to its end after SIGINT.

**Cause.** The kernel drops a signal to process 1 unless it has a handler, and ours were installed only once there was a file to clean up. The alarm that ends a control node whose store hangs was dropped likewise.

**Fix.** Process 1 installs the handlers at its start, and one for the alarm.

**Test.** `test_o74_` in `tests/regressions/nodes/test_shared_machines.py`, with `unshare`. Podman and the alarm were not tried. The fix cost nothing.

**Attacked.** A tester ran a worker and a control node as first processes. Each imported a map, and still stopped in order on SIGTERM and SIGINT.
