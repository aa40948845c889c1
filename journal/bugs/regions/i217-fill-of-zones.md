# I217: the undeclared fill of zones became a zone

Found by the author of the earlier fix, as a case that it left out.

**How it showed.** A raster of zones with -9999 round it gave a region `-9999`.

**Cause.** Zones shared the reader of maps, but not its question about fill.

**Fix.** They get the same question. `--fill` is about the map, so the answer is an item of the zones' metadata, and the question has a command for each answer.

**What else was tried.** Declaring a no-data value cannot say that there is no fill, nor name a second one.

**Tests.** `test_i217_*`, and tests/cli/test_fill_of_zones.py.

**Cost.** Zones are sampled as a map is. A true zone 0 or 255 round the rim needs one command.
