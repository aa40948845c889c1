"""The share of a region that is off the map is that of the union of its features."""

import geopandas
import numpy as np
import pytest
from program import read_csv
from shapely.geometry import box

from ..small_maps import write_map


@pytest.mark.parametrize("spans, status", [
    pytest.param([(-150, 850)], "partly_off", marks=pytest.mark.control),
    pytest.param([(-80, 920)], "ok", marks=pytest.mark.control),
    ([(-150, 850), (0, 850)], "partly_off"),
    ([(-80, 920), (-80, 20)], "ok"),
])
def test_n312_a_field_within_a_farm_leaves_its_status(cli, spans, status):
    write_map("land.tif", np.ones((100, 100), "uint8"))
    shapes = [box(500_000 + west, 5_798_000, 500_000 + east, 5_799_000) for west, east in spans]
    geopandas.GeoDataFrame({"name": ["farm"] * len(shapes)}, geometry=shapes, crs=32632).to_file("farm.gpkg")
    cli("run", "land.tif", "--regions", "farm.gpkg", "--metrics", "np", "--region-table", "table.csv")
    assert {row["status"] for row in read_csv("table.csv")} == {status}
