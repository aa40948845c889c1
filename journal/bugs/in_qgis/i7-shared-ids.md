# I7: in QGIS, polygons that shared an id got the metrics of their union

Found by an outside reviewer of 0.2.0.

**How it showed.** Three polygons of a merged GeoJSON file each got 1,620 ha.

**Cause.** A region was named by `feature.id()`, which need not be unique.

**Fix.** It is named by its place in the list, from 1.

**Tests.** `test_polygons_that_share_an_id_stay_apart` in `in_qgis.py`, and the case of I7.

**Cost.** A warning now names a feature by its place, and not by its id.

**Second reader.** Shared ids and names, with a feature without a shape among them, from a file and from a layer: held.
