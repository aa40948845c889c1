# I218: cells of over 5 km round a site's origin were taken as metres

Found by the author of the earlier fix, as a case that it left out. [The rule for units](../../units.md) has since replaced this fix and its tests.

**How it showed.** Cells of 10 km that had lost their unit gave a millionth of the area.

**Cause.** [K116's fix](k116-kilometres-round-a-site.md) guessed from the size of a cell. But a site in cells of 10 m has the same header.

**Fix.** That exemption is deleted, so both are asked about. The projection that the program advises now has a false origin, so that its result is not. The maps of `synth` are known by their origin in the South Pacific.

**What else was tried.** Warps have uneven cell sizes, which might tell them apart. But so do grids in kilometres, such as 12.19 and 25.067525.

**Tests.** `test_i218_*`, and `test_a_map_round_the_origin_of_its_own_projection_*` in tests/cli/test_true_metres.py. That one had demanded metres for cells of 9 units, and now demands the question, and the right area after each answer.

**Cost.** A sound map within 20 km of the origin of its own projection, with cells of up to 120 m, needs one command.
