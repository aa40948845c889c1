# E7: a style that the job read as its legend was replaced

Found by a tester of the fixes.

**How it showed.** `--legend out.qml --labels out.tif` replaced `out.qml`, if that was an unedited style of ours.

**Cause.** The style beside a raster was not compared with the job's inputs.

**Fix.** It is now. Such a style stays, like one that the user has edited, and the job runs.

**Tests.** `test_e7_*` in `tests/regressions/sources/test_source_corners.py`.

**Cost.** That raster gets no new style.

**Second reader.** The style also stayed when the legend was named by a relative path, an absolute one or a symbolic link.
