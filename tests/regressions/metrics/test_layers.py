"""A layer keeps its names and its place, and can be opened."""

import json
import os

import numpy as np
import pytest
from osgeo import ogr, osr

from ..output_files import crs_of_layer, features, noise, write, write_bytes_map


def middle_in_degrees(path):
    crs, degrees = crs_of_layer(path), osr.SpatialReference()
    degrees.ImportFromEPSG(4326)
    for each in (crs, degrees):
        each.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    point = ogr.CreateGeometryFromWkt(features(path)[0][1]).Centroid()
    return osr.CoordinateTransformation(crs, degrees).TransformPoint(point.GetX(), point.GetY())[:2]


@pytest.mark.parametrize("output", ["--polygons", "--patches"])
def test_a5_geojson_of_a_crs_without_a_code_lies_where_the_map_does(invoke, output):
    nlcd = "+proj=aea +lat_0=23 +lon_0=-96 +lat_1=29.5 +lat_2=45.5 +datum=WGS84"
    write_bytes_map("map.tif", np.ones((4, 4)), (1_258_665, 30, 0, 1_251_015, 0, -30), nlcd)
    invoke("run", "map.tif", output, "control.gpkg", check=True)
    invoke("run", "map.tif", output, "out.geojson", check=True)
    assert middle_in_degrees("out.geojson") == pytest.approx(middle_in_degrees("control.gpkg"), abs=1e-4)


@pytest.mark.parametrize("name", ["out.shp", "OUT.SHP"])
@pytest.mark.parametrize("crs, corner", [
    pytest.param("EPSG:32632", (500_000, 5_800_000), marks=pytest.mark.control),
    ("EPSG:3035", (4_321_000, 3_210_000)),
    ("EPSG:31467", (3_500_000, 5_800_000)),
    ("+proj=tmerc +lon_0=9 +x_0=3500000 +ellps=bessel +towgs84=598.1,73.7,418.2,0.202,0.045,-2.455,6.7", (3_500_000, 5_800_000)),
    ("+proj=geos +h=35786023 +lon_0=-75 +sweep=x +ellps=GRS80", (2_000_000, 3_000_000)),
    ("+proj=eqc +lat_0=10 +datum=WGS84", (100_000, 200_000)),
])
def test_e30_a_layer_lies_where_the_map_does(invoke, name, crs, corner):
    write_bytes_map("map.tif", np.ones((4, 4)), (corner[0], 30, 0, corner[1], 0, -30), crs)
    invoke("run", "map.tif", "--patches", "control.gpkg", check=True)
    invoke("run", "map.tif", "--patches", name, check=True)
    assert middle_in_degrees(name) == pytest.approx(middle_in_degrees("control.gpkg"), abs=5e-5)


def test_e30_a_shapefile_that_cannot_hold_the_crs_is_refused(invoke):
    write_bytes_map("map.tif", np.ones((4, 4)), (10, 0.1, 0, 20, 0, -0.1), "+proj=ob_tran +o_proj=longlat +o_lat_p=40 +datum=WGS84")
    assert "cannot hold the map's CRS" in invoke("run", "map.tif", "--patches", "out.shp").stderr
    assert not os.path.exists("out.shp")


def test_a6_a_shapefile_keeps_the_names_of_regions(invoke):
    names = ["東京", "大阪", "Łódź"]
    write_bytes_map("map.tif", noise(10, 15), (10, 0.01, 0, 50, 0, -0.01), "EPSG:4326")

    def strip(i):
        west, east = 10 + 0.05 * i, 10.05 + 0.05 * i
        ring = [[west, 49.9], [east, 49.9], [east, 50], [west, 50], [west, 49.9]]
        return {"type": "Feature", "properties": {"name": names[i]},
                "geometry": {"type": "Polygon", "coordinates": [ring]}}

    write("regions.geojson", json.dumps({"type": "FeatureCollection", "features": [strip(i) for i in range(3)]}))
    job = ("run", "map.tif", "--regions", "regions.geojson", "--polygons")
    invoke(*job, "control.gpkg", check=True)
    assert {fields["region"] for fields, _ in features("control.gpkg")} == set(names)
    invoke(*job, "out.shp", check=True)
    assert {fields["region"] for fields, _ in features("out.shp")} == set(names)


@pytest.mark.parametrize("new_size", ["900x900", "200x100"])
def test_a11_regions_out_draws_the_squares_of_the_map_that_the_job_read(invoke, new_cluster, monkeypatch, new_size):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(cluster.roster["servers"]))
    monkeypatch.setenv("PATCHCENSUS_TOKEN", cluster.roster["token"])
    job = ("submit", "map", "--grid", 100, "--wait", "--idempotency-key", "k", "--regions-out")
    invoke("synth", "--name", "map", "--size", "600x400", check=True)
    invoke(*job, "first.gpkg", check=True)
    invoke(*job, "control.gpkg", check=True)
    assert features("control.gpkg") == features("first.gpkg")

    invoke("synth", "--name", "map", "--size", new_size, "--overwrite", check=True)
    done = invoke(*job, "again.gpkg")
    assert done.returncode == 0, done.stderr
    assert [square for _, square in features("again.gpkg")] == [square for _, square in features("first.gpkg")]


def test_a14_a_flatgeobuf_without_rows_can_be_opened(invoke):
    write_bytes_map("map.tif", noise(10, 10))
    invoke("run", "map.tif", "--min-cells", 1000, "--polygons", "control.gpkg", check=True)
    assert features("control.gpkg") == []
    invoke("run", "map.tif", "--min-cells", 1000, "--polygons", "out.fgb", check=True)
    assert os.path.getsize("out.fgb") > 0
    assert features("out.fgb") == []


def test_a17_a_long_outline_is_written_as_geojson(invoke):
    invoke("synth", "map.tif", "--size", "1200x1200", "--preset", "percolation", check=True)
    job = ("run", "map.tif", "--min-cells", 100_000, "--polygons")
    invoke(*job, "control.gpkg", check=True)
    invoke(*job, "out.geojson", check=True, timeout=900)  # It takes 36 s of processor time on Debian 13.
    with open("out.geojson") as file:  # GDAL refuses to read so long a feature.
        written = [(each["properties"]["cells"], len(each["geometry"]["coordinates"])) for each in json.load(file)["features"]]
    control = ogr.Open("control.gpkg")
    assert written and written == [(each["cells"], each.GetGeometryRef().GetGeometryCount()) for each in control.GetLayer(0)]
