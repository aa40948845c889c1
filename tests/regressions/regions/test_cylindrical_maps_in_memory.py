"""Whether two maps' cells have one size is a matter of the ground, also where a client counts them one by one."""

import numpy as np
import pyproj
import pytest

from ..described_maps import in_r
from ..small_maps import write_map

# At 52 degrees north, cells of 30 m in Web Mercator are 18.5 m wide.
pytestmark = pytest.mark.parametrize("other, verdict", [
    pytest.param("EPSG:3857", "taken", marks=pytest.mark.control),
    ("+proj=merc +lat_ts=52 +datum=WGS84", "refused"),
])


def write_maps(other):
    for name, crs in ("a.tif", "EPSG:3857"), ("b.tif", other):
        x, y = pyproj.Proj(crs)(9, 52)
        write_map(name, np.ones((100, 100), "uint8"), (x, 30, 0, y, 0, -30), crs)


def test_r301_python_refuses_a_depth_in_cells_that_differ_on_the_ground(in_python, other, verdict):
    write_maps(other)
    cores = in_python("""
        import rioxarray
        maps = [rioxarray.open_rasterio(name).load() for name in ("a.tif", "b.tif")]
        answer = unless_refused(lambda: patchcensus.run(maps, edge_depth=10, metrics=["tca"]).landscape["tca"].tolist())
    """)
    assert ("refused" if cores is None else "taken") == verdict, cores


@pytest.mark.usefixtures("r_package")
@pytest.mark.parametrize("call", ['census(list("a.tif", terra::rast("b.tif"))', 'patch_table(list("a.tif", "b.tif")'])
def test_r301_r_refuses_a_depth_in_cells_that_differ_on_the_ground(call, other, verdict):
    write_maps(other)
    said, _ = in_r(call + ', edge_depth = 10); cat("taken")')
    assert said == verdict
