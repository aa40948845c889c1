"""Tiles in several CRSs come onto one grid, as in GDAL's exact warp."""

import os
import shlex

import numpy as np
import patchcensus
import pytest
from import_places import only, place, reading_cluster  # noqa: F401
from osgeo import gdal
from pyproj import Transformer
from sample_maps import save, squares


def tile(name, epsg, lon, lat, size=300, cell=10, seed=1):
    """Its middle is at that place. Single cells differ, so that any shift shows."""
    x, y = Transformer.from_crs(4326, epsg, always_xy=True).transform(lon, lat)
    corner = round(x / cell - size / 2) * cell, round(y / cell + size / 2) * cell
    cells = np.random.default_rng(seed).choice(np.array([0, 1, 2, 5, 7, 11], "u1"), (size, size))
    os.makedirs("tiles", exist_ok=True)
    return save(f"tiles/{name}.tif", cells, nodata=0, cell=(cell, cell), epsg=epsg, at=corner)


def warped(tiles, **grid):
    gdal.Warp("plain.tif", tiles, errorThreshold=0, resampleAlg="near", dstNodata=0, **grid)
    return "plain.tif"


def figures(result):
    return [(each["class"], each["patches"], each["cells"], each["faces"], each["largest"]) for each in result["classes"]]


def assert_as_gdal(place, tiles, crs, size, *options, source="tiles/"):
    name = f"new{len(options)}"
    place.add(source, name, "--to-crs", crs, "--to-cell-size", size, *options)
    result = place.census(name)
    assert figures(result) == figures(place.cli.census(warped(tiles, dstSRS=crs, xRes=size, yRes=size, targetAlignedPixels=True)))
    assert any("resampled" in each for each in result["warnings"])


@pytest.mark.parametrize(("crs", "size"), [("EPSG:4326", 0.0001), ("EPSG:3035", 25), ("EPSG:32632", 20)])
def test_two_zones_that_overlap_become_one_map(place, crs, size):
    tiles = [tile("32U", 32632, 11.99, 52), tile("33U", 32633, 12.01, 52, seed=2)]
    assert_as_gdal(place, tiles, crs, size)
    assert_as_gdal(place, tiles[::-1], crs, size, "--on-top=first")


@only("folder")
@pytest.mark.parametrize("cell", [10, 300, 3000], ids=["interpolated", "mixed", "every cell exact"])
@pytest.mark.parametrize("seed", range(3))
def test_interpolation_never_picks_another_cell(place, cell, seed):
    random = np.random.default_rng(seed)
    tiles = [tile("a", 32633, 15 + random.uniform(-3, 3), random.uniform(10, 70), cell=cell, seed=seed)]
    assert_as_gdal(place, tiles, "EPSG:4326", cell / 111_000 * random.uniform(0.7, 2), source=tiles[0])


@only("folder", "workers")
def test_a_map_of_several_packs_and_a_much_coarser_grid(place):
    os.mkdir("tiles")
    save("tiles/a.tif", np.tile(squares([1, 2, 5], 520), (10, 10)), nodata=0, cell=(10, 10), epsg=32633, at=(3e5, 5.8e6))
    for size in 0.00015, 0.01:
        place.add("tiles/", f"at{size}", "--to-crs", "EPSG:4326", "--to-cell-size", size)
        plain = warped(["tiles/a.tif"], dstSRS="EPSG:4326", xRes=size, yRes=size, targetAlignedPixels=True) if size > 0.001 else None
        hectares = place.census(f"at{size}")["landscape"]["metrics"]["ta"]
        assert hectares == pytest.approx(270_400, rel=0.02 if plain else 0.001)
        assert not plain or figures(place.census(f"at{size}")) == figures(place.cli.census(plain))


@pytest.mark.parametrize("size", [0.01, 0.0107])
def test_no_patch_is_split_or_counted_twice_at_180_degrees(place, size):
    os.mkdir("tiles")
    for zone, lon in (60, 179.8), (1, -179.8):
        x, y = Transformer.from_crs(4326, 32700 + zone, always_xy=True).transform(lon, -17)
        save(f"tiles/{zone}.tif", np.ones((100, 100), "u1"), nodata=0, cell=(1000, 1000), epsg=32700 + zone, at=(x - 5e4, y + 5e4))
    place.add("tiles/", "fiji", "--to-crs", "EPSG:4326", "--to-cell-size", size, "--fill=none")
    metrics = place.census("fiji")["landscape"]["metrics"]
    assert metrics["np"] == 1 and metrics["ta"] == pytest.approx((100 + 42.6) * 100 * 100, rel=0.02)


@only("folder")
def test_a_tile_round_the_pole(place):
    tiles = [tile("pole", 3413, 0, 90, size=100, cell=5000)]
    place.add("tiles/", "cap", "--to-crs", "EPSG:4326", "--to-cell-size", 0.25)
    plain = warped(tiles, dstSRS="EPSG:4326", xRes=0.25, yRes=0.25, outputBounds=(-180, 80, 180, 90))
    assert figures(place.census("cap")) == figures(place.cli.census(plain))


def test_like_gives_the_grid_of_another_map(place):
    tiles = [tile("32U", 32632, 11.99, 52), tile("33U", 32633, 12.01, 52, seed=2)]
    other = save("other.tif", squares([1, 2], 200), cell=(2e-4, 1e-4), epsg=4326, at=(11.98003, 52.01))
    place.add(other, "other")
    place.add("tiles/", "new", "--like", "other", "--group", "trees=2", "--group", "rest=*")
    plain = warped(tiles, dstSRS="EPSG:4326", width=200, height=200, outputBounds=(11.98003, 51.99, 12.02003, 52.01))
    assert place.digest("new") == place.digest_of_file(plain, "--group", "trees=2", "--group", "rest=*")
    here = patchcensus if place.way == "folder" else patchcensus.Client()
    here.import_map(place.source("tiles/"), "from_python", like=other, **({} if place.way == "folder" else {"overwrite": True}))
    assert place.digest("from_python") == place.digest_of_file(plain)


@only("folder")
def test_the_refusal_gives_a_command_that_works(place):
    tile("32U", 32632, 11.99, 52), tile("33U", 32633, 12.01, 52, seed=2)
    place.cli(*shlex.split(place.refusal("tiles/", "new").split(": patchcensus ")[-1]))
    assert place.census("resampled")["classes"]


@only("folder", "workers")
@pytest.mark.parametrize(("options", "words"), [
    ("--to-crs EPSG:0 --to-cell-size 1", "no known CRS"),
    ("--to-crs EPSG:4326 --to-cell-size 10", "units of the new CRS"),
    ("--to-cell-size 10", "several CRSs"),
])
def test_a_grid_that_makes_no_sense_leaves_no_map(place, options, words):
    tile("32U", 32632, 11.99, 52), tile("33U", 32633, 12.01, 52)
    assert words in place.refusal("tiles/", "bad", *options.split()) and "bad" not in place.names()


@only("folder")
def test_two_years_of_one_tile_are_not_stacked_by_resampling(place):
    tile("2020", 32632, 9, 52), tile("2021", 32632, 9, 52, seed=2)
    assert "--on-top" in place.refusal("tiles/", "new", "--to-crs", "EPSG:4326", "--to-cell-size", 0.0001)
