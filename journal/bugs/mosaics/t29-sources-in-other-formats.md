# T29: a large warped VRT was counted from a new ERDAS source of the same name

Found by a tester of the fixes in the clients.

**How it showed.** The dataset read one class and `run` another. This was a hole in the fix of [Q5](q5-large-warped-vrt.md).

**Cause.** Equal text passed for proof unless the process held another GeoTIFF, whatever the format of the sources.

**Fix.** It passes only if all local sources are GeoTIFFs. Otherwise the cells are compared.

**Tests.** `test_t29_...` in `tests/regressions/reading/test_maps_by_any_name.py`.

**Cost.** A large VRT of other formats, or of VRTs, is read twice more if it is given as an open dataset.
