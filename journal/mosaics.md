# Mosaics: either we place the tiles or GDAL does

**The problem.** Some 40 bug pages named a mosaic, and six were open. We rewrote each VRT's XML to move its tiles to whole cells, let GDAL read it, and then
predicted where GDAL would leave gaps. A cell size was judged to be rounded by counting its digits. Each fix of that guess spoiled another mosaic
([E80](bugs/mosaics/e80-tile-beside-the-grid-of-a-vrt.md), [C81](bugs/mosaics/c81-exact-cells-taken-for-rounded.md), [A80](bugs/mosaics/a80-seams-opened-again.md)). Two tiles that state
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

## A second look

**A rounded size in degrees can often be known.** Refusing every such list gave up mosaics that 0.3.0 had counted rightly. The files cannot say whether 0.008333 is rounded,
but often that does not matter: if the error across each tile is under half a cell, resampling to 1/120 picks the very same cells. So a list is read on that grid if its corners
lie on it and not on the stated one. A global map then has its 43,200 columns and wraps, whereas its VRT has 43,202.

| Option | Outcome |
|---|---|
| Take the size from the corners, in any unit | Any two tiles fit some size. That was C81. |
| Take the nearest whole number of cells to a degree | 0.000278 gives 3,597, on which corners at whole degrees lie too, and three columns of each tile would be lost. So the stated size must be within 0.05 of that number. |
| Allow more than half a cell | `gdalwarp -tr 0.00833` makes tiles whose cells really have that size, and their last column would move. M83 stays refused. |

**Four more ways to make a class of nothing**, each of which gave a wrong table in silence:

- A pixel function over a gap, or over a member's no-data. Rather than list the functions, we ask GDAL for one cell far beyond the edge. If that is a class, no member may lack data.
  A sum with the no-data value 0 passes, since that is a way to join tiles. So does a difference, which then takes a missing cell for 0.
- `--nodata 0` excused unmarked gaps that a VRT above had rescaled to 10.
- `gdalbuildvrt -addalpha` over masked tiles, or over a masked VRT: its alpha is a constant. In one case 854 of 3,450 cells were class 0.
- `gdalbuildvrt -srcnodata` over masked tiles that overlap. It drops their masks from the cells, but keeps them in the mask.

Our own advice to reproject a mosaic without a no-data value led to a refusal. It now adds an alpha band to the tiles first.

The masks were found by 425 random chains of up to three `gdalbuildvrt`, `gdal_translate` and `gdalwarp`. Their tiles hold only 1, 2 and 3, so any other class is made up.
Of the chains, 14 were refused that 0.3.0 had counted as GDAL shows them, all for want of a no-data value.

**What held.** Nested lists with mixed no-data values and overlaps equal a mosaic painted with numpy, under `--fill` and under ranges, with Debian's GDAL and the wheel's. `--band NAME` works on a list.

**Left.** A folder, and a list beneath a warp, still refuse a rounded size.

## What else one rule could delete

We looked again for the 700 lines that the first rule did not save. `raster/` has no repeated runs of six lines. Each wider rule costs users something:

| Rule | Saves, by reading | Why not |
|---|--:|---|
| Refuse every computed VRT, and advise `gdal_translate` | about 600 | The file then has the made-up classes, and nothing can notice them. Sound warps are refused. |
| Let GDAL compute only over one member | about 150 | Every mosaic of masked tiles, or of two cell sizes, is refused. |
| Read STAC items without GDAL's driver | about 60 | We would repeat its choice of assets and its names of subdatasets. |
