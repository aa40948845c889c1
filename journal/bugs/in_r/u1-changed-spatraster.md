# U1, U4: R counted what terra had made up

Found by a tester of the clients.

**How it showed.** After `window(x) <-`, `crs(x) <-` or `NAflag(x) <-`, masked cells, a mosaic's gaps and the missing end of a file were class 0 (U1).
A simulated landscape without a CRS had areas 10¹⁰ times too large (U4).

**Cause.** A changed `SpatRaster` went by a temporary file that terra wrote. terra knows no masks or gaps, and gives longitude and latitude to any small extent without a CRS.

**Fix.** While the raster still names its file, R asks the program about that file. A refusal is passed on, a guessed CRS is dropped, and the cells that the program
leaves out are masked. A computed raster names no file. If it has terra's own wording of WGS 84, and a corner at 0, 0 or cells of a degree or more on less than the globe, R asks which is meant.

**Tests.** `test_u1_*` and `test_u4_*`.

**Cost.** One more start of the program, and for a mask or a mosaic one more census of the window.
Once terra has computed new cells, as in `x + 0`, their zeros are the raster's own, and nothing shows that they were gaps.

**Second reader.** Tried moved, shifted and overhanging windows of masks, mosaics and warps, other formats, and a file cut short. All were right or refused. But `NAflag(x) <- -9999` on a good file was now refused (T20).

**Mended since.** [T20](../in_python/t20-files-behind-objects.md). See also [E37](e37-windows-of-south-up-maps.md).
