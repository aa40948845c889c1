# H8: a hostile user makes the others' slowest waits 3.9 times as long (open)

Found by an outside reviewer of 0.2.0.

**How it shows.** In `tests/faults hostile --seed 7305` on 8 cores, the others' p99 wait was 3.78 s under attack and 0.98 s without. Twice is allowed. On 32 quiet cores it was 1.36 s against 0.85 s.

**Likely causes.** [The accounts of processor time](processor-accounts.md#what-is-left) lists them. Above all, etcd waits for a core, and no priority within a node can change that.

**No fix has been tried since.** A change can be judged only on a quiet machine, and none was to be had.

**Test.** `test_h8_` in `tests/regressions/test_hostile_waits.py` runs that trial if `QUIET_MACHINE=1` is set. Otherwise it is reported as an expected failure without running.
