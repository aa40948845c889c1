"""Core, edge, perforation and the rest, against pictures, SciPy, landschaft's counts and `verify`."""

from pathlib import Path

import numpy as np
import pytest
from label_oracle import read_cells
from morphology_oracle import morphology_map
from osgeo import gdal
from sample_maps import land, save
from scipy import ndimage

FOREST = ("--forest", 1)
LETTERS = {".": 0, "m": 1, "e": 3, "p": 5, "i": 9, "C": 17, "o": 100, "x": 129}
AS_DRAWN = ("--nodata", 255, "--fill", "none")
GLOBE = {"epsg": 4326, "at": (-180, 80), "nodata": 255}


def morphology(cli, *words):
    return cli.census(*words, "--overwrite", verb="morphology")


def verified(cli, source, *words):
    """The result and the map, on which `verify` agrees."""
    plain = cli.census(source, "--kind", "morphology", *words, "--morphology", "plain.tif", "--overwrite",
                       verb="verify")
    assert morphology(cli, source, "out.tif", *words) == plain
    assert np.array_equal(read_cells("out.tif"), read_cells("plain.tif"))
    return plain, read_cells("out.tif")


def woods(rows, cols, grain=2, seed=1):
    """Forest is 1. It has large clearings, with woods in them that have holes of their own."""
    random = np.random.default_rng(seed)
    fine, coarse, blank = (ndimage.gaussian_filter(random.normal(size=(rows, cols)), sigma, mode="wrap") * sigma
                           for sigma in (grain, 7 * grain, grain))
    return np.where(blank > 0.65, 255, fine + coarse > -0.25).astype(np.uint8)


def counts_of(result):
    return {each["value"]: each["cells"] for each in result["morphology_classes"]}


@pytest.mark.parametrize("picture", [
    """.........
       .eeeeeee.
       .eCCCCCe.
       .eCpppCe.
       .eCpopCe.
       .eCpppCe.
       .eCCCCCe.
       .eeeeeee.
       ....m..m.
       .i..m....""",
    # A core in a hole has an edge, and the map's border wears away no core.
    """CCCCCCCCCCC
       CpppppppppC
       CpooooooopC
       CpoeeeooopC
       CpoeCeoiopC
       CpoeeeooopC
       CpooooooopC
       CpppppppppC
       CCCCCCCCCCC""",
    # No-data wears away no core either, but it can open a hole to the outside.
    """CCCCCCCCxCC
       CpppCCCeeeC
       CpopCxCe.eC
       CpppCCCeeeC
       CCCCCCCCCCC""",
])
def test_pictures(cli, picture):
    expected = np.array([[LETTERS[letter] for letter in row] for row in picture.split()])
    cells = np.select([expected == 129, np.isin(expected, (0, 100))], [255, 0], 1).astype(np.uint8)
    assert np.array_equal(verified(cli, save("map.tif", cells, nodata=255), *FOREST, "--tile", 2, "--fill=none")[1], expected)


@pytest.mark.parametrize("width, connectivity", [(1, 8), (1, 4), (4, 8)])
def test_every_cell_and_the_summary_under_any_tiling(cli, width, connectivity):
    cells = woods(1060, 1100, grain=1 + width)
    save("tiled.tif", cells, nodata=255)
    save("strips.tif", cells, nodata=255, options=())
    cli("import", "tiled.tif", "--to", "imported")
    expected, cores, islets = morphology_map(cells == 1, cells != 255, width, connectivity)
    words = (*FOREST, "--edge-width", width, "--connectivity", connectivity)
    result = morphology(cli, "tiled.tif", *words)
    for source, threads, tile in (("tiled.tif", 1, 4096), ("strips.tif", 2, 50), ("imported", 3, 333)):
        assert morphology(cli, source, "out.tif", *words, "--threads", threads, "--tile", tile) == result
        assert np.array_equal(read_cells("out.tif"), expected)

    counts = counts_of(result)
    assert counts == {value: (expected == value).sum() for value in counts} and all(counts.values())
    assert result["landscape"]["metrics"] == pytest.approx({
        "cores": cores, "islets": islets,
        "porosity": 100 * counts[100] / sum(counts[value] for value in (3, 5, 17, 100))})
    core = result["morphology_classes"][0]
    assert core["area_ha"] == pytest.approx(0.09 * counts[17])
    assert core["percent_of_forest"] == pytest.approx(100 * counts[17] / (cells == 1).sum())

    # A window is a landscape of its own.
    morphology(cli, "tiled.tif", "out.tif", *words, "--window", "37,11,1030,400")
    part = cells[11:411, 37:1067]
    assert np.array_equal(read_cells("out.tif"), morphology_map(part == 1, part != 255, width, connectivity)[0])


@pytest.mark.parametrize("shape, width, tile", [
    ((1, 1), 1, 1), ((1, 40), 2, 3), ((40, 1), 2, 3), ((60, 90), 1, 1), ((90, 120), 3, 2), ((20, 3), 5, 2)])
@pytest.mark.parametrize("connectivity", [4, 8])
@pytest.mark.parametrize("is_globe", [False, True])
def test_verify_agrees_even_if_tiles_are_narrower_than_the_edge(cli, shape, width, tile, connectivity, is_globe):
    place = {**GLOBE, "cell": (360 / shape[1], 1)} if is_globe else {"nodata": 255}
    verified(cli, save("map.tif", woods(*shape, grain=1), **place), "--forest", 7, "--reclass", "1=7",
             "--edge-width", width, "--tile", tile, "--connectivity", connectivity)


def test_the_widest_edge(cli):
    y, x = np.mgrid[-550:550, -550:550]
    cells = ((np.hypot(x, y) > 150) | (np.hypot(x, y) < 120)) & (np.abs(x + y) < 800)
    morphology(cli, save("map.tif", cells.astype(np.uint8)), "out.tif", *FOREST, "--edge-width", "3km", "--fill=none")
    assert np.array_equal(read_cells("out.tif"), morphology_map(cells, np.ones_like(cells), 100)[0])


@pytest.mark.parametrize("lake, shore, value", [(0, 1, 100), (0, 0, 0), (255, 1, 129)])
def test_packs_of_one_class_are_not_read_and_can_still_lie_in_a_hole(cli, lake, shore, value):
    cells = np.full((8196, 8196), lake, np.uint8)
    cells[4000:4002, 4000:] = cells[4000:, 4000:4002] = cells[-2:, 4000:] = 1
    cells[4000:, -2:] = shore
    cli("import", save("map.tif", cells, nodata=255), "--to", "imported", *AS_DRAWN)
    window = ("--window", "4000,4000,4196,4196")
    result = morphology(cli, "imported", "out.tif", *FOREST, *window)
    assert result == morphology(cli, "map.tif", *FOREST, *window, *AS_DRAWN)
    assert np.all(read_cells("out.tif")[2:-2, 2:-2] == value)


def test_the_antimeridian_is_no_border_and_areas_are_true(cli):
    cells = woods(160, 1200)
    cells[:, 598:603] = 255  # So that the map can be cut open there.
    result, made = verified(cli, save("globe.tif", cells, cell=(0.3, 1), **GLOBE), *FOREST)
    turned = np.roll(cells, 600, axis=1)
    expected, cores, islets = morphology_map(turned == 1, turned != 255)
    assert np.array_equal(np.roll(made, 600, axis=1), expected)
    assert [result["landscape"]["metrics"][name] for name in ("cores", "islets")] == [cores, islets]
    [forest] = cli.census("globe.tif", "--group", "forest=1", "--metrics", "ca")["classes"]
    hectares = sum(each["area_ha"] for each in result["morphology_classes"][:5])
    assert hectares == pytest.approx(forest["metrics"]["ca"], rel=1e-12)


def test_a_belt_between_two_cores_that_circle_the_globe_is_a_hole_in_the_northern_one(cli):
    cells = np.repeat([[1], [1], [0], [1], [1]], 36, axis=1).astype(np.uint8)
    made = verified(cli, save("globe.tif", cells, cell=(10, 1), **GLOBE), *FOREST, "--tile", 4)[1]
    assert np.array_equal(made, np.repeat([[17], [5], [100], [3], [17]], 36, axis=1))


# Core, edge, perforation, islet, margin and core opening, by landschaft 1.52's mspa().
@pytest.mark.parametrize("width, connectivity, counts", [
    (1, 8, [743480, 77266, 1156, 16, 2694, 7006]),
    (1, 4, [743480, 77266, 1156, 17, 2693, 7006]),
    (2, 8, [668958, 139313, 392, 109, 15840, 658]),
])
def test_a_real_map_has_the_classes_of_mspa(cli, samples, width, connectivity, counts):
    """In a frame of background, since the two differ at a map's border."""
    cells = np.pad(np.isin(read_cells(samples / "clc.tif"), (23, 24, 25)), 30).astype(np.uint8)
    result = morphology(cli, save("map.tif", cells), *FOREST, "--edge-width", width, "--connectivity", connectivity, "--fill=none")
    assert list(counts_of(result).values())[:6] == counts


def test_the_map_lies_on_its_source_and_has_a_style(cli):
    morphology(cli, save("map.tif", woods(30, 30), 255), "out.tif", *FOREST, "--fill=none")
    source, made = gdal.Open("map.tif"), gdal.Open("out.tif")
    assert made.GetGeoTransform() == source.GetGeoTransform()
    assert made.GetRasterBand(1).GetNoDataValue() == 129
    assert "perforation" in Path("out.qml").read_text()


def test_no_forest_and_a_rounded_width_get_warnings(cli):
    result = morphology(cli, save("map.tif", land(30, 30)), "--forest", 3, "--edge-width", "100m")
    assert result["landscape"]["metrics"] == {"cores": 0, "islets": 0, "porosity": None}
    no_forest, rounded = result["warnings"]
    assert "No cell is forest" in no_forest and "came to 3 cells" in rounded


@pytest.mark.parametrize("words, advice", [
    ((*FOREST, "--edge-width", 101), "100"),
    ((*FOREST, "--edge-width", "5km"), "choose a smaller one"),
    ((), "--forest"),
    ((*FOREST, "--grid", 10), "takes no regions"),
])
def test_refusals_say_what_to_do_and_leave_no_file(cli, words, advice):
    assert advice in cli.refusal("morphology", save("map.tif", land(30, 30)), "out.tif", *words)
