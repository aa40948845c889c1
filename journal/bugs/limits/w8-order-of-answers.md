# W8: the order of its answers decided whether a job fitted in memory

Found by an outside reviewer of 0.2.0.

**How it showed.** A job of 16 parts was done with its answers from west to east, and failed as too large with every second part late.

**Cause.** A lead decoded each answer as it came, and held it until its neighbour was there: up to half of all parts.

**Fix.** It merges only the answers up to the first that is missing, so every attempt does the same steps. The fallback from an early merge also takes that merge's bytes off the meter, and answers are no longer copied for each step.

**A sibling,** found while testing this: a busy driver cuts jobs into fewer and larger leaves, so the third of four equal jobs failed as too large. Such a job is now computed again with the usual leaves, and only that verdict counts.

**Tests.** `test_w8_` in `tests/regressions/limits/test_job_memory.py`.

**Cost.** If an early part is the last to answer, the merges after it wait for it, where they used to overlap with it.

**Second reader.** Ran 166 jobs in tight memory while packs hung and nodes were killed and frozen. Each was cancelled or gave the result of a quiet cluster.
