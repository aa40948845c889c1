# N204: `focal` gave shares of cells where the projection spoils shares

Found by the independent test of the core's numbers.

**How it showed.** In a polar projection, `pland` in a window of 6,000 km was 49.75, and 55.08 on the ground. A warning said that shares had been left empty.

**Cause.** The check assumed that no distortion varies within a window. It also judged areas and lengths only within the job's `--window`, though moving windows see beyond it.

**Fix.** `distortion_of_windows` judges areas and lengths in all that the windows see, and shares within the worst single window.
It interpolates between the map's 33 by 33 scales. Taking the scales round each window would have refused a window of 100 m on a map of the world.
A focal job no longer gets the warning, since it leaves nothing empty.

**Tests.** `tests/cli/test_wide_windows.py` finds the limit with PROJ, and tries a side just below and above it. See also `test_n204_` in `tests/regressions`.

**Cost.** Such jobs are refused without `--map-units`. A cluster reads a distorted map's manifest before it accepts a focal job on it.
