"""Maps, legends and tables as users bring them."""

import csv
import gzip
import json

import numpy as np
import pytest
from osgeo import gdal
from sample_maps import save, squares

from .. import small_maps
from ..described_maps import land
from ..small_maps import cells_by_class, run_program

ROWS, COLS = np.mgrid[:200, :200]
OUTSIDE = (COLS - 99.5) ** 2 + (ROWS - 99.5) ** 2 > 100 ** 2


def write_map(path, cells, nodata=None):
    return small_maps.write_map(path, cells, nodata=nodata)


def census(*words):
    return run_program("run", *words, "--format", "csv")


def rows_of(done):
    assert done.returncode == 0, done.stderr
    return list(csv.DictReader(done.stdout.splitlines()))


def shares_in(done):
    return {int(row["class"]): float(row["value"]) for row in rows_of(done) if row["metric"] == "pland"}


@pytest.mark.parametrize("kind, top, fill", [("float32", 1, -999), ("float32", 1, -99), ("float32", 1, 999),
                                             ("int16", 9000, -999), ("int16", 9000, -3000)])
def test_i101_fill_round_a_continuous_map_is_not_counted_in_silence(tmp_path, kind, top, fill):
    cells = (np.random.default_rng(1).random(OUTSIDE.shape) * top).astype(kind)
    share = 100 * np.mean(cells[~OUTSIDE] >= top / 2)
    job = ["--group", f"green={top / 2}..", "--group", "other=*", "--metrics", "pland"]
    cells[OUTSIDE] = -9999
    assert "--fill" in census(write_map(tmp_path / "control.tif", cells), *job).stderr
    cells[OUTSIDE] = fill
    path = write_map(tmp_path / "ndvi.tif", cells)
    assert shares_in(census(path, *job, f"--fill={fill}"))[1] == pytest.approx(share)

    done = census(path, *job)
    if done.returncode == 2:
        assert "--fill" in done.stderr
    else:
        assert shares_in(done)[1] == pytest.approx(share)


def test_i102_two_inch_marks_lose_no_site(tmp_path):
    path = write_map(tmp_path / "land.tif", land([1, 2, 3]), 255)

    def with_unit(unit):
        (tmp_path / "sites.csv").write_text(f"name,lon,lat,note\na,9.03,52.32,oak of 12{unit}\nb,9.04,52.33,wet\n"
                                            f"c,9.05,52.33,ash of 14{unit}\nd,9.05,52.31,dry\n")
        return census(path, "--points", tmp_path / "sites.csv", "--radii", "200m", "--metrics", "ta")

    every_site = [f"{name} 200m" for name in "abcd"]
    assert [row["region"] for row in rows_of(with_unit(" in"))] == every_site

    done = with_unit('"')
    if done.returncode == 2:
        assert "quote" in done.stderr
    else:
        assert [row["region"] for row in rows_of(done)] == every_site


def test_i102_two_inch_marks_lose_no_class_of_a_legend(tmp_path):
    def with_unit(unit):
        (tmp_path / "legend.csv").write_text(f"value,name\n1,Saplings under 5{unit}\n2,Grass\n3,Timber over 9{unit}\n")
        return run_program("legend", tmp_path / "legend.csv")

    def classes_in(done):
        return [line.split()[0] for line in done.stdout.splitlines()[1:]]

    assert classes_in(with_unit(" in")) == ["1", "2", "3"]

    done = with_unit('"')
    if done.returncode == 2:
        assert "quote" in done.stderr
    else:
        assert classes_in(done) == ["1", "2", "3"]


def assert_not_counted(done, value):
    if done.returncode == 2:
        assert "--fill" in done.stderr
    else:
        assert value not in shares_in(done)


@pytest.mark.parametrize("name", ["No data available", "Not classified", "Out of study area", "Sin datos", "Sem dados",
                                  "Keine Daten"])
def test_i103_a_legend_that_calls_padding_no_data_does_not_make_it_land(tmp_path, name):
    cells = land([1, 2, 3])
    cells[(COLS - 99.5) ** 2 + (ROWS - 99.5) ** 2 > 80 ** 2] = 0
    path = write_map(tmp_path / "clip.tif", cells, 255)

    def with_0_called(text):
        (tmp_path / "legend.csv").write_text(f"value,name\n0,{text}\n1,Water\n2,Town\n3,Forest\n")
        return census(path, "--legend", tmp_path / "legend.csv", "--metrics", "pland")

    for control in (census(path, "--metrics", "pland"), with_0_called("No data"), with_0_called("Unclassified")):
        assert_not_counted(control, 0)

    assert_not_counted(with_0_called(name), 0)


@pytest.mark.parametrize("fill", [15, 253])
def test_i104_padding_that_the_legend_lacks_is_asked_about_whatever_its_value(tmp_path, fill):
    (tmp_path / "legend.csv").write_text("value,name\n1,Water\n2,Town\n3,Forest\n")

    def padded_with(value):
        cells = land([1, 2, 3])
        cells[OUTSIDE] = value
        return census(write_map(tmp_path / f"{value}.tif", cells), "--legend", tmp_path / "legend.csv", "--metrics", "pland")

    assert_not_counted(padded_with(254), 254)

    assert_not_counted(padded_with(fill), fill)


def test_i105_a_band_named_by_its_year_can_be_chosen(tmp_path):
    def second_band(prefix):
        path = tmp_path / f"{prefix}years.tif"
        file = gdal.Translate(str(path), str(write_map(tmp_path / "one.tif", land([1, 2]), 255)), bandList=[1, 1])
        file.GetRasterBand(2).WriteArray(land([3, 4]))
        for band, year in ((1, 2010), (2, 2020)):
            file.GetRasterBand(band).SetDescription(f"{prefix}{year}")
        del file
        return census(path, "--band", f"{prefix}2020", "--metrics", "pland")

    assert set(shares_in(second_band("cover_"))) == {3, 4}

    assert set(shares_in(second_band(""))) == {3, 4}


def test_i106_a_descriptors_background_is_not_lost_under_another_title(tmp_path):
    path = write_map(tmp_path / "land.tif", land([1, 2, 7]), 255)

    def titled(title):
        (tmp_path / "classes.fcd").write_text(f"ID,Name,Enabled,{title}\n1,forest,true,false\n2,field,true,false\n7,sea,false,true\n")
        return census(path, "--legend", tmp_path / "classes.fcd", "--metrics", "pland")

    assert set(shares_in(titled("IsBackground"))) == {1, 2}

    done = titled("IsBkg")
    assert "IsBkg" in done.stderr if done.returncode == 2 else set(shares_in(done)) == {1, 2}


def test_i107_a_threshold_on_a_scaled_band_is_not_taken_for_a_stored_value(tmp_path):
    stored = np.random.default_rng(1).integers(0, 9000, (200, 200)).astype("int16")
    share = pytest.approx(100 * np.mean(stored > 4500))
    job = ["--group", "green=0.45005..", "--group", "other=*", "--metrics", "pland"]
    assert shares_in(census(write_map(tmp_path / "plain.tif", (stored / 1e4).astype("float32"), -1), *job))[1] == share
    file = gdal.Open(str(write_map(tmp_path / "scaled.tif", stored, -3000)), gdal.GA_Update)
    file.GetRasterBand(1).SetScale(1e-4)
    del file

    done = census(tmp_path / "scaled.tif", *job)
    assert "scale" in done.stderr if done.returncode == 2 else shares_in(done)[1] == share


@pytest.mark.parametrize("ending", ["tif.part", "tif.gz"])
def test_i108_a_folder_with_a_tile_that_cannot_be_read_gives_no_half_of_a_map(tmp_path, ending):
    (folder := tmp_path / "tiles").mkdir()
    whole = write_map(tmp_path / "whole.tif", land([1, 2]), 255)
    for name, row in ("north.tif", 0), ("south.tif", 100):
        gdal.Translate(str(folder / name), str(whole), srcWin=[0, row, 200, 100])
    hectares = rows_of(census(whole, "--metrics", "ta"))
    assert rows_of(census(folder, "--metrics", "ta")) == hectares
    tile = (folder / "south.tif").read_bytes()
    (folder / "south.tif").unlink()
    (folder / f"south.{ending}").write_bytes(gzip.compress(tile) if ending == "tif.gz" else tile[:9000])

    done = census(folder, "--metrics", "ta")
    assert f"south.{ending}" in done.stderr if done.returncode == 2 else rows_of(done) == hectares


def test_k101_zero_beside_three_worldcover_classes_is_not_counted(attempt_json, tmp_path):
    def census(codes):
        cells = squares(codes, 200)
        cells[squares(range(8), 200, seed=5) == 0] = 0
        return attempt_json("run", save(str(tmp_path / f"{len(codes)}.tif"), cells))

    control = census([10, 30, 40, 50])
    assert control.returncode != 0 and "--fill" in control.stderr
    done = census([10, 30, 40])
    assert done.returncode != 0 or 0 not in cells_by_class(json.loads(done.stdout)), done.stderr


def test_k101_zero_inland_is_not_counted_beside_nlcd_classes_in_a_forest(attempt_json, tmp_path):
    cells = squares([41, 42, 43], 200)
    cells[60:120, 60:120] = 0
    file = save(str(tmp_path / "forest.tif"), cells)
    assert cells_by_class(small_maps.census_or_none(file, "--fill", "0")) == {code: (cells == code).sum() for code in (41, 42, 43)}
    done = attempt_json("run", file)
    assert done.returncode != 0 or 0 not in cells_by_class(json.loads(done.stdout)), done.stderr
