"""An outline that is written in longitude and latitude covers its own cells."""

import numpy as np
import pytest
from osgeo import ogr, osr

from ..small_maps import crs_named, here, write_map

CELLS = np.random.default_rng(2).integers(1, 4, (6, 6), np.uint8).repeat(10, 0).repeat(10, 1)
MAPS = {
    "control": ((-3.1e5, 1e4, 0, 3e5, 0, -1e4), "+proj=laea +lat_0=-17 +lon_0=150 +datum=WGS84"),
    "fiji": ((-3.1e5, 1e4, 0, 3e5, 0, -1e4), "+proj=laea +lat_0=-17 +lon_0=180 +datum=WGS84"),
    "aleutians": ((-2e6, 1e4, 0, 9e5, 0, -1e4), "+proj=aea +lat_0=50 +lon_0=-154 +lat_1=55 +lat_2=65 +datum=WGS84"),
    "pacific": ((-15e6, 5e5, 0, 6e6, 0, -2e5), "+proj=cea +lon_0=150 +lat_ts=20 +datum=WGS84"),
    "pole": ((-3.1e5, 1e4, 0, 3.1e5, 0, -1e4), "+proj=laea +lat_0=90 +lon_0=10 +datum=WGS84"),
    "0 to 360": ((0, 6, 0, 90, 0, -3), "+proj=longlat +R=6371229"),
}


def holds(outline, x, y):
    """By the even-odd rule, since GEOS gives no answer for an invalid polygon."""
    if outline.GetGeometryCount():
        return sum(holds(part, x, y) for part in outline) % 2 == 1
    ring = outline.GetPoints() or []
    return sum((a[1] > y) != (b[1] > y) and x < a[0] + (y - a[1]) * (b[0] - a[0]) / (b[1] - a[1])
               for a, b in zip(ring, ring[1:])) % 2 == 1


@pytest.mark.parametrize("extension", ["geojson", "geojsonl", "kml"])
@pytest.mark.parametrize("name", MAPS)
def test_f7_outlines_across_the_antimeridian_or_a_pole_stay_in_place(cli, name, extension):
    transform, crs = MAPS[name]
    done = cli.attempt("run", write_map(here("map.tif"), CELLS, transform, crs), "--polygons", f"out.{extension}")
    assert done.returncode == (0 if name == "control" else 2), done.stderr
    if name != "control":
        return
    dataset = ogr.Open(f"out.{extension}")
    outlines = [(int(each["class"]), each.GetGeometryRef().Clone()) for each in dataset.GetLayer(0)]
    own, degrees = crs_named(crs), crs_named("OGC:CRS84")
    own.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    to_degrees = osr.CoordinateTransformation(own, degrees)
    misplaced = 0
    for row, col in np.ndindex(6, 6):
        x, y, _ = to_degrees.TransformPoint(transform[0] + transform[1] * (10 * col + 5), transform[3] + transform[5] * (10 * row + 5))
        found = [code for code, outline in outlines if any(holds(outline, x + turn, y) for turn in (-360, 0, 360))]
        misplaced += found != [CELLS[10 * row, 10 * col]]
    invalid = sum(not outline.IsValid() for _, outline in outlines)
    assert (misplaced, invalid) == (0, 0), f"{misplaced} of 36 places in the wrong patches, {invalid} invalid outlines"


@pytest.mark.parametrize("crs", ["EPSG:4326", "+proj=longlat +R=6371229"])
@pytest.mark.parametrize("extension", ["geojson", "geojsonl", "kml"])
def test_f7_a_belt_that_ends_at_the_antimeridian_is_written(cli, crs, extension):
    belts = np.repeat(np.uint8([[1], [2], [3]]), 60, axis=1)
    cli("run", write_map(here("map.tif"), belts, (-180, 6, 0, 45, 0, -30), crs), "--polygons", f"out.{extension}")
    dataset = ogr.Open(f"out.{extension}")
    assert [each.GetGeometryRef().Area() for each in dataset.GetLayer(0)] == pytest.approx(3 * [360 * 30])
