"""A region is `partly_off` if over a tenth of it lies off the map, whatever its shape. Shapely says how much does."""

import geopandas
import numpy as np
import pytest
from osgeo import ogr
from program import read_csv
from sample_maps import save
from shapely import wkb
from shapely.geometry import LineString, box
from shapely.ops import unary_union

WEST, NORTH, SIDE = 4_000_000, 3_000_000, 30_000
MAP = box(WEST, NORTH - SIDE, WEST + SIDE, NORTH)


def statuses(cli, name, shapes, crs):
    frame = geopandas.GeoDataFrame({"name": [f"r{i}" for i in range(len(shapes))]}, geometry=list(shapes), crs=crs)
    frame.to_file("regions.gpkg")
    cli("run", name, "--regions", "regions.gpkg", "--metrics", "np", "--region-table", "table.csv")
    return {int(row["region"][1:]): row["status"] for row in read_csv("table.csv")}


def parcels_corridors_and_frames(random):
    for _ in range(60):
        places = random.uniform(-0.12, 1.12, (12, 2)) * SIDE + (WEST, NORTH - SIDE)
        yield unary_union([box(x, y, x + side, y + side) for (x, y), side in zip(places, random.uniform(90, 300, 12), strict=True)])
        yield LineString(places[:3]).buffer(40)
        yield LineString(places[3:6]).envelope.exterior.buffer(40, join_style=2)


@pytest.mark.parametrize("crs", [3035, 32632, 4326])
def test_thin_and_scattered_regions(cli, crs):
    def with_short_edges(shape):
        geometry = ogr.CreateGeometryFromWkb(shape.wkb)
        geometry.Segmentize(500)
        return wkb.loads(bytes(geometry.ExportToWkb()))

    shapes = [with_short_edges(each) for each in parcels_corridors_and_frames(np.random.default_rng(1))]
    name = save("land.tif", np.ones((1000, 1000), "uint8"), 255)
    found = statuses(cli, name, geopandas.GeoSeries(shapes, crs=3035).to_crs(crs), crs)
    shares = {i: shape.difference(MAP).area / shape.area for i, shape in enumerate(shapes)}
    expected = {i: "partly_off" if off > 0.1 else "ok" for i, off in shares.items() if off < 0.95 and abs(off - 0.1) > 0.001}
    assert {i: found[i] for i in expected} == expected
    assert 30 < list(expected.values()).count("ok") < len(expected) - 30


@pytest.mark.parametrize("west", [-180, 0])
def test_a_map_of_the_world_is_left_only_to_the_north_and_south(cli, west):
    """The share is one of the ground: of the last two boxes, 7% and 13% lie beyond 60 degrees."""
    name = save("world.tif", np.ones((120, 360), "uint8"), 255, (1, 1), 4326, (west, 60))
    shapes = box(170, 0, 193, 5), box(-7, 0, 9, 50), box(-180, -60, 180, 60), box(-180, -60, 180, 90), box(-9, 0, 5, 90)
    assert statuses(cli, name, shapes, 4326) == dict(enumerate(["ok"] * 4 + ["partly_off"]))
