# E41: a STAC item whose only map GDAL skips was a gap

Found as we checked our own fixes.

**How it showed.** An item was left out in silence if its map lacked `proj:shape` and had another asset name than the others'. So was one whose map had the type of XML or the role of a thumbnail.

**Cause.** We judged assets by their names alone, and a name that is never placed looked like a licence. Of the second kind GDAL says nothing.

**Fix.** An item that is left without a map is an error, if GDAL has skipped one of its assets or if others have a map under that name (`raster/vrt/stac_items.h`). To leave it out, name the asset.

**Tests.** `test_e41_*`.

**Cost.** The items are parsed once more. An item whose only asset is a web page is refused, unless the asset to count is named.

**Attacked.** A tester added thumbnails and overviews, and took the map from one item; that held.
