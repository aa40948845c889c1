"""What a node still holds, in memory and in TMPDIR, once the work that needed it is over."""

import contextlib
import os
import re
import struct
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from api_checks import accepted, new_user
from local_cluster import eventually

from ..attacker import Thief, analyst, ask_slowly, end_of, import_geotiff, number, seal, text, tiff
from ..busy_cluster import MIB
from ..own_workers import fill, small_disk, worker_of


def heap_bytes(pid):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def sizes_of_nameless_files(pid):
    sizes = []
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if re.search(r"/patchcensus-\w{6} \(deleted\)$", os.readlink(link)):
                sizes.append(link.stat().st_size)
    return sizes


def one_strip_of_noise(cols):
    """Its temporary copy takes a byte a cell, and the first pack is stored only after the last row."""
    rows = 2100
    cells = np.random.default_rng(1).integers(1, 250, cols * rows, np.uint8).tobytes()
    return {"m.tif": tiff(cols, rows, zlib.compress(cells, 0), {259: (3, [8])})}


def import_in_place(cluster, folder, files):
    (folder / "m.tif").write_bytes(files["m.tif"])
    asked = {"name": "m", "url": (folder / "m.tif").as_uri()}
    return cluster.wait(cluster.request("POST", "/v1/maps", json=asked).json()["id"], seconds=120)


def test_w55_imports_of_very_wide_files_leave_nothing_in_a_workers_memory(small):
    cluster = small()
    eve, cols = analyst(cluster), 102_400_000
    file = tiff(cols, 3000, b"\x81\0" * (cols // 1024) * 2, {258: (3, [1]), 259: (3, [32773])})  # It ends after two rows.
    (worker,) = cluster.pids("worker-0")
    for name in "abc":
        known = len(sizes_of_nameless_files(worker))
        job = import_geotiff(cluster, eve, name, {"m.tif": file}).json()["id"]
        eventually(lambda: sum(map(bool, sizes_of_nameless_files(worker))) > known or job in cluster.log("worker-0"))
        cluster.request("POST", f"/v1/jobs/{job}/cancel")
        cluster.wait(job)
    eventually(lambda: heap_bytes(worker) < 200 * MIB)


def test_w56_a_temporary_copy_goes_once_its_import_has_ended(small):
    cluster = small()
    assert end_of(cluster, import_geotiff(cluster, analyst(cluster), "m", one_strip_of_noise(1000))) == "done"
    eventually(lambda: not sizes_of_nameless_files(*cluster.pids("worker-0")))


def test_w56_a_temporary_copy_stops_near_its_owners_quota(small, tmp_path):
    (folder := tmp_path / "in").mkdir()
    cluster = small("--set", "max_map_bytes_per_user=1000", "--set", f'import_url_prefixes=["{folder.as_uri()}/"]')
    assert "temporary copy needs more than the 64 MiB" in import_in_place(cluster, folder, one_strip_of_noise(50_000))["reason"]


def test_w56_a_temporary_copy_does_not_fill_its_disk(small, tmp_path):
    (folder := tmp_path / "in").mkdir()
    cluster = small("--set", f'import_url_prefixes=["{folder.as_uri()}/"]')
    with small_disk(tmp_path / "disk", 800 * MIB) as disk:
        fill(disk, free_bytes=36 * MIB)  # A band takes up to 16 MiB, and 20 are to stay free.
        with worker_of(cluster, tmp_path / "w", TMPDIR=disk):
            assert "TMPDIR can spare" in import_in_place(cluster, folder, one_strip_of_noise(20_000))["reason"]


def test_x50_the_names_on_forged_reports_of_damage_do_not_pile_up_on_a_control_node(small):
    cluster = small()
    before = cluster.peak_memory_bytes("control-0")
    with contextlib.closing(Thief(cluster)) as thief:
        for count in range(150_000):
            thief.publish("to.control", thief.message(3, text(b"%08d" % count * 60) + bytes([120, 0, 6]) + text(b"Damaged.") + bytes(1)))
            if count % 1000 == 0:  # So that the lane does not drop a node that lags.
                assert cluster.request("GET", "/v1/cluster").status_code == 200
    assert cluster.wait(cluster.submit_synth("land"))["state"] == "done"  # Its answers come after those reports.
    assert cluster.peak_memory_bytes("control-0") < before + 50 * MIB


def test_x51_a_control_node_gives_back_the_memory_of_answers_that_it_has_sent(small):
    cluster = small()
    classes = [number(2 * code) for code in range(250)]  # One blank pack of each, and names that take 6 MB as JSON.
    legend = number(250) + b"".join(code + text(b"\1" * 4096) + text(b"") for code in classes)
    manifest = seal(b"PCmap008", bytes(2) + number(4096 * 250) + number(64) + struct.pack("<2dB6d", 30, 30, 1, 0, 30, 0, 0, 0, -30)
                    + text(b"") + legend + bytes(5) + number(250) + b"".join(classes)
                    + number(250) + b"".join(b"\0" + code + b"\0" for code in classes))  # fmt: skip
    folder = cluster.request("POST", "/v1/uploads").json()["id"]
    cluster.request("PUT", f"/v1/uploads/{folder}/manifest", data=manifest)
    assert end_of(cluster, cluster.request("POST", "/v1/maps", json={"name": "m", "upload": folder})) == "done"
    users = [new_user(cluster, f"user-{number}") for number in range(3)]  # Together they can use every thread.
    jobs = [cluster.wait(accepted(cluster.request("POST", "/v1/jobs", json={"raster": "m"}, headers=user)))["id"] for user in users]
    with ThreadPoolExecutor(64) as pool:
        assert 200 in set(pool.map(lambda user, job: ask_slowly(cluster, "GET", f"/v1/jobs/{job}/result", user).status_code,
                                   users * 64, jobs * 64))  # fmt: skip
    eventually(lambda: heap_bytes(cluster.pids("control-0")[0]) < 280 * MIB)
