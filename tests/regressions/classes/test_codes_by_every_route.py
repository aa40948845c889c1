"""What the imports made of their codes is compared in every client, however it counts the maps."""

import numpy as np
import patchcensus
import pytest

from ..in_python.test_objects_give_the_programs_numbers import in_own_folder, in_r  # noqa: F401
from ..small_maps import write_map
from .test_codes_after_the_fixes import control
from .test_trends_of_imports import imports, land

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("end", [control("95"), "100", ""])
def test_b502_ranges_that_list_other_classes_make_no_trend(cli, end):
    maps = imports(cli, f"10..20=1,30..{end}=2", f"10..30=1,40..{end}=2")
    with pytest.raises(patchcensus.BadInput, match="different land"):
        patchcensus.run(maps).trend("ca", of_class=1)


def test_b503_a_metric_of_patches_does_not_hide_unlike_classes(cli, r_package):
    imports(cli, "10=1,*=2", "10=1,20=1,*=2")
    refused, shares = in_r("""
        trend <- function(...) plot_trend(calculate_lsm(list(...), what = c("lsm_c_pland", "lsm_p_area")), of_class = 1)
        list(said(trend("map0", "map1")), c(trend("map0", "map0")))""")
    assert "different land" in refused
    assert shares == [25, 25]


def test_b504_r_asks_what_a_clusters_maps_hold(cli, new_cluster, r_package, monkeypatch):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.run("import", land(), "--name", "merged", "--reclass", "20=10")
    cluster.run("import", land(), "--name", "idle", "--reclass", "21=10")
    for name in "plain", "plain2":
        cluster.run("import", land(), "--name", name)
    imports(cli, "20=10", "21=10")
    monkeypatch.setenv("PATCHCENSUS_SERVER", cluster.roster["servers"][0])
    monkeypatch.setenv("PATCHCENSUS_TOKEN", cluster.roster["token"])
    refused, shares = in_r("""
        tables <- function(name, folder) {
          ruled <- cluster_map(name)
          plain <- cluster_map("plain")
          list(census(list(ruled, plain, plain)), census(list(ruled, cluster_map("plain*"))),
               census(list(folder, plain)), census(list(ruled, "land.tif")), census(list(ruled, plain, "map1")))
        }
        trend <- function(table) unique(c(plot_trend(table, "pland", of_class = 10)))
        list(lapply(tables("merged", "map0"), function(table) said(trend(table))), lapply(tables("idle", "map1"), trend))""")
    assert ["different land" in each for each in refused] == [True] * 5
    assert shares == [25] * 5
    gone = {"import_rules": ["20=10", ""], "classes": [[10, 30], []]}
    assert cluster.request("POST", "/v1/unlike-classes", json=gone).json() == {"unlike_classes": [10, 20]}


@pytest.mark.parametrize("end", [control(""), "100"])
def test_b507_imports_that_differ_in_no_value_of_their_source_are_compared(cli, end):
    assert cli.attempt("change", *imports(cli, "30..=1,*=2", f"30..{end}=1,*=2")).returncode == 0


def test_c602_a_point_in_no_patch_has_an_empty_row(r_package):
    land()
    areas = in_r("""
        sites <- data.frame(x = 4e6 + c(950, 50), y = 3e6 - 50, name = c("sea", "wood"))
        lsm_p_area("land.tif", at = sf::st_as_sf(sites, coords = 1:2, crs = 3035))[c("name", "value")]""")
    assert areas == [{"name": "wood", "value": 4}, {"name": "sea", "value": None}]


def test_r_compares_the_names_of_a_clusters_maps(new_cluster, r_package, monkeypatch):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    for name, east in ("early", "Town"), ("alike", "TOWN"), ("late", "Lake"):
        cluster.run("import", land(), "--name", name)
        legend = {10: {"name": "Wood"}, 40: {"name": east}}
        assert cluster.request("PUT", f"/v1/maps/{name}/legend", json={"legend": legend}).ok
    monkeypatch.setenv("PATCHCENSUS_SERVER", cluster.roster["servers"][0])
    monkeypatch.setenv("PATCHCENSUS_TOKEN", cluster.roster["token"])
    said = in_r("""
        grDevices::pdf(NULL)
        lapply(c("alike", "late"), function(name) {
          maps <- lapply(c("early", name), cluster_map)
          table <- census(maps)
          c(said(plot_trend(table, of_class = 10)), said(plot_trend(table, of_class = 40)),
            said(patch_table(maps, patch_classes = 40)),
            if (name == "alike") said(patch_table(maps, patch_classes = 1, group = list(wood = 10))))
        })""")
    assert said[0] == [""] * 4
    assert said[1][0] == "" and "different land" in said[1][1] and "name their classes differently" in said[1][2]


def test_r_compares_a_class_that_the_first_of_many_regions_lacks(cli, r_package):
    cells = np.tile(np.array([10, 20], "u1").repeat(40), (80, 1))
    write_map("wide.tif", cells, (4e6, 100, 0, 3e6, 0, -100), "EPSG:3035", nodata=255)
    for name, code in ("one", 2), ("other", 3):
        assert cli.attempt("import", "wide.tif", "--to", name, "--reclass", f"10=1,20={code}").returncode == 0
    assert "different land" in in_r("""
        said(plot_trend(census(list("one", "other", "one"), grid = "100m"), "ca", of_class = 2))""")
