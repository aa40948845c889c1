# I502: zones ignored `--region-layer`

Found by reading, and then reproduced.

**How it showed.** With an imported map as `--regions`, any `--region-layer` gave the census of all its zones. So did a raster file, and `submit` accepted it with a cluster's map.

**Cause.** Only the reader of shapes looked at the option.

**Fix.** All three refuse it. The name of a GeoPackage's only raster is still accepted.

**Tests.** tests/cli/test_layer_of_zones.py.

**Cost.** Such a command must leave the option out.
