# U103: tiles that name a code differently were joined

Found by the independent test of public reports.

**How it showed.** A folder gave two classes named Water, and `import --from` stored a tile with Crop and Forest exchanged.

**Cause.** The headers kept the name that sorts last, and a correction's names were thrown away.

**Fix.** `grid/class_names.h` compares them. Tiles need a `--legend`, and a correction needs a rule for each code in doubt. A correction is also compared with the old map's saved legend, and refused if its no-data value is one of the old map's classes.

**Tests.** `tests/cluster/test_same_codes.py`.

**Cost.** The list of tiles that an import's passes exchange is now `PCtil004`.
