# I14: tables gave FRAGSTATS's units under the convention of landscapemetrics

Found by an outside reviewer of 0.2.0.

**How it showed.** `para_mn (m/ha)` headed a value in m/m², and `dcore_mn (ha)` a count.

**Cause.** The catalogue had one wording for each metric.

**Fix.** `metrics/wording.h` gives the wording under a convention, and the list of metrics has what differs. The command line and the page
use it, and the page names the convention. Two jobs side by side leave out, with a notice, the metrics whose units differ. Python, R and
QGIS show no unit that differs.

**Tests.** `test_a_table_has_the_units_and_titles_of_its_convention`, "units follow the convention", and the cases of I14.

**Cost.** None.

**Second reader.** The tables of `run`, of `result` with a grid, and of `change` showed no wrong unit.
