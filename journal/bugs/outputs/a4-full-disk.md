# A4: a layer that was cut short replaced the good one

Found by an outside reviewer of 0.2.0.

**How it showed.** On a full disk, `.fgb`, `.sql`, `.gml` and `.gmt` could end with status 0.

**Cause.** Those drivers ignore a failed write. Reading the file back asked only for a count, which a header can give.

**Fix.** GDAL already writes through our file system. That now reports each failed write, seek, flush or close to the output's `StagedOutput`, which
is then never published.

**Tests.** `test_a4_*` in `tests/regressions`. `tests/cli/test_layer_formats.py` tries 16 formats, under a limit on file size and on a real full disk.

**Cost.** None. GeoJSON is no longer read back.

**Second reader.** Wrote `.nc`, `.pdf`, `.gdb`, `.ods`, `.kmz` and `.json` under three limits on file size. Each was refused, and left nothing.
