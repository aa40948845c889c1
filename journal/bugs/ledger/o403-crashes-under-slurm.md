# O403: under Slurm, a node that crashed stayed down and lost its ledger

Found by the independent test of the operator's tools.

**How it showed.** In an allocation of two machines, the only control node was killed, and an acknowledged job was lost. A killed worker left jobs pending.

**Cause.** The script ran each node once, and removed its folder after any exit.

**Fix.** It starts the node again on the same folder, until the step gets SIGTERM. It passes that signal on, since a node that has just started may have missed it.

**Test.** `test_o403_` in `tests/deploy/test_slurm.py`, under a real Slurm.

**Cost.** A node that cannot start at all tries once a second, and says so in its log each time.
