"""Metrics in a moving window, against a census of each window and against `verify`."""

import json
from pathlib import Path

import numpy as np
import pytest
from label_oracle import assert_is_cloud_optimised, read_cells
from osgeo import gdal
from program import metrics_of
from sample_maps import land, save
from scipy import ndimage

MORE = ("--contrast", "0:7=0.25", "--max-classes", 9)
NEEDS = {"cwed": MORE[:2], "teci": MORE[:2], "rpr": MORE[2:]}
AMOUNTS = ("ca", "pland", "te", "ed", "cwed", "np", "pd", "lpi", "mesh")
MAPS = {"oblong": {"cell": (30, 20)}, "degrees": {"cell": (0.5, 1), "epsg": 4326, "at": (0, 80)}}


def focal(cli, source, *words):
    cli("focal", source, "out.tif", "--overwrite", *words)
    return read_cells("out.tif")


def plainly(cli, source, *words):
    cli("verify", source, "--kind", "focal", "--focal", "plain.tif", "--overwrite", *words)
    return read_cells("plain.tif")


def focal_metrics(cli):
    [kind] = (each for each in json.loads(cli("describe"))["analyses"] if each["name"] == "focal")
    return kind["options"][0]["schema"]["enum"]


@pytest.mark.parametrize("place, more", [
    ("oblong", ()), ("degrees", ("--count-boundary", "--convention", "landscapemetrics", "--connectivity", 4))])
def test_each_metric_is_that_of_a_census_of_the_window(cli, place, more):
    cells = land(24, 30)
    save("map.tif", cells, nodata=255, **MAPS[place])
    censuses = {}
    for row, col in np.argwhere(cells != 255)[::71]:
        left, top = max(col - 5, 0), max(row - 5, 0)
        window = f"{left},{top},{min(col + 6, 30) - left},{min(row + 6, 24) - top}"
        census = cli.census("map.tif", "--window", window, "--metrics", "all", *MORE, *more)
        censuses[row, col] = metrics_of(census)
    for metric in focal_metrics(cli):
        codes = [code for code in (None, 7) if any((code, metric) in each for each in censuses.values())]
        assert codes, metric
        for code in codes:
            of_class = () if code is None else ("--class", code)
            found = focal(cli, "map.tif", "--metric", metric, *of_class, "--side", 11, *NEEDS.get(metric, ()), *more)
            assert np.isnan(found[cells == 255]).all()
            for cell, census in censuses.items():
                absent = 0 if metric in AMOUNTS else None
                expected = np.array(census.get((code, metric), absent), np.float32)
                assert np.array_equal(found[cell], expected, equal_nan=True), (metric, code, cell)


@pytest.mark.parametrize("window", [("--side", 3), ("--side", 15), ("--radius", 1), ("--radius", 6)])
def test_verify_agrees_across_tiles_and_the_antimeridian(cli, window):
    save("globe.tif", land(12, 1200), nodata=255, cell=(0.3, 1), epsg=4326, at=(-180, 60))
    save("tall.tif", land(1100, 9), nodata=255, options=())
    cli("import", "tall.tif", "--to", "imported")
    for metric in (("shdi",), ("ed", "--count-boundary"), ("contag",), ("clumpy", "--class", 0)):
        words = ("--metric", *metric, *window, "--reclass", "90=20")
        for source in ("globe.tif", "imported"):
            assert np.array_equal(focal(cli, source, *words), plainly(cli, source, *words), equal_nan=True)


@pytest.mark.parametrize("window", [("--side", 3), ("--side", 9, "--stride", 2), ("--radius", 3),
                                    ("--side", 13, "--stride", 5), ("--side", 5, "--stride", 8)])
def test_verify_agrees_on_patches_of_noise(cli, window):
    noise = np.random.default_rng(5).choice(np.uint8([0, 7, 255]), (10, 1200), p=(0.55, 0.4, 0.05))
    save("globe.tif", noise, nodata=255, cell=(0.3, 1), epsg=4326, at=(-180, 60))
    cli("import", save("tall.tif", noise.T.copy(), nodata=255), "--to", "imported")
    for metric in (("cohesion",), ("mesh", "--class", 0, "--connectivity", 4), ("area_md", "--class", 7)):
        for source in ("globe.tif", "imported"):
            words = (source, "--metric", *metric, *window)
            assert np.array_equal(focal(cli, *words), plainly(cli, *words), equal_nan=True), words


@pytest.mark.parametrize("asked", [("ed", "--side", 7), ("shdi", "--radius", 2), ("np", "--side", 7)])
def test_a_stride_takes_some_cells_of_the_full_map_and_keeps_their_centres(cli, asked):
    save("map.tif", land(90, 4300), nodata=255)
    words = ("--metric", *asked, "--window", "3,7,4290,80")
    full = focal(cli, "map.tif", *words)
    corner = gdal.Open("out.tif").GetGeoTransform()
    for stride in (2, 5, 150):
        first = stride // 2
        found = focal(cli, "map.tif", *words, "--stride", stride)
        assert np.array_equal(found, full[first::stride, first::stride], equal_nan=True)
        assert gdal.ApplyGeoTransform(gdal.Open("out.tif").GetGeoTransform(), 1.5, 0.5) == (
            gdal.ApplyGeoTransform(corner, first + stride + 0.5, first + 0.5))
        assert_is_cloud_optimised("out.tif")


@pytest.mark.parametrize("more", [(), ("--stride", 9)])
def test_a_class_that_the_map_lacks_is_named(cli, more):
    cells = np.zeros((30, 30), np.uint8)
    cells[0, 0] = 7
    words = (save("map.tif", cells, nodata=255), "out.tif", "--overwrite", "--metric", "ca", "--side", 3, *more)
    assert cli.census(*words, "--class", 7, verb="focal")["warnings"] == []
    [warning] = cli.census(*words, "--class", 8, verb="focal")["warnings"]
    assert "absent from the map: 8;" in warning


def test_a_job_of_too_much_work_is_told_to_take_a_stride(cli):
    gdal.GetDriverByName("VRT").Create("vast.vrt", 100_000, 100_000).FlushCache()
    assert "--stride" in cli.refusal("focal", "vast.vrt", "out.tif", "--metric", "np", "--radius", 250)


def test_a_circle_holds_the_cells_within_its_radius_and_sees_past_the_jobs_window(cli):
    cells = land(60, 1100)
    save("map.tif", cells, nodata=255)
    disc = (np.hypot(*np.mgrid[-5:6, -5:6]) <= 5).astype(float)
    part, whole = (ndimage.correlate(marks.astype(float), disc, mode="constant")
                   for marks in (cells == 7, cells != 255))
    expected = np.where(cells == 255, np.nan, 100 * part / np.maximum(whole, 1))
    found = focal(cli, "map.tif", "--metric", "pland", "--class", 7, "--radius", "150m",
                  "--window", "3,7,1090,40")
    np.testing.assert_allclose(found, expected[7:47, 3:1093], rtol=1e-6)
    assert "80 to 90" in Path("out.qml").read_text()


def test_the_result_has_the_range_and_says_what_a_radius_came_to(cli):
    save("map.tif", land(30, 30), nodata=255)
    result = cli.census("map.tif", "out.tif", "--metric", "ed", "--radius", "100m", verb="focal")
    found = read_cells("out.tif")
    assert result["values"] == {"metric": "ed", "unit": "m/ha", "cells": np.isfinite(found).sum(),
                                "least": np.nanmin(found), "most": np.nanmax(found)}
    assert "came to 3 cells" in result["warnings"][0]
    low, high = (result["values"][end] for end in ("least", "most"))
    assert f"up to {low + (high - low) / 10:.3g}" in Path("out.qml").read_text()


@pytest.mark.parametrize("words, advice", [
    (("--metric", "shdi", "--side", 4), "choose 3 or 5"),
    (("--metric", "shdi"), "--side"),
    (("--metric", "shdi", "--side", 3, "--radius", 3), "either"),
    (("--metric", "shdi", "--radius", "10km"), "250 at most"),
    (("--metric", "enn_mn", "--side", 3), "shdi"),
    (("--metric", "shdi", "--side", 3, "--stride", 20), "choose a smaller one"),
    (("--metric", "pland", "--side", 3), "name one with --class"),
    (("--metric", "shdi", "--side", 3, "--class", 1), "leave out --class"),
    (("--metric", "rpr", "--side", 3), "--max-classes"),
    (("--metric", "cwed", "--side", 3), "--contrast"),
    (("--metric", "contag", "--side", 9), "--reclass"),
    (("--metric", "shdi", "--side", 3, "--grid", 5), "takes no regions"),
])
def test_refusals_say_what_to_do_and_leave_no_file(cli, words, advice):
    save("map.tif", np.arange(1, 101, dtype=np.uint8).reshape(10, 10))
    assert advice in cli.refusal("focal", "map.tif", "out.tif", *words)
