"""A metre is a metre on the ground, or else the figure is left empty or refused."""

import json
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal
from program import metrics_of, read_csv
from sample_maps import land, save
from test_advice import follow
from true_sizes import MODIS, Placed

CELLS = land(60, 70, codes=(1, 2, 3))
CYLINDERS = [
    "EPSG:3857", "EPSG:3395", "EPSG:6933", "EPSG:4087", "EPSG:3994", "ESRI:54003", "ESRI:54016",
    "+proj=merc +lat_ts=40 +y_0=1000000 +ellps=intl +units=us-ft", "+proj=eqc +lat_ts=30 +lat_0=20 +datum=WGS84",
    "+proj=patterson +datum=WGS84", "+proj=comill +datum=WGS84", "+proj=cc +datum=WGS84", "+proj=cea +lat_ts=30 +R=6371228",
]


def modis(cells=CELLS, name="map.tif"):
    """It keeps areas, but a cell's eastern side is 1.8 times as long as the map says."""
    return Placed(cells, MODIS, 125, 45, 463.3127, name)


def stretched(name="map.tif"):
    """Areas and lengths are both far too large here, in all cells alike."""
    return Placed(CELLS, "EPSG:3413", 10, 20, 100, name)


def write_point(lon, lat):
    point = {"type": "Feature", "properties": {"name": "A"}, "geometry": {"type": "Point", "coordinates": [lon, lat]}}
    Path("plot.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": [point]}))
    return "plot.geojson"


@pytest.mark.parametrize("crs", CYLINDERS)
def test_a_cylindrical_map_has_its_sizes_on_the_ground(cli, crs):
    placed = Placed(CELLS, crs, 25, 62, 500)
    result = cli.census(placed.path)
    assert result["warnings"] == []
    assert metrics_of(result)[2, "ca"] == pytest.approx(placed.hectares(2), rel=1e-6)
    assert metrics_of(result)[None, "te"] == pytest.approx(placed.edge_m(), rel=1e-6)
    cli("import", placed.path, "--to", "imported")
    assert cli.census("imported") == cli.census(placed.path, "--tile", 7) == cli.census(placed.path, verb="verify") == result


@pytest.mark.parametrize("place", [lambda: Placed(CELLS, "EPSG:3857", 25, 62, 463.3127), modis], ids=["mercator", "modis"])
def test_map_units_take_the_map_for_a_plane(cli, place):
    job = "--map-units", "--metrics", "default,cores,enn,prox", "--edge-depth", "1500m", "--radius", "3km"
    flat = metrics_of(cli.census(save("flat.tif", CELLS, 0, (463.3127, 463.3127)), *job))
    cli("import", place().path, "--to", "imported")
    cli("run", "imported")  # The index that this builds has sizes on the ground.
    for source in "map.tif", "imported":
        result = cli.census(source, *job)
        assert metrics_of(result) == flat
        assert "distorts" in result["warnings"][0]
        assert metrics_of(cli.census(source, "--map-units")) == metrics_of(cli.census("flat.tif"))


@pytest.mark.parametrize("crs", ["EPSG:6933", "EPSG:3857"])
def test_a_buffer_holds_the_ground_within_its_radius(cli, crs):
    placed = Placed(np.ones((120, 120), np.uint8), crs, 25, 62, 50)
    rows, cols = np.indices(placed.cells.shape)
    near = placed.metres((cols + 0.5, rows + 0.5), (60, 60)) <= 1000
    Placed(np.where(near, 1, 2).astype(np.uint8), crs, 25, 62, 50)
    (region,) = cli.census("map.tif", "--points", write_point(25, 62), "--radii", "1km")["regions"]
    assert [(each["class"], each["cells"]) for each in region["classes"]] == [(1, near.sum())]


def test_an_equal_area_map_keeps_its_areas_and_loses_its_lengths(cli):
    job = "--metrics", "default,cores,measures", "--patch-metrics", "all", "--overwrite", "--patches", "patches.csv"
    flat = metrics_of(cli.census(save("flat.tif", CELLS, 0, (463.3127, 463.3127)), *job))
    cli("import", modis().path, "--to", "imported")
    for source in "map.tif", "imported":
        result = cli.census(source, *job)
        lost = {key for key, value in metrics_of(result).items() if value != flat[key]}
        assert {metrics_of(result)[key] for key in lost} == {None}
        assert {name.split("_")[0] for _, name in lost} == {"te", "ed", "perim", "para", "frac", "pafrac", "enn", "gyrate", "circle"}
        assert re.search(r"distorts lengths by up to 1\d\d\.\d%", result["warnings"][0])
        assert "need lengths are left empty" in result["warnings"][1]
        assert result["landscape"]["largest_patches"][0]["perimeter_m"] is None
        for row in read_csv("patches.csv"):
            assert float(row["area_ha"]) > 0 and row["perimeter_m"] == row["enn"] == row["para"] == ""


def test_shares_stay_while_all_cells_are_stretched_alike(cli):
    found = metrics_of(cli.census(stretched().path))
    assert (found[1, "ca"], found[1, "te"], found[1, "pd"]) == (None, None, None)
    assert found[1, "pland"] == pytest.approx(100 * np.mean(CELLS == 1))
    found = metrics_of(cli.census(Placed(CELLS, "EPSG:3413", 0, 90, 200_000).path))
    assert (found[1, "pland"], found[1, "lpi"], found[None, "shdi"]) == (None, None, None)
    assert found[1, "np"] > 0 and found[1, "ai"] > 0


@pytest.mark.parametrize("place, words", [
    (modis, "run map.tif --metrics ca,te"), (modis, "verify map.tif --metrics ed"), (modis, "run map.tif --metrics enn"),
    (modis, "run map.tif --edge-depth 1km"), (modis, "run map.tif --edge-depth 1km --convention landscapemetrics"),
    (modis, "run map.tif --metrics connect --radius 2km"), (modis, "run map.tif --radius 3 --links links.csv"),
    (modis, "run map.tif --points plot.geojson --radii 2km"), (modis, "run map.tif --patches p.csv --patch-metrics gyrate"),
    (modis, "run map.tif --labels l.tif --label-with enn"), (modis, "change map.tif map.tif --metrics te"),
    (modis, "focal map.tif f.tif --metric ed --side 5"), (modis, "focal map.tif f.tif --metric pr --radius 2km"),
    (modis, "morphology map.tif --forest 1 --edge-width 1km"),
    (modis, "density map.tif --forest 1 --side 5 --points plot.geojson --radii 2km"),
    (stretched, "run map.tif --metrics ca"), (stretched, "run map.tif --patches p.csv --min-area 2"),
    (stretched, "run map.tif --labels l.tif --label-with area"), (stretched, "run map.tif --grid 2km"),
    (stretched, "focal map.tif f.tif --metric ta --side 5"),
])
def test_what_needs_a_distorted_size_is_refused_with_two_remedies(cli, place, words):
    place()
    write_point(125, 45)
    refusal = cli.refusal(*words.split())
    assert "projection distorts" in refusal and "--map-units" in refusal
    cli(*words.split(), "--map-units")
    cli(*words.replace("map.tif", follow(refusal, INPUT="map.tif")).split(), "--overwrite")


def test_the_advice_gives_the_true_edge(cli):
    cells = np.ones((400, 400), np.uint8)
    cells[200:] = 2
    placed = modis(cells)
    fixed = follow(cli.refusal("run", "map.tif", "--metrics", "te"), INPUT="map.tif")
    assert metrics_of(cli.census(fixed))[None, "te"] == pytest.approx(placed.edge_m(), rel=0.03)


def test_other_analyses_leave_distorted_areas_empty(cli):
    stretched()
    assert {row["area_ha"] for row in cli.census("map.tif", "map.tif", "--fates", "f.csv", verb="change")["transitions"]} == {None}
    assert {row["area_ha"] for row in read_csv("f.csv")} == {""}
    for verb, job in ("morphology", ()), ("density", ("--side", 5)):
        result = cli.census("map.tif", "--forest", 1, *job, verb=verb)
        assert {row["area_ha"] for row in result[f"{verb}_classes"]} == {None}
        assert "left empty" in result["warnings"][1]


def test_a_smaller_distortion_is_stated(cli):
    placed = Placed(CELLS, "EPSG:32632", 22, 0, 30)
    stretch = 30 / placed.metres((69, 30), (70, 30)) - 1
    cli("import", placed.path, "--to", "imported")
    for source in "map.tif", "imported":
        result = json.loads(cli("run", source, "--metrics", "ta,te", "--format", "json"))
        assert result["run"]["map"]["distortion"] == pytest.approx({"area": (1 + stretch) ** 2 - 1, "length": stretch}, abs=1e-3)
        assert "distorts areas by up to 5.3% and lengths by up to 2.6%" in result["warnings"][0]
        assert result["landscape"]["metrics"]["ta"] == pytest.approx(CELLS.size * 0.09)


@pytest.mark.parametrize("crs", [MODIS, "ESRI:54009", "EPSG:8857", "ESRI:54052", "ESRI:54012"])
def test_a_world_map_has_its_areas_and_a_window_is_judged_by_itself(cli, crs):
    cli("import", Placed(land(400, 800, codes=(1, 2)), crs, 0, 0, 50_000).path, "--to", "imported")
    for source in "map.tif", "imported":
        found = metrics_of(cli.census(source))
        assert found[None, "ta"] == pytest.approx(400 * 800 * 250_000) and found[None, "te"] is None
        assert "distorts lengths" in cli.refusal("run", source, "--window", "560,100,10,10", "--metrics", "te")
        if crs == MODIS:
            assert metrics_of(cli.census(source, "--window", "400,190,10,10", "--metrics", "te"))[None, "te"] > 0


@pytest.mark.parametrize("crs, step", [("EPSG:6933", 100), ("EPSG:3857", 3000), ("EPSG:4326", 0.002), ("EPSG:3035", (100, 250))])
@pytest.mark.parametrize("metric", ["pland", "te", "np"])
def test_a_round_window_is_round_on_the_ground(cli, crs, step, metric):
    placed = Placed(land(40, 50, codes=(1, 2)), crs, 10, 62, step)
    radius_m = round(5.3 * float(placed.metres((0, 20), (1, 20)))) + 0.5
    job = "--metric", metric, "--class", 1, "--radius", f"{radius_m}m"
    cli("focal", "map.tif", "fast.tif", *job)
    cli("verify", "map.tif", "--kind", "focal", "--focal", "plain.tif", *job)
    fast, plain = (gdal.Open(name).ReadAsArray() for name in ("fast.tif", "plain.tif"))
    assert np.array_equal(fast, plain, equal_nan=True)
    within = np.where(placed.circle(20, radius_m, 15), placed.cells[5:36, 10:41], 0)
    Placed(np.pad(within, ((5, 4), (10, 9))), crs, 10, 62, step, "window.tif")
    assert fast[20, 25] == pytest.approx(metrics_of(cli.census("window.tif"))[1, metric])


def test_an_edge_width_in_metres_needs_square_cells(cli):
    job = "morphology", "map.tif", "--forest", 1, "--edge-width"
    Placed(CELLS, "EPSG:6933", 25, 62, 100)
    assert "give it in cells" in cli.refusal(*job, "300m")
    cli(*job, 3)
    Placed(CELLS, "EPSG:3857", 25, 60, 100)  # A cell is 50 m on the ground.
    assert cli.census(*job[1:], "150m", verb="morphology")["landscape"] == cli.census(*job[1:], 3, verb="morphology")["landscape"]


@pytest.mark.parametrize("crs, at", [
    ("EPSG:3035", (4000, 3000)), ("EPSG:32632", (500, 5800)), ("EPSG:5070", (-1200, 2000)), ("EPSG:27700", (400, 300)),
    ("+proj=laea +lat_0=52 +lon_0=10 +x_0=4321000 +y_0=3210000 +ellps=GRS80", (4000, 3000)),
    ("EPSG:6931", (-500, -1000)), ("EPSG:3413", (200, -2000)), ("EPSG:3031", (-900, 700)),
])
def test_coordinates_in_kilometres_are_noticed_without_their_unit(cli, crs, at):
    subprocess.run(["gdal_translate", "-q", "-a_srs", crs, save("bare.tif", CELLS, 0, (1, 1), None, at), "map.tif"], check=True)
    refusal = cli.refusal("run", "map.tif")
    assert "kilometres" in refusal
    for words, cell_ha in (["map.tif", "--cell-size", "1m"], 1e-4), ([follow(refusal)], 100):
        assert metrics_of(cli.census(*words))[None, "ta"] == pytest.approx(CELLS.size * cell_ha)


def test_a_depth_says_how_far_a_small_distortion_puts_it_off(cli):
    Placed(CELLS, "EPSG:3413", -45, 60, 100)
    assert "is up to 4.0% off on the ground" in str(cli.census("map.tif", "--edge-depth", "300m")["warnings"])
