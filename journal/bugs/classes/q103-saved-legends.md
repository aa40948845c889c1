# Q103: three analyses, masks and zones counted a saved legend's no-data

Found by the independent test of queries.

**How it showed.** With `corine` saved, a density counted 10,000 cells where a census counted 8,000. `import --overwrite` dropped the legend, and so made land of those cells too.

**Cause.** A saved legend reached a job as its option `legend`, which those analyses lacked. Masks and zones never looked at it.

**Fix.** Every analysis has the option. A mask's rule is narrowed by the legend's no-data, which the job's request shows, and such zones are dropped.
A new version keeps the legend if it holds a code that the legend leaves out. If the legend then does not fit it, the import is refused.

**What else was considered.** We first refused every such import. That stopped the plain case, in which the same product comes again. Keeping the legend always would put one product's names on another.

**Tests.** `tests/cluster/test_same_codes.py`.

**Cost.** None.
