# K16: the gaps of a remote VRT that was named .tif became class 0

Found by an outside reviewer of 0.2.0.

**How it showed.** It gave 5,400 cells of class 0, and the same file named `.vrt` none.

**Cause.** Opening thousands of remote members would take minutes, so we believe a name that ends in `.tif`.

**Fix.** Each member is opened when its cells are first needed, at any depth. One that proves to be a VRT is refused there, with the advice to rename it.

**Tests.** The test of K16 in `tests/regressions/sources/test_remote_maps.py`.

**Cost.** Beneath a warp, each member that is read is opened once more.

**Second reader.** Put such a file on a server and in a bucket. Beneath a mosaic it was refused, but beneath a warp its gaps still became class 0 (E1).
