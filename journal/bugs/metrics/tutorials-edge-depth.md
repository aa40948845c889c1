# The tutorial ran one edge depth, and told the reader to report another

**Found by** a review of the manual.

**How it showed.** It ran `--edge-depth 4`, which counts four steps along rows and columns, and said to report 100 m. Four steps give 38,262 ha of interior in 345 cores. 100 m gives 37,690 ha in 375.

**Fix.** It runs `100m`, which is the question that it opens with. Its figures and its picture are made anew. Reporting "four cells" would also have been true, but a length carries over to the reader's own map.

**Test.** `tests/cluster/test_examples.py` runs the tutorial, and `tests/cli/test_tutorial.py` checks that it reports the depth that it runs.
