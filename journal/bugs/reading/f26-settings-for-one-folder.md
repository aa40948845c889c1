# F26: a setting for one folder hid side files

Found by a second reader of [E20](e20-gdals-settings.md).

**How it showed.** `GDAL_DISABLE_READDIR_ON_OPEN=EMPTY_DIR` under a `path` in GDAL's configuration file dropped a no-data value.

**Cause and fix.** Such settings are kept apart from the others. That one is now overruled for each file that is opened.

**Tests.** `test_f26_*` in `tests/regressions/reading/test_reading_corners.py`.

**Cost.** None.

**Second reader.** Tried five paths for the setting, and five ways to name the map. Within an archive the side file was still hidden (P24).
