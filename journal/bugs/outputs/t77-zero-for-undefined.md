# T77: a format without nulls had 0 for an undefined metric

Found by a tester of the clients. Version 0.2.0 has it too.

**How it showed.** QGIS's `out.tab` had `enn_mn = 0` for an absent class. `--patches x.gmt` and `x.nc` had `enn = 0` for a patch without a neighbour.

**Cause.** Reading the layer back, the program took a null for 0, and the plug-in compared no values.

**Fix.** Both count the nulls of each column of numbers, and refuse the format if some are gone.

**Tests.** `test_t77_*` in `tests/regressions/reading/test_signs_and_nulls.py`.

**Cost.** In QGIS that also goes for a null among the polygons' own numbers. PDS4 (`.xml`) is refused too, since QGIS reads its blanks as 0, so L54's test now asks for a metric that is always defined.

**Attacked.** A tester wrote nulls to 18 formats in QGIS, and to 14 from the command line. None that was read back had a 0 for one, and only MapInfo and GMT were refused for nulls.

**Second reader.** L54's test had become less strict: five formats no longer had to take undefined metrics. Now only `.xml` is given `np`. Version 0.2.0 did show 0 there for six undefined metrics.
