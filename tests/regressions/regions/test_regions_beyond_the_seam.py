"""A regional map also ends where its projection does."""

import geopandas
import numpy as np
import pytest
from program import read_csv
from shapely.geometry import box

from ..small_maps import write_map


@pytest.mark.parametrize("west, east, status", [pytest.param(178, 179.9, "ok", marks=pytest.mark.control), (179, 181, "partly_off")])
def test_n313_a_region_that_is_half_beyond_180_degrees_is_partly_off(cli, west, east, status):
    """The map is the MODIS tiles h34v10 and h35v10, and the region is drawn in Fiji's own grid."""
    tile = 1_111_950.52
    transform = 16 * tile, tile / 240, 0, -tile, 0, -tile / 240
    write_map("land.tif", np.ones((240, 480), "uint8"), transform, "+proj=sinu +R=6371007.181")
    geopandas.GeoDataFrame({"name": ["north"]}, geometry=[box(west, -17, east, -16)], crs=4326).to_crs(3460).to_file("north.gpkg")
    cli("run", "land.tif", "--regions", "north.gpkg", "--metrics", "ta", "--region-table", "table.csv")
    row = read_csv("table.csv")[0]
    assert float(row["ta"]) == pytest.approx(1_185_000 * (min(east, 180) - west), rel=0.02)
    assert row["status"] == status
