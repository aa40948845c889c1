# A104: a query with barriers on two grids took gigabytes

Found by the independent test of access and heavy requests.

**How it showed.** One query on 200 maps, which lay on two grids in turn, took 3.3 GB of its control node.

**Cause.** A layer shared its plan only with the one just before, and each plan held a copy of the shapes. So did each layer that did without landmarks, and each running piece, four times. None of this was reserved.

**Fix.** There is one plan for each grid. Plans and running pieces are charged to the request. A query runs only as many pieces at once as fit 128 MiB.

**Cost.** A query with very large shapes runs fewer maps side by side: two, with 900,000 vertices of regions. That was not timed.

**Test.** `test_a104_` in `tests/regressions/limits/test_memory_of_shapes.py`. The first case gave a window in cells, which is now refused on maps of two grids. These tests give a polygon instead.
The second is as strict as that case, with its 160 maps, 200,000 vertices and limit of 1 GiB, and it accepts no refusal.
