# T1: Python on a cluster still counted regions that were cut short, in a zip, a folder or GeoJSON lines

Found by a tester of the fixes.

**How it showed.** A region had 2,700 ha for 3,600. This was a hole in the fix of Q1.

**Cause.** Only a plain path that ends in `.shp` was looked at.

**Fix.** Python looked at each of these forms. Since [T26](t26-regions-by-any-name.md), it hears GDAL's errors instead.

**Tests.** `test_t1_...` in `tests/regressions/regions/test_cut_regions_and_masks.py`.

**Cost.** A file of GeoJSON lines is read twice.

**Second reader.** Tried other names for an archive. With pyogrio, a cut `.shp` still passed as `zip://...` or `/vsizip/...` (T26).
