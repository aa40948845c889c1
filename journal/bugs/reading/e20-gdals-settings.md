# E20: a setting of GDAL's changed the census

Found by a tester of the clients.

**How it showed.** With `GDAL_PAM_ENABLED=NO`, the no-data value in a map's `.aux.xml` became a class. `GDAL_GEOREF_SOURCES` changed the cell size,
`GTIFF_POINT_GEO_IGNORE` moved the map, and `CPL_VSIL_CURL_ALLOWED_EXTENSIONS` hid the side files in a bucket. There was no warning.

**Cause.** GDAL takes hundreds of settings from the environment and from `~/.gdal/gdalrc`.

**Fix.** It now sees only those on a list: credentials, the network, folders and limits (`raster/gdal_settings.cpp`). A list of harmful ones would never have been complete.

**Tests.** `tests/cli/test_gdal_settings.py`, and `test_a_list_of_allowed_extensions_hides_no_side_file` in `tests/cli/test_cloud_sources.py`.

**Cost.** Whoever needs another setting to read a file must convert it with `gdal_translate` first.

**Second reader.** Tried nine more settings with both GDALs. One for a single local folder in `gdalrc` hid an `.aux.xml` (F26). `GDAL_SKIP=netCDF` loses a map's place, with a warning.

**Mended since.** This fix let `PROJ_DATA` displace the wheel's own data of PROJ, so a map of labels could not be written under Conda. The test of the wheel found that.
The bundled folder is now set after the settings (`test_e20_the_wheel_*`).
