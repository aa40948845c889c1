# Q5: a large warped VRT was counted from a new source of the same name

Found by a tester of the fixes.

**How it showed.** After its source was renamed and written anew, the dataset read one class and `run` another. This was a hole in the fix of I6.

**Cause.** For a large VRT, equal text passed for proof.

**Fix.** If the process holds any other GeoTIFF open, the cells are compared.

**Tests.** `test_q5_...` in `tests/regressions/clients/test_client_corners.py`.

**Cost.** Such a VRT is then read twice more.

**Second reader.** Tried a source that is no GeoTIFF. With an ERDAS file the new source was still counted (T29).
