# O102: back on 0.3.0, a pending `import --from` was done with a wrong map

Found by the independent test of the operator's tools.

**How it showed.** The new map held only the tile. 0.3.0 also served a layered result without its layers, and missed a result in a folder that ends in `_apart`.

**Cause.** It ignores fields that it does not know. Only records that withhold a right had the tag that it refuses.

**Fix.** That tag now also marks [pending imports](s202-pending-fill.md), pending jobs that read further maps or sets, and jobs with layers. A result that lies apart [only gets an error there](s210-unlisted-jobs.md). Keeping 0.3.0 from starting at all would have been simpler, but would take the way back from clusters that use none of those.

**Test.** `test_o102_` in `tests/regressions/upgrades/test_across_releases.py`, with the real 0.3.0.

The finder's case gives the tile without `--reclass`, on a map that 0.3.0 imported. [K103's fix](../classes/k103-unrecorded-imports.md) refuses that before any job exists, so our copy adds rules that change nothing.
`tests/regressions/test_pending_corrections_on_0_3_0.py` gives a plain tile on a new map, and asks for more: the job must not end on 0.3.0, and must give the right map after the next upgrade.
With 7bab56d9 in the new release's place, both tests fail at the step on 0.3.0. So it is the tag that stops 0.3.0, and not the added rules.

That refusal does hit a sound tile here, but the manifest cannot show it. From rasters of 16 bits or of floats, 0.3.0 wrote the very same manifest, packs' checksums included, for a plain import and for one that exchanged two codes.
From rasters of bytes, the packs did differ. Judging by that would take reading the whole map, and was not built.

**Cost.** Back on 0.3.0, more records are refused. A list of jobs that holds one fails, and no garbage is collected while one is pending. 7bab56d9 reads both tags.

**What is left.** A record that 7bab56d9 wrote keeps its tag until it is written again.
