"""The share of a region that is off the map is that of its union, however deep its features overlap."""

import geopandas
import numpy as np
import pytest
from program import read_csv
from shapely.geometry import Point, box

from ..small_maps import write_map


@pytest.mark.parametrize("copies", [pytest.param(1, marks=pytest.mark.control), 30, 100])
def test_n321_repeated_outlines_leave_the_status(cli, copies):
    write_map("land.tif", np.ones((200, 200), "uint8"))
    sites = {f"site {x}": Point(500_000 + x, 5_797_000).buffer(1000, 5) for x in [*range(0, 500, 25), *range(800, 1000, 10)]}
    geopandas.GeoDataFrame({"name": [*sites] * copies}, geometry=[*sites.values()] * copies, crs=32632).to_file("sites.gpkg")
    cli("run", "land.tif", "--regions", "sites.gpkg", "--metrics", "np", "--region-table", "table.csv")
    extent = box(500_000, 5_794_000, 506_000, 5_800_000)
    expected = {name: "partly_off" if site.difference(extent).area > site.area / 10 else "ok" for name, site in sites.items()}
    assert {row["region"]: row["status"] for row in read_csv("table.csv")} == expected
