"""Each client makes a new map from an old one, takes zones, and reads regions on a machine without the program."""

import json
import subprocess
from pathlib import Path

import geopandas
import numpy as np
import patchcensus
import pytest
from sample_maps import counts, save, squares
from sample_shapes import box, save_shapes

from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401
from ..qgis_scripts import run_in_qgis
from ..small_maps import collection, plot


@pytest.fixture
def on_the_cluster(shared_cluster, patchcensus_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(shared_cluster.roster["servers"]))
    monkeypatch.setenv("PATCHCENSUS_TOKEN", shared_cluster.roster["token"])
    return patchcensus.Client()


@pytest.fixture
def expected(patchcensus_path):
    """The hectares of each class, once tile.tif and alerts.geojson have corrected the map in the folder `old`."""
    cells = squares([1, 2, 3])
    subprocess.run([patchcensus_path, "import", save("old.tif", cells, cell=(100, 100)), "--to", "old"], check=True)
    save("tile.tif", np.full((20, 20), 9, np.uint8), cell=(100, 100))
    save_shapes("alerts.geojson", "old.tif", [box(50, 50, 10, 10, code=4)])
    cells[:20, :20], cells[50:60, 50:60] = 1, 4
    return list(counts(cells).values())


def test_python_updates_a_map(expected, on_the_cluster):
    on_the_cluster.import_map("old", "old", overwrite=True)
    for place in patchcensus, on_the_cluster:
        place.update_map("old", "from-python", "tile.tif", reclass={9: 1}, edits=geopandas.read_file("alerts.geojson"))
        assert place.run("from-python").classes["ca"].tolist() == expected


def test_r_updates_a_map(expected, on_the_cluster, in_r):
    assert in_r("""
        answer <- lapply(list("old", import_map("old", "old", overwrite = TRUE)), function(old) {
          new <- update_map(old, "from-r", terra::rast("tile.tif"), sf::read_sf("alerts.geojson"), reclass = c("9" = 1))
          census(new, metrics = "ca")$value
        })
    """) == [expected] * 2


def test_qgis_updates_a_map_and_counts_it(expected, tmp_path):
    assert run_in_qgis(tmp_path, """
        job = dict(IMPORTED="old", TILES=["tile.tif"], RECLASS="9=1", EDITS="alerts.geojson", OUTPUT=os.path.abspath("new"))
        new = processing.run("patchcensus:updatemap", job)["OUTPUT"]
        tables = dict(CLASSES=os.path.abspath("classes.gpkg"), LANDSCAPE=os.path.abspath("all.gpkg"))
        processing.run("patchcensus:census", dict(IMPORTED=new, METRICS="ca,ta", **tables))
        print(json.dumps([each["ca"] for each in core.QgsVectorLayer(tables["CLASSES"]).getFeatures()]), flush=True)
        os._exit(0)
    """) == expected


def test_a_query_gives_r_its_patches(on_the_cluster, in_r):
    assert in_r("""
        found <- query("land", window = c(0, 0, 90, 90), patches = TRUE)
        answer <- c(nrow(found) > 0, identical(found, patch_table(cluster_map("land"), window = c(0, 0, 90, 90))))
    """) == [True, True]


def test_a_raster_of_zones_serves_as_regions(on_the_cluster, in_r):
    zones = squares([5, 7], seed=3)
    save("zones.tif", zones, cell=(100, 100))
    on_the_cluster.import_map(save("zoned.tif", squares([1, 2]), cell=(100, 100)), "zoned.tif", overwrite=True)
    for place in patchcensus, on_the_cluster:
        found = place.run("zoned.tif", regions="zones.tif").regions
        assert found["cells"].to_dict() == counts(zones) == (found.area / 1e4).round().to_dict()
    assert in_r("""
        answer <- lapply(list("zoned.tif", cluster_map("zoned.tif")), function(x) census(x, regions = "zones.tif", metrics = "ta")$value)
    """) == [list(counts(zones).values())] * 2


def test_a_cluster_takes_a_file_of_regions_from_a_machine_without_the_program(on_the_cluster, in_r, monkeypatch):
    Path("plots.geojson").write_text(json.dumps(collection([("12-03-01", plot(0))])))
    monkeypatch.setenv("PATCHCENSUS", "no-such-program")
    assert on_the_cluster.run("land", regions="plots.geojson").landscape["cells"].to_dict() == {"12-03-01": 10_000}
    script = 'answer <- census(cluster_map("land"), regions = "plots.geojson", metrics = "ta")$region'
    assert in_r(script, PATCHCENSUS="no-such-program") == ["12-03-01"]


def test_many_regions_give_the_same_tables_by_columns(on_the_cluster, in_r, monkeypatch):
    on_the_cluster.import_map(save("fine.tif", squares([1, 2, 99, 23], 400), nodata=99), "fine", overwrite=True)
    job = {"grid": 3, "metrics": ["np", "pland", "shdi", "pafrac"], "legend": "corine"}
    by_columns = on_the_cluster.run("fine", **job)
    assert by_columns._columns
    assert in_r("""
        count <- function() suppressWarnings(census(cluster_map("fine"), grid = 3, metrics = c("np", "pland", "shdi", "pafrac")))
        by_columns <- count()
        Sys.setenv(PATCHCENSUS = "no-such-program")
        answer <- c(identical(by_columns, count()), nrow(by_columns), sum(by_columns$value, na.rm = TRUE))
    """) == [1, len(by_columns.tidy()), pytest.approx(by_columns.tidy()["value"].sum())]
    monkeypatch.setenv("PATCHCENSUS", "no-such-program")
    by_rows = on_the_cluster.run("fine", **job)
    assert by_columns.classes.equals(by_rows.classes) and by_columns.landscape.equals(by_rows.landscape)
    assert by_columns.tidy().equals(by_rows.tidy()) and by_columns.warnings == by_rows.warnings
    assert by_columns.document["regions"] == by_rows.document["regions"]
