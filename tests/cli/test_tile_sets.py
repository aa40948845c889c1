"""A folder of GeoTIFF tiles as one map, on this machine."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal, osr
from sample_maps import TILED, land, save

CELLS = land(300, 400)
SIDE = 100


def tile(row, col, name=None, cells=None, nodata=255, shift=0, **options):
    """Writes the tile of CELLS whose first cell is given."""
    path = Path("tiles", name or f"r{row}c{col}.tif")
    path.parent.mkdir(parents=True, exist_ok=True)
    cells = CELLS[row : row + SIDE, col : col + SIDE] if cells is None else cells
    return save(str(path), cells, nodata, at=(4e6 + 30 * (col + shift), 3e6 - 30 * row), **options)


@pytest.fixture
def tiles(cli):
    for row in range(0, 300, SIDE):
        for col in range(0, 400, SIDE):
            tile(row, col)


@pytest.mark.parametrize(
    "name, digest, side, options",
    [
        ("worldcover_ecuador_10m", "1c125e0db36a75e4", 1000, []),
        ("worldcover2021_saotome_10m", "ecdea7147573348d", 1777, TILED),
        ("nlcd_rhodeisland_30m", "9f071d1d63b39e2d", 300, ["COMPRESS=LZW"]),
    ],
)
def test_real_maps_cut_by_gdal_retile_keep_their_digests(cli, real_data, name, digest, side, options):
    whole = real_data / f"{name}.tif"
    os.mkdir("tiles")
    creation = [word for option in options for word in ("-co", option)]
    subprocess.run(["/usr/bin/python3", "/usr/bin/gdal_retile.py", "-q", "-ps", str(side), str(side),
                    *creation, "-targetDir", "tiles", whole], check=True)
    result = cli.census("tiles")
    assert result["digest"] == digest
    assert result["landscape"]["metrics"] == pytest.approx(cli.census(whole)["landscape"]["metrics"])
    cli("import", "tiles/", "--to", "imported")
    assert cli.census("imported") == result


@pytest.mark.parametrize("dtype, nodata", [(np.uint8, None), (np.uint8, 255), (np.float32, np.nan)])
def test_gaps_are_no_data_and_tiles_may_differ_in_size_and_storage(cli, dtype, nodata):
    expected = np.full(CELLS.shape, -1, np.int16)
    for name, row, col, rows, cols, options in [
        ("a.TIF", 0, 130, 90, 270, TILED),
        ("deep/er/b.tiff", 90, 0, 210, 131, ()),
        ("c c.tif", 90, 131, 1, 200, ("COMPRESS=LZW",)),
        ("d.tif", 200, 250, 99, 99, TILED),
    ]:
        part = np.s_[row : row + rows, col : col + cols]
        tile(row, col, name, CELLS[part].astype(dtype), nodata, options=options)
        expected[part] = CELLS[part]
    expected[expected == nodata] = -1
    whole = cli.census(save("whole.tif", expected, -1))
    assert cli.census("tiles") == cli.census("tiles", "--tile", 37) == whole
    assert cli.census("tiles", verb="verify") == whole


def test_wide_tiles_in_strips_are_imported_exactly(cli):
    cells = np.tile(CELLS[:60], (1, 13))
    for row, col in (0, 0), (0, 5200), (60, 5200), (4090, 20_000):
        tile(row, col, cells=cells, options=())
    gdal.BuildVRT("all.vrt", list(map(str, Path("tiles").glob("*.tif")))).FlushCache()
    cli("import", "tiles", "--to", "imported")
    assert cli.census("imported") == cli.census("tiles") == cli.census("all.vrt")


@pytest.mark.parametrize("ending", [".gz", ".ZIP", ".part", ".crdownload"])
def test_a_tile_that_is_still_packed_or_on_its_way_is_no_gap(cli, tiles, ending):
    Path("tiles/r0c100.tif").rename(f"tiles/r0c100.tif{ending}")
    assert f"r0c100.tif{ending} is a tile" in cli.refusal("run", "tiles")


def test_other_files_are_named_as_skipped(cli, tiles):
    for name in "README.md", "manifest", "r0c0.tif.md5", "r0c0.tif.gz", "._r0c0.tif", ".trash/r0c0.tif", "x/notes.txt":
        Path("tiles", name).parent.mkdir(exist_ok=True)
        Path("tiles", name).write_text("not a raster")
    Path("tiles/r0c100.tif").rename("tiles/r0c100.gtiff")
    gdal.Open("tiles/r0c0.tif").BuildOverviews("NEAREST", [2])
    assert Path("tiles/r0c0.tif.ovr").exists()
    result = cli.census("tiles")
    assert "skipped: README.md, manifest, r0c0.tif.gz, r0c0.tif.md5, x/notes.txt." in result["warnings"].pop()
    assert result == cli.census(save("whole.tif", CELLS, 255))


@pytest.mark.parametrize("kind", ["zip", "tar"])
def test_the_tiles_in_an_archive_are_found_at_any_depth(cli, tiles, kind):
    os.renames("tiles/r200c0.tif", "tiles/south/r200c0.tif")
    subprocess.run([sys.executable, "-m", f"{kind}file", "-c", f"../t.{kind}", *os.listdir("tiles")], cwd="tiles", check=True)
    assert cli.census(f"/vsi{kind}/t.{kind}/") == cli.census(save("whole.tif", CELLS, 255))


def test_a_rounded_cell_size_fits_tiles_round_the_earth(cli):
    os.mkdir("tiles")
    for lon in -180, 0, 177:
        save(f"tiles/{lon}.tif", CELLS[:10, :10], epsg=4326, cell=(0.000083333333,) * 2, at=(lon, 1))
    assert sum(level["cells"] for level in cli.census("tiles")["classes"]) == 300


def test_one_crs_may_be_written_in_different_words(cli, tiles):
    crs = osr.SpatialReference()
    crs.ImportFromEPSG(3035)
    crs.SetAttrValue("PROJCS", "Europe")
    gdal.Open("tiles/r0c100.tif", gdal.GA_Update).SetSpatialRef(crs)
    assert cli.census("tiles") == cli.census(save("whole.tif", CELLS, 255))


@pytest.mark.parametrize("row, col", [(0, 0), (100, 200)])
@pytest.mark.parametrize(
    "flaw, words",
    [
        ({"epsg": 3857}, "has another CRS"),
        ({"epsg": None}, "has another CRS"),
        ({"cell": (30.01, 30)}, "has a cell size of 30.01 x 30 instead of 30 x 30"),
        ({"cell": (30, -30)}, "has a cell size of 30 x -30"),
        ({"cells": np.ones((SIDE, SIDE), np.int16)}, "has the type Int16 instead of Byte"),
        ({"nodata": 0}, "has the no-data value 0 instead of 255"),
        ({"nodata": None}, "has the no-data value none"),
        ({"shift": 0.05}, "is offset by a fraction of a cell (0.050, 0.000)"),
        ({"shift": 1e12}, "lies more than"),
    ],
)
def test_the_tile_that_does_not_fit_is_named(cli, tiles, row, col, flaw, words):
    tile(row, col, **flaw)
    assert f": r{row}c{col}.tif {words}" in cli.refusal("import", "tiles", "--to", "imported")


def test_nodata_overrules_what_the_tiles_declare(cli, tiles):
    tile(0, 0, nodata=0)
    assert cli.census("tiles", "--nodata", 7)["digest"] == cli.census(save("whole.tif", CELLS, 7))["digest"]


def test_tiles_that_overlap_by_one_cell_are_named(cli, tiles):
    row, col = np.argwhere(CELLS[200:, 300:] != 255)[-1] + (200, 300)
    tile(row, col, "extra.tif", np.array([[33]], np.uint8))
    assert "r200c300.tif overlaps extra.tif" in cli.refusal("run", "tiles")


def test_a_damaged_or_missing_tile_is_named(cli, tiles):
    victim = Path("tiles/r100c100.tif")
    whole = victim.read_bytes()
    for content in b"", whole[:100], whole[:-300], whole[:-300] + bytes(300):
        victim.write_bytes(content)
        assert str(victim) in cli.refusal("import", "tiles", "--to", "imported")
    gdal.GetDriverByName("GTiff").Create(str(victim), SIDE, SIDE).FlushCache()
    assert f"{victim} has no geotransform" in cli.refusal("run", "tiles")
    victim.unlink()
    victim.symlink_to("nowhere.tif")
    assert f"{victim} is missing" in cli.refusal("run", "tiles")
    victim.unlink()
    os.mkfifo(victim)
    assert f"{victim} is missing or is not a plain file" in cli.refusal("run", "tiles")


def test_the_planet_is_the_same_from_its_tiles(cli):
    planet = "--preset", "planet", "--size", "2500x1000", "--threads", 4
    cli("synth", "--tiles", "tiles", *planet)
    cli("synth", "--to", "imported", *planet)
    assert len(list(Path("tiles").glob("*.tif"))) == 2651
    assert cli.census("tiles") == cli.census("imported")
    assert "exists" in cli.refusal("synth", "--tiles", "tiles", *planet)
    Path("halves").mkdir()
    for part in 1, 2:
        cli("synth", "--tiles", f"halves/{part}", "--part", f"{part}/2", *planet)
    assert cli.census("halves") == cli.census("tiles")
