# Trying to break fill, true metres and legends

Ordinary maps, legends and sites were tried by someone who had not written the code, and the numbers were compared with counts from numpy, scipy and pyproj.
True metres, background and mosaics held. Fill did not, where clouds or lakes have the value of the padding.

## What broke

| Input | What happened | Now |
|---|---|---|
| A clip whose clouds have the padding's value: 255, -128, or 0 beside NLCD's codes | The value had patches inland, so it was a class: 38% of the cells, without a word | Asked about if it holds most of the rim. Of 40 clips of Augusta to counties, with 0 for its water or towns too, 2 are missed, where all were |
| -32768, 65535, 32767, 9999 or -999 as clouds, among small codes | A class | Asked about wherever it lies |
| WorldCover with 255, and `--legend worldcover` | A warning beside wrong shares | Asked about |
| Padding of 256, which a byte's no-data becomes in a wider type | A class | Asked about |
| Padding of -2147483647 or 1e20, under `other=*` or an open range | Counted in the group | Refused, as -2147483648 was |
| A legend in Excel's plain CSV | Refused for its encoding | Still refused, with the remedy. We tried Windows-1252 unless three high bytes stood in a row, and took it out: that guess garbles Polish and Czech names in silence |
| `fill=[0, 255]` in Python | Refused, though R takes it | Read |
| A zipped map whose `.msk` differs from its name in case | The result said "with a mask", and counted the masked cells. GDAL lists the folder only when asked for something like the no-data value, and a call that did so by chance had gone | The reader asks for it first |
| One `--group` alone | `pland` 100 and `ed` 0 | The same, with a warning. [That is by definition](bugs/reading/g90-lone-group.md) |

Two first attempts were too eager:

- Asking about any 0 with nine tenths of the rim refused a sea along one side of a coast with lakes. Three corners did so too, by chance. A 0 now needs all four.
- Asking about any usual value that a legend lacks would refuse a file that names only classes 1 and 2 of 0, 1 and 2. A small code must hold the rim too.

We did not refuse a lone group, since the manual of 0.3.0 defines it so and uses it for outlines.

## What held

| Tried | Outcome |
|---|---|
| Augusta clipped to 20 counties, with 0, with -1 in floats, and with two classes | All 60 asked about |
| Five real maps; 48 random unclipped ones with a true class 0, 255 or -1 | None asked about |
| Fill with windows, grids, a reclass, several maps, `--band all`, `change`, `focal`, imports, terra and `lsm_` | Asked each time |
| Mosaics of overlapping clips, with a gap, nested, cropped, or of another type | The counts of numpy, or a refusal that names the cause |
| 17 projected maps: `ta`, `te`, a buffer and a core | Within 0.1% of pyproj on cylindrical maps, and refused beyond a tenth of distortion |
| Cylindrical maps imported by 0.3.0, with and without `--map-units` | The same |
| Background with cores, grids, windows and medians; Mercator with buffers | `run`, `query` and `submit` agree |
| Legends with several numeric columns | Never another class's name |

## What was left

[A later page](last-wrong-answers.md) takes up the first four.

- Padding of 0 with many holes, beside classes 1 and 2 and without a legend, looks like an island with lakes, and is counted. So is 255 that lies only inland.
- A depth is measured on the map where lengths are distorted by under a tenth. At 4% that left out a ring of cells, and gave a third more core than on the ground.
- A warp of a mosaic whose tiles hide each other with undeclared zeros has GDAL's cells. `--fill 0` lets the lower tile show only in the mosaic itself.
- A legend whose class column matches none of the map's values gives no names, and no warning.
- A row of totals in a table of sites is refused if its coordinates are blank. Summed ones lie off the map, and get a warning and an empty result.
  So do degrees in columns titled `x` and `y`, on a projected map.
