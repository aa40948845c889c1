# I8: in R, buffers lost their names, and a cluster refused them

Found by an outside reviewer of 0.2.0.

**How it showed.** With `radii`, `region` was NA in every row.

**Cause.** The names "A 500m" were looked up among the points' names. Points went to a cluster as WKB, which the API takes only for
polygons.

**Fix.** With `radii` the program's names stay. Points travel as GeoJSON with 17 digits.

**Tests.** "buffers are named by their points and radii" and "a cluster takes points with radii" in `r/tests`, and the cases of I8.

**Cost.** None.

**Second reader.** Points with heights, in degrees, from terra and named by numbers gave the same here and on a cluster.
