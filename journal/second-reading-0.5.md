# A second reading of the four rules

A reader who wrote none of the code read the tests that changed since 0.4.0, judged each refusal that became a number, and tried other inputs.
That found eight wrong answers. All are mended.
The rule for fill then missed 3.5% of the clips on maps that it had not seen, where the aim was 2%.

## Wrong answers

| Id | What went wrong | Now |
|---|---|---|
| V801 | `((land == 41) * 5).where(park)` counted the map's no-data as class 0. | Asked about. Its cells have 64 bits, and the no-data value that it inherited has fewer. |
| V802 | `change` took two imports with the same coordinates and different `--cell-size`, and used the first one's. | Refused. |
| V803 | A text grid with more values than its header says was counted, sheared or cut. | Refused. |
| V804 | `NA` in an XYZ file, and a typographic minus in a text grid, became class 0. | Refused. |
| V805 | STAC items that begin on one day but end in several years, or have dates in several, became one map. | Refused. |
| V806 | The new client sent a reserved code for a tile's no-data, which a cluster of 0.4.0 stored as a class. | That cluster refuses the request's `tile_nodata`. With `--tile-nodata keep` it takes it. |
| V807 | A mosaic's missing tile is counted if its fill is a class too, as 0 is in a mask. | [Asked about](fill.md#missing-tiles). |
| V808 | A Zarr array's attribute `_FillValue` was ignored. It also let the default fill value 0 take class 0 unasked. | Heeded. |

## Tests that went or changed

| Change | Verdict |
|---|---|
| Pending jobs of 0.2.0, 0.3.0 and 7bab56d9 | Rightly deleted with [their code](old-programs.md). Those that moved to 0.4.0 are stricter, since they no longer accept a failure. |
| A pending `import --from` that the upgrade then runs | Lost with a test of 0.3.0. `test_pending_of_every_kind.py` restores it, and adds uploads, URLs, synthetic maps, long requests and other analyses. All give what a fresh job does. |
| The paused collector of 0.2.0 | Rightly deleted with its guard, but **P264 is weaker**: a node of 0.2.0 must now lose its access first. |
| K104, and the dispatcher's transcripts | Stricter: jobs must end while pulls are still lost. No limit, seed or workload changed in the fault trials or the simulator. |
| Objects, classes and units | Each changed case follows from a verdict below. The seeded comparison of import rules moved to `compare_classes_test.cpp`, with 3,000 seeds for 5,000 and an exact oracle for all of them. |
| Fill | Drawn maps got `--fill none`, and islands in one's own codes now expect the question. No refusal of padding became a number. |
| Burns, and fetching ahead | They add cases. One round trip for all years is now counted, where it was awaited. |
| Tiles that overlap (M5) | They are now counted where they agree. One differing cell among 450,000 is still refused, and `--on-top`, no-data and `--fill` give NumPy's counts. |

A pending job of 0.4.0 keeps the meaning that 0.4.0 documented. So a pending correction still erases cells with its tile's no-data.

## Refusals that became numbers

| Rule | Accepted | Rejected |
|---|---|---|
| Classes | All nine. In each, one list of rules gives both maps, or the user has named the codes alike. | None |
| Objects | What was filled in, and whatever equals a masked or resampled array in cells, type, attributes and encoding | A comparison that was turned into numbers, where its type shows it (V801) |
| Fill | Padding that regions leave out, and the exemptions for drawings and small maps | The excuse for any class of a product. Only water has it now. |
| Units | All seven. A declared unit is believed, so kilometres under a CRS in metres are counted as metres. | None |

We first meant to ask about every array that is wider than its no-data value. That would refuse `land.astype(float).where(land != 255)`, so floats are asked about only if they hold two values.

## Fill on other maps

The maps were GLCNMO, the Köppen-Geiger zones, and a Landsat scene in seven clusters. Crops of 50 to 420 cells a side kept their codes or got one of five recodings.
Half were clipped to Dutch municipalities, countries, a tilted scene, basins, a river's buffer, a ring, or a mosaic without some tiles. The padding was 0, 255, -1, 99, the next code or a class.

| Draw | Clips missed | Sound crops asked about |
|---|--:|--:|
| The first, before only water was excused | 25 of 400 | 26 of 400 |
| A fresh one, afterwards | **14 of 400** | 39 of 400 |
| Of that, padding that is no class | 2 of 314 | |
| Of that, missing tiles (V807) | 9 of 39 | |

Four of the other five misses have codes such as 10, 20 and 30, which fit a product, and are padded with one of those. Of the 39 questions, 36 are about the smooth zones of climate.

## Other inputs

| Kind | Tried | Result |
|---|---|---|
| Classes | 600 random pairs of imports, of four types, from files, folders, VRTs, second imports and corrections, against NumPy | No wrong pair and no wrong count. Of the last 300, 4 were refused needlessly. With `--fill none` an import may record no values. |
| Classes on a cluster | Eight pairs as a change, and as a trend of a job and of a query; seven masks | All right or refused, against NumPy and SciPy |
| Python | 22 computations, each followed by six steps, masked or not | V801, and the table below |
| R | 64 objects of terra and stars | The table below |
| Units | About 50 declarations, and seven jobs in four spellings of one cell size | V802. Latitudes as x, which are below. |
| netCDF, Zarr and text | About 45 files | V803, V804 and V808. Zarr's `valid_range`, which is below. |
| STAC, and `import --from` | Eight collections; overlapping sparse tiles | V805 and V806 |
| Signing out | A duplicated tab that was away, a remembered token, no network, and a restarted browser | No tab came back, and none sent the token. |

## What was left silent

The reading left these without a test. Each is now mended, or has a test that shows it to equal an input that must be counted.

| Input | Now | Why |
|---|---|---|
| A Zarr array's `valid_range`, `valid_min` or `valid_max` | Applied | GDAL does not apply it, so a warp that shows such cells is refused. So are signed cells under `_Unsigned`: GDAL widens the bytes with their sign, and the range would have dropped them. |
| Bilinear classes under `41..43` | Refused, where a row slopes by fractions between two level whole numbers | Refusing every fraction is simpler, but would refuse `0..500` on any model of heights, which 0.4.0 documents. Tree cover that was resampled has such slopes too, and needs `30..<101`. |
| No CRS, latitudes as x, and longitudes beyond 90 | No hectares until the unit is declared | The rule now tries both orders. |
| `((land == 41) + 1).where(park)` with `masked=True`; `(land == 41) * 5` after `rio.clip` | Asked about | Both have two values in 64 bits. The price is a question about a masked map of two classes whose file has 32 bits or more. |
| terra's `%in%`, masked | Asked about | It equals `land == 41`, but the rule asks about a comparison. So every logical map needs `as_is`, which is also the shorter rule. |
| `.where()` of an array whose file had a mask band, or a side file with "No data" | Counted | We hoped that its file could show it. But `.where()` leaves no file's name in the array or its coordinates, in either xarray. |
| `(land // 10).where(park)`; a comparison in bytes, masked; `%in%` as numbers | Counted | Each equals a masked map with those classes. |
