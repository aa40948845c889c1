# N7: only 1,000 regions were checked for lying off the map

Found by an outside reviewer of 0.2.0.

**How it showed.** A region with nine tenths off the map got no warning if 1,000 others near the edge came before it. A buffer round a pole was said to be off a world map.

**Cause.** The check stopped there to save time, and said nothing. For a disc it counted the rows beyond the pole.

**Fix.** Every region near the edge is checked. Where the transformation is affine over a region's box, five points go through PROJ in place of a thousand.
A disc's rows weigh by their area, which is zero beyond a pole.

**Tests.** `test_n7_*` and `test_a_buffer_round_a_pole_is_not_off_a_world_map_and_may_reach_the_antipodes`.

**Cost.** The check now counts towards the time limit for placing regions.

**Second reader.** After 5,000 regions near the edge, those 90% and 15% off the map were named, and one 5% off was not.
