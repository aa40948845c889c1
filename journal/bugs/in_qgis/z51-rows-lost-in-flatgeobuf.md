# Z51: `ogr:all.fgb` in QGIS loses a table's rows

Found by a tester of [Y50](y50-rows-in-another-table.md). It is older than that fix.

**How it shows.** A census with `CLASSES="ogr:all.fgb"` reports success, but none of its 5 rows can be read back. Without `ogr:` it is refused.

**Cause.** FlatGeobuf drops rows without shapes. With a provider's name before it, a file is not staged, and `Sink.write` counts its rows only if a table was named.

**Fix.** [Y70](y70-one-way-for-qgis-tables.md): such a file is checked like any other, and so refused.

**Test.** `test_z51_` in `tests/regressions/outputs/test_full_disks_and_open_layers.py`.

**Attacked.** A tester ran the case again. It held.
