"""A figure is the same by every route, and beside any other option."""

import csv
import io
import json
import subprocess

import numpy as np
import pytest
from local_cluster import eventually
from osgeo import gdal
from sample_maps import save, squares

from .. import ten_metre_maps
from ..small_maps import run_program
from ..ten_metre_maps import X, Y, drawn


def write_map(path, cells, corner=(X, Y)):
    ten_metre_maps.write_map(path, cells, (corner[0], 10, 0, corner[1], 0, -10), nodata=255)


def write_shape(path, kind, corners):
    path.write_text(json.dumps(drawn(kind, *corners)))


def two_woods():
    """Woods of 1 ha and 2 ha, in 97 ha of fields."""
    cells = np.full((100, 100), 1, "uint8")
    cells[10:20, 10:20] = 2
    cells[10:30, 30:40] = 2
    return cells


def rows_of(done, level):
    assert done.returncode == 0, done.stderr
    return [row for row in csv.DictReader(io.StringIO(done.stdout)) if row["level"] == level]


@pytest.mark.parametrize("through", ["folder", "submit", "query"])
def test_n101_mesh_cbc_of_a_large_region_is_the_same_on_an_imported_map(new_cluster, tmp_path, through):
    # The map is one patch, so any region's mesh size across borders is that patch's area.
    # Without the specks of no-data, the packs would be uniform and take another path.
    cells = np.ones((4096, 8192), "uint8")
    cells[5::50, 7::50] = 255
    write_map(tmp_path / "land.tif", cells)
    whole_ha = np.count_nonzero(cells == 1) / 100
    write_shape(tmp_path / "box.geojson", "Polygon", [(0, 0), (6144, 0), (6144, 4096), (0, 4096)])
    write_shape(tmp_path / "notched.geojson", "Polygon",
                [(0, 0), (6144, 0), (6144, 2048), (8192, 2048), (8192, 4096), (0, 4096)])

    def mesh(run, words, region):
        done = run(*words, "--regions", tmp_path / f"{region}.geojson", "--metrics", "mesh_cbc", "--format", "csv")
        return float(rows_of(done, "landscape")[0]["value"])

    if through == "folder":
        assert run_program("import", "land.tif", "--to", "land").returncode == 0
        imported = run_program, ("run", "land")
    else:
        cluster = new_cluster(workers=1)
        cluster.run("import", tmp_path / "land.tif", "--name", "land")
        eventually(lambda: json.loads(cluster.run("maps", "--format", "json").stdout)["maps"][0]["warm"] == 1)
        imported = cluster.run, ("submit", "land", "--wait") if through == "submit" else ("query", "land")
    assert mesh(run_program, ("run", "land.tif"), "notched") == pytest.approx(whole_ha)
    assert mesh(*imported, "box") == pytest.approx(whole_ha)
    assert mesh(*imported, "notched") == pytest.approx(whole_ha)


@pytest.mark.parametrize("words", [("--metrics", "enn_mn"), ("--metrics", "circle_mn", "--grid", 50),
                                   ("--labels", "shapes.tif", "--label-with", "shape")],
                         ids=["enn", "circle-by-grid", "labels"])
def test_n102_whole_area_holds_areas_beside_any_other_measure(tmp_path, words):
    write_map(tmp_path / "land.tif", two_woods())

    def whole_areas(*more):
        done = run_program("run", "land.tif", "--fill=none", "--patches", "rows.csv", "--patch-metrics", "whole_area", "--overwrite", *more)
        assert done.returncode == 0, done.stderr
        with open(tmp_path / "rows.csv") as table:
            return sorted(float(row["whole_area_ha"]) for row in csv.DictReader(table) if row["class"] == "2")

    assert whole_areas() == whole_areas("--grid", 50) == [1, 2]
    assert whole_areas(*words) == [1, 2]


def test_n103_a_region_that_is_all_background_has_none_of_each_class(tmp_path):
    cells = np.full((50, 100), 1, "uint8")
    cells[:, 50:] = 9
    write_map(tmp_path / "land.tif", cells)

    def shares(*more):
        done = run_program("run", "land.tif", "--grid", 50, "--metrics", "pland", "--format", "csv", *more)
        return {row["region"]: row["value"] for row in rows_of(done, "class") if row["class"] == "1"}

    assert shares() == {"r0c0": "100.0", "r0c1": "0.0"}
    assert shares("--reclass", "9=background") == {"r0c0": "100.0", "r0c1": "0.0"}


def test_n104_zones_on_a_cluster_are_not_told_to_add_the_option_that_was_given(new_cluster, tmp_path):
    cluster = new_cluster(workers=1)
    for name in ("land", "zones"):
        write_map(tmp_path / f"{name}.tif", two_woods())
        cluster.run("import", tmp_path / f"{name}.tif", "--name", name, "--fill=none")
    assert run_program("run", "land.tif", "--fill=none", "--regions", "zones.tif", "--regions-out", "here.gpkg").returncode == 0
    cluster.run("submit", "land", "--regions", "zones", "--wait")
    done = cluster.run("submit", "land", "--regions", "zones", "--wait", "--regions-out", tmp_path / "there.gpkg",
                       check=False)
    assert done.returncode in (0, 2)
    assert "needs --regions or --grid" not in done.stderr


def test_n105_a_map_of_255_classes_is_not_said_to_have_more_when_it_gets_barriers(tmp_path):
    write_shape(tmp_path / "road.geojson", "LineString", [(50.5, 0), (50.5, 100)])
    for count in (254, 255):
        write_map(tmp_path / f"{count}.tif", (np.arange(10000) % count).reshape(100, 100).astype("uint8"))
    assert run_program("run", "255.tif", "--fill", "none").returncode == 0
    assert run_program("run", "254.tif", "--fill", "none", "--barriers", "road.geojson").returncode == 0
    done = run_program("run", "255.tif", "--fill", "none", "--barriers", "road.geojson")
    assert done.returncode == 0 or (done.returncode == 2 and "barrier" in done.stderr), done.stderr


def test_n106_verify_writes_the_table_of_regions_that_run_does_on_a_distorted_map(tmp_path):
    write_map(tmp_path / "near.tif", two_woods())
    write_map(tmp_path / "far.tif", two_woods(), corner=(X + 4_200_000, Y - 4_000_000))

    def table(command, name):
        done = run_program(command, name, "--fill=none", "--grid", 50, "--region-table", "rows.csv", "--overwrite")
        assert done.returncode == 0, done.stderr
        return sorted((tmp_path / "rows.csv").read_text().splitlines())

    assert table("verify", "near.tif") == table("run", "near.tif")
    expected = table("run", "far.tif")
    assert table("verify", "far.tif") == expected


def test_w106_a_window_is_one_place_in_every_year(patchcensus_path, tmp_path):
    first = save(str(tmp_path / "2000.tif"), squares([1, 2, 3], 200))

    def trend(cut):
        gdal.Translate(str(tmp_path / "2020.tif"), str(first), srcWin=cut)
        return subprocess.run([patchcensus_path, "run", first, tmp_path / "2020.tif", "--window", "40,40,60,50", "--metrics", "pland",
                               "--format", "csv"], capture_output=True, text=True, timeout=60)

    def is_flat(done):
        rows = list(csv.DictReader(done.stdout.splitlines()))
        return len(rows) == 6 and len({(row["class"], row["value"]) for row in rows}) == 3

    assert is_flat(trend([0, 0, 200, 200]))

    done = trend([23, 11, 170, 180])
    assert "window" in done.stderr if done.returncode == 2 else is_flat(done), done.stdout
