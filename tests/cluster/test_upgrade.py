"""What each release stored must stay readable. To add the release that is built:

    /usr/bin/python3 tests/cluster/test_upgrade.py build/patchcensus tests/data/kept-by-VERSION.tar.xz

Never write an older release's file again. If this test fails, a format was changed without a reader
for the old one.
"""

import hashlib
import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest
from local_cluster import Cluster, eventually

RELEASES = sorted((Path(__file__).parents[1] / "data").glob("kept-by-*.tar.xz"))

# The first has cells in metres, and the second in degrees.
MAPS = {"land": ("typical", (300, 200)), "globe": ("planet", (360, 144))}
SQUARE = {"type": "Polygon", "coordinates": [[[-125, -45], [-124.99, -45], [-124.99, -44.995], [-125, -44.995], [-125, -45]]]}
WARDS = {"type": "FeatureCollection", "features": [{"type": "Feature", "properties": {"name": "east"}, "geometry": SQUARE}]}
PLANTING = {**WARDS, "features": [{"type": "Feature", "properties": {"class": 10}, "geometry": SQUARE}]}
JOBS = [
    {"raster": "land", "regions": "wards"},
    {"raster": "land", "group": {"forest": 10, "other": "*"}, "patches": True, "labels": "id"},
    {"raster": "land", "grid": 100, "edge_depth": 2},
    {"raster": "globe", "connectivity": 4},
    {"raster": ["derived", "filled", "mercator"]},
    {"raster": "land", "regions": "farms", "region": "farm-7"},
    {"raster": "land", "regions": "homes"},
    {"raster": "land", "edits": PLANTING},  # The last one is also kept as a pending job.
]
LEGEND = {"10": {"name": "Forest"}}


def get(cluster, path):
    response = cluster.request("GET", path)
    assert response.status_code == 200, response.text
    return response


def counts(result):
    """The part of a result that no later release may find differently."""
    landscapes = [each for layer in result.get("layers", [result]) for each in layer.get("regions", [layer])]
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


def add_maps_from_files(cluster, scratch):
    cluster.run("synth", scratch / "land.tif", "--size", "300x200")
    cluster.run("import", scratch / "land.tif", "--fill", 10, "--name", "filled")
    subprocess.run(["gdalwarp", "-q", "-t_srs", "EPSG:3857", "land.tif", "mercator.tif"], cwd=scratch, check=True)
    cluster.run("import", scratch / "mercator.tif", "--fill", "none", "--name", "mercator")
    (scratch / "planting.geojson").write_text(json.dumps(PLANTING))
    cluster.run("import", "--from", "land", "--edits", scratch / "planting.geojson", "--name", "derived")


def add_paged_and_private_sets(cluster, scratch):
    """The farms have over 500,000 vertices, and are all alike so that the archive stays small."""
    ring = [[-125 + x / 100_000, -45] for x in range(1000)] + SQUARE["coordinates"][0][1:]
    shape = {"type": "Polygon", "coordinates": [ring]}
    farms = [{"type": "Feature", "properties": {"name": f"farm-{n}"}, "geometry": shape} for n in range(501)]
    (scratch / "farms.geojson").write_text(json.dumps({**WARDS, "features": farms}))
    cluster.run("regions", "add", "farms", scratch / "farms.geojson")
    assert any(cluster.dir.glob("store/uploads/*/*.page"))
    assert cluster.request("PUT", "/v1/regions/homes?private=true", json=WARDS).ok


def add_tokens(cluster):
    limits = {"ann": [], "late": ["--expires", "1s"],
              "portal": ["--role", "query", "--maps", "la*", "--region-sets", "farms", "--rate", 100, "--expires", "36000d"]}
    tokens = [cluster.run("tokens", "create", user, *words).stdout.strip() for user, words in limits.items()]
    eventually(lambda: rights_of(cluster, tokens[1]) == [401] * 4)
    rights = {token: rights_of(cluster, token) for token in tokens}
    assert list(rights.values()) == [[200, 404, 200, 200], [401] * 4, [200, 404, 404, 403]], rights
    return rights


def rights_of(cluster, token):
    bearer = {"Authorization": f"Bearer {token}"}
    queries = [{"raster": "land", "regions": "farms", "region": "farm-500"}, {"raster": "land", "regions": "homes"},
               {"raster": "globe"}]
    answers = [cluster.request("POST", "/v1/query", headers=bearer, json=query) for query in queries]
    return [answer.status_code for answer in (*answers, cluster.request("GET", "/v1/jobs", headers=bearer))]


def keep_release(cluster, folder):
    for name, (preset, size) in {**MAPS, "marsh": MAPS["land"]}.items():
        cluster.wait(cluster.submit_synth(name, size, preset))
    trashed = get(cluster, "/v1/maps/marsh").json()["version"]
    assert cluster.request("DELETE", "/v1/maps/marsh").ok
    assert cluster.request("PUT", "/v1/regions/wards", json=WARDS).ok
    assert cluster.request("PUT", "/v1/maps/land/legend", json={"legend": LEGEND}).ok
    add_maps_from_files(cluster, folder.parent)
    add_paged_and_private_sets(cluster, folder.parent)
    rights = add_tokens(cluster)
    answers = {}
    for request in JOBS:
        job = cluster.submit(request)
        cluster.wait(job)
        answers[job] = {"request": request, "stored": stored_answers(cluster, job, request)}
        assert all(patches for _, patches in answers[job]["stored"]["counts"]), "its regions miss the map"
    eventually(lambda: "portal" in cluster.run("usage").stdout, seconds=120)
    cluster.kill(*cluster.names("worker"))
    pending = {cluster.submit(request): answers[job]["stored"]["counts"]}
    ledger(cluster, "backup", folder / "ledger.db")
    shutil.copytree(cluster.dir / "store", folder / "store")
    cluster.run("synth", "--size", "300x200", "--to", folder / "imported")
    expected = {"jobs": answers, "imported": count_folder(cluster, folder / "imported"), "trashed": trashed,
                "pending": pending, "rights": rights,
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
    # The samples of 0.2.0 and 0.3.0 have neither of these.
    for job, kept in expected.get("pending", {}).items():
        if "7bab56d9" in release.name:  # Only the jobs of 0.4.0 or later go on.
            assert "submit it again" in cluster.wait(job)["reason"]
            continue
        assert cluster.wait(job)["state"] == "done"
        assert counts(get(cluster, f"/v1/jobs/{job}/result").json()) == kept
    for token, rights in expected.get("rights", {}).items():
        assert rights_of(cluster, token) == rights
    cluster.run("store", "check", "--config", cluster.config_file("control-0"))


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
