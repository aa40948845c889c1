"""Bad input gets one sentence, exit status 2 and no partial output: see Program.refusal."""

import os
import resource
import subprocess
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal
from sample_maps import land, save


def damaged(change):
    path = Path(save("map.tif", np.tile(land(200, 200), (6, 6))))
    path.write_bytes(change(path.read_bytes()))
    return path


def mosaic_with_a_lost_piece():
    pieces = [save(f"{i}.tif", land(50, 50), at=(4e6 + 1500 * i, 3e6)) for i in range(2)]
    gdal.BuildVRT("map.vrt", pieces).FlushCache()
    Path("1.tif").unlink()
    return "map.vrt"


def classes_spread_thin():
    """No chunk holds too many, but the map does."""
    return save("map.tif", np.arange(3000, dtype=np.uint16)[None] // 10)


def all_256_bytes():
    return save("map.tif", np.arange(256, dtype=np.uint8).reshape(16, 16))


BAD_FILES = {
    "missing": (lambda: "nowhere.tif", "nowhere.tif does not exist"),
    "empty": (lambda: damaged(lambda whole: b""), "map.tif"),
    "a folder": (lambda: ".", "folder"),
    "no raster": (lambda: damaged(lambda whole: b"<html>404</html>"), "map.tif"),
    "truncated": (lambda: damaged(lambda whole: whole[:-5000]), "truncated"),
    "corrupt": (lambda: damaged(lambda whole: whole[:-99] + b"?" * 9 + whole[-90:]), "corrupt"),
    "lost piece": (mosaic_with_a_lost_piece, "1.tif"),
    "fractions": (lambda: save("map.tif", np.full((9, 9), 0.5, np.float32)), "value 0.5"),
    "bands": (lambda: save("map.tif", np.ones((3, 9, 9), np.uint8)), "--band"),
    "300 classes": (lambda: save("map.tif", np.arange(300, dtype=np.int16)[None]), "255"),
    "300 classes, far apart": (classes_spread_thin, "255"),
    "256 classes": (all_256_bytes, "255"),
}


@pytest.mark.parametrize("kind", BAD_FILES)
def test_a_bad_file(cli, kind):
    make, words = BAD_FILES[kind]
    path = make()
    assert words in cli.refusal("run", path, "--patches", "patches.csv")
    assert words in cli.refusal("run", path, "--patches", "patches.shp", "--threads", 1)
    assert words in cli.refusal("verify", path)
    assert words in cli.refusal("import", path, "--to", "imported")


BAD_OPTIONS = {
    "--window": ["40,0,11,10", "-1,0,5,5", "0,0,0,5", "1,2,3", "a,b,c,d", f"{2**63 - 1},0,5,5", ""],
    "--reclass": ["10", "10=", "=1", "a=1", "1=2,1=3", "1=70000", "1.5=2", "1=2=3", "1=2,,3=4"],
    "--metrics": ["np,nope", ","],
    "--connectivity": ["6", "four"],
    "--tile": ["0", "-1", "1.5"],
    "--threads": ["0"],
    "--band": ["0", "2"],
    "--nodata": ["x", "0.5"],
    "--format": ["xml"],
    "--contrast": ["1:2", "1:2=1.5", "1=0.5", "1:2=nan"],
    "--min-area": ["-1", "nan"],
    "--patch-classes": ["forest"],
    "--no-such-option": ["1"],
}


@pytest.mark.parametrize("option", BAD_OPTIONS)
def test_a_bad_option(cli, option):
    path = save("map.tif", land(50, 50))
    for value in BAD_OPTIONS[option]:
        said = cli.refusal("run", path, "--patches", "patches.csv", option, value)
        assert option.strip("-s").split("-")[0] in said.lower(), value


@pytest.mark.parametrize(
    "args", [["100"], ["0x5"], ["5x5x5"], ["3000000000x1"], ["5x5", "--preset", "moon"]]
)
def test_a_bad_synthetic_map(cli, args):
    cli.refusal("synth", "map.tif", "--size", *args)


WRITERS = {
    "out.csv": ("run", "map.tif", "--patches"),
    "out.gpkg": ("run", "map.tif", "--patches"),
    "out.geojson": ("run", "map.tif", "--patches"),
    "out.tif": ("synth", "--size", "2000x2000", "--preset", "dense"),
    "out": ("import", "map.tif", "--to"),
}


@pytest.mark.parametrize("name", WRITERS)
def test_an_output_that_cannot_be_written(cli, name):
    def fill_the_disk():
        resource.setrlimit(resource.RLIMIT_FSIZE, (20_000, 20_000))

    save("map.tif", land(600, 600))
    assert name in cli.refusal(*WRITERS[name], f"map.tif/{name}")
    assert name in cli.refusal(*WRITERS[name], name, preexec_fn=fill_the_disk)


@pytest.mark.parametrize("name", WRITERS)
def test_nothing_is_overwritten_unasked(cli, name):
    save("map.tif", land(50, 50))
    cli(*WRITERS[name], name)
    assert name in cli.refusal(*WRITERS[name], name)
    if name != "out":
        cli(*WRITERS[name], name, "--overwrite")


def test_an_unknown_format_for_points(cli):
    assert ".gpkg" in cli.refusal("run", save("map.tif", land(9, 9)), "--patches", "out.what")


def test_a_result_that_cannot_be_printed(cli):
    command = cli.command("run", save("map.tif", land(9, 9)))
    with open("/dev/full", "w") as full:
        outcome = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True)
    assert (outcome.returncode, outcome.stderr.count("\n")) == (2, 1)


def test_a_format_that_this_gdal_lacks_is_named(cli):
    """The wheel's GDAL has fewer drivers than Debian's."""
    Path("wards.fgb").write_bytes(b"fgb\x03fgb\x00")
    lacking = os.environ | {"GDAL_SKIP": "FlatGeobuf"}
    raster = save("map.tif", land(9, 9))
    assert "no driver for .fgb" in cli.refusal("run", raster, "--regions", "wards.fgb", env=lacking)
    assert "no driver for .fgb" in cli.refusal("run", raster, "--patches", "all.fgb", env=lacking)
