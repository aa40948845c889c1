"""A declared unit is believed, and coordinates that could be degrees give no hectares until one is declared."""

from pathlib import Path

import numpy as np
import patchcensus
import pytest
from osgeo import gdal
from program import metrics_of
from pyproj import CRS, Transformer
from sample_maps import save, squares

CELLS = squares([1, 2, 3], 60)
SITE = "+proj=aea +lat_0=44.5 +lon_0=-110.5 +lat_1=44.46 +lat_2=44.54 +datum=NAD83 +units=m"


def hectares(result):
    return metrics_of(result)[None, "ta"]


def figures(result):
    """All that does not depend on where the map lies."""
    return result["digest"], metrics_of(result), result.get("warnings")


def bare(name="map.tif", side=1, at=(0, 60)):
    return save(name, CELLS, 0, (side, side), None, at)


def in_a_folder():
    Path("tiles").mkdir()
    save("tiles/west.tif", CELLS[:, :32], 0, (1, 1), None, (0, 60))
    save("tiles/east.tif", CELLS[:, 32:], 0, (1, 1), None, (32, 60))
    return "tiles"


def converted(name, driver):
    gdal.Translate(name, bare(), format=driver)
    return name


FORMS = {
    "GeoTIFF": bare,
    "folder": in_a_folder,
    "VRT": lambda: converted("map.vrt", "VRT"),
    "ENVI": lambda: converted("map.bin", "ENVI"),
    "text": lambda: converted("map.asc", "AAIGrid"),
}


@pytest.mark.parametrize("form", FORMS)
def test_k118_what_could_be_degrees_has_hectares_only_once_its_unit_is_declared(cli, form):
    path = FORMS[form]()
    unknown = cli.census(path)
    assert hectares(unknown) is None
    assert all(option in unknown["warnings"][0] for option in ("--crs", "--cell-size", "--map-units"))

    in_degrees = cli.census(save("degrees.tif", CELLS, 0, (1, 1), 4326, (0, 60)))
    in_metres = cli.census(save("metres.tif", CELLS, 0))
    for verb in "run", "verify":
        assert cli.census(path, "--crs", "EPSG:4326", verb=verb) == in_degrees
        assert figures(cli.census(path, "--cell-size", "30m", verb=verb)) == figures(in_metres)
        assert hectares(cli.census(path, "--map-units", verb=verb)) == pytest.approx(0.36)


@pytest.mark.parametrize("at", [(-45, 150), (-20, -100), (20, 300)])
def test_so_it_is_if_the_latitudes_may_be_its_x(cli, at):
    path = bare(side=0.5, at=at)
    assert hectares(cli.census(path)) is None
    assert hectares(cli.census(path, "--map-units")) == pytest.approx(0.09)
    assert hectares(cli.census(bare("beyond.tif", 0.5, (100, at[1])))) == pytest.approx(0.09)


@pytest.mark.parametrize("crs", ["4326", "epsg:4326", "+proj=longlat +datum=WGS84", CRS(4326).to_wkt()], ids=["number", "code", "proj", "wkt"])
def test_a_crs_may_be_spelled_in_several_ways(cli, crs):
    assert hectares(cli.census(bare(), "--crs", crs)) == hectares(cli.census("map.tif", "--crs", "EPSG:4326"))


@pytest.mark.parametrize("size", ["500", "500m", "0.5km", "500 M"])
def test_a_cell_size_may_be_spelled_in_several_ways(cli, size):
    assert hectares(cli.census(bare(), "--cell-size", size)) == 90_000


def test_lengths_follow_a_declared_cell_size(cli):
    def census(path, x, y, *more):
        Path("sites.csv").write_text(f"name,x,y\na,{x},{y}\n")
        job = "--points", "sites.csv", "--radii", "400m", "--edge-depth", "70m", "--metrics", "ta,te,tca"
        return figures(cli.census(path, *job, *more)["regions"][0])

    expected = census(save("right.tif", CELLS, 0), 4e6 + 900, 3e6 - 900)
    assert census(bare(at=(1000, 1000)), 1030, 970, "--cell-size", "30m") == expected


def test_a_picture_without_coordinates_takes_a_cell_size(cli):
    converted("map.png", "PNG")
    Path("map.png.aux.xml").unlink()
    assert "--cell-size" in cli.census("map.png")["warnings"][0]
    assert figures(cli.census("map.png", "--cell-size", "30m")) == figures(cli.census(save("right.tif", CELLS, 0)))


def test_an_import_keeps_what_was_declared(cli):
    cli("import", bare(), "--to", "sized", "--cell-size", "30m")
    cli("import", "map.tif", "--to", "placed", "--crs", 4326)
    cli("import", "map.tif", "--to", "unknown")
    assert hectares(cli.census("sized")) == pytest.approx(324)
    assert hectares(cli.census("placed")) == hectares(cli.census("map.tif", "--crs", 4326))
    assert hectares(cli.census("unknown")) is None
    assert hectares(cli.census("unknown", "--map-units")) == pytest.approx(0.36)
    assert "settled" in cli.refusal("run", "unknown", "--cell-size", "30m")


def test_a_declaration_that_the_file_shares_changes_nothing(cli):
    assert cli.census(save("map.tif", CELLS, 0), "--crs", 3035, "--cell-size", 30) == cli.census("map.tif")


@pytest.mark.parametrize(("words", "reason"), [
    (["--crs", 32632], "CRS of its own"), (["--cell-size", "100m"], "30 m wide"),
    (["--crs", "EPSG:99999"], "--crs is no"), (["--crs", "map.prj"], "--crs is no"), (["--crs", ""], "--crs must be"),
    (["--crs", "+proj=laea +nadgrids=shift.gsb"], "names no file"),
    *((["--cell-size", size], "--cell-size must be") for size in ("0", "-30", "nan", "30ft", "30,20", "")),
])  # fmt: skip
def test_a_declaration_that_is_malformed_or_contradicts_the_file_is_refused(cli, words, reason):
    assert reason in cli.refusal("run", save("map.tif", CELLS, 0), *words)


def test_degrees_take_no_cell_size(cli):
    assert "in degrees" in cli.refusal("run", bare(), "--crs", 4326, "--cell-size", "30m")


def test_python_declares_the_unit_of_a_file(cli, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(cli.path))
    assert patchcensus.run(bare(), crs=4326).landscape["ta"].item() == hectares(cli.census("map.tif", "--crs", 4326))
    assert patchcensus.run("map.tif", cell_size=30).landscape["ta"].item() == pytest.approx(324)


@pytest.mark.parametrize(("crs", "side"), [(SITE, 30), ("+proj=aeqd +lat_0=47.3 +lon_0=8.5 +datum=WGS84", 2), ("EPSG:6933", 10)])
def test_u210_a_map_round_the_origin_of_its_projection_is_in_the_unit_of_that(cli, crs, side):
    """LANDFIRE's service centres its projection on the area that was asked for."""
    Path("tiles").mkdir()
    gdal.Translate("tiles/map.tif", bare("bare.tif", side, (-30.5 * side, 30.5 * side)), outputSRS=crs)
    for path in "tiles/map.tif", "tiles":
        assert hectares(cli.census(path)) == pytest.approx(CELLS.size * side**2 / 1e4)


def edge_on_the_ground(cells, crs, corner, side):
    to_degrees = Transformer.from_crs(crs, crs.geodetic_crs, always_xy=True)

    def length(rows, cols, down, across):
        ends = [to_degrees.transform(corner[0] + side * x, corner[1] - side * y) for y, x in ((rows + down, cols + across), (rows + 1, cols + 1))]
        return crs.get_geod().inv(*ends[0], *ends[1])[2].sum()

    return length(*np.nonzero(cells[:, 1:] != cells[:, :-1]), 0, 1) + length(*np.nonzero(cells[1:] != cells[:-1]), 1, 0)


def test_u202_a_small_distortion_gets_no_advice_that_would_make_the_edge_less_true(cli):
    """In western Canada's Lambert projection, a warp turns the grid by 20 degrees and makes stairs of all edges."""
    corner = -1_500_000, 730_000
    result = cli.census(save("map.tif", CELLS, 0, epsg=3978, at=corner))
    assert metrics_of(result)[None, "te"] == pytest.approx(edge_on_the_ground(CELLS, CRS(3978), corner, 30), rel=0.02)
    (warning,) = result["warnings"]
    assert "distorts" in warning
    assert "gdalwarp" not in warning


def test_u214_a_change_between_two_grids_says_how_they_differ(cli):
    first = save("a.tif", CELLS, 0, epsg=32723, at=(5e5, 8e6))
    assert "SIRGAS" in cli.refusal("change", first, save("b.tif", CELLS, 0, epsg=31983, at=(5e5, 8e6)))
    assert "60 by 59 cells" in cli.refusal("change", first, save("c.tif", CELLS[1:], 0, epsg=32723, at=(5e5, 8e6)))


@pytest.mark.parametrize(("rows", "cols"), [(slice(0, 59), slice(0, 58)), (slice(7, 60), slice(3, 55))])
def test_u213_two_clips_of_one_grid_are_compared_in_a_box_that_both_cover(cli, rows, cols):
    def change(*maps):
        return cli.census(*maps, "--bbox", "4000300,2998500,4001500,2999700", verb="change")

    def clip(name, cells):
        return save(name, cells[rows, cols], 0, at=(4e6 + 30 * cols.start, 3e6 - 30 * rows.start))

    later = squares([1, 2, 3], 60, seed=2)
    expected = change(save("before.tif", CELLS, 0), save("after.tif", later, 0))
    moved = {(each["from"], each["to"]): each["cells"] for each in expected["transitions"]}
    assert moved[1, 2] == ((CELLS == 1) & (later == 2))[10:50, 10:50].sum()

    assert change("before.tif", clip("smaller.tif", later)) == expected
    assert change(clip("first.tif", CELLS), "after.tif")["transitions"] == expected["transitions"]
    assert "same grid" in cli.refusal("change", "before.tif", "smaller.tif", "--bbox", "4000000,2998200,4001800,3000000")
    shifted = save("shifted.tif", later, 0, at=(4e6 + 10, 3e6))
    assert "same grid" in cli.refusal("change", "before.tif", shifted, "--bbox", "4000300,2998500,4001500,2999700")


def test_v802_two_dates_in_two_declared_units_are_refused(cli):
    path = save("bare.tif", squares([1, 2, 3]), epsg=None, cell=(1, 1), at=(0, 50))
    for folder, size in ("fine", 10), ("coarse", 30), ("same", "0.03km"):
        cli("import", path, "--to", folder, "--cell-size", size)
    assert "cells of 10 m and the other of 30 m" in cli.refusal("change", "fine", "coarse")
    cli("change", "coarse", "same")
