# S2: an area of use that begins at 180 degrees crashed a control node

Found by an outside reviewer of 0.2.0.

**How it showed.** Polygons, or a map, in a CRS with `BBOX[34,180,47,19]` ended the node with SIGSEGV, and the client then tried the next node.

**Cause.** PROJ 9.1 recurses without end when it intersects such a box with another, while it chooses a transformation.

**Fix.** `with_sound_areas_of_use` replaces any box that is not on the globe with the whole globe, wherever in the text it stands. `crs_from` applies it,
and so does `new_transformation`, for a CRS that comes straight from a dataset. The job runs, and is not refused.

**Test.** `test_an_area_of_use_that_is_off_the_globe_is_passed_over`, in `tests/cli/test_untrusted_crs.py`.

**Cost.** A CRS with `BBOX` before anything but four plain numbers cannot be read. Another flaw of PROJ's would crash only [a sandbox](s21-libraries-in-the-node.md).

**Second reader.** Tried seven boxes, some of which round to 180 degrees, in nine places of projected, compound and bound CRSs, for maps and polygons, and a map that
0.2.0 had imported. No node crashed.
