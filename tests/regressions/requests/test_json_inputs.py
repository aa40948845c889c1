"""JSON that a user wrote loses nothing and is not rewritten, whichever way it comes in."""

import json
import zipfile
from pathlib import Path

import pytest

from ..small_maps import REFUSED, census_or_none, collection, plot, run_program, write_map
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

NAMES = ["12-03-01", "12-3-1"]
RING = [[9.01, 52.3], [9.05, 52.3], [9.05, 52.33], [9.01, 52.3]]
FIRST, SECOND = (json.dumps({"type": "Feature", "properties": {"name": name},
                             "geometry": {"type": "Polygon", "coordinates": [RING]}}) for name in NAMES)
SEQUENCES = {
    "lines.geojsonl": f"{FIRST}\r\n\r\n{SECOND}\r\n",
    "records.geojsons": f"\x1e{FIRST}\n\x1e{SECOND}\n",
    "marked.geojsonl": f"\ufeff{FIRST}\n{SECOND}",
    "glued.json": FIRST + SECOND,
    "collection.txt": f'{{"type": "FeatureCollection", "features": [{FIRST}, {SECOND}]}}',
}
TOPOLOGY = json.dumps({"type": "Topology", "arcs": [RING], "objects": {"plots": {"type": "GeometryCollection", "geometries": [
    {"type": "Polygon", "arcs": [[0]], "properties": {"name": name}} for name in NAMES]}}})
PLOTS = json.dumps(collection([("a", plot(0))]))
PLOTS_WITH_REPEATS = [
    PLOTS.replace('"name": "a"', '"name": "b", "n\\u0061me": "a"'),
    PLOTS.replace('"geometry"', f'"geometry": {json.dumps(plot(1))}, "geometry"'),
    PLOTS.replace('"features"', '"features": [], "features"'),
]


@pytest.fixture
def names_in_each_client(shared_cluster, in_python, in_r, monkeypatch):  # noqa: F811
    """For each file, the names of its regions or the words that refuse it, in each way of running."""
    monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(shared_cluster.roster["servers"]))
    monkeypatch.setenv("PATCHCENSUS_TOKEN", shared_cluster.roster["token"])
    write_map("land.tif")

    def by_the_program(*words):
        done = run_program(*words, "--format=json")
        return [done.stderr] if done.returncode else [each["region"] for each in json.loads(done.stdout)["regions"]]

    def find(texts):
        for name, text in texts.items():
            Path(name).write_text(text)
        found = {command: [by_the_program(command, *start, f"--regions={name}") for name in texts]
                 for command, start in (("run", ["land.tif"]), ("submit", ["land", "--wait"]))}
        found |= in_python(f"""
            def names(run, land, file):
                try:
                    return list(run(land, regions=file).regions.index)
                except patchcensus.BadInput as error:
                    return [str(error)]
            answer = {{land: [names(run, land, file) for file in {list(texts)}]
                      for run, land in ((patchcensus.run, "land.tif"), (patchcensus.Client().run, "land"))}}
        """)
        return found | in_r(f"""
            answer <- list(R = lapply(c({json.dumps(list(texts))[1:-1]}), function(file) tryCatch(
              census(cluster_map("land"), regions = file, metrics = "ta")$region, patchcensus_error = conditionMessage)))
        """)

    return find


def test_q8_each_client_keeps_every_feature_of_a_sequence_and_its_name(names_in_each_client):
    for client, names in names_in_each_client(SEQUENCES).items():
        assert names == [NAMES] * len(SEQUENCES), client


def test_q8_a_sequence_in_an_archive_keeps_its_names(in_python):
    with zipfile.ZipFile("plots.zip", "w") as archive:
        archive.writestr("plots.geojsonl", SEQUENCES["lines.geojsonl"])
    result = census_or_none(write_map("land.tif"), "--regions=/vsizip/plots.zip/plots.geojsonl")
    assert [each["region"] for each in result["regions"]] == NAMES
    assert in_python("""
        from patchcensus.regions import Regions, json
        answer = [each["properties"]["name"] for each in json.loads(Regions("plots.zip").geojson())["features"]]
    """) == NAMES


def test_q8_names_that_gdal_would_rewrite_in_topojson_are_kept(names_in_each_client):
    files = {"dates.topojson": TOPOLOGY, "words.topojson": TOPOLOGY.replace("12-3-1", "b")}
    for client, (dates, words) in names_in_each_client(files).items():
        assert dates == NAMES, client
        assert words == ["12-03-01", "b"], client


def test_q8_topojson_is_refused_on_a_machine_without_the_program(names_in_each_client, in_python, in_r):
    crs = {"crs": {"type": "name", "properties": {"name": "EPSG:4326"}}}
    Path("dates.topojson").write_text(json.dumps(json.loads(TOPOLOGY) | crs).replace(NAMES[0], "2020/01/31").replace(NAMES[1], "2021/01/31"))
    assert "TopoJSON" in in_python("""
        import os
        os.environ["PATCHCENSUS"] = "no-such-program"
        try:
            answer = list(patchcensus.Client().run("land", regions="dates.topojson").landscape.index)
        except patchcensus.BadInput as error:
            answer = str(error)
    """)
    assert "TopoJSON" in in_r("""
        answer <- tryCatch(census(cluster_map("land"), regions = "dates.topojson", metrics = "ta")$region, error = conditionMessage)
    """, PATCHCENSUS="no-such-program")[0]


def test_q10_each_client_refuses_a_file_of_regions_with_a_key_twice(names_in_each_client):
    files = {f"{i}.geojson": text for i, text in enumerate([PLOTS, *PLOTS_WITH_REPEATS])}
    for client, (names, *refusals) in names_in_each_client(files).items():
        assert names == ["a"] and all("twice in one object" in each[0] for each in refusals), client


def test_q10_the_api_refuses_a_key_twice(shared_cluster):
    jobs = ['"group": {"a": [1], "a": [2]}', '"reclass": {"1": 2}, "reclass": {"3": 2}', '"raster": "land"',
            f'"regions": {PLOTS}, "regions": null', f'"regions": {PLOTS}, "connectivity": 4, "connectivity": 8',
            *(f'"regions": {each}' for each in PLOTS_WITH_REPEATS)]
    for method, path, body in [
        *(("POST", "/v1/jobs", f'{{"raster": "land", {job}}}') for job in jobs),
        ("POST", "/v1/jobs", f'{{"raster": "land", "regions": {PLOTS_WITH_REPEATS[0]}{" " * 200_000}}}'),
        ("PUT", "/v1/regions/plots", PLOTS_WITH_REPEATS[0]),
        ("POST", "/v1/tokens", '{"user": "ann", "role": "analyst", "role": "admin"}'),
    ]:
        answer = shared_cluster.request(method, path, data=body, headers={"Content-Type": "application/json"})
        assert answer.status_code == 400 and "twice in one object" in answer.json()["detail"], body


def test_q10_r_refuses_a_key_twice_within_a_group(in_r):  # noqa: F811
    write_map("land.tif")
    assert in_r("""
        group <- list(list(name = "a", classes = 1, classes = 2))
        answer <- tryCatch(census("land.tif", group = group, metrics = "ta")$value, patchcensus_error = conditionMessage)
    """) == ["classes is given twice; give each rule once."]


def test_q10_a_node_refuses_a_setting_that_its_file_gives_twice():
    Path("worker.json").write_text('{"settings": {"trash_expiry_seconds": 9000000, "trash_expiry_seconds": 60}}')
    done = run_program("worker", "--config", "worker.json")
    assert done.returncode == REFUSED and "'trash_expiry_seconds' twice" in done.stderr
