# K117: TopoJSON names that look like dates changed

Found by the independent check of what the documents admit.

**How it showed.** In a client without the program, `2012/03/01` became `2012-03-01`.

**Cause.** GDAL takes such names for dates, and has no setting against that for TopoJSON.

**Fix.** Python and R refuse TopoJSON on a machine without the program. Without a CRS they already did.

**Tests.** `test_k117_*` and `test_q8_topojson_is_refused_on_a_machine_without_the_program`.

**Cost.** Such a file needs the program, or converting.
