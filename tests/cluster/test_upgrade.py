"""What each release stored must stay readable. To add the release that is built:

    /usr/bin/python3 tests/cluster/test_upgrade.py build/patchcensus tests/data/kept-by-VERSION.tar.xz

Never write an older release's file again. If this test fails, a format was changed without a reader
for the old one.
"""

import hashlib
import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest
from local_cluster import Cluster

RELEASES = sorted((Path(__file__).parents[1] / "data").glob("kept-by-*.tar.xz"))

# The first has cells in metres, and the second in degrees.
MAPS = {"land": ("typical", (300, 200)), "globe": ("planet", (360, 144))}
SQUARE = {"type": "Polygon", "coordinates": [[[0, 0], [500, 0], [500, 500], [0, 500], [0, 0]]]}
WARDS = {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "EPSG:3035"}},
         "features": [{"type": "Feature", "properties": {"name": "east"}, "geometry": SQUARE}]}
JOBS = [
    {"raster": "land", "regions": "wards"},
    {"raster": "land", "group": {"forest": 10, "other": "*"}, "patches": True, "labels": "id"},
    {"raster": "land", "grid": 100, "edge_depth": 2},
    {"raster": "globe", "connectivity": 4},
]
LEGEND = {"10": {"name": "Forest"}}


def get(cluster, path):
    response = cluster.request("GET", path)
    assert response.status_code == 200, response.text
    return response


def counts(result):
    """The part of a result that no later release may find differently."""
    landscapes = result.get("regions", [result])
    return [[each["digest"], [one["metrics"]["np"] for one in each["classes"]]] for each in landscapes]


def stored_answers(cluster, job, request):
    outputs = [name for name in ("patches", "labels") if name in request]
    contents = [get(cluster, f"/v1/jobs/{job}/outputs/{name}").content for name in outputs]
    if "regions" in request:
        contents.append(get(cluster, f"/v1/jobs/{job}/regions").content)
    return {"counts": counts(get(cluster, f"/v1/jobs/{job}/result").json()),
            "outputs": [hashlib.sha256(content).hexdigest() for content in contents]}


def count_folder(cluster, folder):
    return counts(json.loads(cluster.run("run", folder, "--format", "json").stdout))


def ledger(cluster, verb, *words):
    cluster.run("ledger", verb, "--config", cluster.config_file("control-0"), *words)


def restart_on(cluster, kept, token, only=()):
    """Gives the cluster the store and the ledger in that folder, and starts all nodes or `only` those."""
    cluster.down()
    (note,) = cluster.dir.glob("store/ledger/*/release_*")
    shutil.rmtree(cluster.dir / "store")
    shutil.copytree(kept / "store", cluster.dir / "store")
    (identity,) = (kept / "store" / "identity").iterdir()
    (cluster.dir / "store/ledger" / identity.name / note.name).touch()  # This spares the take-over its minute of watching.
    for file in (cluster.dir / "config").glob("*.json"):
        config = {**json.loads(file.read_text()), "cluster_id": identity.name}
        config["credentials"]["first_admin_token"] = token
        file.write_text(json.dumps(config))
    ledger(cluster, "restore", kept / "ledger.db")
    ledger(cluster, "take-over")
    if only:
        (cluster.dir / "cluster.json").write_text(json.dumps({**cluster.roster, "token": token}))
        cluster.start(*only)
    else:
        cluster.up()


def keep_release(cluster, folder):
    for name, (preset, size) in {**MAPS, "marsh": MAPS["land"]}.items():
        cluster.wait(cluster.submit_synth(name, size, preset))
    trashed = get(cluster, "/v1/maps/marsh").json()["version"]
    assert cluster.request("DELETE", "/v1/maps/marsh").ok
    assert cluster.request("PUT", "/v1/regions/wards", json=WARDS).ok
    assert cluster.request("PUT", "/v1/maps/land/legend", json={"legend": LEGEND}).ok
    answers = {}
    for request in JOBS:
        job = cluster.submit(request)
        cluster.wait(job)
        answers[job] = {"request": request, "stored": stored_answers(cluster, job, request)}
    ledger(cluster, "backup", folder / "ledger.db")
    shutil.copytree(cluster.dir / "store", folder / "store")
    cluster.run("synth", "--size", "300x200", "--to", folder / "imported")
    expected = {"jobs": answers, "imported": count_folder(cluster, folder / "imported"), "trashed": trashed,
                "token": cluster.roster["token"]}  # It opens nothing but this ledger.
    (folder / "expected.json").write_text(json.dumps(expected))


def test_this_release_is_kept(patchcensus_path):
    version = Cluster(patchcensus_path, "").run("--version").stdout.split()[1]
    series = version.rpartition(".")[0]
    assert any(release.name.startswith(f"kept-by-{series}.") for release in RELEASES)


@pytest.mark.parametrize("release", RELEASES, ids=lambda release: release.name)
def test_a_releases_store_and_backup_are_read(cluster, tmp_path, release):
    shutil.unpack_archive(release, tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    assert count_folder(cluster, tmp_path / "imported") == expected["imported"]

    restart_on(cluster, tmp_path, expected["token"])

    assert get(cluster, "/v1/maps/land").json()["legend"] == LEGEND
    cluster.run("trash", "restore", expected["trashed"])
    assert cluster.wait(cluster.submit({"raster": "marsh"}))["state"] == "done"
    for job, kept in expected["jobs"].items():
        assert stored_answers(cluster, job, kept["request"]) == kept["stored"]
        again = cluster.submit(kept["request"])
        cluster.wait(again)
        assert counts(get(cluster, f"/v1/jobs/{again}/result").json()) == kept["stored"]["counts"]


def main(program, archive):
    with tempfile.TemporaryDirectory() as scratch:
        cluster, kept = Cluster(program, Path(scratch, "cluster")), Path(scratch, "kept")
        kept.mkdir()
        cluster.up("--workers", 1)
        try:
            keep_release(cluster, kept)
        finally:
            cluster.down()
        with tarfile.open(archive, "x:xz") as out:
            out.add(kept, ".")


if __name__ == "__main__":
    main(*sys.argv[1:])
