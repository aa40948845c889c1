"""`patchcensus store check`, and the same check as nodes run it: at a new place, and in the background."""

import json
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import eventually

A = "control-0"
CONTROL = ("control-0", "control-1", "control-2")
QUICK = ("--set", "collect_every_seconds=0")
SQUARE = {"type": "Polygon", "coordinates": [[[-500, -500], [500, -500], [500, 500], [-500, 500], [-500, -500]]]}
WARDS = {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "map"}},
         "features": [{"type": "Feature", "properties": {"name": "east"}, "geometry": SQUARE}]}  # fmt: skip


def check(cluster, config=None):
    """Its exit status, and the flaw of each key that it names."""
    done = cluster.run("store", "check", "--config", config or cluster.config_file(A), check=False)
    assert done.returncode in (0, 1), done.stderr
    return done.returncode, {line.split("\t")[1]: line.split("\t")[0] for line in done.stdout.splitlines()}


def accept(cluster, losses, check=True):
    file = cluster.dir / "losses.txt"
    file.write_text("".join(f"{flaw}\t{key}\n" for key, flaw in losses.items()))
    return cluster.run("store", "accept-losses", "--config", cluster.config_file(A), file, check=check)


def accept_all_losses(cluster):
    """As an operator would. Returns them."""
    losses = check(cluster)[1]
    accept(cluster, losses)
    return losses


def refusal(cluster, via=A):
    """The sentence with which the node refuses its store, or "" once it takes changes."""

    def decided():
        got = cluster.request("DELETE", "/v1/maps/none", via)
        return [""] if got.status_code == 404 else "incomplete copy" in got.text and [got.text]

    return eventually(decided)[0]


def metric(cluster, name):
    return int(re.search(rf"^patchcensus_{re.escape(name)} (\d+)$", cluster.request("GET", "/metrics").text, re.M)[1])


def flip_a_bit(file, at=-1):
    content = bytearray(file.read_bytes())
    content[at] ^= 1
    file.write_bytes(content)


def key_of(cluster, pattern):
    store = cluster.dir / "store"
    return str(next(store.glob(pattern)).relative_to(store))


def move(cluster, to, *copy):
    """The store's folder is now a copy, and the original lies at `to`."""
    store = cluster.dir / "store"
    subprocess.run([*(copy or ("cp", "-a")), store.rename(to), store], check=True)
    return store


@pytest.fixture
def one(new_cluster):
    """one(*options): a cluster of one control node, with the map "land"."""

    def make(*options):
        cluster = new_cluster("--control-nodes", 1, *options, workers=1)
        cluster.wait(cluster.submit_synth("land", (900, 900)))
        return cluster

    return make


def test_every_kind_of_object_is_named_if_it_is_missing_or_has_one_wrong_bit(one):
    cluster = one()
    store = cluster.dir / "store"
    cluster.wait(cluster.submit_synth("marsh"))
    assert cluster.request("PUT", "/v1/regions/wards", json=WARDS).ok
    cluster.wait(cluster.submit({"raster": "land", "regions": "wards", "patches": True}))
    cluster.wait(cluster.submit({"raster": "land", "labels": "id"}))
    assert cluster.request("DELETE", "/v1/maps/marsh").ok
    cluster.kill("worker-0")
    closed = set(store.glob("uploads/*/*.regions"))
    pending = cluster.submit({"raster": "land", "regions": WARDS})
    assert check(cluster) == (0, {})

    scratch = (".summaries", ".rim")  # Only the job's own later passes read these.
    files = [file for area in ("maps", "results", "uploads") for file in (store / area).rglob("*")
             if file.is_file() and file not in closed and file.suffix not in scratch and pending not in file.parts]  # fmt: skip
    kinds = {file.suffix or file.name for file in files}
    assert kinds >= {"manifest", ".cells", ".view", "overview", "geojson", "result", ".regions", ".patches", ".labels"}
    for file in files:
        key, whole = str(file.relative_to(store)), file.read_bytes()
        flip_a_bit(file, len(whole) // 2)
        assert check(cluster) == (1, {key: "damaged"}), key
        file.unlink()
        assert check(cluster) == (1, {key: "missing"})
        file.write_bytes(whole)


def write(file, content):
    file.write_text(json.dumps(content))
    return file


def test_no_kind_of_job_leaves_a_false_loss(one):
    cluster = one()
    cluster.wait(cluster.submit_synth("later", (900, 900), seed=2))
    cluster.wait(cluster.submit_synth("small", (300, 200)))
    one_map = [{"grid": 10, "patches": True}, {"regions": WARDS, "metrics": ["enn_mn", "area_md"]},
               {"kind": "morphology", "forest": [10]},
               {"kind": "density", "forest": [10], "side": 3, "regions": WARDS}]  # fmt: skip
    several = [{"raster": ["land", "later"], "kind": "change", "regions": WARDS},
               {"raster": ["land", "small"], "regions": WARDS}, {"raster": ["small"], "regions": WARDS},
               {"raster": "la*", "grid": 30}]  # fmt: skip
    for request in [{"raster": "land", **each} for each in one_map] + several:
        assert cluster.wait(cluster.submit(request))["state"] == "done"
        assert check(cluster) == (0, {}), request


def test_the_upload_of_a_pending_import_is_read(one, tmp_path):
    cluster = one()
    cluster.kill("worker-0")
    cluster.run("synth", "--size", "900x900", "--to", tmp_path / "packed")
    upload = cluster.request("POST", "/v1/uploads").json()["id"]
    for file in (tmp_path / "packed").iterdir():
        if file.suffix == ".cells" or file.name == "manifest":
            assert cluster.request("PUT", f"/v1/uploads/{upload}/{file.name}", data=file.read_bytes()).ok
    cluster.submit({"name": "sea", "upload": upload}, "/v1/maps")
    assert check(cluster) == (0, {})
    cells = key_of(cluster, f"uploads/{upload}/*.cells")
    flip_a_bit(cluster.dir / "store" / cells)
    assert check(cluster) == (1, {cells: "damaged"})
    (cluster.dir / "store" / cells).unlink()
    assert check(cluster) == (1, {f"uploads/{upload}/": "missing"})


def test_what_has_been_purged_is_no_loss(one):
    cluster = one(*QUICK)
    version = cluster.request("GET", "/v1/maps/land").json()["version"]
    job = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    assert cluster.request("DELETE", "/v1/maps/land").ok
    for each in version, job:
        cluster.run("trash", "purge", each)
    eventually(lambda: not any((cluster.dir / "store" / each).exists() for each in (f"maps/{version}", f"results/{job}")))
    assert check(cluster) == (0, {})


def test_a_copy_can_be_checked_while_the_cluster_runs_on_the_original(one, tmp_path):
    cluster = one()
    cells = key_of(cluster, "maps/*/*/*.cells")
    shutil.copytree(cluster.dir / "store", tmp_path / "copy", ignore=shutil.ignore_patterns("*.cells", "stamps"))
    config = json.loads(cluster.config_file(A).read_text())
    config["store"]["location"] = str(tmp_path / "copy")
    assert check(cluster, write(tmp_path / "copy.json", config)) == (1, {cells: "missing"})
    assert refusal(cluster) == ""


def test_a_damaged_copy_takes_no_change_until_each_loss_is_mended_or_accepted_there(one, tmp_path):
    cluster = one()
    cells, view, overview = (key_of(cluster, f"maps/*/*/*{name}") for name in (".cells", ".view", "overview"))
    cluster.kill()
    store = move(cluster, tmp_path / "first")
    for key in cells, view, overview:
        flip_a_bit(store / key)
    cluster.start(A)
    assert f"{cells} of the map land is damaged" in refusal(cluster)

    accept(cluster, {view: "damaged", overview: "missing"})
    shutil.copy(tmp_path / "first" / cells, store / cells)
    eventually(lambda: overview in refusal(cluster))
    assert accept_all_losses(cluster) == {view: "damaged", overview: "damaged"}
    eventually(lambda: refusal(cluster) == "")
    assert check(cluster) == (0, {view: "damaged", overview: "damaged"})
    assert cluster.request("PUT", "/v1/regions/wards", json=WARDS).ok

    cluster.kill()
    move(cluster, tmp_path / "second")
    cluster.start(A)
    assert view in refusal(cluster)


def test_cluster_up_names_an_incomplete_copy_without_waiting_its_two_minutes(one, tmp_path):
    cluster = one()
    cells = key_of(cluster, "maps/*/*/*.cells")
    cluster.down()
    (move(cluster, tmp_path / "first") / cells).unlink()
    began = time.monotonic()
    assert cells in cluster.up(check=False).stderr
    assert time.monotonic() - began < 120


def test_a_copy_made_of_hard_links_is_checked(one, tmp_path):
    cluster = one()
    cells = key_of(cluster, "maps/*/*/*.cells")
    cluster.kill()
    (move(cluster, tmp_path / "first", "cp", "-al") / cells).unlink()
    cluster.start(A)
    assert cells in refusal(cluster)


def test_a_restored_ledger_checks_a_store_that_it_has_never_used(one, tmp_path):
    cluster = one()
    cells = key_of(cluster, "maps/*/*/*.cells")
    cluster.kill()
    (move(cluster, tmp_path / "first") / cells).unlink()
    for step in ("restore", "--from-disk"), ("take-over",):
        cluster.run("ledger", *step, "--config", cluster.config_file(A))
    cluster.start(A)
    assert cells in refusal(cluster)


def test_one_acceptance_lets_all_nodes_go_on(new_cluster, tmp_path):
    cluster = new_cluster(workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill()
    shutil.rmtree(move(cluster, tmp_path / "first") / "maps")
    cluster.run("cluster", "start", "--dir", cluster.dir, *CONTROL, check=False)
    assert all("manifest of the map land is missing" in refusal(cluster, node) for node in CONTROL)
    accept_all_losses(cluster)
    eventually(lambda: not any(refusal(cluster, node) for node in CONTROL))


def test_the_background_check_counts_losses_until_they_are_mended_or_accepted(one):
    cluster = one(*QUICK)
    cells, view = (cluster.dir / "store" / key_of(cluster, f"maps/*/*/*.{kind}") for kind in ("cells", "view"))
    cluster.kill(A)
    whole = cells.read_bytes()
    cells.unlink()
    flip_a_bit(view)
    cluster.start(A)

    def losses():
        return [metric(cluster, f'store_losses{{flaw="{flaw}"}}') for flaw in ("missing", "damaged")]

    eventually(lambda: losses() == [1, 1])
    eventually(lambda: f"{cells.name} of the map land is missing" in cluster.log(A))
    assert refusal(cluster) == ""
    cells.write_bytes(whole)
    eventually(lambda: losses() == [0, 1])
    accept_all_losses(cluster)
    eventually(lambda: losses() == [0, 0])


def test_the_background_check_keeps_to_its_pace_and_then_rests(one):
    cluster = one(*QUICK, "--set", "store_check_objects=1")
    cluster.kill(A)
    began = time.monotonic()
    cluster.start(A)
    objects = 5  # The map's manifest, cells, view and overview, and its import's result.
    eventually(lambda: metric(cluster, "store_checked_objects_total") == objects)
    assert time.monotonic() - began > objects * 0.25
    time.sleep(1)
    assert metric(cluster, "store_checked_objects_total") == objects


def test_a_restart_does_not_hide_how_long_ago_the_store_was_last_checked(one):
    cluster = one(*QUICK, "--set", "store_check_objects=1")
    age = "store_check_age_seconds"
    cluster.kill(A)
    cluster.start(A)
    eventually(lambda: metric(cluster, "store_checked_objects_total") == 5)  # It now rests until the next start.
    for _ in range(15):  # With 80 objects, a pass takes 20 s.
        cluster.wait(cluster.submit_synth(size=(900, 900)))
    eventually(lambda: metric(cluster, age) >= 6)
    cluster.kill(A)
    cluster.start(A)

    def first_age():
        text = cluster.request("GET", "/metrics").text
        shown = dict(re.findall(r"^patchcensus_(store_check\w+) (\d+)$", text, re.M))
        return int(shown.get("store_checked_objects_total", 0)) >= 2 and [int(shown[age])]

    assert eventually(first_age)[0] >= 6
    eventually(lambda: metric(cluster, age) < 6)
    assert metric(cluster, "store_checked_objects_total") >= 80


def test_mistakes_get_a_clear_error(one):
    cluster = one()
    wrong = accept(cluster, {"maps/a": "missing", "maps/b": "gone"}, check=False)
    assert (wrong.returncode, "Line 2" in wrong.stderr) == (2, True)
    cluster.kill()
    stopped = cluster.run("store", "check", "--config", cluster.config_file(A), check=False)
    assert (stopped.returncode, stopped.stdout, "start the control nodes" in stopped.stderr) == (3, "", True)
    shutil.rmtree(cluster.dir / "store" / "identity")
    assert "no cluster's identity" in cluster.run("store", "check", "--config", cluster.config_file(A), check=False).stderr


def test_a_mount_that_is_swapped_and_swapped_back_hides_no_loss(new_cluster, tmp_path):
    """A pipe in the place of an object holds the check there, while the folders trade places."""
    def trade_places():
        store.rename(tmp_path / "aside")
        other.rename(store)
        (tmp_path / "aside").rename(other)

    def pipe_for(file):
        content = file.read_bytes()
        file.unlink()
        os.mkfifo(file)
        return content

    def serve(key, content):
        """Only if the check is waiting for it."""
        try:
            pipe = os.open(store / key, os.O_WRONLY | os.O_NONBLOCK)
        except OSError:
            return False
        trade_places()
        os.write(pipe, content)
        os.close(pipe)
        return True

    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    manifest, cells = key_of(cluster, "maps/*/*/manifest"), key_of(cluster, "maps/*/*/*.cells")
    store, other, file = tmp_path / "store", tmp_path / "other", tmp_path / "visitor.json"
    for copy in store, other:
        shutil.copytree(cluster.dir / "store", copy, ignore=shutil.ignore_patterns("ledger"))
    config = json.loads(cluster.config_file(A).read_text())
    file.write_text(json.dumps({**config, "store": {**config["store"], "location": str(store)}}))
    head, whole = pipe_for(store / manifest), pipe_for(other / cells)
    damaged = pipe_for(store / cells)[:-1]
    with ThreadPoolExecutor(1) as pool:
        checking = pool.submit(check, cluster, file)
        eventually(lambda: serve(manifest, head))
        eventually(lambda: serve(cells, whole) or serve(f"../other/{cells}", damaged))
    assert checking.result() == (1, {cells: "damaged"})
