# I102: two inch marks made a table's rows vanish

Found by the independent test of the inputs.

**How it showed.** Of four sites, two were counted.

**Cause.** For GDAL's parser of CSV, a quote within a cell opens a text.

**Fix.** Tables are split by a reader of our own, for which only a quote at the start of a cell does. A table with WKT, which GDAL still reads, is refused if it has such a quote. A coordinate such as `152,000`, which was read as 152, is refused unless another cell shows what the comma means.

**What else was tried.** Refusing every such quote would have been shorter, but notes that were typed by hand often have one.

**Tests.** `test_i102_*`, and the first two tests of tests/cli/test_nothing_dropped.py.

**Cost.** None.
