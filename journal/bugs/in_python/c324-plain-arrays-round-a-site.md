# C324: A plain array beside its projection's origin was refused

**Found by** the independent test of the fix of I218, which caused it.

**How it showed.** A NumPy array with `cell_size`, `origin` and `crs` was asked whether it is in kilometres, with advice that fits only xarray.

**Cause.** Those arguments are in the units of the CRS, and the client did not say so.

**Fix.** It now does, which lifts only this question. Calling the unit metres was tried first: that silenced two other checks, and measured a local CRS in feet as metres.

**Test.** `tests/regressions/in_python/test_plain_arrays_round_a_site.py`.

**Cost.** Kilometres given by mistake are noticed only if they put the map off its CRS's land.
