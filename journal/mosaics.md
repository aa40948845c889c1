# Mosaics: either we place the tiles or GDAL does

**The problem.** Some 40 bug pages named a mosaic, and six were open. We rewrote each VRT's XML to move its tiles to whole cells, let GDAL read it, and then
predicted where GDAL would leave gaps. A cell size was judged to be rounded by counting its digits. Each fix of that guess spoiled another mosaic
([E80](bug-e80-tile-beside-the-grid-of-a-vrt.md), [C81](bug-c81-exact-cells-taken-for-rounded.md), [A80](bug-a80-seams-opened-again.md)). Two tiles that state
0.00833 for 1/120 of a degree gave two patches for one in a plain `gdalbuildvrt` mosaic, with no warning. As a folder, they were refused.

**The rule.** A VRT that only places files is a list of tiles. The code that reads a folder reads it, with the folder's tolerance, and GDAL never sees it whole.
Any other VRT is one raster as GDAL shows it, and its places are not rewritten. [The manual](../docs/reference/rasters.md#mosaics) has the details.

**First, the tests were pinned.** About a hundred accepted "right or refused", so a program that refused everything passed them. Each now expects what 0.3.0 did.
That caught a mistake at once: the first version ignored a tile's no-data value where the VRT says `UseMaskBand`. One test stays lenient for six drivers, whose files have spare bytes in places that vary.

## Options

| Option | Outcome |
|---|---|
| Go on guessing the true cell size | Nothing in the files tells a rounded 231.66 from an exact 30.48. Dropped. |
| Move each tile to the nearest cells | That is what opened the seam: an offset of 2,400.96 cells goes to 2,401. A wider tolerance does the same. |
| Place a list by its tiles' own headers | It would open thousands of remote files first, and ignore `gdal_translate -srcwin` and `-a_ullr`. The VRT's rectangles hold the same facts. |
| A new option that states the grid | Not built. `gdalbuildvrt -tr` states it already, if a tile is stretched by under a quarter of a cell. Beyond that its bounds would cut the last column, so the tiles must be edited. |
| Count every computed VRT as GDAL shows it, with a warning | A shifted tile of 100 cells has 121, and a gap is class 0. A program can notice both, so both are refused. |
| Delete the check of members' values too | A warp by the mode with `-dstnodata 0` would merge class 0 into class 1 in silence. Headers alone cannot tell, since our own advice makes such warps. It stays, for computed VRTs only. |
| Treat a VRT's mask as part of the list | We would place the cells and GDAL the mask. So a masked VRT is computed. |

**A wrong guess.** At first a list's no-data value stayed no-data beneath any other VRT. 270 random chains of `gdalbuildvrt`, `gdal_translate` and `gdalwarp` were compared with 0.3.0.
They showed that `gdal_translate -a_nodata` then no longer corrected a mosaic's wrong value. They also showed `--nodata` making a class of a computed VRT's gaps, which is refused now.

## What it costs

Mosaics that 0.3.0 moved onto a grid, often rightly, are refused now. So is a resampled VRT without a no-data value, even if it has no gap.
`src/` lost about 1,630 lines and gained about 1,330, some of them moved. A review had hoped for 1,400 fewer: the checks above, and painting overlaps ourselves, took most of that.

Processor seconds of `run`, on three cores of a busy machine, three runs of each in turns. The digests were equal. Tiles have 3,000 x 3,000 deflated cells, unless stated.

| Mosaic | 0.3.0 | Now |
|---|---|---|
| 25 tiles | 1.18 to 1.24 | 1.11 to 1.23 |
| 25 that overlap by 300 cells | 2.88 to 3.05 | 1.19 to 1.27 |
| 13 with gaps between them, without a no-data value | 0.99 to 1.10 | 1.04 to 1.14 |
| 16 of Int16 | 1.14 to 1.23 | 1.18 to 1.35 |
| 4,096 of 100 x 100 cells | 2.05 to 2.54 | 1.56 to 1.90 |
| A window over 225 of those, on a local server | 1.11 to 1.30, and 1,801 requests | 0.84 to 0.97, and 1,576 |
| One file of 9,000 x 9,000 with a mask | 0.70 to 0.82 | 0.84 to 0.87 |

The mosaic with gaps first took 0.96 to 1.03 s against 0.81 to 0.87, since the gap's palette differed from the tiles'. Giving up their unused last byte mended that.
Tiles of Int16 each have their own palette, and translating those is the 8% that is left. A masked VRT now goes through GDAL's block cache.
