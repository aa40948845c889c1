"""Fill that the rule of standing and lie overlooks, and limits or thresholds in real units."""

import re
import shlex
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from osgeo import gdal

from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401
from ..small_maps import cells_by_class, census_or_none, counts_of, run_program, start_import, write_map

ROWS, COLS = np.mgrid[:300, :300]
OUTSIDE = np.hypot(ROWS - 149.5, COLS - 149.5) > 150
CLOUDS = (np.hypot(ROWS - 100, COLS - 110) < 45) | (np.hypot(ROWS - 200, COLS - 190) < 40)


def control(*values):
    return pytest.param(*values, marks=pytest.mark.control)


def land(codes, shape=(300, 300)):
    blocks = np.random.default_rng(1).choice(codes, (shape[0] // 5, shape[1] // 5))
    return blocks.repeat(5, 0).repeat(5, 1).astype("int32")


def amounts(low, high, kind):
    return np.random.default_rng(1).uniform(low, high, ROWS.shape).astype(kind)


def assert_is_asked_about(cells, *words):
    done = run_program("run", write_map("map.tif", cells), *words)
    assert done.returncode == 2 and "--fill" in done.stderr, done.stdout


def write_netcdf(cells, **attributes):
    with netCDF4.Dataset("map.nc", "w") as file:
        for axis, units, step in ("lat", "degrees_north", -0.01), ("lon", "degrees_east", 0.01):
            file.createDimension(axis, 300)
            file.createVariable(axis, "f8", (axis,))[:] = 10 + step * np.arange(300)
            file[axis].units = units
        file.createVariable("amount", cells.dtype, ("lat", "lon"))[:] = cells
        file["amount"].setncatts(attributes)
    return "map.nc"


@pytest.mark.parametrize("offset, limits", [
    control(1, {}), control(0, {"valid_max": np.int16(10_000)}), (1, {"valid_min": np.float32(0)}),
    (0, {"valid_max": np.float32(1)}), (0, {"valid_range": np.float32([-1, 1])})])
def test_i201_a_whole_limit_in_real_units_hides_no_valid_cell(offset, limits):
    cells = amounts(-9000, 9000, "int16")
    name = write_netcdf(cells, scale_factor=np.float32(1e-4), add_offset=np.float32(offset), **limits)
    result = census_or_none(name, "--reclass=5000..=1,*=0", "--fill=none")
    assert result is None or cells_by_class(result) == counts_of((cells >= 5000).astype(int))


@pytest.mark.parametrize("low, high, fill", [
    control(-9000, 0, -9999), (-10_900, 0, -9999), control(1, 60_000, 65_535), (1, 90_000, 65_535)])
def test_i202_a_usual_fill_is_asked_about_though_it_is_not_the_outermost_value(low, high, fill):
    cells = amounts(low, high, "int32")
    cells[CLOUDS] = fill
    assert_is_asked_about(cells, f"--reclass={(low + high) // 2}..=1,*=0")


@pytest.mark.parametrize("codes, fill", [
    control([0, 1], -32_768), ([0, 255], -32_768), ([0, 255], 65_535), ([0, 128, 255], -999), ([1, 99], 9999)])
def test_i203_clouds_are_asked_about_beside_classes_that_are_round_limits(codes, fill):
    assert census_or_none(write_map("sound.tif", land(codes)))
    assert_is_asked_about(np.where(CLOUDS, fill, land(codes)))


@pytest.mark.parametrize("padding, clouds, words", [
    control(250, 250, []), (250, 251, []), control(15, 200, ["--fill=200"]), (15, 200, ["--reclass=200=nodata"])])
def test_i204_one_fill_does_not_hide_another(padding, clouds, words):
    assert_is_asked_about(np.where(OUTSIDE, padding, np.where(CLOUDS, clouds, land([1, 2, 3]))), *words)


@pytest.mark.parametrize("codes, fill", [
    control([1, 2, 3], 250), ([12, 24], 250), ([1, 50, 100], 250), ([10, 20, 30], 200)])
def test_i205_far_padding_is_asked_about_beside_few_classes(codes, fill):
    assert_is_asked_about(np.where(np.hypot(ROWS - 149.5, COLS - 149.5) > 135, fill, land(codes)))


@pytest.mark.parametrize("flags", [control("254=nodata"), "251..255=nodata"])
def test_i206_an_import_that_leaves_out_a_range_keeps_its_scale(cli, flags):
    cells = np.where(CLOUDS, 254, amounts(1, 251, "uint8")).astype("uint8")
    gdal.Translate("ndvi.tif", write_map("plain.tif", cells), options="-a_scale 0.004")
    cli("import", "ndvi.tif", "--reclass", flags, "--to", "imported")
    result = census_or_none("imported", "--reclass=0.5..=1,*=0")
    assert result is None or cells_by_class(result) == counts_of((cells[~CLOUDS] >= 125).astype(int))


@pytest.mark.parametrize("fill", [control(-999), -999.9, -3000, -9.99e8, 1e15])
def test_i207_scattered_fill_far_from_all_amounts_is_asked_about(fill):
    cells = amounts(0, 1, "float32")
    cells[np.random.default_rng(2).random(cells.shape) < 0.1] = fill
    assert_is_asked_about(cells, "--reclass=0.5..=1,*=0")


@pytest.mark.parametrize("kept", [control(1), 0])
def test_i208_a_corrected_tile_may_erase_all_its_cells(cli, kept):
    cells = land([1, 2, 3]).astype("uint8")
    cli("import", write_map("old.tif", cells, nodata=255), "--to", "old")
    cells[kept:50, :50] = 255
    cli("import", "--from", "old", write_map("tile.tif", cells[:50, :50].copy(), nodata=255), "--to", "new", "--tile-nodata=erase")
    assert cells_by_class(cli.census("new")) == counts_of(cells[cells != 255])


@pytest.mark.parametrize("limit", [control(np.uint8(254)), np.int8(-2)])
def test_i209_a_signed_limit_of_unsigned_bytes_hides_no_class(cli, limit):
    cells = land([10, 20, 130, 200]).astype("uint8")
    assert cells_by_class(cli.census(write_netcdf(cells, valid_max=limit))) == counts_of(cells)


@pytest.mark.parametrize("source", [control("ndvi.tif"), "imported"])
def test_i210_an_import_of_an_imported_map_heeds_its_scale(cli, source):
    cells = amounts(1, 251, "uint8")
    gdal.Translate("ndvi.tif", write_map("plain.tif", cells), options="-a_scale 0.004")
    cli("import", "ndvi.tif", "--to", "imported")
    done = cli.attempt("import", source, "--reclass=0.5..=1,*=0", "--to", "green")
    assert done.returncode == 2 or cells_by_class(cli.census("green")) == counts_of((cells >= 125).astype(int))


@pytest.mark.parametrize("limits", [control({}), {"valid_range": np.float32([-0.99, 1])}])
def test_i211_the_advised_copy_of_the_real_values_has_all_cells(cli, limits):
    cells = amounts(-9000, 9000, "int16") | 1
    name = write_netcdf(cells, scale_factor=np.float32(1e-4), **limits)
    advice = re.search(r"gdal_translate .*? real\.tif", cli.refusal("run", name, "--reclass=0.5..=1,*=0"))
    subprocess.run(shlex.split(advice[0]), check=True)
    assert cells_by_class(cli.census("real.tif", "--reclass=0.5..=1,*=0")) == counts_of((cells > 5000).astype(int))


@pytest.mark.parametrize("step", [control("* 1"), ""])
def test_i212_r_counts_the_real_values_of_a_scaled_file(in_r, step):
    cells = amounts(1, 9000, "int16") | 1
    gdal.Translate("ndvi.tif", write_map("plain.tif", cells), options="-a_scale 0.0001")
    shares = in_r(f'answer <- census(terra::rast("ndvi.tif") {step}, reclass = "0.5..=1,*=0", metrics = "pland")$value')
    assert shares == pytest.approx([100 * np.mean(cells < 5000), 100 * np.mean(cells > 5000)])


@pytest.mark.parametrize("water", [COLS >= 200, np.hypot(ROWS - 150, COLS - 150) > 105], ids=["coast", "island"])
@pytest.mark.parametrize("codes, sea", [([10, 30, 40], 80), ([2, 3, 8, 12], 44)])
def test_i213_a_sea_is_not_asked_about(cli, codes, sea, water):
    cells = np.where(water, sea, land(codes))
    assert cells_by_class(cli.census(write_map("map.tif", cells))) == counts_of(cells)


@pytest.mark.parametrize("in_the_east", [control(1), 255])
def test_i214_workers_import_a_map_that_run_takes(cli, shared_cluster, in_the_east):
    cells = land([1, 2, 3], (600, 9000)).astype("uint8")
    cells[100:500, 100:500] = land([50, 100, 150, 200, 250, 255], (400, 400))
    cells[100:140, 8500:8540] = in_the_east
    write_map("map.tif", cells, options=["TILED=YES", "COMPRESS=DEFLATE"])
    assert cells_by_class(cli.census("map.tif")) == counts_of(cells)
    has_ended = start_import(shared_cluster, f"east{in_the_east}", Path("map.tif").read_bytes())
    assert any(has_ended() for _ in range(60))
    assert shared_cluster.request("GET", f"/v1/maps/east{in_the_east}").ok


@pytest.mark.parametrize("fill", [0, 77, 255])
def test_workers_ask_about_fill_that_only_one_leaf_meets(shared_cluster, fill):
    cells = land([1, 2, 3], (600, 9000)).astype("uint8")
    cells[:150, 6500:7500] = fill
    write_map("map.tif", cells, options=["TILED=YES", "COMPRESS=DEFLATE"])
    has_ended = start_import(shared_cluster, f"bay{fill}", Path("map.tif").read_bytes())
    assert any(has_ended() for _ in range(300))
    assert shared_cluster.request("GET", f"/v1/maps/bay{fill}").status_code == 404
    assert f"--fill {fill} " in shared_cluster.request("GET", "/v1/jobs").text
