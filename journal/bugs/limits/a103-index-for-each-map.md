# A103: a table over many years, with roads, ran nodes out of memory

Found by the independent test of access and heavy requests.

**How it showed.** A table of mesh sizes for 40 maps, with barriers of 2.7 million vertices, took 3 GB of the control node and got both workers killed.

**Cause.** The index of a job's shapes was kept by map, and a table opens all its maps at once. The indexes were built inside a cache, which charged no task, so no limit saw them.

**Fix.** The index is kept by grid. The task that builds it pays meanwhile, and can be refused a large block. Afterwards it counts once towards the memory of all tasks, for as long as it lives.
A table on several grids learns from its first index whether all would fit, and otherwise fails with the remedy. The table above is now answered, with 521 MB on the control node and 119 MB on a worker.

**What the first version would have broken.** By our count, the meter would have refused the largest request that the manual names, of 4 million lines. It sees a vector's whole capacity.
So the vectors are now reserved at their true sizes, and the tree's boxes are floats that are rounded outwards. That request takes 553 MB of a worker, where the manual had 0.8 GB.

**Cost.** A table whose indexes take over 320 MiB together, on several grids, is refused by a worker of one core. So is one index of over 512 MiB.

**Tests.** The two `test_a103_` in `tests/regressions/limits/test_memory_of_shapes.py`.
