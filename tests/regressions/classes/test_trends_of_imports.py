"""A trend joins a code only if the maps' imports gave it to the same land."""

import json
from pathlib import Path

import numpy as np
import patchcensus
import pytest

from ..in_python.test_objects_give_the_programs_numbers import in_own_folder, in_r  # noqa: F401
from ..small_maps import write_map

pytestmark = pytest.mark.filterwarnings("ignore")


def land():
    cells = np.tile(np.array([10, 20, 30, 40], "u1"), (4, 1))
    return Path(write_map("land.tif", cells, (4e6, 100, 0, 3e6, 0, -100), "EPSG:3035", nodata=255)).absolute()


def imports(cli, *rules):
    for number, each in enumerate(rules):
        assert cli.attempt("import", land(), "--to", f"map{number}", "--reclass", each).returncode == 0
    return [f"map{number}" for number in range(len(rules))]


@pytest.mark.parametrize("rules, options, unlike", [
    (["10..20=1,*=2", "10..20=2,*=1"], {}, [1, 2]),
    (["10=1,20=2,*=3", "10=2,20=1,*=3", "10=1,20=2,*=3"], {}, [1, 2]),
    (["10=1,20=1,*=2", "10=1,*=2"], {}, [1, 2]),
    (["30..=1,*=2", "..20=1,*=2"], {}, [1, 2]),
    (["30..=1,*=2", "..30=1,*=2"], {}, [1, 2]),
    (["10=1,20=2,*=3", "10=2,20=1,*=3"], {"reclass": {2: 7}}, [1, 7]),
    (["10=1,20=2,*=3", "10=2,20=1,*=3"], {"group": {"town": [3], "wood": [1]}}, [2]),
    (["10=1,20=2,*=3", "10=2,20=1,*=3"], {"reclass": {2: 1}}, []),
    (["10=1,20=2,*=3", "10=2,20=1,*=3"], {"reclass": {1: 1}}, []),
    (["20..=1,*=2", "30..=1,*=2", "..<40=2,40..=1"], {}, [1, 2]),
    (["20..=1,*=2", "30..=1,*=2", "..<40=2,40..=1"], {"reclass": {1: 1}}, []),
    (["25..=1,*=2", "30..=1,*=2"], {}, []),
    (["20..100=1,*=2", "30..100=1,*=2"], {}, [1, 2]),
    (["20..100=1,*=2", "30..100=1,*=2"], {"reclass": {1: 1}}, []),
    (["0..19=2,20..100=1", "0..29=2,30..100=1"], {}, [1, 2]),
    (["20..=1,*=nodata", "30..=1,*=nodata"], {}, [1]),
    (["0..<15=1,15..<25=2,25..99=3", "0..<25=1,25..<35=2,35..99=3"], {}, [1, 2, 3]),
    (["10=1,*=2", "30=1,40=1,*=2"], {}, [1, 2]),
], ids=str)
def test_pythons_trend_joins_only_like_classes(cli, rules, options, unlike):
    result = patchcensus.run(imports(cli, *rules), **options)
    assert result.document["run"].get("unlike_classes", []) == unlike
    for code in {each["class"] for each in result.document["layers"][0]["classes"]}:
        if code in unlike:
            with pytest.raises(patchcensus.BadInput, match="different land"):
                result.trend("ca", of_class=code)
        else:
            assert len(result.trend("ca", of_class=code)) == len(rules)


def test_maps_that_are_counted_one_by_one_are_compared_too(cli):
    maps = [*imports(cli, "10=1,*=2", "10=2,*=1"), np.ones((4, 4), "u1")]
    for names in {}, {"legend": {1: "A", 2: "B"}}:
        with pytest.raises(patchcensus.BadInput, match="different land"):
            patchcensus.run(maps, **names).trend("np")
    assert len(patchcensus.run(maps, reclass={1: 1}).trend("np")) == 3


def test_rs_trend_joins_only_like_classes(cli, new_cluster, r_package, monkeypatch):
    rules = "20..=1,*=2", "20..=2,*=1", "15..=1,*=2"
    cluster = new_cluster("--control-nodes", 1, workers=1)
    for name, each in zip(imports(cli, *rules), rules, strict=True):
        cluster.run("import", land(), "--name", name, "--reclass", each)
    monkeypatch.setenv("PATCHCENSUS_SERVER", cluster.roster["servers"][0])
    monkeypatch.setenv("PATCHCENSUS_TOKEN", cluster.roster["token"])
    refused, shares = in_r("""
        tables <- function(names) {
          remote <- lapply(names, cluster_map)
          list(census(as.list(names)), lsm_c_pland(as.list(names)), census(remote), lsm_c_pland(remote), query(remote))
        }
        list(lapply(tables(c("map0", "map1")), function(table) said(plot_trend(table[table$metric == "pland", ]))),
             lapply(tables(c("map0", "map2")), function(table) c(plot_trend(table, "pland", of_class = 1))))""")
    assert ["different land" in each for each in refused] == [True] * 5
    assert shares == [[75, 75]] * 5


@pytest.mark.parametrize("rules, unlike", [("20=10", [10, 20]), ("21=10", [])])
def test_every_route_asks_what_a_map_without_rules_holds(cli, new_cluster, rules, unlike):
    [merged] = imports(cli, rules)
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.run("import", land(), "--name", "merged", "--reclass", rules)
    cluster.run("import", land(), "--name", "plain")
    for options, expected in ([], unlike), (["--group", "wood=10", "--group", "other=*"], [1, 2] if unlike else []):
        for route in ["run", Path(merged).absolute(), land()], ["query", "merged", "plain"], ["submit", "--wait", "plain", "merged"]:
            result = json.loads(cluster.run(*route, *options, "--format", "json").stdout)
            assert result["run"].get("unlike_classes", []) == expected, route
    one_by_one = patchcensus.run([merged, np.array([[10, 20], [30, 40]], "u1")])
    assert one_by_one.document["run"].get("unlike_classes", []) == unlike
    asked = {"import_rules": [rules, ""], "classes": [[], [10, 20, 30, 40]]}
    assert cluster.request("POST", "/v1/unlike-classes", json=asked).json() == {"unlike_classes": unlike}
