# The wrong answers that were left

[Trying to break the maps](breaking-the-maps.md) left some inputs that still gave a wrong number in silence. Most are now refused, with a remedy.
The rest cannot be told from sound maps, and [the manual](../docs/reference/rasters.md#fill) lists them.

## Fill

| Case | The sign that is used |
|---|---|
| 0 with many holes, beside classes 1 and 2 | It holds all corners and most of the rim, but under a third of the cells between the first and the last land of each row. A class that held so much of the rim would hold much of the rest. |
| A small piece of padding | It has no patch inland, and holds a corner, or more of the rim than chance would give it. |
| 255 inland | The other classes end by 230, and it keeps off the rim, or has under an eighth of a class's patches. If the sample has none, the job's reads look for it. |
| 255 among percentages in 16 bits or floats | The reader applied the ranges before anything saw the value. Such values are now read as classes of their own, which fail the read. |
| An unreadable square | It ended the sample. Now only that square is passed over. |

We took 60 random parts of NLCD, CORINE and WorldCover, of 60 to 700 cells a side, and numbered their classes at random. The table counts those asked about.

| The 60 parts | Before | Now |
|---|--:|--:|
| Clipped to a disc with 0, which is also one of the classes 0, 1, 2... | 19 | 54 |
| With one corner cut off, a twentieth of the side long | 6 | 35 |
| With clouds of 255 on 7% of the cells | 17 | 27 |
| Sound, with the classes 0, 1, 2... | 2 | 3 |
| Sound, with one class renamed to 0 | 2 | 3 |

None of our eight real maps is asked about.

What we tried or weighed, and dropped:

- The rule for 255, applied to a 0 beside codes such as NLCD's. It found 10 more clouded parts of 60, but asked about 5 more sound ones.
- Asking about any 255 beside small codes would find all clouds. It would also ask about every map with a true class 255, which can be told from a padded one.
- The rule for holes, applied to amounts. Between the first and the last trees of a row, a sound map of farmland has few zeros too. And neither answer of `--fill` would be right.

## Metres

- **Polar grids in kilometres.** The origin is within the CRS's area, but nobody maps land cover within 20 km of a pole. World projections stay a limit, since small made-up maps often lie beside their origin.
- **Earlier imports without GDAL.** Leaving the sizes empty would make a cluster's answer depend on which worker ran it. So the job is refused, unless it has `--map-units`.
- **An edge depth at 4% of distortion** stays on the map. On the ground it is a tilted ellipse that changes across the map, and the erosion has one circle for each row.
  Refusing it would refuse a depth on any map of a continent. The error is that of a depth which is 4% off, and the distortion is stated.

## Found on the way

- A VRT made with `-r bilinear` or `-r average` was counted, with the classes that it had made up between its true ones. It is refused, unless it holds floats.
- The page paired "the rest" of forest with "the rest" of towns, and two groups of one name that share no class. A patch's card kept its area in map units after that option was removed.
- stars's `st_warp(use_gdal = TRUE)` leaves only the name of its temporary file. We ask if such an object's classes begin at 1 or go beyond 999, so a sound one with classes from 1 is asked about too.
