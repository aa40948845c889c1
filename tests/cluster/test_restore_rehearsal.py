"""One ledger owns a store. Another only reads it, until an operator lets it take over."""

import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from api_checks import bearer, census, let_the_collector_pass, problem, start_workers, stop_workers, stored_files
from local_cluster import eventually
from loopback_ports import reserved_port

CONTROL = ("control-0", "control-1", "control-2")
PORTS = ("api_port", "engine_port", "ledger_port", "ledger_peer_port")
SQUARE = {"type": "Polygon", "coordinates": [[[-97, 22], [-95, 22], [-95, 24], [-97, 24], [-97, 22]]]}


class Copy:
    """A cluster's configuration with other ports and empty disks, on the same store."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.nodes = cluster, folder, []
        control = json.loads(cluster.config_file(CONTROL[0]).read_text())["control"]
        for address in control:
            for port in PORTS:
                address[port] = reserved_port()
        self.server = f"http://127.0.0.1:{control[0]['api_port']}"
        for name in (*CONTROL, "worker"):
            config = json.loads(cluster.config_file(name).read_text())
            config.update(control=control, dir=str(folder / name))
            config["store"]["location"] = str(cluster.dir / "store")
            (folder / f"{name}.json").write_text(json.dumps(config))

    def ledger(self, verb, *words):
        self.cluster.run("ledger", verb, "--config", self.folder / "control-0.json", *words)

    def start(self):
        for name in (*CONTROL, "worker"):
            command = [self.cluster.program, name.split("-")[0], "--config", self.folder / f"{name}.json"]
            command += ["--rehearsal"] * (self.folder / name / "restored").exists()
            with open(self.folder / f"{name}.log", "a") as log:
                self.nodes.append(subprocess.Popen(command, stderr=log))
        eventually(lambda: self.request("GET", "/v1/maps").ok)

    def stop(self):
        for node in self.nodes:
            node.terminate()
        for node in self.nodes:
            node.wait()

    def request(self, method, path, **more):
        headers = bearer(self.cluster.roster["token"])
        return requests.request(method, self.server + path, headers=headers, timeout=30, **more)


@pytest.fixture
def cluster(new_cluster):
    made = new_cluster("--set", "collect_every_seconds=0", "--set", "trash_expiry_seconds=3600")
    made.wait(made.submit_synth("land"))
    return made


@pytest.fixture
def copy(cluster, tmp_path):
    made = Copy(cluster, tmp_path)
    yield made
    made.stop()
    shutil.rmtree(tmp_path)


def back_up(cluster, folder):
    cluster.run("ledger", "backup", "--config", cluster.config_file(CONTROL[0]), folder / "ledger.db")
    return folder / "ledger.db"


def restore_and_take_over(cluster, source):
    for words in (("restore", source), ("take-over",)):
        cluster.run("ledger", *words, "--config", cluster.config_file(CONTROL[0]))
    cluster.up()


def test_a_rehearsal_reads_the_store_and_changes_nothing(cluster, copy, tmp_path):
    old = cluster.submit({"raster": "land"})
    purged = cluster.wait(cluster.submit_synth("purged"))["id"]
    cluster.run("maps", "delete", "purged")
    cluster.wait(old)
    stop_workers(cluster)
    pending = cluster.submit({"raster": "land", "patches": True})
    backup = back_up(cluster, tmp_path)
    start_workers(cluster)
    cluster.wait(pending)
    cluster.run("trash", "restore", purged)
    expected = census(cluster, "submit", "purged", "--wait")
    files = stored_files(cluster, "maps") + stored_files(cluster, "results")

    copy.ledger("restore", backup)
    copy.start()
    path = f"/v1/jobs/{old}/result"
    assert copy.request("GET", path).json() == cluster.request("GET", path).json()
    assert copy.request("GET", f"/v1/jobs/{pending}").json()["state"] == "pending"
    assert "take-over" in problem(copy.request("GET", "/readyz"), 503)
    assert "patchcensus_ledger_votes 0" in copy.request("GET", "/metrics").text
    assert "take-over" in problem(copy.request("POST", "/v1/jobs", json={"raster": "land"}), 409)
    assert "take-over" in problem(copy.request("DELETE", f"/v1/trash/{purged}"), 409)
    let_the_collector_pass(cluster)
    assert stored_files(cluster, "maps") + stored_files(cluster, "results") == files

    # With the cluster down, whatever changes in the store is the rehearsal's doing.
    cluster.down()
    files, log = stored_files(cluster, ""), tmp_path / "control-1.log"
    with pytest.raises(AssertionError):
        eventually(lambda: stored_files(cluster, "") != files, seconds=3)
    assert "disk is empty or old" in log.read_text()
    cluster.up()
    assert census(cluster, "submit", "purged", "--wait") == expected
    assert cluster.request("GET", f"/v1/jobs/{pending}/patches").text.startswith("class,")


def test_a_ledger_that_has_lost_the_store_stops_and_can_have_it_back(cluster, copy, tmp_path):
    copy.ledger("restore", back_up(cluster, tmp_path))
    cluster.wait(cluster.submit_synth("later"))
    copy.ledger("take-over")
    eventually(lambda: all("has taken over the store" in cluster.log(node) for node in CONTROL))
    copy.start()
    job = copy.request("POST", "/v1/jobs", json={"raster": "land"}).json()["id"]
    eventually(lambda: copy.request("GET", f"/v1/jobs/{job}").json().get("state") == "done")
    for node in CONTROL:
        problem(cluster.request("POST", "/v1/jobs", node, json={"raster": "land"}), 503)

    copy.stop()
    cluster.down()
    # The nodes stopped at different moments, so the first one's disk may be refused for a better one.
    heir = next(file for file in map(cluster.config_file, CONTROL)
                if cluster.run("ledger", "restore", "--from-disk", "--give-back", "--config", file, check=False).returncode == 0)
    cluster.run("ledger", "take-over", "--config", heir)
    cluster.up()
    census(cluster, "submit", "later", "--wait")


def test_a_copy_of_a_local_clusters_folder_does_not_take_its_store(new_cluster, tmp_path):
    cluster, twin = new_cluster("--store", tmp_path), new_cluster(up=False)
    shutil.copytree(cluster.dir / "config", twin.dir / "config")
    assert "running from another folder" in twin.up(check=False).stderr


def test_jobs_that_were_pending_at_the_backup_still_have_their_inputs(cluster, tmp_path):
    source = tmp_path / "coast.tif"
    cluster.run("synth", source, "--size", "300x200")
    regions = {"type": "FeatureCollection",
               "features": [{"type": "Feature", "properties": {"name": "a"}, "geometry": SQUARE}]}  # fmt: skip
    stop_workers(cluster)
    importing = ThreadPoolExecutor().submit(cluster.run, "import", source, "--name", "coast")
    cluster.submit({"raster": "land", "regions": regions})
    cluster.submit({"raster": "land", "patches": True, "patch_classes": list(range(1, 9_000))})

    def pending():
        return [job["id"] for job in cluster.request("GET", "/v1/jobs").json()["jobs"] if job["state"] == "pending"]

    jobs = eventually(lambda: len(found := pending()) == 3 and found)
    backup = back_up(cluster, tmp_path)
    start_workers(cluster)
    importing.result()
    eventually(lambda: not pending())
    for _ in range(2):  # The first round may have begun too early.
        let_the_collector_pass(cluster)

    cluster.down()
    restore_and_take_over(cluster, backup)
    assert [cluster.wait(job).get("reason") for job in jobs] == [None] * 3
