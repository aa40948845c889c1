"""A world map that 0.2.0 imported gives what its file gives today."""

import base64
import json
import shutil
from pathlib import Path

import pytest
from cluster.test_full_ledger import call_etcd
from local_cluster import eventually
from test_upgrade import get, restart_on

from .attacker import seal
from .earlier_world_maps import MAPS, REGIONS, TURN_M, WAITING, write_world
from .operator_steps import A, B, C, answer
from .small_maps import ROOT

METRICS = ["np", "ta", "te", "enn_mn", "tca"]


@pytest.fixture
def kept(tmp_path):
    shutil.unpack_archive(ROOT / "tests/data/worlds-of-0.2.0.tar.xz", tmp_path / "kept")
    return tmp_path / "kept"


def facts_of(result):
    """Some warnings have advice that names the file."""
    warnings = sorted(each.partition(";")[0] for each in result["warnings"])
    return warnings, [(each["digest"], each["landscape"], each["classes"]) for each in result.get("regions", [result])]


def check_folder(cli, kept, name):
    file = write_world(name)
    cli("import", kept / name, "--to", "again")
    # The default metrics come from the index, first as 0.2.0 built it and then as it is built anew.
    for options in [], [], ["--window=150,5,200,30", "--metrics", ",".join(METRICS)], ["--metrics=enn_mn"]:
        right = facts_of(cli.census(file, *options))
        assert [facts_of(cli.census(each, *options)) for each in (kept / name, "again")] == [right] * 2


def test_r53_a_folder_in_an_unusual_projection(cli, kept):
    check_folder(cli, kept, "oblique")


@pytest.mark.parametrize("name", ["metres", "degrees", "swapped-oblique"])
def test_q55_a_folder_with_swapped_axes(cli, kept, name):
    check_folder(cli, kept, name)


def test_q55_a_clusters_maps_pictures_and_regions(new_cluster, kept):
    cluster, expected = new_cluster(workers=1), json.loads(Path(kept, "expected.json").read_text())
    restart_on(cluster, kept, expected["token"])

    def finished(raster, **request):
        job = cluster.submit({"raster": raster, **request})
        assert cluster.wait(job)["state"] == "done"
        return job

    def facts(raster, **request):
        return facts_of(get(cluster, f"/v1/jobs/{finished(raster, **request)}/result").json())

    def described(name):
        found = get(cluster, f"/v1/maps/{name}").json()
        return found["size"], found["cell_size_m"]

    for name in MAPS:
        cluster.run("import", write_world(name), "--name", f"new-{name}")
        eventually(lambda: described(name) == described(f"new-{name}"))  # noqa: B023
        assert facts(name, metrics=METRICS) == facts(f"new-{name}", metrics=METRICS)
    for name, request in WAITING.items():  # F73
        job, (col, row, cols, rows) = expected["waiting"][name], request["window"]
        assert cluster.wait(job)["state"] == "done"
        assert facts_of(get(cluster, f"/v1/jobs/{job}/result").json()) == facts(f"new-{name}", **request | {"window": [row, col, rows, cols]})
    part = {"window": [9000, 10, 8000, 500], "grid": "2000km"}
    assert facts("degrees", **part) == facts("new-degrees", **part)

    def pictures(name):
        version = get(cluster, f"/v1/maps/{name}").json()["version"]
        return [get(cluster, f"/v1/maps/{name}/{version}/pictures/{place}").content for place in ("0/20/8", "3/1/0", "4/1/0", "6/0/0")]

    assert pictures("degrees") == pictures("new-degrees")
    for kind, request in REGIONS.items():
        right = facts("new-metres", **request)[1]
        for job in expected["jobs"][kind], finished("metres", **request):
            assert [facts(name, regions=f"job:{job}")[1] for name in ("metres", "new-metres")] == [right] * 2


def as_in_the_ledger(key, record):
    """See src/ledger/sealed_value.h."""
    value = seal(b"PCrec002", json.dumps(record).encode())
    of_key, of_value = (int.from_bytes(seal(b"", each)[-8:], "little") for each in (key, value))
    return b"PCkv" + ((3 * of_key + of_value) % 2**64).to_bytes(8, "little") + value


def test_q73_a_window_that_020_admits_by_the_corrected_size_is_not_transposed(new_cluster, kept):
    cluster = new_cluster(workers=1)
    restart_on(cluster, kept, json.loads(Path(kept, "expected.json").read_text())["token"])
    eventually(lambda: get(cluster, "/v1/maps/swapped-oblique").json()["size"] == [400, 40])
    request = {"raster": "swapped-oblique", "window": [0, 10, 30, 20]}

    def facts(job):
        assert cluster.wait(job)["state"] == "done"
        return facts_of(get(cluster, f"/v1/jobs/{job}/result").json())

    right = facts(cluster.submit(request))
    cluster.kill(*cluster.names("worker"))
    job = cluster.submit(request)
    assert answer(cluster, "DELETE", "/v1/maps/swapped-oblique").ok  # So the map's record cannot tell.
    key = f"live/jobs/{job}".encode()
    stored = base64.b64decode(eventually(lambda: call_etcd(cluster, "range", key=key).json().get("kvs"))[0]["value"])
    record = json.loads(stored[20:-8])
    del record["maps"][0]["has_usual_axes"]  # Now it is as 0.2.0 writes it.
    eventually(lambda: call_etcd(cluster, "put", key=key, value=as_in_the_ledger(key, record)).ok)
    cluster.down()
    cluster.up()
    assert facts(job) == right


def test_p81_a_record_is_not_transposed_while_a_node_may_run_020(new_cluster, kept):
    """The third node is down, and so might come back with that version and take over any job."""
    cluster, expected = new_cluster(workers=1), json.loads(Path(kept, "expected.json").read_text())
    restart_on(cluster, kept, expected["token"], only=[A, B, "worker-0"])

    def facts(window):
        job = cluster.submit({"raster": "swapped-oblique", "window": window})
        assert cluster.wait(job)["state"] == "done"
        return facts_of(get(cluster, f"/v1/jobs/{job}/result").json())

    assert cluster.wait(expected["waiting"]["swapped-oblique"])["state"] == "done"
    by_old_size = facts([10, 0, 20, 30])
    assert get(cluster, "/v1/maps/swapped-oblique").json()["size"] == [40, 400]
    with_regions = {"raster": "metres", **REGIONS["polygon"]}
    layout = f"/v1/maps/metres/{get(cluster, '/v1/maps/metres').json()['version']}/layout"
    eventually(lambda: "every control node" in cluster.request("POST", "/v1/jobs", json=with_regions).text)
    eventually(lambda: "every control node" in cluster.request("GET", layout).text)

    cluster.start(C)
    eventually(lambda: get(cluster, "/v1/maps/swapped-oblique").json()["size"] == [400, 40])
    assert facts([0, 10, 30, 20]) == by_old_size
    assert cluster.wait(cluster.submit(with_regions))["state"] == "done"
    assert answer(cluster, "GET", layout).ok


def test_p74_a_bbox_across_180_of_an_earlier_map_is_refused_when_it_is_submitted(new_cluster, kept):
    cluster, step = new_cluster(workers=1), TURN_M / 400
    restart_on(cluster, kept, json.loads(Path(kept, "expected.json").read_text())["token"])
    across = answer(cluster, "POST", "/v1/jobs", json={"raster": "oblique", "bbox": [190 * step, 0, 210 * step, 1e6]})
    assert across.status_code == 400 and "enters it at the other" in across.text


def test_d82_a_job_that_will_fit_the_transposed_map_is_no_bad_request(new_cluster, kept):
    cluster = new_cluster(workers=1)
    restart_on(cluster, kept, json.loads(Path(kept, "expected.json").read_text())["token"], only=[A, B, "worker-0"])
    request = {"raster": "swapped-oblique", "bbox": [-5e6, -5e5, 7e6, 8e5]}
    eventually(lambda: "every control node" in cluster.request("POST", "/v1/jobs", json=request).text)
    assert answer(cluster, "POST", "/v1/jobs", json=request | {"bbox": [1e9, 1e9, 2e9, 2e9]}).status_code == 400
    cluster.start(C)
    assert cluster.wait(cluster.submit(request))["state"] == "done"
