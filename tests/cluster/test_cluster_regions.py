"""Regions on a cluster: the same answers as on one machine, and the ways in for polygons."""

import fnmatch
import itertools
import json
import os
from concurrent.futures import ThreadPoolExecutor

import geopandas
import numpy as np
import pytest
import shapely.geometry
from api_checks import accepted, census, new_user, problem
from ground_truth import Sheet, cells_by_class, misplaced_cells
from local_cluster import eventually
from osgeo import gdal, ogr
from patchcensus.regions import Regions
from sample_regions import awkward_polygons, box, polygon, save_regions


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    """Its small map is cut into a deep tree of tasks."""
    settings = ("--set", "grain_side=128", "--set", "fan_in=3", "--set", "pools=2")
    cluster = new_module_cluster(*settings, "--set", "result_expiry_seconds=20",
                                 "--set", "trash_expiry_seconds=0", workers=4)
    cluster.map = cluster.dir.parent / "land.tif"
    cluster.run("synth", cluster.map, "--size", "900x700", "--preset", "typical")
    cluster.run("import", cluster.map, "--name", "land")
    features = [
        (f"n{i % 30}", shape) for i, shape in enumerate(awkward_polygons(cluster.map, 60, 3))
    ]
    features.append(("off", polygon(cluster.map, box(-90, 0, 9, 9))))
    cluster.regions = save_regions(cluster.dir.parent / "regions.gpkg", features, cluster.map)
    return cluster


def geojson_of(cluster, **options):
    path = cluster.dir.parent / "regions.geojson"
    path.unlink(missing_ok=True)
    gdal.VectorTranslate(
        str(path), cluster.regions, layerCreationOptions=["SIGNIFICANT_FIGURES=17"], **options
    )
    return path, json.loads(path.read_text())


def result_of(cluster, job_id):
    assert cluster.wait(job_id)["state"] == "done"
    result = cluster.request("GET", f"/v1/jobs/{job_id}/result").json()
    del result["run"]
    return result


def post(cluster, headers=None, **job):
    return cluster.request(
        "POST", "/v1/jobs", json={"raster": "land", **job}, headers=headers or {}
    )


@pytest.mark.parametrize(
    "more",
    [(), ("--edge-depth", 3), ("--window", "100,50,700,600", "--reclass", "20=10", "--tile", 50)],
)
def test_submit_gives_what_the_reference_does(cluster, more):
    for regions in ("--regions", cluster.regions), ("--grid", 170):
        expected = census(cluster, "verify", cluster.map, *regions, *more)
        assert census(cluster, "submit", "land", "--wait", *regions, *more) == expected


def test_the_patch_table_is_that_of_the_reference(cluster, tmp_path):
    cluster.run(
        "verify", cluster.map, "--regions", cluster.regions, "--patches", tmp_path / "p.csv"
    )
    job_id = cluster.run(
        "submit", "land", "--regions", cluster.regions, "--keep-patches"
    ).stdout.strip()
    rows = cluster.run("patches", job_id, "-", "--wait").stdout.splitlines()
    assert rows[0].endswith(",region") and sorted(rows) == sorted(
        (tmp_path / "p.csv").read_text().splitlines()
    )


def test_submit_writes_the_same_geopackage_as_run(cluster, tmp_path):
    for regions in ("--regions", cluster.regions), ("--grid", "3km"):
        layers = []
        for words in ("run", cluster.map), ("submit", "land", "--wait"):
            cluster.run(*words, *regions, "--regions-out", tmp_path / "out.gpkg", "--overwrite")
            package = ogr.Open(str(tmp_path / "out.gpkg"))
            layers.append([feature.ExportToJson() for layer in package for feature in layer])
        assert layers[0] == layers[1] != []


def test_a_job_is_not_refused_because_its_map_is_replaced_meanwhile(cluster):
    """Checking so many vertices takes longer than replacing so small a map."""
    replace = "synth", "--name", "replaced", "--size", "64x64", "--overwrite"
    cluster.run(*replace)
    circle = shapely.geometry.Point(900, -900).buffer(800, 50_000)
    feature = {"type": "Feature", "properties": {"name": "disc"}, "geometry": shapely.geometry.mapping(circle)}
    regions = {"type": "FeatureCollection", "crs": {"properties": {"name": "map"}}, "features": [feature]}
    body = json.dumps({"raster": "replaced", "regions": regions, "metrics": ["np"]}).encode()
    with ThreadPoolExecutor(4) as pool:
        for _ in range(3):
            answers = [pool.submit(cluster.request, "POST", "/v1/jobs", data=body) for _ in range(4)]
            cluster.run(*replace)
            cluster.run(*replace)
            for answer in answers:
                assert cluster.wait(accepted(answer.result()))["state"] == "done"


def test_submit_never_replaces_its_polygons(cluster, tmp_path):
    path = tmp_path / "regions.gpkg"
    gdal.VectorTranslate(str(path), str(cluster.regions))
    words = "--regions", path, "--regions-out", path, "--overwrite"
    assert "another name" in cluster.run("submit", "land", "--wait", *words, check=False).stderr


@pytest.mark.parametrize("crs", [None, "EPSG:4326"])
def test_the_api_takes_geojson_in_the_request_or_by_name(cluster, crs):
    path, geojson = geojson_of(cluster, dstSRS=crs)
    geojson["crs"] = None if crs else {"type": "name", "properties": {"name": "map"}}
    expected = census(cluster, "verify", cluster.map, "--regions", path if crs else cluster.regions)
    assert (
        result_of(cluster, accepted(post(cluster, regions=geojson, region_field="name")))
        == expected
    )

    assert cluster.request("PUT", "/v1/regions/wards?overwrite", json=geojson).status_code == 200
    assert cluster.request("GET", "/v1/regions/wards").json() == geojson
    job_id = accepted(post(cluster, regions="wards"))
    assert cluster.request("DELETE", "/v1/regions/wards").status_code == 204
    assert result_of(cluster, job_id) == expected
    assert "wards" in problem(post(cluster, regions="wards"), 404)


def test_a_set_belongs_to_whoever_added_it(cluster):
    path, geojson = geojson_of(cluster, dstSRS="EPSG:3857")
    cluster.run("regions", "add", "mine", path)
    assert "mine" in cluster.run("regions").stdout
    expected = census(cluster, "run", cluster.map, "--regions", path)
    assert census(cluster, "submit", "land", "--wait", "--region-set", "mine") == expected

    other = new_user(cluster, "olive")
    accepted(post(cluster, other, regions="mine"))
    problem(cluster.request("PUT", "/v1/regions/mine", json=geojson), 409)
    problem(cluster.request("PUT", "/v1/regions/mine?overwrite", json=geojson, headers=other), 403)
    problem(cluster.request("DELETE", "/v1/regions/mine", headers=other), 403)
    cluster.run("regions", "delete", "mine")


def test_a_repeated_request_is_the_same_job_only_with_the_same_polygons(cluster):
    geojson, key = geojson_of(cluster, dstSRS="EPSG:4326")[1], {"Idempotency-Key": "again"}
    assert accepted(post(cluster, key, regions=geojson)) == accepted(
        post(cluster, key, regions=geojson)
    )
    geojson["features"].pop()
    assert "different request" in problem(post(cluster, key, regions=geojson), 409)


def test_mistakes_are_refused_at_submission(cluster):
    def collection(coordinates, crs="map"):
        geometry = {"type": "Polygon", "coordinates": coordinates}
        feature = {"type": "Feature", "properties": {"name": "Knot"}, "geometry": geometry}
        return {
            "type": "FeatureCollection",
            "crs": {"properties": {"name": crs}},
            "features": [feature],
        }

    triangle = [[[0, 0], [9, 9], [9, 0], [0, 0]]]
    for job, words in [
        ({"regions": collection([[[0, 0], [9, 9], [9, 0], [0, 9], [0, 0]]])}, "'Knot'"),
        ({"regions": collection([[[0, "a"]]])}, "'Knot'"),
        ({"regions": collection(triangle), "region_field": "ward"}, "among: name"),
        ({"regions": collection(triangle, "/etc/passwd")}, "EPSG:5070"),
        ({"regions": collection(triangle, "EPSG:1")}, "CRS"),
        ({"regions": collection(triangle), "grid": 9}, "either"),
        ({"regions": {"type": "Polygon"}}, "FeatureCollection"),
        ({"regions": 7}, "GeoJSON"),
        ({"region_field": "name"}, '"regions"'),
        ({"grid": "15 miles"}, "5km"),
    ]:
        assert words in problem(post(cluster, **job), 400)
    nested = '{"regions":' + "[" * 100_000 + "]" * 100_000 + "}"
    assert "levels" in problem(cluster.request("POST", "/v1/jobs", data=nested), 400)
    problem(post(cluster, {"Authorization": "Bearer wrong"}, regions="x" * 100_000), 401)


def test_polygons_are_kept_while_a_job_or_a_name_needs_them_and_no_longer(cluster):
    def stored(pattern):
        """Unlike rglob, os.walk passes over a folder that is collected meanwhile."""
        folders = os.walk(cluster.dir / "store" / "uploads")
        return fnmatch.filter([name for _, _, names in folders for name in names], pattern)

    eventually(lambda: not stored("*.regions") and not stored("geojson"))
    path, _ = geojson_of(cluster, dstSRS="EPSG:4326")
    cluster.run("regions", "add", "kept", path)
    workers = cluster.names("worker")
    cluster.kill(*workers)
    job_id = accepted(post(cluster, regions="kept"))
    problem(post(cluster, regions="kept", region_field="ward"), 400)
    cancelled = accepted(post(cluster, regions="kept"))
    assert len(stored("*.regions")) == 2
    cluster.run("cancel", cancelled)
    eventually(lambda: len(stored("*.regions")) == 1)

    cluster.kill(*cluster.names("control"))
    cluster.start(*cluster.names("control"), *workers)
    assert result_of(cluster, job_id) == census(cluster, "run", cluster.map, "--regions", path)
    eventually(lambda: not stored("*.regions"))
    assert len(stored("geojson")) == 1


@pytest.mark.parametrize("bounds", [(0, -90, 360, 90), (177, -19, 183, -15)])
@pytest.mark.filterwarnings("ignore::patchcensus.MapWarning")
def test_every_way_in_places_polygons_as_run_does(cluster, tmp_path, bounds):
    """The CRS has no code, and the square lies across the antimeridian and round a pole."""
    sheet = Sheet("EPSG:4326", bounds)
    cluster.run("import", sheet.save(tmp_path / "map.tif"), "--name", "round", "--overwrite")
    shapes = [shapely.geometry.box(-9e6, -9e6, 1e6, 5e4), shapely.geometry.box(2e6, 0, 3e6, 1e5)]
    crs = "+proj=laea +lat_0=-17 +lon_0=179 +datum=WGS84"
    table = geopandas.GeoDataFrame({"name": ["a", "b", "b"]}, geometry=shapes + shapes[1:], crs=crs)
    table.to_file(path := tmp_path / "r.gpkg")
    cluster.run("regions", "add", "round", path, "--overwrite")
    expected = census(cluster, "run", tmp_path / "map.tif", "--regions", path, "--reclass", "99=1")
    assert misplaced_cells(cells_by_class(expected), sheet.cells_by_class(table)) == {}
    assert all(words in str(expected["warnings"]) for words in ("share a name", "absent"))
    for way in ("--regions", path), ("--region-set", "round"):
        assert census(cluster, "submit", "round", "--wait", *way, "--reclass", "99=1") == expected
    job = post(cluster, raster="round", regions=json.loads(Regions(table).geojson()), reclass={"99": 1})
    assert result_of(cluster, accepted(job)) == expected
    cluster.run("regions", "delete", "round")


def one_feature(name, rings, **more):
    geometry = {"type": "Polygon", "coordinates": rings}
    feature = {"type": "Feature", "properties": {"name": name}, "geometry": geometry, **more}
    return {"type": "FeatureCollection", "features": [feature]}


def test_tasks_carry_their_polygons_unless_those_are_many(cluster, tmp_path):
    circles = [(60, 60, 40), (450, 350, 330)]
    for vertices, is_carried in (1_500, True), (400_000, False):
        turns = np.linspace(0, 2 * np.pi, vertices, endpoint=False)
        discs = [np.c_[x + r * np.cos(turns), y + r * np.sin(turns)] for x, y, r in circles]
        features = [(f"d{i}", polygon(cluster.map, disc.tolist())) for i, disc in enumerate(discs)]
        path = save_regions(tmp_path / f"{vertices}.gpkg", features, cluster.map)
        job_id = cluster.run("submit", "land", "--regions", path).stdout.strip()
        assert result_of(cluster, job_id) == census(cluster, "run", cluster.map, "--regions", path)
        stored = (cluster.dir / "store" / "results" / job_id).rglob("*.regions")
        assert any(file.read_bytes().startswith(b"PCsub") for file in stored) != is_carried
        drawn = cluster.request("GET", f"/v1/jobs/{job_id}/regions").json()["features"]
        for feature, (_, sent) in zip(drawn, features, strict=True):
            assert shapely.geometry.shape(feature["geometry"]).area == pytest.approx(sent.GetArea())


def test_polygons_that_take_quadratic_time_to_check_are_refused_in_seconds(cluster):
    teeth = [((i * 1e-4, 0), (i * 1e-4 + 50, 50)) for i in range(50_000)]
    comb = [*itertools.chain(*teeth), (60, -1), (0, -1), (0, 0)]
    circle = shapely.geometry.Point(0, 0).buffer(80, 50_000).exterior.coords[:]
    corners = itertools.product(range(-50, 50), np.arange(-50, 50, 0.25))
    holes = [[(x, y), (x + 0.1, y), (x, y + 0.1), (x, y)] for x, y in corners]
    for rings in [comb], [circle, *holes]:
        response = post(cluster, regions=one_feature("Slow", rings))
        assert "takes too long at the region 'Slow'" in problem(response, 400)
        assert response.elapsed.total_seconds() < 30  # Unchecked, each takes minutes.


def test_padding_in_geojson_takes_no_memory(cluster):
    text = json.dumps(one_feature("a", [[[0, 0], [1, 0], [1, 1], [0, 0]]], padding=[]))
    text = text.replace("[]", "[" + "{}," * 10_000_000 + "{}]")
    before = cluster.peak_memory_bytes("control-0")
    assert cluster.request("PUT", "/v1/regions/padded", data=text).ok
    accepted(post(cluster, regions="padded"))
    body = f'{{"raster": "land", "regions": {text}}}'
    accepted(cluster.request("POST", "/v1/jobs", data=body))
    assert cluster.peak_memory_bytes("control-0") < before + 8 * len(text)
    cluster.run("regions", "delete", "padded")
