# C401: In QGIS, a polygon that is all background had no share of a class

**Found by** the independent test of the page and QGIS.

**How it showed.** *Metrics by polygon* gave NULL for `pland` and `mesh`, where `run` gives 0.

**Cause.** The plugin took a polygon without classes for one without data.

**Fix.** Background counts as data, as it already did in Python, R and the page.

**Test.** `test_c401_` in `tests/regressions/in_qgis/test_layers_in_qgis.py`.

**Cost.** None: it reads one more number of each region.
