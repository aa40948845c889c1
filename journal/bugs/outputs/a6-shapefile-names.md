# A6: a shapefile turned names into question marks

Found by an outside reviewer of 0.2.0.

**How it showed.** The regions 東京 and 大阪 both became `??`.

**Cause.** The driver's default encoding is Latin-1.

**Fix.** Shapefiles are written in UTF-8. A region's name has at most 200 bytes and a field holds 254, so none is cut.

**Tests.** `test_a6_*` in `tests/regressions`, and `test_a_regions_longest_name_is_kept` in `tests/cli/test_layer_formats.py`.

**Cost.** One more side file, the `.cpg`.

**Second reader.** Wrote names with quotes, in Japanese and of 200 bytes, to 24 extensions. Shapefiles kept them. Only `.gmt` and `.x10` changed one (E10).
