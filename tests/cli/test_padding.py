"""A value that pads a map is asked about, whatever its number, unless the job's regions leave it out."""

import json
from pathlib import Path

import numpy as np
import pytest
from sample_maps import counts, disc, land, save, squares
from test_fill import cells_by_class, check_is_asked

SIZES = [120, 2000]


def inside_of(shape, size):
    y, x = np.indices((size, size)) / size
    return {
        "disc": lambda: disc(size),
        "island": lambda: np.hypot(x - 0.5, y - 0.45) < 0.3 + 0.05 * np.sin(40 * x),
        "frame": lambda: np.maximum(abs(x - 0.5), abs(y - 0.5)) < 0.48,
        "margin": lambda: x > 0.3,
        "corner": lambda: x + 0.7 * y > 0.5,
        "notch": lambda: (x > 0.4) | (y > 0.3),
        "border": lambda: x > 0.4 + 0.1 * np.sin(30 * y),
    }[shape]()


def within(inside, classes, outside):
    return np.uint8(np.where(inside, squares(classes, len(inside)), outside))


def plot(col, row, side):
    west, north = 4e6 + 30 * col, 3e6 - 30 * row
    ring = [[west, north], [west + 30 * side, north], [west + 30 * side, north - 30 * side], [west, north - 30 * side]]
    Path("plot.geojson").write_text(json.dumps({
        "type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "EPSG:3035"}},
        "features": [{"type": "Feature", "properties": {}, "geometry": {"type": "Polygon", "coordinates": [ring + ring[:1]]}}],
    }))
    return "--regions", "plot.geojson"


def cells_of_region(cli, *words):
    (region,) = cli.census(*words)["regions"]
    return {each["class"]: each["cells"] for each in region["classes"]}


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("shape", ["disc", "island", "frame", "margin", "corner", "notch", "border"])
@pytest.mark.parametrize("classes, fill", [([0, 1], 0), ([0, 1, 2], 0), ([0, 1, 2], 3), ([1, 2, 3], 44)])
def test_i226_padding_that_looks_like_a_class_is_asked_about(cli, classes, fill, shape, size):
    save("map.tif", within(inside_of(shape, size), classes, fill))
    question = cli.refusal("run", "map.tif")
    assert f"give --fill {fill} to leave it out" in question
    assert cli.refusal("import", "map.tif", "--to", "imported") == question


@pytest.mark.parametrize("size, width, turns", [(100, 1, 0), (100, 30, 1), (700, 9, 2), (700, 450, 3)])
@pytest.mark.parametrize("classes, fill", [([0, 1, 2], 15), ([1, 2, 3], 9), (range(9), 15), ([10, 30, 40], 200)])
def test_a_straight_margin_is_asked_about(cli, classes, fill, size, width, turns):
    check_is_asked(cli, within(np.rot90(np.indices((size, size))[1] >= width, turns), classes, fill), fill)


@pytest.mark.parametrize("shape", ["disc", "margin"])
@pytest.mark.parametrize("classes, fill", [([10, 20, 30], 100), ([10, 20, 60], 61), ([112, 231, 311], 211), (range(1, 17), 17)])
def test_codes_that_fit_a_product_excuse_only_its_water(cli, classes, fill, shape):
    check_is_asked(cli, np.where(inside_of(shape, 120), squares(classes, 120, dtype="int16"), fill).astype("int16"), fill)


@pytest.mark.parametrize("sea", [0, 4, 20, 255])
def test_an_island_in_ones_own_codes_is_asked_about_once(cli, sea):
    cells = within(inside_of("island", 120), [1, 2, 3], sea)
    check_is_asked(cli, cells, sea)
    cli("import", "map.tif", "--to", "imported", "--fill", "none")
    assert cells_by_class(cli, "imported") == counts(cells)


@pytest.mark.parametrize("sea", [0, 6, 255])
def test_an_island_is_asked_about_though_ones_own_legend_names_its_sea(cli, sea):
    Path("legend.csv").write_text(f"class,name\n1,Forest\n2,Grass\n3,Crops\n{sea},Sea\n")
    check_is_asked(cli, within(inside_of("island", 120), [1, 2, 3], sea), sea, "--legend", "legend.csv")


@pytest.mark.parametrize("size", [100, 700])
@pytest.mark.parametrize("name", ["Sea", "Water"])
def test_padding_in_the_code_of_a_legends_water_is_asked_about(cli, name, size):
    Path("legend.csv").write_text(f"value,name\n0,{name}\n1,Crops\n2,Town\n3,Forest\n")
    for shape in "island", "frame":
        cells = within(inside_of(shape, size), [0, *[1, 2, 3] * 10], 0)
        assert "--fill 0 " in cli.refusal("run", save("map.tif", cells), "--legend", "legend.csv")


@pytest.mark.parametrize("size", SIZES)
def test_a_coast_with_lakes_and_drawn_stripes_are_not_asked_about(cli, size):
    y, x = np.indices((size, size)) / size
    coast = within(x > 0.2 + 0.15 * np.sin(9 * y), [1, 2, 3, 4], 4)
    for cells in coast, np.uint8([15, 1, 2, 3])[(4 * x).astype(int)]:
        assert cells_by_class(cli, save("map.tif", cells)) == counts(cells)


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("dtype, job", [("uint8", ()), ("int16", ("--reclass", "0..9=5"))])
def test_padding_that_the_regions_leave_out_is_not_asked_about(cli, dtype, job, size):
    cells = (squares([1, 2, 3], size) * disc(size)).astype(dtype)
    save("map.tif", cells)
    outline = save("outline.tif", np.uint8(disc(size)), nodata=0)
    for regions in ("--regions", outline), plot(size // 2, size // 2, 20):
        assert cells_of_region(cli, "map.tif", *job, *regions) == cells_of_region(cli, "map.tif", *job, *regions, "--fill", 0)
    assert "--fill 0 " in cli.refusal("run", "map.tif", *job, *plot(size // 7 - 10, size // 7 - 10, 20))


@pytest.mark.parametrize("size", SIZES)
def test_only_its_outline_settles_padding_that_is_a_class_too(cli, size):
    cells = within(disc(size), [0, 1], 0)
    save("map.tif", cells)
    outline = save("outline.tif", np.uint8(disc(size)), nodata=0)
    assert cells_of_region(cli, "map.tif", "--regions", outline) == counts(cells[disc(size)])
    for side in size, size // 2:
        assert "--fill 0 " in cli.refusal("run", "map.tif", *plot(0, 0, side))


def test_a_job_that_sees_past_its_regions_is_asked(cli):
    save("map.tif", squares([1, 2, 3], 120) * disc(120))
    assert "--fill 0 " in cli.refusal("density", "map.tif", "--forest", 1, "--side", 51, *plot(30, 30, 20))
    assert "--fill 0 " in cli.refusal("run", "map.tif", "--metrics", "mesh_cbc", *plot(30, 30, 20))


def test_the_question_names_no_product_and_spares_the_forest(cli):
    years = within(disc(120), [100] * 30 + [*range(1, 24)], 0)
    question = cli.refusal("run", save("loss.tif", years))
    assert "in 22% of its cells" in question and "CORINE" not in question
    assert cells_by_class(cli, "loss.tif", "--fill", 0) == counts(years[years > 0])
    assert "WorldCover" not in cli.attempt("run", save("shares.tif", squares([0, 20, 40, 60, 80, 100]))).stderr


def test_the_last_of_100_zones_is_no_fill(cli):
    rows, cols = np.indices((1000, 1000))
    zones = save("zones.tif", np.uint8(rows // 100 * 10 + cols // 100))
    assert len(cli.census(save("land.tif", squares([1, 2], 1000)), "--regions", zones, "--metrics", "np")["regions"]) == 100


def test_the_map_that_morphology_makes_is_not_asked_about(cli, samples):
    cli("morphology", samples / "clc.tif", "--forest", "23,24,25", "--morphology", "parts.tif")
    assert 17 in cells_by_class(cli, "parts.tif")


@pytest.mark.parametrize("classes, products", [
    ([10, 30, 40, 50, 80], ["worldcover"]), ([11, 21, 41, 42, 81], ["nlcd"]), ([112, 211, 311, 512], ["corine"]),
    ([2, 3, 12, 18, 23, 24, 41], ["corine"]), ([1, 2, 5, 6, 8, 10, 14, 15, 16, 17, 18], []), (range(9), []), ([20, 40, 60, 80, 100], []), ([3, 4, 5, 12], []),
])
def test_only_codes_that_cannot_fit_by_chance_are_taken_for_a_products(cli, classes, products):
    result = json.loads(cli.attempt("run", save("map.tif", land(90, 90, list(classes), dtype=np.uint16)), "--format", "json").stdout)
    assert result["run"].get("legends_that_fit", []) == products


@pytest.mark.parametrize("name, is_no_data", [
    ("Clouds/No Data", True), ("Fill-NoData", True), ("Not observed", True), ("Mono data", False), ("Landfill", False),
])
def test_u206_a_class_that_the_map_calls_no_data_is_not_other_land(cli, name, is_no_data):
    cells = squares([0, 1, 2, 3])
    names = "".join(f"<Category>{each}</Category>" for each in ["Water", "Maize", name, "Wood"])
    job = save("map.tif", cells), "--group", "crops=1", "--group", "other=*"
    Path("map.tif.aux.xml").write_text(
        f'<PAMDataset><PAMRasterBand band="1"><CategoryNames>{names}</CategoryNames></PAMRasterBand></PAMDataset>')
    if is_no_data:
        assert "2, which is no-data by its name" in cli.refusal("run", *job)
    else:
        assert sum(cells_by_class(cli, *job).values()) == cells.size
