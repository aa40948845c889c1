"""A region is known to lie partly off the map, however little of its bounding box it fills."""

import csv
import json
from pathlib import Path

import pytest

from ..small_maps import collection, write_map


def parcel(west, south):
    ring = [[west, south], [west + 90, south], [west + 90, south + 90], [west, south + 90]]
    return [ring + ring[:1]]


@pytest.mark.parametrize("west", [pytest.param(511_700, marks=pytest.mark.control), 503_000])
def test_n208_a_farm_with_one_of_two_parcels_off_the_map_is_partly_off(census_of, west):
    write_map("land.tif")  # Its east edge is at 512,000.
    farm = {"type": "MultiPolygon", "coordinates": [parcel(west, 5_797_000), parcel(512_300, 5_796_700)]}
    Path("farms.geojson").write_text(json.dumps(collection([("farm", farm)])))
    job = "land.tif", "--regions", "farms.geojson", "--metrics", "ta"
    result = census_of(*job)
    assert result["regions"][0]["landscape"]["cells"] == 9
    census_of(*job, "--region-table", "farms.csv")
    statuses = {row["status"] for row in csv.DictReader(Path("farms.csv").read_text().splitlines())}
    is_warned = any("off the map" in each for each in result["warnings"])
    assert (statuses, is_warned) == ({"partly_off"}, True)
