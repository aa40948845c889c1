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

- **Polar grids in kilometres.** The origin is within the CRS's area, but nobody maps land cover within 20 km of a pole.
- **Earlier imports without GDAL.** Leaving the sizes empty would make a cluster's answer depend on which worker ran it. So the job is refused, unless it has `--map-units`.
- **An edge depth at 4% of distortion** stays on the map. On the ground it is a tilted ellipse that changes across the map, and the erosion has one circle for each row.
  Refusing it would refuse a depth on any map of a continent. The error is that of a depth which is 4% off, and the distortion is stated.

## Found on the way

- A VRT made with `-r bilinear` or `-r average` was counted, with the classes that it had made up between its true ones. It is refused, unless it holds floats.
- The page paired "the rest" of forest with "the rest" of towns, and two groups of one name that share no class. A patch's card kept its area in map units after that option was removed.
- stars's `st_warp(use_gdal = TRUE)` leaves only the name of its temporary file. We ask if such an object's classes begin at 1 or go beyond 999, so a sound one with classes from 1 is asked about too.

## A second pass: the codes tell what the shapes cannot

The rules above judge how a value lies. Fill that is mixed in like a class has no such sign, but the *other* codes often show that it is none of them.

| Case | The sign that is used |
|---|---|
| 255 anywhere | The other codes are a short count, or one product has them all. Two codes were too few for that, since CORINE has every code up to 44. |
| 0 anywhere | The other codes fit a product that has no class 0, or the job's legend lacks only 0. |
| 0 round clipped amounts | Three or four corner squares hold nothing else. By the share of such squares among 25 in the middle, that has a chance of under 1%. |
| 0 that the legend calls water | It lies as padding does, and the land reaches all four sides. A cropped clip does that, and an island does not. |

Thirty new parts of NLCD, CORINE and WorldCover, of 60 to 700 cells a side. Tree cover is each part's forest, averaged over 7 x 7 cells. The table counts those asked about.

| The 30 parts | Before | Now |
|---|--:|--:|
| Specks of 255 on a twelfth of the cells | 0 | 30 |
| Specks of 0 | 0 | 22 |
| Tree cover, clipped to a disc | 18 | 30 |
| Classes 0 to 8, clipped to a disc, with `--legend dynamicworld` | 0 | 29 |
| Sound: the same, not clipped | 0 | 0 |
| Sound: classes from 0 | 1 | 1 |
| Sound: tree cover | 16 | 16 |

None of our eight real maps is asked about. Sound tree cover is asked about far too often, and was before. We left that, since a looser rule would count some padding.

- **Asking about every 255** was dropped. Codes that span the byte, such as 0, 85, 170 and 255, are classes saved as shades of grey.
- **What no program can notice** is a map whose cells a sound map could have too, one for one: inland 0 beside 1, 2 and 3 is MODIS's water, and an uncropped clip is an island.

**A legend** was compared with a result's classes, which regions, groups and a reclass hide. It is now compared with an import's list of classes, or with the sample of a file.
Watching every read would also find a rare class, but costs a pass over all cells for a warning. Trying this showed a wrong number: `--legend worldcover` on
Dynamic World dropped the water as that product's no-data, with only a warning. That is refused.

**A map remembers its reclass.** Without that record, a tile in the original codes cannot be told from one in the new codes, as after `1=2,2=1`.
Applying the stored rules to every tile would spoil tiles that are already recoded, so the import asks, and prints both answers.
For maps without a record, we first asked about every new class. But adding one, such as burnt land, is an ordinary correction, so only a second needs a rule.

**Kilometres in world projections** are now asked about. Such a map lies within 20 km of a point in the Gulf of Guinea, where only made-up maps do, and those mostly have a side on an axis.
R converts only where the evidence is strong, and asks here. **An edge depth** under a tenth of distortion stays on the map, like every other length there, and a warning now gives its error.
