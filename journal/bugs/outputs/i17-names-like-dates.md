# I17: names that look like dates were rewritten, and Python lost their polygons

Found by an outside reviewer of 0.2.0.

**How it showed.** "12-03-01" became "2012/03/01". With dates or booleans as names, `.regions` had no polygons.

**Cause.** GDAL guesses dates in GeoJSON, and spells dates and booleans differently from pandas.

**Fix.** The program, Python and R read GeoJSON without guessing. Python makes names text before it sends them, and a region that it cannot
join is an error. R keeps all the digits of long numbers. Python also reads a file of regions at once, since one that was replaced later was
joined to the old metrics.

**Tests.** `test_metrics_are_joined_to_their_own_polygons`, `test_a_file_of_regions_may_be_replaced_once_the_census_is_taken`, "regions keep
names that R or GDAL would round or take for dates", and the cases of I17.

**Cost.** With geopandas installed, Python reads a file of regions even if `.regions` is never used. `--regions-out` keeps a GeoJSON column as dates only if all are like 2020-01-31, and times as text. A field of dates names regions like `2020-01-31`, where it was `2020/01/31`.

**What failed.** At first `--regions-out` wrote all of a GeoJSON file's dates as text, which `test_region_package.py` caught.

**Second reader.** About 25 sets of names, in Python and R, kept their polygons, apart from names that GDAL reads as JSON lists, which can raise a `TypeError`. GeoJSON lines were still read as dates (Q8), and R now hid GDAL's errors about a file that was cut short (Q1).
