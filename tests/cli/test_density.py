"""Forest area density and clustering, against SciPy and against `verify`."""

import json
from pathlib import Path

import numpy as np
import pytest
from label_oracle import read_cells
from osgeo import gdal
from sample_maps import land, save
from window_oracle import density_maps

FOREST = ("--forest", "0,20")


def density(cli, *words):
    return cli.census(*words, "--overwrite", verb="density")


def maps_of(cells, side, wraps=False):
    return density_maps(np.isin(cells, (0, 20)), cells != 255, side, wraps)


def test_the_example_of_the_manual(cli):
    save("map.tif", np.array([[0, 0, 7], [0, 0, 255], [7, 7, 0]], np.uint8), nodata=255)
    for measure, middle in (("fad", 63), ("fac", 44)):
        density(cli, "map.tif", "out.tif", *FOREST, "--side", 3, "--measure", measure)
        assert read_cells("out.tif")[1].tolist()[1:] == [middle, 255]


@pytest.mark.parametrize("side", [3, 27, 223])
def test_every_cell_and_the_summary_under_any_tiling(cli, side):
    cells = land(1100, 2100)
    cells[:, 2048:] = 255
    save("tiled.tif", cells, nodata=255)
    save("strips.tif", cells, nodata=255, options=())
    cli("import", "tiled.tif", "--to", "imported")
    fad, fac = maps_of(cells, side)
    words = (*FOREST, "--side", side)
    result = density(cli, "tiled.tif", *words)
    for source, threads in (("tiled.tif", 1), ("strips.tif", 2), ("imported", 3)):
        assert density(cli, source, "out.tif", *words, "--threads", threads) == result
        assert np.array_equal(read_cells("out.tif"), fad)

    is_forest = fad <= 100
    assert result["landscape"]["metrics"] == pytest.approx({
        "fad": fad[is_forest].mean(), "fac": fac[is_forest].mean(),
        "avcon": fad[is_forest].sum() / (cells != 255).sum()}, rel=1e-12)
    counts = np.histogram(fad[is_forest], [0, 10, 40, 60, 90, 101])[0]
    assert [each["cells"] for each in result["density_classes"]] == counts.tolist()
    assert [each["area_ha"] for each in result["density_classes"]] == pytest.approx(counts * 0.09)

    # Moving windows see past the job's window, whose corner also moves the tiles.
    density(cli, "tiled.tif", "out.tif", *words, "--measure", "fac", "--window", "37,11,1500,1080")
    assert np.array_equal(read_cells("out.tif"), fac[11:1091, 37:1537])


@pytest.mark.parametrize("shape", [(1, 1), (1, 40), (40, 1), (60, 90)])
@pytest.mark.parametrize("measure", ["fad", "fac"])
def test_verify_agrees_even_if_the_window_is_larger_than_the_map(cli, shape, measure):
    save("map.tif", land(*shape), nodata=255)
    words = ("--forest", 1, "--reclass", "0=1,20=1,90=nodata", "--side", 11, "--measure", measure)
    plain = cli.census("map.tif", "--kind", "density", *words, "--density", "plain.tif", verb="verify")
    assert density(cli, "map.tif", "out.tif", *words) == plain
    assert np.array_equal(read_cells("out.tif"), read_cells("plain.tif"))


@pytest.mark.parametrize("sea", [0, 7, 255])
def test_packs_of_one_class(cli, sea):
    cells = np.full((40, 4200), sea, np.uint8)
    cells[:, 4096:] = land(40, 104)
    cli("import", save("map.tif", cells, nodata=255), "--to", "imported")
    words = (*FOREST, "--side", 9)
    assert density(cli, "imported", "out.tif", *words) == density(cli, "map.tif", *words)
    assert np.array_equal(read_cells("out.tif"), maps_of(cells, 9)[0])


def test_windows_cross_the_antimeridian_and_the_summary_weighs_true_areas(cli):
    cells = land(80, 1200)
    save("globe.tif", cells, nodata=255, cell=(0.3, 1), epsg=4326, at=(-180, 85))
    words = (*FOREST, "--side", 7)
    for measure, expected in zip(("fac", "fad"), reversed(maps_of(cells, 7, wraps=True))):
        result = density(cli, "globe.tif", "out.tif", *words, "--measure", measure)
        assert np.array_equal(read_cells("out.tif"), expected)
    assert result == cli.census("globe.tif", "--kind", "density", *words, verb="verify")
    [forest] = cli.census("globe.tif", "--group", "forest=0,20", "--metrics", "ca")["classes"]
    hectares = sum(each["area_ha"] for each in result["density_classes"])
    assert hectares == pytest.approx(forest["metrics"]["ca"], rel=1e-12)
    assert "1200 at most" in cli.refusal("density", "globe.tif", *FOREST, "--side", 1201)


def test_the_map_lies_on_its_source_and_has_a_style(cli):
    density(cli, save("map.tif", land(30, 30)), "out.tif", *FOREST, "--side", 5)
    source, made = gdal.Open("map.tif"), gdal.Open("out.tif")
    assert made.GetGeoTransform() == source.GetGeoTransform()
    assert made.GetRasterBand(1).GetNoDataValue() == 255
    assert "interior (90 to 100%)" in Path("out.qml").read_text()


def test_a_map_without_forest_has_no_density_and_says_so(cli):
    result = density(cli, save("map.tif", land(30, 30)), "--forest", 3, "--side", 5)
    assert result["landscape"]["metrics"] == {"fad": None, "fac": None, "avcon": 0}
    assert "No cell is forest" in result["warnings"][0]


@pytest.mark.parametrize("words, advice", [
    ((*FOREST, "--side", 4), "choose 3 or 5"),
    ((*FOREST, "--side", 2003), "2001"),
    (FOREST, "--side"),
    (("--side", 3), "--forest"),
    ((*FOREST, "--side", 3, "--regions", "a.gpkg", "--region-field", "name"), "takes no regions"),
    ((*FOREST, "--side", 3, "--job", json.dumps({"grid": 10})), "takes no regions"),
])
def test_refusals_say_what_to_do_and_leave_no_file(cli, words, advice):
    assert advice in cli.refusal("density", save("map.tif", land(30, 30)), "out.tif", *words)
