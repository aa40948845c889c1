"""A world map that 0.2.0 imported gives what its file gives today."""

import base64
import json
import shutil
from pathlib import Path

import pytest
from cluster.test_full_ledger import call_etcd
from local_cluster import eventually
from test_upgrade import get, restart_on

from ..attacker import seal
from ..earlier_world_maps import MAPS, REGIONS, TURN_M, WAITING, write_world
from ..operator_steps import A, B, answer
from ..small_maps import ROOT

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
        eventually(lambda: cluster.request("GET", f"/v1/maps/{name}").ok and described(name) == described(f"new-{name}"))  # noqa: B023
        assert facts(name, metrics=METRICS) == facts(f"new-{name}", metrics=METRICS)
    for name in WAITING:
        assert "submit it again" in cluster.wait(expected["waiting"][name])["reason"]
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


def facts_of_job(cluster, job):
    assert cluster.wait(job)["state"] == "done"
    return facts_of(get(cluster, f"/v1/jobs/{job}/result").json())


def rewrite(cluster, key, change):
    stored = base64.b64decode(eventually(lambda: call_etcd(cluster, "range", key=key).json().get("kvs"))[0]["value"])
    record = json.loads(stored[20:-8])
    change(record)
    eventually(lambda: call_etcd(cluster, "put", key=key, value=as_in_the_ledger(key, record)).ok)


def test_p81_a_record_is_corrected_although_a_control_node_is_down(new_cluster, kept):
    cluster, expected = new_cluster(workers=1), json.loads(Path(kept, "expected.json").read_text())
    restart_on(cluster, kept, expected["token"], only=[A, B, "worker-0"])
    described = answer(cluster, "GET", "/v1/maps/swapped-oblique").json()
    assert described["size"] == [400, 40]
    by_new_size = cluster.submit({"raster": "swapped-oblique", "window": [100, 0, 50, 30]})
    assert cluster.wait(by_new_size)["state"] == "done"
    assert "submit it again" in cluster.wait(expected["waiting"]["swapped-oblique"])["reason"]
    assert answer(cluster, "GET", f"/v1/maps/swapped-oblique/{described['version']}/layout").ok
    assert cluster.wait(cluster.submit({"raster": "metres", **REGIONS["polygon"]}))["state"] == "done"


def test_p74_a_bbox_across_180_of_an_earlier_map_is_refused_when_it_is_submitted(new_cluster, kept):
    cluster, step = new_cluster(workers=1), TURN_M / 400
    restart_on(cluster, kept, json.loads(Path(kept, "expected.json").read_text())["token"])
    eventually(lambda: b'"has_current_grid":true' in base64.b64decode(call_etcd(cluster, "range", key=b"live/maps/oblique").json()["kvs"][0]["value"]))
    assert answer(cluster, "GET", "/v1/maps").ok  # The node has now read that.
    across = answer(cluster, "POST", "/v1/jobs", json={"raster": "oblique", "bbox": [190 * step, 0, 210 * step, 1e6]})
    assert across.status_code == 400 and "enters it at the other" in across.text


def test_d82_no_job_is_judged_by_a_record_that_may_yet_be_transposed(new_cluster, kept):
    """Only the manifest can tell, and it is away for a while. The map keeps its revision throughout."""
    cluster, expected = new_cluster(workers=1), json.loads(Path(kept, "expected.json").read_text())
    restart_on(cluster, kept, expected["token"])
    version = answer(cluster, "GET", "/v1/maps/swapped-oblique").json()["version"]
    assert cluster.wait(expected["waiting"]["swapped-oblique"])["state"] == "failed"  # It is from 0.2.0.
    assert cluster.wait(cluster.submit_synth("sea"))["state"] == "done"  # The store has now been checked.
    (manifest,) = cluster.dir.glob(f"store/maps/{version}/*/manifest")
    manifest.rename(kept / "manifest")

    def as_of_020(record):
        t = record["transform"]
        record.update(shape={"cols": 40, "rows": 400}, transform=[t[0], t[2], t[1], t[3], t[5], t[4]], has_current_grid=False, shown=0)

    def listed():
        return next(each for each in answer(cluster, "GET", "/v1/maps").json()["maps"] if each["name"] == "swapped-oblique")

    rewrite(cluster, b"live/maps/swapped-oblique", as_of_020)
    before = listed()
    request = {"raster": "swapped-oblique", "bbox": [-5e6, -5e5, 7e6, 8e5]}
    for refused in cluster.request("POST", "/v1/jobs", json=request), cluster.request("GET", f"/v1/maps/swapped-oblique/{version}/layout"):
        assert refused.status_code == 503 and "being upgraded" in refused.text
    (kept / "manifest").rename(manifest)
    cluster.down()
    cluster.up()
    assert cluster.wait(cluster.submit(request))["state"] == "done"
    assert (before["size"], listed()["size"], listed()["revision"]) == ([40, 400], [400, 40], before["revision"])
    assert answer(cluster, "POST", "/v1/jobs", json=request | {"bbox": [1e9, 1e9, 2e9, 2e9]}).status_code == 400
    change = f"/v1/maps/swapped-oblique/legend?if_revision={before['revision']}"
    assert [answer(cluster, "PUT", change, json={"legend": {}}).status_code for _ in range(2)] == [200, 409]
