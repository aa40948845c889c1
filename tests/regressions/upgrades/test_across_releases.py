"""No release misreads what another has written, and no restore brings back what has expired."""

import json
import os
import subprocess
import threading
import time

import numpy as np
import pytest
import requests
from local_cluster import eventually

from .. import small_maps
from ..operator_steps import ledger

X0, Y0 = 4_000_000, 3_000_000


def land(seed, rows=120, cols=180):
    return np.random.default_rng(seed).integers(1, 6, (rows // 6, cols // 6)).astype("u1").repeat(6, 0).repeat(6, 1)


def tif(path, cells, col=0, row=0):
    return small_maps.write_map(path, cells, (X0 + 10 * col, 10, 0, Y0 - 10 * row, 0, -10), "EPSG:3035")


def farms(path, count):
    def farm(i):
        x, y = X0 + 10 * (i % 150), Y0 - 10 * (i // 150)
        ring = [[x, y], [x, y - 10], [x + 10, y - 10], [x + 10, y], [x, y]]
        return {"type": "Feature", "properties": {"name": f"f{i}"}, "geometry": {"type": "Polygon", "coordinates": [ring]}}

    path.write_text(json.dumps({"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "EPSG:3035"}},
                                "features": [farm(i) for i in range(count)]}))
    return path


def ask(cluster, method, path, token=None, **more):
    headers = {"Authorization": f"Bearer {token}"} if token else None
    return eventually(lambda: (got := cluster.request(method, path, headers=headers, **more)).status_code != 503 and [got])[0]


def secret_in(done):
    return next(word for word in done.stdout.split() if word.startswith("pc_"))


def digest_of(cluster, name):
    job = cluster.wait(cluster.submit({"raster": name}))
    assert job["state"] == "done", job
    return ask(cluster, "GET", f"/v1/jobs/{job['id']}/result").json()["digest"]


def digest_of_file(cluster, file):
    return json.loads(cluster.run("run", file, "--format", "json").stdout)["digest"]


def begin_import(cluster, *words):
    """Gives the id of the job, once it is acknowledged."""
    def pending():
        return {job["id"] for job in ask(cluster, "GET", "/v1/jobs").json()["jobs"] if job["state"] == "pending"}

    before, roster = pending(), cluster.roster
    client = subprocess.Popen([str(word) for word in (cluster.program, "import", *words)], stderr=subprocess.DEVNULL,
                              env={**os.environ, "PATCHCENSUS_SERVER": roster["servers"][0], "PATCHCENSUS_TOKEN": roster["token"]})
    try:
        return eventually(lambda: pending() - before, 20).pop()
    finally:
        client.kill()
        client.wait()


class Releases:
    """A cluster that an earlier release founded."""

    def __init__(self, new_cluster, old, *options):
        self.cluster = new_cluster(up=False)
        self.old, self.new = old, self.cluster.program
        self.cluster.program = old
        self.cluster.up("--workers", 1, *options)
        self.old_files = {file: file.read_text() for file in (self.cluster.dir / "config").glob("*.json")}

    def upgrade(self):
        self.cluster.down()
        self.cluster.program = self.new
        self.cluster.up("--workers", 1)

    def go_back(self):
        self.cluster.down()
        for file, text in self.old_files.items():  # On real machines, nothing rewrites these.
            file.write_text(text)
        self.cluster.program = self.old
        self.cluster.up("--workers", 1)


def test_o101_a_tokens_expiry_is_kept_or_refused_before_the_control_nodes_are_restarted(new_cluster, program_of_0_4_0):
    def outlives_its_expiry(cluster):
        made = cluster.run("tokens", "create", "deputy", "--role", "admin", "--expires", "1s", check=False)
        time.sleep(5)
        return made.returncode == 0 and ask(cluster, "GET", "/v1/tokens", secret_in(made)).ok

    assert not outlives_its_expiry(new_cluster("--control-nodes", 1, workers=1))
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1)
    releases.cluster.program = releases.new  # Step 1 of the upgrade: the package is installed, and nothing is restarted.
    assert not outlives_its_expiry(releases.cluster)


def test_o102_going_back_does_not_end_a_pending_import_from_with_a_wrong_map(new_cluster, program_of_0_4_0, tmp_path):
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1)
    cluster = releases.cluster
    cells, tile = land(1), land(3, 12, 12)
    cluster.run("import", tif(tmp_path / "a.tif", cells), "--name", "old")
    releases.upgrade()
    cells[30:42, 30:42] = tile
    corrected = digest_of_file(cluster, tif(tmp_path / "corrected.tif", cells))
    tif(tmp_path / "tile.tif", tile, 30, 30)

    def state_after(restart, name):
        cluster.kill("worker-0")
        job = begin_import(cluster, tmp_path / "tile.tif", "--from", "old", "--name", name, "--reclass", "1=1,2=2,3=3,4=4,5=5")
        restart()
        return ask(cluster, "GET", f"/v1/jobs/{job}?wait=15").json().get("state")

    assert state_after(releases.upgrade, "control") == "done"
    assert digest_of(cluster, "control") == corrected
    if state_after(releases.go_back, "new") == "done":
        releases.upgrade()
        assert digest_of(cluster, "new") == corrected, cluster.run("submit", "new", "--wait", "--metrics", "pland,np").stdout


def test_o103_a_large_set_survives_a_time_on_the_last_release(new_cluster, program_of_0_4_0, tmp_path):
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1)
    cluster = releases.cluster
    releases.upgrade()
    cluster.run("import", tif(tmp_path / "a.tif", land(1)), "--name", "a")
    for name in ("untouched", "farms"):
        cluster.run("regions", "add", name, farms(tmp_path / "farms.geojson", 10_500))
    releases.go_back()
    if cluster.run("regions", "delete", "farms", check=False).returncode == 0:
        cluster.run("trash", "restore", ask(cluster, "GET", "/v1/trash").json()["trash"][0]["id"])
    releases.upgrade()

    def pick(name):
        return cluster.request("POST", "/v1/query", json={"raster": "a", "regions": name, "region": "f7"})

    eventually(lambda: pick("untouched").ok)
    answer = pick("farms")
    assert answer.ok, answer.text


@pytest.mark.parametrize("how", ["take_over", "rehearsal"])
def test_o104_an_expired_token_does_not_work_again_after_a_restore(new_cluster, tmp_path, how):
    cluster = new_cluster(workers=1)
    deputy = secret_in(cluster.run("tokens", "create", "deputy", "--role", "admin", "--expires", "30s"))
    ledger(cluster, "backup", tmp_path / "ledger.db")
    assert ask(cluster, "GET", "/v1/maps", deputy).ok
    eventually(lambda: ask(cluster, "GET", "/v1/maps", deputy).status_code == 401)
    servers = cluster.roster["servers"]
    cluster.down()
    if how == "rehearsal":
        ledger(cluster, "restore", "--dir", tmp_path / "rehearsal", tmp_path / "ledger.db")
        node = subprocess.Popen([cluster.program, "control", "--config", cluster.config_file("control-0"),
                                 "--dir", tmp_path / "rehearsal", "--rehearsal"], stderr=subprocess.DEVNULL)
        try:
            assert ask(cluster, "GET", "/v1/maps").ok
            time.sleep(10)
            assert ask(cluster, "GET", "/v1/tokens", deputy).status_code == 401
        finally:
            node.terminate()
            node.wait()
        return
    ledger(cluster, "restore", tmp_path / "ledger.db")
    ledger(cluster, "take-over")
    accepted, over = [], threading.Event()

    def poll(server):
        while not over.wait(0.05):
            try:
                if requests.get(server + "/v1/tokens", headers={"Authorization": f"Bearer {deputy}"}, timeout=5).ok:
                    accepted.append(time.monotonic())
            except requests.RequestException:
                pass

    clients = [threading.Thread(target=poll, args=(server,)) for server in servers]
    for client in clients:
        client.start()
    try:
        cluster.up("--workers", 1)
        eventually(lambda: ask(cluster, "GET", "/v1/maps", deputy).status_code == 401)
    finally:
        over.set()
        for client in clients:
            client.join()
    assert not accepted, f"{len(accepted)} requests were answered, over {accepted[-1] - accepted[0]:.1f} s"


def test_o105_a_map_that_was_imported_across_the_upgrade_stays_in_the_store_after_a_restore(new_cluster, program_of_0_4_0, tmp_path):
    (sources := tmp_path / "sources").mkdir()
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1, "--set", "collect_every_seconds=0", "--set",
                        "trash_expiry_seconds=5", "--set", f'import_url_prefixes=["file://{sources}/"]')
    cluster = releases.cluster
    source = tif(sources / "a.tif", land(1))
    cluster.kill("worker-0")
    across = cluster.submit({"name": "across", "url": f"file://{source}"}, "/v1/maps")
    cluster.down()
    cluster.program = releases.new
    cluster.start("control-0")
    usual = cluster.submit({"name": "usual", "url": f"file://{source}"}, "/v1/maps")
    ledger(cluster, "backup", tmp_path / "ledger.db")
    cluster.start("worker-0")
    assert [cluster.wait(job)["state"] for job in (across, usual)] == ["done", "done"]
    manifests = {job: next(cluster.dir.glob(f"store/maps/{job}*/*/manifest")) for job in (across, usual)}
    source.unlink()  # The store now has the only copy.
    cluster.down()
    ledger(cluster, "restore", tmp_path / "ledger.db")
    ledger(cluster, "take-over")
    cluster.up("--workers", 1)
    assert [cluster.wait(job)["state"] for job in (across, usual)] == ["failed", "failed"]
    time.sleep(15)
    assert manifests[usual].exists()
    assert manifests[across].exists()


def test_o106_deleting_its_old_map_does_not_break_a_pending_import_from(new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    for name in ("plain", "named"):
        cluster.run("import", tif(tmp_path / "a.tif", land(1)), "--name", name)
    assert ask(cluster, "PUT", "/v1/maps/named/legend", json={"legend": {str(i): {"name": f"c{i}"} for i in range(1, 6)}}).ok
    cluster.kill("worker-0")
    tile, jobs = tif(tmp_path / "tile.tif", land(3, 12, 12), 30, 30), {}
    for name in ("plain", "named"):
        jobs[name] = begin_import(cluster, tile, "--from", name, "--name", name + "-2")
        cluster.run("maps", "delete", name)
    cluster.start("worker-0")
    assert cluster.wait(jobs["plain"])["state"] == "done"
    status = cluster.wait(jobs["named"])
    assert status["state"] == "done", status["reason"]
