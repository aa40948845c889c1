# H325: sound pending jobs fail in the upgrade for an untrue reason

**Found by** the independent test of the later cluster fixes.

**How it showed.** A job of 7bab56d9 has a mask or zones with the saved legend `corine`, and that map holds no code for no-data. It fails with "It would count cells that the saved legend of its mask leaves out", though there are none. A `change` that names a legend equal to the first map's saved one fails, and is told to name a legend. Each is done when sent afresh, or when no legend is saved.

**Cause.** In `earlier_jobs.cpp`, the checks of the mask and the zones do not ask whether the map holds such a code, as `check_takes_legend` does. And `as_resolved` takes a named legend that equals the saved one as not named; the record may not tell those apart, so there only the message may be mendable.

**Fix, in part.** A mask or zones fail a job only if they hold such a code. The `change` is open: 7bab56d9 wrote the first map's saved legend into the request, so its record equals that of a job which must be refused.

**Why the rest stays.** We sent 7bab56d9 both forms of that `change`, and its two records held the same request, byte for byte.
Likewise, a road from 179.2 to -179.2 degrees and one with a vertex at 0 between them were placed on a map in UTM as the same bytes, yet only the first is refused today.
Only hashes of what was sent differ. So no rule on the job's record can run the one and fail the other, and we fail both. A shape in degrees with a long straight edge that leaves a projected map fails for that reason, as does a polygon that ends exactly at the map's edge, within a cell, or is the map's outline.

**Cost.** Those jobs must be submitted again.

**Test.** `test_h325_` in `tests/regressions/upgrades/test_sound_jobs_in_an_upgrade.py`, with a control case.

## Since 0.4.0

The code that this page describes has gone: [a running cluster now upgrades only from 0.4.0](../../old-programs.md).
