# E43: beneath a VRT, a tile index or STAC items were refused unless their name showed what they are

Found as we mended [E36](../reading/e35-refused-without-need.md).

**How it showed.** A sound mosaic was refused. So was any beneath a VRT in an archive. A VRT that was named `top.json` and named itself was never refused in an orderly way.

**Cause.** Only the name was looked at, and nothing ended a circle.

**Fix.** The first KiB of each member is looked at, once for each process. A VRT in an archive is treated like any other: see [E50](../reading/e50-side-files-past-our-file-system.md).

**Tests.** `test_e43_*`. The test of U5 that asked for this refusal now asks for the right census or a refusal.

**Cost.** One more small read of each member. On a server, a member that is named like a TIFF is still believed, and refused if it is something else.

**Attacked.** A tester read a window of a mosaic of 100 GeoTIFFs on a server, with an unneeded one failing. It took no more requests than before, and held.

**Checked.** A second reader found the changed test of U5 as strict about its bug: a gap that is counted still fails it. That mosaic is still refused, now for its gaps.
