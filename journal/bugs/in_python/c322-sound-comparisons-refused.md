# C322: a comparison that was masked as the guide says is refused after a warp

Found by the independent test of the fixes to inputs.

**How it showed.** `(land == 41).where(land.notnull())` is refused as having lost its no-data once it is reprojected or coarsened. So is a clip of `(a != b).where(a.notnull() & b.notnull())`. The message asks for the mask that the array already has. The client before 3ab7d7a8 took all three.

**Cause.** These steps hide the origin, so `made_land_of_gaps` (array_origins.py) suspects whatever `_is_a_comparison`. Only one opened map on the same grid can clear it, which a warp or a comparison of two maps does not have.

**Fix and test.** With [C321](c321-losses-before-a-warp.md).

**Cost.** None of its own: it takes back a refusal. Not timed apart from C321.
