"""Forest area density and clustering, against SciPy and against `verify`."""

from pathlib import Path

import numpy as np
import patchcensus
import pytest
from label_oracle import assert_is_cloud_optimised, read_cells
from osgeo import gdal, ogr
from sample_maps import land, save
from window_oracle import density_maps

FOREST = ("--forest", "0,20")
CLASSES = ("rare", "patchy", "transitional", "dominant", "interior")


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
    counts = np.histogram(fad[is_forest], [0, 10, 40, 60, 90, 101])[0]
    assert result["landscape"]["metrics"] == pytest.approx({
        "fad": fad[is_forest].mean(), "fac": fac[is_forest].mean(),
        "avcon": fad[is_forest].sum() / (cells != 255).sum(), "forest_ha": counts.sum() * 0.09,
        **dict(zip(CLASSES, 100 * counts / counts.sum()))}, rel=1e-12)
    assert [each["cells"] for each in result["density_classes"]] == counts.tolist()
    assert [each["area_ha"] for each in result["density_classes"]] == pytest.approx(counts * 0.09)

    # Moving windows see past the job's window, whose corner also moves the tiles.
    density(cli, "tiled.tif", "out.tif", *words, "--measure", "fac", "--window", "37,11,1500,1080")
    assert np.array_equal(read_cells("out.tif"), fac[11:1091, 37:1537])


def test_a_tile_far_from_any_no_data(cli):
    cells = np.where(land(1300, 1300) == 0, 0, 7).astype(np.uint8)
    save("map.tif", cells, nodata=255)
    for measure, expected in zip(("fad", "fac"), maps_of(cells, 9)):
        density(cli, "map.tif", "out.tif", *FOREST, "--side", 9, "--measure", measure, "--window", "4,4,1296,1296")
        assert np.array_equal(read_cells("out.tif"), expected[4:, 4:])


@pytest.mark.parametrize("shape", [(1, 1), (1, 40), (40, 1), (60, 90)])
@pytest.mark.parametrize("measure", ["fad", "fac"])
def test_verify_agrees_even_if_the_window_is_larger_than_the_map(cli, shape, measure):
    save("map.tif", land(*shape), nodata=255)
    words = ("--forest", 1, "--reclass", "0=1,20=1,90=nodata", "--side", 11, "--measure", measure)
    words += ("--fill", "none") if shape == (1, 1) else ()  # That map has no data.
    plain = cli.census("map.tif", "--kind", "density", *words, "--density", "plain.tif", verb="verify")
    assert density(cli, "map.tif", "out.tif", *words) == plain
    assert np.array_equal(read_cells("out.tif"), read_cells("plain.tif"))


@pytest.mark.parametrize("sea", [0, 7, 255])
def test_packs_of_one_class(cli, sea):
    cells = np.full((40, 4200), sea, np.uint8)
    cells[:, 4096:] = land(40, 104)
    cli("import", save("map.tif", cells, nodata=255), "--to", "imported", "--fill", "none")
    words = (*FOREST, "--side", 9)
    assert density(cli, "imported", "out.tif", *words) == density(cli, "map.tif", *words, "--fill", "none")
    assert np.array_equal(read_cells("out.tif"), maps_of(cells, 9)[0])
    assert_is_cloud_optimised("out.tif")
    raster = gdal.Open("out.tif")
    for level, step in enumerate((8, 32)):
        overview = raster.GetRasterBand(1).GetOverview(level).ReadAsArray()
        assert np.array_equal(overview, raster.ReadAsArray()[::step, ::step])
    by_square = density(cli, "imported", *words, "--grid", 3000)
    assert by_square == density(cli, "map.tif", *words, "--grid", 3000, "--fill", "none")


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
    save("small.tif", cells[:, :36], cell=(10, 1), epsg=4326, at=(-180, 85))
    assert "36 at most" in cli.refusal("density", "small.tif", *FOREST, "--side", 37)


def test_the_map_lies_on_its_source_and_has_a_style(cli):
    density(cli, save("map.tif", land(30, 30)), "out.tif", *FOREST, "--side", 5)
    source, made = gdal.Open("map.tif"), gdal.Open("out.tif")
    assert made.GetGeoTransform() == source.GetGeoTransform()
    assert made.GetRasterBand(1).GetNoDataValue() == 255
    assert made.GetRasterBand(1).GetColorTable().GetColorEntry(95) == (0x14, 0x73, 0x3a, 255)
    assert "interior (90 to 100%)" in Path("out.qml").read_text()


def test_a_map_without_forest_has_no_density_and_says_so(cli):
    result = density(cli, save("map.tif", land(30, 30)), "--forest", 3, "--side", 5)
    assert result["landscape"]["metrics"] == {
        **dict.fromkeys(("fad", "fac", *CLASSES)), "avcon": 0, "forest_ha": 0}
    assert "absent from the map: 3;" in result["warnings"][0]


def test_one_misspelt_class_among_several_is_named(cli):
    save("map.tif", land(30, 30))
    assert density(cli, "map.tif", *FOREST, "--side", 5)["warnings"] == []
    [warning] = density(cli, "map.tif", "--forest", "0,20", "--side", 5, "--reclass", "20=0")["warnings"]
    assert "absent from the map after the reclass: 20;" in warning


def test_csv_has_the_five_classes(cli):
    text = cli("density", save("map.tif", land(30, 30)), *FOREST, "--side", 5, "--format", "csv")
    assert [line.split(",")[4] for line in text.splitlines()[-5:]] == list(CLASSES)


def test_a_square_of_a_grid_is_that_window_of_the_whole_map(cli):
    save("map.tif", land(1100, 1300), nodata=255)
    words = (*FOREST, "--side", 27)
    result = density(cli, "map.tif", *words, "--grid", 700, "--regions-out", "out.gpkg")
    for entry, window in zip(result["regions"], ("0,0,700,700", "700,0,600,700", "0,700,700,400",
                                                 "700,700,600,400"), strict=True):
        whole = density(cli, "map.tif", *words, "--window", window)
        assert entry | {"warnings": []} == whole | {"region": entry["region"]}
    package = ogr.Open("out.gpkg")
    assert [row["interior"] for row in package.GetLayer("regions")] == [
        entry["landscape"]["metrics"]["interior"] for entry in result["regions"]]
    assert "r1c1" in cli("density", "map.tif", *words, "--grid", 700)
    assert cli("density", "map.tif", *words, "--grid", 700, "--format", "csv").endswith(",r1c1\n")


def test_python_has_a_row_for_each_region(cli, patchcensus_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    save("map.tif", land(40, 60), nodata=255)
    result = patchcensus.run("map.tif", kind="density", forest=[0, 20], side=5, grid=30)
    entries = density(cli, "map.tif", *FOREST, "--side", 5, "--grid", 30)["regions"]
    assert result.regions["fad"].to_dict() == {
        entry["region"]: entry["landscape"]["metrics"]["fad"] for entry in entries}


@pytest.mark.parametrize("rows, more", [
    (['a,"POLYGON ((1 1,170 9,90 58,1 1))"', 'b,"POLYGON ((-170 0,-5 10,160 20,30 50,-100 80,-170 0))"',
      'a,"POLYGON ((-60 5,-50 5,-50 9,-60 5))"', 'off,"POLYGON ((0 -9,1 -9,1 -8,0 -9))"'], ()),
    (["east,POINT (179 30)", "west,POINT (-20 50)"], ("--radii", "300km,900km"))])
def test_verify_agrees_on_polygons_that_overlap_and_on_discs(cli, rows, more):
    save("globe.tif", land(60, 1200), nodata=255, cell=(0.3, 1), epsg=4326, at=(-180, 60))
    Path("regions.csv").write_text("\n".join(["name,WKT", *rows, ""]))
    words = ("--forest", "0,20,3", "--side", 5, "--regions", "regions.csv", *more)
    plain = cli.census("globe.tif", "--kind", "density", *words, "--density", "plain.tif", verb="verify")
    assert "absent from the regions: 3;" in plain["warnings"][0]
    assert density(cli, "globe.tif", *words) == plain
    assert density(cli, "globe.tif", "out.tif", *words, "--threads", 2) == plain
    assert np.array_equal(read_cells("out.tif"), read_cells("plain.tif"))


@pytest.mark.parametrize("words, advice", [
    ((*FOREST, "--side", 4), "choose 3 or 5"),
    ((*FOREST, "--side", 1003), "1001"),
    (FOREST, "--side"),
    (("--side", 3), "--forest"),
    ((*FOREST, "--side", 3, "--radii", "1km"), "needs points"),
])
def test_refusals_say_what_to_do_and_leave_no_file(cli, words, advice):
    assert advice in cli.refusal("density", save("map.tif", land(30, 30)), "out.tif", *words)
