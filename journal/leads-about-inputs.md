# The leads about inputs

The independent tests of the inputs and of public reports left leads that they had no time for. Each was tried on the program, unless the verdict says otherwise.

| Lead | Verdict |
|---|---|
| JRC's water layers are refused for their 0 | Two drawn maps of lakes in dry land are too, and the question offers `--fill none`. They have the cells of clipped islands: [I227](bugs/classes/i225-straight-margins.md#what-is-left). JRC's files were not at hand. |
| `152,000` is read as 152 | Refused with its line and column, unless another cell has a decimal comma. `152.000` is 152, and a warning says that the point is off the map. |
| The columns `X`, `x`, `y`, or a missing title | Clear refusals. R's own `write.csv` is read. |
| A legend with `Class` and `Pixel` | Refused since [I224](bugs/classes/i224-pixel-column.md). |
| Inch marks in the table of `--at` | No row is lost. |
| Points and polygons in one file | A clear refusal. |
| A feature's own `id` is a number | A refusal, and no wrong name. |
| Ids of 20 digits | Wrong in five ways: [I231](bugs/jobs/i231-long-ids.md), mended. |
| `--at` takes names only from `name` | Other tables get numbers, in the order of their rows. No row is lost. |
| A small projected map round its origin | Right in UTM, and in a CRS in kilometres. In EASE-Grid it is asked about its unit. |
| R's `lsm_` functions refuse five arguments | Read, not run: they still lack them. A refusal, and no wrong number. |
| -9999 in zones becomes a region | Asked about since [I217](bugs/regions/i217-fill-of-zones.md). |
| Folders of tiles | Refused as zones: [R306](bugs/mosaics/r306-zones-in-a-folder.md), mended. |

## Files as people save them

We tried 35 forms of a line of rules, 20 of a job in JSON, 58 of a table of barriers, 60 of edits and 60 of points. None was misread in silence, and none crashed the program.

Rules were refused if they ended in a carriage return, or stood on several lines (I232). A line's end now separates rules as a comma does, at no cost. See `test_rules_may_stand_on_lines`.

A decimal comma cannot be noticed in a group: `high=0,5..` is a sound way to say 0, and 5 or more.

## Current versions of GDAL

The tests of these fixes pass with GDAL 3.6.2, and with conda-forge's 3.13.3, for which no netCDF driver was at hand. Those of netCDF pass with the wheel's 3.10.3.

With conda-forge's 3.12.3, which the recipe excludes, the program crashed on a plain GeoTIFF. Both of conda-forge's builds have a libtiff of their own, and we give its handles to the separate libtiff.
That works only while the two have the same layout, so the recipe now pins them: [I504](bugs/clients/i504-two-libtiffs.md).
