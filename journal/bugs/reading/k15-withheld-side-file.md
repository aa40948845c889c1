# K15: a side file that the server refused with 403 counted as absent

Found by an outside reviewer of 0.2.0.

**How it showed.** The no-data value in an `.aux.xml` was lost, and 120,569 cells became a class.

**Cause.** S3 answers 403 for a missing key to those who may not list the bucket, so we took every 403 for absence.

**Fix.** If the server says 404 for another side file or chunk of that folder, it means its 403, and the map is refused. If it says 403 for all, nothing can tell, and the map gets a warning.

**Tests.** `test_a_403_among_404s_is_meant` and the next in `tests/cli/test_web_sources.py`.

**Cost.** A map in a public bucket that cannot be listed now always has that warning.

**Second reader.** Read a GeoTIFF and a mosaic from a server that answers 403 for every missing name. Both had the census of 0.2.0.
