# K20: the warning about zeros round a clipped map was missing in most jobs

Found by an outside reviewer of 0.2.0.

**How it showed.** A plain census warned. With a reclass, a window or a grid there was no warning, though half of the landscape was fill.

**Cause.** The warning was drawn from the patches of class 0 in the whole map, which those jobs do not have.

**Fix.** `grid/fill_of_zeros.cpp` decides once for the map, when it is opened or imported, from its corners and nine squares in its middle. On a cluster the worker with the
first cell does that. The old rule stays for plain censuses, for maps that 0.2.0 imported and for fills that miss the upper left corner.

**What failed.** Asking that most of the nine squares have no zeros missed a disc whose rim ran through them. We now count edges.

**Tests.** `test_those_zeros_are_questioned_in_any_job_that_counts_them` in `tests/cli/test_measured.py`, and one in `tests/cluster/test_uploaded_geotiff.py`.

**Cost.** For a map without a no-data value, one block is read at the start, and up to 13 squares if it begins with zeros. A leaf's answer may have one more byte.

**Second reader.** Tried a VRT with a grid, groups, `focal` and `change`. Each got the warning.
