# Four unlikely misreadings

Found by an outside reviewer of 0.2.0.

| How it showed | Cause | Fix | Test in `tests/cli` |
|---|---|---|---|
| A GeoTIFF with a leftover `missing_value=0` lost class 0. | GDAL copies that item from netCDF, and we always believed it. | If the band has another no-data value and a cell holds this one, the map is refused until `--nodata` settles it. | `test_a_leftover_missing_value_hides_no_class` |
| An attribute table gave wrong names. | Its first column, a count or an OBJECTID, was taken for the classes. | Such columns are skipped. If more than one other could hold the classes, there are no names. | `test_the_first_column_of_an_attribute_table_need_not_hold_the_classes` |
| One row of a strided array had the wrong height. | The height came from a stale geotransform. | It is refused if the stored width is stale. | `test_one_row_takes_no_height_from_a_geotransform_that_is_out_of_date` |
| The gaps of three bands that were warped with `-dstalpha` were class 0 under `--nodata`. | The last of four bands of bytes is doubted, and `--nodata` says that it holds classes. | A warped VRT says that the band is its own, so it is used. A GeoTIFF cannot say, and gets a warning. | `test_the_alpha_band_of_a_warp_of_three_bands_is_a_mask` |
