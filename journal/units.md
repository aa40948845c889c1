# One rule for units, and values that were misread

A declared unit is believed, and coordinates that could be degrees give no hectares until one is declared.
`--crs` and `--cell-size` declare it. Three guesses went, and two checks for contradictions stayed.
Six ways of misreading a file's values became a right answer or a question.

## The problem

Two guesses failed in opposite directions. A map without a CRS whose cells of one unit began at 0, 0 was taken for a simulated landscape in metres.
If it was in degrees, it had 0.36 ha for 3.7 billion ([K118](bugs/reading/k118-degrees-from-the-origin.md)). And a map within 20 km of the origin of its own projection
was suspected of being in kilometres ([I218](bugs/reading/i218-coarse-kilometres-round-a-site.md)). That refused every small download from LANDFIRE, whose service centres its projection on the area (U210).
Either remedy needed `gdal_translate`.

## The options

| Guess | Choice | Why |
|---|---|---|
| Cells that count from 0, 0 are metres | Deleted | The file is the same as one in degrees. R's `lsm_` functions pass `--map-units`, so simulated landscapes keep their numbers there. |
| Cells of 10 units or more are metres | Deleted | A coarse grid in degrees has them too. Only toy maps of up to 18 rows pay for it. |
| A map beside the origin of a projection for a site or the world may be in kilometres | Deleted from the program | The file says metres. It is terra and stars that drop the unit, so R still asks about a map in memory. |
| A map off the land of its CRS, and on it in kilometres | Kept | The file contradicts itself, no real map was refused for it, and believing it is wrong by a million. |
| Cells of under a metre within ±360 and ±90 of a projection's origin | Kept | That is how a wrongly assigned CRS looks. `--cell-size` now settles it. |

The price is that a GeoTIFF which was written in kilometres under a site's CRS in metres is now measured in metres. No reader can tell it from a sound file.

`--map-units` could have been applied when a file is opened. It is applied where a job measures its map, so that it also serves imported maps, with no new field in their manifests.

## The advice to reproject (U202)

The warning about any distortion of over 1% had a command "for true sizes". On Canada's land cover it took the error of `te` from -1.4% to +7.1%.
On a European forest map it went from 0.0% to -8.7%, and 17% of the patches vanished. A warp turns the grid, so that edges become stairs.
The command is now given only where sizes are left empty, and says what it costs. Measuring each cell's sides on the ground would be better, but needs a scale for each cell in the kernels.

## Values

| Case | Was | Now |
|---|---|---|
| U201: classes resampled bilinearly, under groups | 34% forest for 64%, since `*` took every fraction | Refused, if the rules name only single codes. Under a range, [only a slope between two level whole numbers](second-reading-0.5.md#what-was-left-silent) is. |
| U204: the attribute `nodata` | Gaps were class 0 | It is read as `missing_value` is. GDAL shows a Zarr array's attributes on the dataset, so `missing_value` had been missed there too. |
| U205: Zarr's default fill value | Class 0 was dropped | A question, if a cell holds 0. A warning would have left the wrong number. |
| U215: `*` or `nan` in a text grid | Class 0. A header with `null: *` also dropped the true zeros. | Refused. Reading the words would need a parser of our own beside GDAL's. |
| U208: a table that claims rows in order, but has a column of classes | The name of row 11 went to class 11 | The column counts if it ascends |
| U212: a rule for each of 400 codes | Refused for over 255 classes | More than 255 rules are applied while reading, as ranges are |
