"""Each region is a landscape of its own."""

import csv
import itertools
import json
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal, ogr
from program import read_csv
from sample_maps import land, save
from sample_regions import awkward_polygons, box, cut_out, polygon, save_regions


def landscape_of(result):
    return {key: result[key] for key in ("digest", "landscape", "classes")}


def shuffled_regions(raster, count=40, seed=1):
    """Each name has two polygons, which may overlap or lie far apart."""
    shapes = awkward_polygons(raster, count, seed)
    return [(f"n{i % (count // 2)}", shape) for i, shape in enumerate(shapes)]


def check_against_gdal_rasterize(cli, regions, *job):
    result = cli.census("map.tif", "--regions", regions, *job)
    for region in result["regions"]:
        alone = cut_out("map.tif", regions, region["region"], "alone.tif")
        assert landscape_of(region) == landscape_of(cli.census(alone, *job, "--fill=none")), region["region"]
    return result


@pytest.mark.parametrize(
    "transform",
    [
        (4e6, 32, 0, 3e6, 0, -32),
        (4000015, 30, 0, 3e6, 0, -10),
        (4e6, 16, 0, 3e6, 0, 16),
        (4e6, 24, 7, 3e6, 7, -24),
    ],
    ids=["exact", "inexact", "south up", "rotated"],
)
def test_a_region_has_the_cells_that_gdal_rasterize_burns(cli, transform):
    gdal.Open(save("map.tif", land(90, 120), nodata=255), gdal.GA_Update).SetGeoTransform(transform)
    few = save_regions("few.gpkg", shuffled_regions("map.tif", 20))
    result = check_against_gdal_rasterize(cli, few)
    assert cli.census("map.tif", "--regions", few, "--tile", 7) == result

    many = save_regions("many.gpkg", shuffled_regions("map.tif", 1500, seed=2))
    job = ("map.tif", "--regions", many, "--metrics", "np")
    assert cli.census(*job) == cli.census(*job, verb="verify")


def test_polygons_in_another_crs_and_format_are_moved_onto_the_map(cli):
    save("map.tif", land(90, 120), nodata=255)
    save_regions("here.gpkg", shuffled_regions("map.tif", 10))
    for name, crs in ("degrees.geojson", "EPSG:4326"), ("utm.shp", "EPSG:32632"):
        gdal.VectorTranslate(name, "here.gpkg", dstSRS=crs)
        assert len(check_against_gdal_rasterize(cli, name, "--connectivity", 4)["regions"]) == 5


@pytest.mark.parametrize(
    "place", [{}, {"epsg": 4326, "at": (10, 70), "cell": (0.01, 0.01)}], ids=["metres", "degrees"]
)
def test_cores_and_true_areas_are_those_of_the_region_cut_out(cli, place):
    save("map.tif", land(90, 120, codes=(0, 7, 255)), nodata=255, **place)
    regions = save_regions("r.gpkg", shuffled_regions("map.tif", 20))
    result = check_against_gdal_rasterize(cli, regions, "--edge-depth", 2)
    assert any(region["landscape"]["metrics"]["tca"] for region in result["regions"])
    assert cli.census("map.tif", "--regions", regions, "--edge-depth", 2, verb="verify") == result


def test_the_patch_table_names_each_patchs_region(cli):
    save("map.tif", land(90, 120), nodata=255)
    features = [(f'{name}, "old"', shape) for name, shape in shuffled_regions("map.tif", 8)]
    job = ("map.tif", "--regions", save_regions("r.gpkg", features), "--edge-depth", 1)
    cli("run", *job, "--patches", "all.csv", "--tile", 16)
    cli("run", *job, "--patches", "all.gpkg")
    expected = []
    for name in dict(features):
        cli(
            "run",
            cut_out("map.tif", "r.gpkg", name, "alone.tif"),
            "--fill=none",
            "--edge-depth",
            1,
            "--patches",
            "one.csv",
            "--overwrite",
        )
        expected += [(*row.values(), name) for row in read_csv("one.csv")]
    assert sorted(tuple(row.values()) for row in read_csv("all.csv")) == sorted(expected)
    points = ogr.Open("all.gpkg")
    assert sorted(point["region"] for point in points.GetLayer()) == sorted(
        row[-1] for row in expected
    )


def test_regions_across_packs_are_the_same_from_cells_folds_chips_and_the_reference(cli):
    cli("synth", "wide.tif", "--size", "9000x1300", "--preset", "typical")
    cli("import", "wide.tif", "--to", "imported")
    cli("import", "wide.tif", "--to", "chips", "--for-regions")
    assert [len(list(Path(name).glob("index/*.chips?"))) for name in ("imported", "chips")] == [0, 3]
    features = shuffled_regions("wide.tif", 12) + [
        ("all", polygon("wide.tif", box(-5, -5, 8500, 2000)))
    ]
    job = (
        "--regions",
        save_regions("r.gpkg", features, "wide.tif"),
        "--reclass",
        "20=10,80=nodata",
        "--medians",
    )
    expected = cli.census("wide.tif", *job, verb="verify")
    for words in ("wide.tif",), ("imported", "--threads", 1), ("imported", "--tile", 300), ("chips",):
        assert cli.census(*words, *job) == expected


def test_a_region_off_the_map_or_the_window_is_an_empty_landscape(cli):
    save("map.tif", land(40, 40))
    shapes = {"off": box(50, 0, 9, 9), "sliver": box(12.6, 2, 0.8, 9), "west": box(0, 0, 5, 5)}
    features = [(name, polygon("map.tif", ring)) for name, ring in shapes.items()] + [
        ("none", None)
    ]
    job = ("map.tif", "--regions", save_regions("r.gpkg", features), "--window", "10,0,30,40")
    result = cli.census(*job)
    assert [region["region"] for region in result["regions"]] == ["off", "sliver", "west", "none"]
    for region in result["regions"]:
        assert (region["digest"], region["classes"]) == ("0" * 16, [])
        assert (region["landscape"]["metrics"]["np"], region["landscape"]["metrics"]["ed"]) == (
            0,
            None,
        )
    assert cli.census(*job, verb="verify") == result


@pytest.mark.parametrize(
    "epsg, at", [(3035, (4e6, 3e6)), (32632, (5e5, 5e6)), (32660, (8.3e5, 1e5))]
)
def test_of_regions_all_over_the_globe_only_the_near_ones_hold_cells(cli, epsg, at):
    """Some are torn by the projection, and one is wrapped around the map. The last map is on 180°."""
    save("map.tif", land(90, 120), epsg=epsg, at=at, cell=(100, 100))
    features = []
    for lon, lat in itertools.product(range(-180, 180, 15), range(-75, 75, 15)):
        square = [*box(lon - 5, lat - 5, 15, 15), (lon - 5, lat - 5)]
        geometry = {"type": "Polygon", "coordinates": [square]}
        features.append(
            {"type": "Feature", "properties": {"name": f"{lon} {lat}"}, "geometry": geometry}
        )
    with open("globe.geojson", "w") as file:
        json.dump({"type": "FeatureCollection", "features": features}, file)
    regions = cli.census("map.tif", "--regions", "globe.geojson", "--metrics", "np")["regions"]
    assert [region["landscape"]["cells"] for region in regions if region["classes"]] == [90 * 120]


def test_a_square_of_the_grid_is_a_window(cli):
    save("map.tif", land(70, 90), nodata=255)
    job = ("map.tif", "--window", "5,3,80,60")
    result = cli.census(*job, "--grid", 50)
    windows = {
        "r0c0": "5,3,50,50",
        "r0c1": "55,3,30,50",
        "r1c0": "5,53,50,10",
        "r1c1": "55,53,30,10",
    }
    assert [region["region"] for region in result["regions"]] == list(windows)
    for region in result["regions"]:
        alone = cli.census("map.tif", "--window", windows[region["region"]])
        assert landscape_of(region) == landscape_of(alone)
    assert (
        cli.census(*job, "--grid", "1.5km")
        == cli.census(*job, "--grid", "1500m", verb="verify")
        == result
    )


def test_very_many_regions_get_a_short_list_of_metrics_unless_others_are_named(cli):
    save("map.tif", land(200, 200))
    result = cli.census("map.tif", "--grid", 2)
    assert len(result["regions"]) == 10_000 and "--metrics" in result["warnings"][-1]
    assert list(result["regions"][0]["landscape"]["metrics"]) == [
        "np",
        "ta",
        "area_mn",
        "ed",
        "lpi",
        "shdi",
    ]
    named = cli.census("map.tif", "--grid", 2, "--metrics", "contag")
    assert list(named["regions"][0]["landscape"]["metrics"]) == ["contag"] and not named["warnings"]


def test_the_table_the_tidy_csv_and_the_geopackage_agree_with_the_json(cli):
    save("map.tif", land(60, 60), nodata=255)
    names = ['Upper "Vale", north', "Ærø"]
    features = [(name, polygon("map.tif", box(20 * i, 0, 30, 30))) for i, name in enumerate(names)]
    job = (
        "map.tif",
        "--regions",
        save_regions("r.gpkg", features, field="vale"),
        "--region-field",
        "vale",
    )
    regions = cli.census(*job, "--regions-out", "out.gpkg")["regions"]
    assert all(name in cli("run", *job) for name in names)

    tidy = csv.DictReader(cli("run", *job, "--format", "csv").splitlines())
    found = {
        row["region"]: float(row["value"])
        for row in tidy
        if (row["level"], row["metric"]) == ("landscape", "ed")
    }
    assert found == {region["region"]: region["landscape"]["metrics"]["ed"] for region in regions}

    package = ogr.Open("out.gpkg")
    assert package.GetLayer("regions").GetSpatialRef().GetAuthorityCode(None) == "3035"
    for feature, region, (_, shape) in zip(
        package.GetLayer("regions"), regions, features, strict=True
    ):
        assert feature.geometry().GetGeometryRef(0).Equals(shape)
        assert (
            feature.items().items()
            >= {"region": region["region"], **region["landscape"]["metrics"]}.items()
        )
    rows = [(row["region"], row["class"], row["pland"]) for row in package.GetLayer("classes")]
    assert rows == [
        (r["region"], c["class"], c["metrics"]["pland"]) for r in regions for c in r["classes"]
    ]
    assert "--overwrite" in cli.refusal("run", *job, "--regions-out", "out.gpkg")


@pytest.mark.parametrize(
    "wkt, words",
    [
        ("POLYGON ((0 0, 9 9, 9 0, 0 9, 0 0))", "Self-intersection"),
        ("POLYGON ((0 0, 9 0, 9 9, 0 0), (20 20, 21 20, 21 21, 20 20))", "Hole lies outside"),
        ("POLYGON ((0 0, 9 0, 0 0))", "fewer than four"),
        ("POLYGON ((0 0, 1e30 0, 9 9, 0 0))", "far from the map"),
        ("LINESTRING (0 0, 9 9)", "Line String"),
    ],
)
def test_a_bad_polygon_is_refused_by_name(cli, wkt, words):
    save("map.tif", land(9, 9))
    features = [
        ("good", polygon("map.tif", box(0, 0, 5, 5))),
        ("Knot", ogr.CreateGeometryFromWkt(wkt)),
    ]
    sentence = cli.refusal("run", "map.tif", "--regions", save_regions("r.gpkg", features))
    assert "'Knot'" in sentence and words in sentence


def test_mistaken_options_are_refused(cli):
    save("map.tif", land(600, 600))
    save_regions("r.gpkg", [("a", polygon("map.tif", box(0, 0, 5, 5)))], field="district")
    feature = {"type": "Feature", "properties": {"name": "a"}}
    feature["geometry"] = json.loads(polygon("map.tif", box(0, 0, 5, 5)).ExportToJson())
    with open("metres.geojson", "w") as file:
        json.dump(feature, file)
    for options, words in [
        (("--regions", "r.gpkg", "--region-field", "ward"), "among: district"),
        (("--regions", "absent.gpkg"), "absent.gpkg"),
        (("--regions", "metres.geojson"), "longitude and latitude"),
        (("--regions", "r.gpkg", "--grid", 5), "either"),
        (("--region-field", "district"), "--regions"),
        (("--grid", "0"), "grid must be"),
        (("--grid", 1), "360000 squares"),
        (("--grid", 2, "--metrics", "all"), "too large a result"),
        (("--grid", 50, "--labels", "labels.tif"), "no labelled map"),
        (("--grid", 50, "--patches", "out.gpkg", "--regions-out", "./out.gpkg"), "different names"),
    ]:
        assert words in cli.refusal("run", "map.tif", *options)


def test_a_circle_has_the_cells_whose_centres_lie_within_it(cli):
    save("map.tif", np.ones((700, 700), np.uint8))
    x, y, radius = 4e6 + 10_501, 3e6 - 10_507, 10_000
    circle = f"CURVEPOLYGON(CIRCULARSTRING({x - radius} {y},{x + radius} {y},{x - radius} {y}))"
    regions = save_regions("circle.gpkg", [("circle", ogr.CreateGeometryFromWkt(circle))])
    rows, cols = np.indices((700, 700)) + 0.5
    inside = np.hypot(4e6 + 30 * cols - x, 3e6 - 30 * rows - y) < radius
    (region,) = cli.census("map.tif", "--regions", regions)["regions"]
    assert abs(region["classes"][0]["cells"] - inside.sum()) <= 1


@pytest.mark.parametrize("name", ["r.gpkg", "r.geojson"])
def test_lines_and_points_are_ignored_beside_a_polygon_and_refused_without_one(cli, name):
    save("map.tif", land(20, 20))
    square = "POLYGON((4000000 3000000,4000300 3000000,4000300 2999700,4000000 2999700,4000000 3000000))"
    extras = "POINT(4000000 3000000),LINESTRING(4000000 3000000,4000500 2999500)"

    def regions(wkt):
        gpkg = save_regions("made.gpkg", [("a", ogr.CreateGeometryFromWkt(wkt))])
        Path(name).unlink(missing_ok=True)
        gdal.VectorTranslate(name, gpkg)
        Path(gpkg).unlink()
        return "map.tif", "--regions", name

    assert cli.census(*regions(f"GEOMETRYCOLLECTION({extras},{square})")) == cli.census(*regions(square))
    assert "where a polygon is needed" in cli.refusal("run", *regions(f"GEOMETRYCOLLECTION({extras})"))
