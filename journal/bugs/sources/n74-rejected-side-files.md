# N74: a VRT was refused if its server says 400 or 401 for what it lacks

Found by a tester of the fixes for side files.

**How it showed.** A sound VRT on such a server was refused, naming an `.aux.xml` that does not exist. Version 0.2.0 read it.

**Cause.** Only 404, 410 and 403 could mean that a side file is absent.

**Fix.** 400 and 401 count as 403 does ([K15](../reading/k15-withheld-side-file.md)), with its warning, if the server also rejects a name that nobody would use, and still serves a file of the map.
So an expired token stays an error, as does such an answer for a chunk of Zarr.

**Test.** `test_n74_*`.

**Cost.** Two more requests for each absent side file, on such a server only.

**Attacked.** A tester had a server reject a tile, a header and a `.prj`, and let a token expire at 62 points. No count was wrong in silence. Zarr on such a server is still refused.
