# N9: the deviation of `prox` overflowed beside a pole

Found by an outside reviewer of 0.2.0.

**How it showed.** `prox_sd` was `null` for 8.0 x 10¹⁸, on a tile that touches the pole at 10 m.

**Cause.** The square of such a value, in fixed point, passed the 191 bits of its sum. Nothing checked that.

**Fix.** Values from 2⁷² on go into sums of their own, shifted down by bits that are zero anyway, and all are put together in 512 bits. So the statistics stay exact.
One patch's `prox` holds up to 10²⁵, and beyond that is `null` with a warning. [Every sum's bound](../../exact-sums.md#bounds-for-a-planet) is now written down.

Three small cases went with it. `cohesion` is `null` for a patch whose root would not fit. A patch that covers the Earth has no `frac`.
The `_cv` of a measure that needs metres is marked so.

**Tests.** `test_n9_*`, `PlanetSums.*`, `test_what_an_unmeasured_map_leaves_out_is_marked` and `test_a_patch_that_covers_the_earth_has_no_fractal_dimension`.

**Cost.** One more byte for each class and measure in a task's answer.

**Second reader.** With islands whose `prox` reaches 4 x 10¹⁸, the mean, deviation, range and median matched NumPy's from the patch table.
