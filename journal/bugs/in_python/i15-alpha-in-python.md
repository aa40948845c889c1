# I15: Python counted the cells that an alpha band hides

Found by an outside reviewer of 0.2.0.

**How it showed.** A file of 80,000 cells had 120,000 as a DataArray, or as a dataset in memory.

**Cause.** Arrays were not checked for alpha, and datasets ignored the alpha of any four bands.

**Fix.** Both use the program's rule. An array that still has its alpha band is masked by it. One that lacks its file's alpha or mask band
is refused, if that hides any data; a mask band used to give only a warning.

**Tests.** `test_an_alpha_band_hides_cells_however_the_map_comes`, and the case of I15.

**Cost.** For such an array, the file's mask is read. Four bands of bytes now ask for `nodata`, as their path does.

**Second reader.** Four types of cell, with and without no-data, were opened in four ways. Renamed bands raised an error or lost the mask (Q2), a masked float map was refused (Q3), and no-data beside a mask band was counted (Q4). The test that now expects a refusal for a warning is stricter than it was.
