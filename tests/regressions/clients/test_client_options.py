"""What a client is given reaches the program whole, or is refused."""

import csv
import json
import os
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest
from osgeo import gdal

from ..small_maps import ROOT, collection, plot, write_map
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401


def control(*values):
    return pytest.param(*values, marks=pytest.mark.control)


@pytest.fixture
def signed_in(shared_cluster, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(shared_cluster.roster["servers"]))
    monkeypatch.setenv("PATCHCENSUS_TOKEN", shared_cluster.roster["token"])


@pytest.mark.parametrize("groups", [control(["GROUP=forest=1,2; open=3"]), ["GROUP=forest=1,2", "GROUP=open=3"]])
def test_l2_qgis_drops_no_option_that_comes_as_a_list(tmp_path, groups):
    write_map("land.tif")
    archive = subprocess.check_output([sys.executable, ROOT / "qgis/build_plugin.py", tmp_path], text=True)
    zipfile.ZipFile(archive.strip()).extractall("profiles/default/python/plugins")
    command = shutil.which("qgis_process.bin") or shutil.which("qgis_process")
    environment = os.environ | {"PATH": "/usr/bin", "QGIS_CUSTOM_CONFIG_PATH": str(tmp_path),
                                "QT_QPA_PLATFORM": "offscreen", "TMPDIR": str(tmp_path)}
    subprocess.run([command, "plugins", "enable", "patchcensus_qgis"], env=environment, check=True)
    done = subprocess.run([command, "run", "patchcensus:census", "--", "INPUT=land.tif", "METRICS=ca", *groups,
                           f"CLASSES={tmp_path}/classes.csv", f"LANDSCAPE={tmp_path}/all.csv"], env=environment)
    assert done.returncode == 0
    with open("classes.csv", encoding="utf-8-sig") as file:
        assert {row["name"]: row["ca"] for row in csv.DictReader(file)} == {"forest": "4446", "open": "2106"}


@pytest.mark.parametrize("raster", ['"land.tif"', 'cluster_map("land")'])
@pytest.mark.parametrize("encoding", [control("UTF-8"), "ISO-8859-1"])
def test_l3_r_keeps_the_names_of_a_shapefile_without_a_cpg(in_r, signed_in, encoding, raster):  # noqa: F811
    write_map("land.tif")
    names = ["Deister", "Süntel", "Mühle"]
    Path("plots.geojson").write_text(json.dumps(collection([(name, plot(i)) for i, name in enumerate(names)])))
    gdal.VectorTranslate("plots.shp", "plots.geojson", layerCreationOptions=[f"ENCODING={encoding}"])
    os.remove("plots.cpg")
    found = in_r(f"""
        plots <- sf::read_sf("plots.shp")
        answer <- match(census({raster}, regions = plots, metrics = "ta")$region, plots$name)
    """)
    assert found == [1, 2, 3]


@pytest.mark.parametrize("option", [
    control('group={"forest": [1, 2], "open": [3]}'),
    'group=pandas.Series([1, 2, 3], ["forest", "forest", "open"])',
])
def test_l6_python_loses_no_class_of_a_group_that_is_named_twice(in_python, option):
    write_map("land.tif")
    found = in_python(f"""
        import pandas
        answer = unless_refused(lambda: patchcensus.run("land.tif", {option}).classes["ca"].tolist())
    """)
    assert found == (None if "Series" in option else [4446, 2106])


def test_l6_python_refuses_two_rules_for_one_class(in_python):
    write_map("land.tif")
    assert in_python("""
        import pandas
        answer = unless_refused(lambda: len(patchcensus.run("land.tif", reclass=pandas.Series([1, 5], [2, 2])).classes))
    """) is None


@pytest.mark.parametrize("table", [control("list"), "data.frame"])
def test_l6_r_does_not_take_two_groups_for_a_table_of_rules(in_r, table):  # noqa: F811
    write_map("land.tif")
    assert in_r(f"""
        groups <- {table}(forest = c(1, 2), open = c(3, 4))
        answer <- tryCatch(census("land.tif", group = groups, metrics = "ca")$value, patchcensus_error = function(...) list())
    """) == [4446, 4248]


@pytest.mark.parametrize("field", [control("id"), "fid", "FID"])
def test_l7_python_takes_regions_that_are_named_by_fid(in_python, field):
    write_map("land.tif")
    Path("plots.geojson").write_text(json.dumps(collection([("a", plot(0)), ("b", plot(1, 900))])))
    assert in_python(f"""
        import geopandas
        plots = geopandas.read_file("plots.geojson").assign({field}=[7, 3])
        answer = patchcensus.run("land.tif", regions=plots, region_field="{field}").regions["ta"].to_dict()
    """) == {"7": 900, "3": 270}


def test_l7_a_result_from_a_cluster_can_be_pickled(in_python, signed_in):
    assert in_python("""
        import pickle
        result = patchcensus.Client().run("land", patches=True)
        answer = len(pickle.loads(pickle.dumps(result)).patches()) == len(result.patches())
    """)


def test_l7_a_request_that_is_no_json_is_not_taken_for_an_outage(in_python, signed_in):
    assert in_python("""
        cluster = patchcensus.Client(retry_seconds=1)
        answer = unless_refused(lambda: cluster.run("land", reclass={1: np.inf}).classes.index.tolist())
    """) is None


def test_l7_a_rule_that_gives_nan_makes_no_data(in_python, signed_in):
    assert in_python("""
        answer = patchcensus.Client().run("land", reclass={1: np.nan}).classes.index.tolist()
    """) == [2, 3, 4, 5]


@pytest.mark.parametrize("other", [control({"open": [4], "forest": [1]}), {"open": [3], "forest": [1]}])
def test_l8_a_key_with_the_groups_in_another_order_is_a_conflict(shared_cluster, other):
    def submit(group):
        return shared_cluster.request("POST", "/v1/jobs", json={"raster": "land", "group": group},
                                      headers={"Idempotency-Key": f"groups-{other['open'][0]}"})

    assert submit({"forest": [1], "open": [3]}).status_code == 202
    assert submit(other).status_code == 409


def test_n56_python_reads_a_named_rectangle_by_its_names(in_python):
    write_map("land.tif")
    assert in_python("""
        from collections import namedtuple
        from rasterio.coords import BoundingBox
        window_of = lambda **options: unless_refused(lambda: patchcensus.run("land.tif", **options).document["run"]["job"]["window"])
        box = 500_300, 5_799_100, 500_900, 5_799_700
        answer = [window_of(window=namedtuple("Window", "row col rows cols")(1, 2, 3, 4)),
                  window_of(window=namedtuple("Window", "a b c d")(1, 2, 3, 4)), window_of(window={1, 2, 30, 40}),
                  window_of(bbox=BoundingBox(*box)) == window_of(bbox=box) != None]
    """) == [[2, 1, 4, 3], None, None, True]


def test_n60_python_takes_the_usual_names_of_a_rectangle(in_python):
    write_map("land.tif")
    assert in_python("""
        from collections import namedtuple
        window_of = lambda **options: unless_refused(lambda: patchcensus.run("land.tif", **options).document["run"]["job"]["window"])
        named = lambda fields, numbers: namedtuple("Rectangle", fields)(*numbers)
        box = 500_300, 5_799_100, 500_900, 5_799_700
        answer = [window_of(window=named(each, (1, 2, 3, 4))) for each in ("x y width height", "y_off x_off y_size x_size")]
        answer += [window_of(bbox=named(each, box)) == window_of(bbox=box) != None
                   for each in ("x_min y_min x_max y_max", "x0 y0 x1 y1", "x1 y1 x2 y2", "min_lon min_lat max_lon max_lat")]
        answer.append(window_of(bbox=named("x y width height", box)))
    """) == [[1, 2, 3, 4], [2, 1, 4, 3], True, True, True, True, None]
