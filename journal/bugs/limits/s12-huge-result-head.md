# S12: a result was read before its memory was reserved

Found by an outside reviewer of 0.2.0.

**How it showed.** An uploaded manifest had a warning of 40 MiB, which each result repeated. 24 `HEAD` requests for such a result took 10 GB.

**Cause.** Nothing bounded a map's texts, and the head of a result was read whole before anything was reserved.

**Fix.** `check_description` bounds the CRS, warnings, class names and no-data values of every import, whatever its source.
`read_result` reads 2 MiB, and beyond that reserves before each longer read. That also covers maps that 0.2.0 imported.

**Tests.** `ResultFile.ALongOneIsReadOnlyAsFarAsItsMemoryIsReserved`, and the two `test_s12_` in `tests/regressions`.
The first now ends at the refused import, so the second reads the result of a legal map.

**Cost.** A head of over 2 MiB is read up to three times over, and reserves up to four times its size. A map of 0.2.0 with such texts is still held whole by a node that opens it.

**Second reader.** Uploaded manifests with one warning of exactly 256 KiB, with a byte more, and with 200 to 30 million short or empty ones. Only the first was imported, and 24 `HEAD` requests for its result were answered.
The control node never had more than 57 MiB. A manifest with over 100 warnings is called malformed, without naming that bound.
