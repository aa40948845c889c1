# N326: `focal` underrates the distortion of small windows at the very edge of the Earth

Found by comparing the fix of [N324](bug-n324-windows-near-the-earths-edge.md) with PROJ. It is what remains of that bug, and is open.

**How it showed.** On a Robinson map in cells of 20 km, a window of 7 cells next to the pole was answered, though areas differ by a factor of 1.36 within it. So was one of 3 cells at the rim of a geostationary disc (1.22).

**Cause.** The scale grows or shrinks without bound there, faster than the map's 33 by 33 scales can show.

**What was tried.** Extrapolating them, which catches wider windows. Asking PROJ at the windows themselves was not tried.

**Test.** `test_n326_*` in `tests/regressions/test_windows_near_the_earths_edge.py`.
