# I9: R ignored the names of a `bbox`

Found by an outside reviewer of 0.2.0.

**How it showed.** `as.vector(ext(x))` gave 3,600 ha for 900.

**Cause.** `request_of` dropped the names, and terra orders the sides differently.

**Fix.** A `bbox` or a `window` with names is read by them, and other names are refused. terra's extent is taken as it is. Two siblings are
refused: sf's bounding box in another CRS than the map's, and an option that is given twice.

**Tests.** "a rectangle with names is read by them" in `r/tests`, `test_every_option.py`, and the case of I9.

**Cost.** The CRS of a bounding box is checked only after the job, when R learns the map's.

**Second reader.** Extents, sf's boxes, data frames and sp's matrix held. The names of a matrix of one row or column were still ignored (Q7).
