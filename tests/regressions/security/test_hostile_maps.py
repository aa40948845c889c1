"""What an uploaded or imported map must not be able to do to a node."""

import contextlib
import resource
import struct
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from api_checks import new_user
from local_cluster import eventually, is_alive

from ..attacker import add_land, analyst, ask_slowly, end_of, import_geotiff, number, placed_at, seal, text, tiff, upload
from ..busy_cluster import GIB, MIB, processor_seconds
from ..servers import web_server
from ..small_maps import REFUSED, census_or_none, run_program, start_import, write_map


def test_s3_a_map_whose_corner_is_nan_does_not_poison_the_ledger(small):
    cluster = small("--set", "collect_every_seconds=1", "--set", "trash_expiry_seconds=1")

    def collects_garbage(name):
        job = cluster.submit_synth(name)
        cluster.wait(job)
        assert cluster.request("DELETE", f"/v1/maps/{name}").status_code == 204
        with contextlib.suppress(AssertionError):
            return eventually(lambda: not (cluster.dir / "store" / "maps" / job).exists(), 25)
        return False

    assert collects_garbage("first")
    state = end_of(cluster, import_geotiff(cluster, analyst(cluster), "survey", {"m.tif": tiff(tags=placed_at(float("nan")))}))
    is_listed = cluster.request("GET", "/v1/maps/survey").status_code == 200
    seen = {"the map exists if its import is done": is_listed == (state == "done"),
            "garbage is still collected": collects_garbage("second")}  # fmt: skip
    again = cluster.run("synth", "--name", "survey", "--size", "64x64", "--overwrite", check=False)
    seen["an admin can use the name"] = again.returncode == 0
    assert [what for what, holds in seen.items() if not holds] == []


MEMORY_BYTES = 16 << 30  # Only a safeguard for the machine: the program asks for 2 TB.


def tiff_with_one_bad_byte():
    """16 kB. Its tag SamplesPerPixel says 65,281 in place of 1."""
    write_map("whole.tif", np.ones((1900, 8000), np.uint8), options=["COMPRESS=DEFLATE", "BLOCKYSIZE=1900"])
    content = bytearray(Path("whole.tif").read_bytes())
    content[content.index(struct.pack("<HHI", 277, 3, 1)) + 9] = 0xFF
    return bytes(content)


def test_i1_a_damaged_tiff_header_is_refused_without_a_crash():
    Path("damaged.tif").write_bytes(tiff_with_one_bad_byte())
    assert census_or_none("whole.tif", "--band=1")
    done = run_program("run", "damaged.tif", "--band=1", "--threads=1",
                   preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_BYTES,) * 2))
    assert done.returncode == REFUSED, done.stderr


def test_i1_a_damaged_upload_kills_no_worker(cluster):
    workers = cluster.pids(*cluster.names("worker"))
    for pid in workers:
        resource.prlimit(pid, resource.RLIMIT_DATA, (MEMORY_BYTES,) * 2)
    has_ended = start_import(cluster, "map", tiff_with_one_bad_byte())
    eventually(lambda: not all(map(is_alive, workers)) or has_ended())
    assert all(map(is_alive, workers)), "the import has killed a worker"


def test_s6_the_header_of_an_uploaded_geotiff_cannot_fill_a_control_nodes_memory(small):
    cluster = small()
    rows = 3 << 26  # Each is a strip. Only the first has bytes, and the lists of strips end with the file's first piece.
    fields = {256: (4, 1, 16), 257: (4, 1, rows), 258: (3, 1, 8), 259: (3, 1, 5), 262: (3, 1, 1), 273: (4, rows, 1024),
              277: (3, 1, 1), 278: (4, 1, 1), 279: (4, rows, 8192)}  # fmt: skip
    head = b"II*\0" + struct.pack("<IH", 8, len(fields)) + b"".join(struct.pack("<HHII", tag, *f) for tag, f in fields.items())
    piece = ((head.ljust(1024, b"\0") + struct.pack("<I", 512)).ljust(8192, b"\0") + struct.pack("<I", 16)).ljust(4 * MIB, b"\0")
    assert end_of(cluster, import_geotiff(cluster, analyst(cluster), "m", {"m.tif": piece}, {"m.tif": 4 * GIB})) != "done"
    assert cluster.peak_memory_bytes("control-0") < 2 * GIB  # MemoryBudget::control_bytes


def slow_geotiff():
    """6 MB. GDAL takes time in the square of the number of its domains of metadata: minutes for this one."""
    items = "".join(f'<Item name="k" domain="d{i}">1</Item>' for i in range(150_000))
    return tiff(tags={42112: (2, f"<GDALMetadata>{items}</GDALMetadata>\0".encode())})


def test_s9_a_geotiff_that_would_be_slow_to_open_is_refused_unopened(small):
    """So no node is kept from taking over other jobs, and nothing is left for a cancel to stop."""
    cluster = small()
    answer = import_geotiff(cluster, analyst(cluster), "m", {"m.tif": slow_geotiff()})
    assert "too much metadata" in cluster.wait(answer.json()["id"], seconds=60)["reason"]
    assert processor_seconds(cluster, "control-0") < 10


def test_s9_an_import_that_is_slow_to_open_does_not_stop_the_takeover_of_other_jobs(new_cluster):
    cluster = new_cluster(workers=1)
    add_land(cluster)
    eve, nodes = analyst(cluster), cluster.names("control")
    bodies = [upload(cluster, eve, node, {"m.tif": slow_geotiff()}) for node in nodes]
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda node, body: cluster.request("POST", "/v1/maps", node, eve, json=body), nodes, bodies))
    time.sleep(20)  # Until each node finds that a step "seems to hang".

    cluster.freeze("worker-0")  # So that the job is still pending when its node dies.
    job = cluster.submit({"raster": "land"}, via="control-1")
    cluster.kill("control-1")
    cluster.thaw("worker-0")
    assert cluster.wait(job, seconds=60)["state"] == "done"  # Promise 16 allows a minute.


def test_s9_a_cancelled_import_stops_using_the_control_node(small):
    cluster = small()
    answer = import_geotiff(cluster, analyst(cluster), "m", {"m.tif": slow_geotiff()})
    time.sleep(2)
    if answer.status_code == 202:
        assert cluster.request("POST", f"/v1/jobs/{answer.json()['id']}/cancel").status_code in (200, 409)
    time.sleep(20)
    before = processor_seconds(cluster, "control-0")
    time.sleep(5)
    assert processor_seconds(cluster, "control-0") - before < 1


@pytest.mark.quiet
@pytest.mark.parametrize("cols", [1_300_000, 2_500_000])
def test_s11_a_tiny_geotiff_cannot_fill_a_workers_memory(small, cols):
    cluster = small()
    blank_strips = {259: (3, [5]), 278: (4, [16]), 273: (4, [0] * 64), 279: (4, [0] * 64)}
    file = tiff(cols, 1024, cells=b"", tags=blank_strips)
    assert len(file) < 1000
    end_of(cluster, import_geotiff(cluster, analyst(cluster), "m", {"m.tif": file}))
    assert cluster.peak_memory_bytes("worker-0") < GIB  # What the manual recommends for a core.


def tiff_of_one_tile(side):
    """A GeoTIFF of 1s in a single deflated tile."""
    packer = zlib.compressobj(9)
    tile = b"".join(packer.compress(b"\1" * side * 16) for _ in range(side // 16)) + packer.flush()
    tags = {256: side, 257: side, 258: 8, 259: 8, 262: 1, 277: 1, 322: side, 323: side, 324: 4096, 325: len(tile)}
    entries = b"".join(struct.pack("<HHII", tag, 4, 1, value) for tag, value in tags.items())
    return (b"II*\0" + struct.pack("<IH", 8, len(tags)) + entries).ljust(4096, b"\0") + tile


def test_k5_an_uploaded_geotiff_keeps_a_worker_within_its_recommended_memory(new_cluster):
    cluster = new_cluster(workers=1)  # Of one core, so 1 GB is recommended.
    ann, content = new_user(cluster, "ann"), tiff_of_one_tile(40_000)
    upload = cluster.request("POST", "/v1/uploads", headers=ann).json()["id"]
    assert cluster.request("PUT", f"/v1/uploads/{upload}/a.tif/0", headers=ann, data=content).status_code == 204
    body = {"name": "big", "upload": upload, "files": [{"name": "a.tif", "bytes": len(content)}]}
    with cluster.watching_sandboxes():
        response = cluster.request("POST", "/v1/maps", headers=ann, json=body)
        give_up = time.monotonic() + 60
        while response.status_code == 202 and time.monotonic() < give_up and cluster.peak_memory_bytes("worker-0") < 1 << 30:
            if cluster.request("GET", f"/v1/jobs/{response.json()['id']}?wait=1").json()["state"] != "pending":
                break
    peak = cluster.peak_memory_bytes("worker-0")
    assert peak < 1 << 30, f"a file of {len(content) >> 10} KiB took the worker to {peak >> 20} MiB"


def test_s12_reading_a_result_stays_within_the_users_share_of_memory(small):
    cluster = small("--set", f"request_memory_bytes={GIB}")
    eve = analyst(cluster)
    # One pack of class 1, with one warning of 12 MiB. A manifest may have 64.
    manifest = seal(b"PCmap008", bytes([0, 0, 64, 64]) + struct.pack("<2dB6d", 30, 30, 1, 0, 30, 0, 0, 0, -30) + bytes(5)
                    + number(1) + text(b"\1" * 12 * MIB) + bytes([0, 1, 2, 1, 0, 2, 0]))  # fmt: skip
    folder = cluster.request("POST", "/v1/uploads", headers=eve).json()["id"]
    cluster.request("PUT", f"/v1/uploads/{folder}/manifest", headers=eve, data=manifest)
    end_of(cluster, cluster.request("POST", "/v1/maps", headers=eve, json={"name": "m", "upload": folder}))
    job = cluster.request("POST", "/v1/jobs", headers=eve, json={"raster": "m"})
    if end_of(cluster, job) == "done":
        path = f"/v1/jobs/{job.json()['id']}/outputs/none"
        with ThreadPoolExecutor(24) as pool:
            list(pool.map(lambda _: ask_slowly(cluster, "HEAD", path, eve), range(96)))
    assert cluster.peak_memory_bytes("control-0") < 5 * GIB // 4


def test_s12_the_head_of_a_legal_maps_result_is_reserved_before_it_is_read(small):
    """These names are within the limits, and take 4.8 MB in the result. A user may hold 8 MiB."""
    cluster = small("--set", f"request_memory_bytes={16 * MIB}")

    def status_with(name, letters):
        names = f"<Category>{chr(1) * letters}</Category>" * 200
        notes = f'<PAMDataset><PAMRasterBand band="1"><CategoryNames>{names}</CategoryNames></PAMRasterBand></PAMDataset>'
        files = {"m.tif": tiff(200, 2, bytes(range(200)) * 2), "m.tif.aux.xml": notes.encode()}
        assert end_of(cluster, import_geotiff(cluster, analyst(cluster), name, files)) == "done"
        job = cluster.wait(cluster.submit({"raster": name}))
        assert job["state"] == "done"
        return cluster.request("HEAD", f"/v1/jobs/{job['id']}/outputs/none").status_code

    assert (status_with("short", 1), status_with("long", 4000)) == (404, 400)


def test_s17_a_long_error_page_does_not_fill_a_workers_memory(small):
    with web_server(megabytes_of_body=1200) as (port, _):
        cluster = small("--set", f'import_url_prefixes=["http://127.0.0.1:{port}/"]')
        source = {"name": "m", "url": f"http://127.0.0.1:{port}/m.tif"}
        assert end_of(cluster, cluster.request("POST", "/v1/maps", headers=analyst(cluster), json=source)) == "failed"
    assert cluster.peak_memory_bytes("worker-0") < GIB


def test_s20_a_small_geotiff_cannot_fill_the_store_far_past_its_owners_quota(small):
    cluster = small("--set", f"max_map_bytes_per_user={MIB}")
    noise = np.random.default_rng(1).integers(1, 200, 4096 * 64, np.uint8).tobytes()
    all_at_one_place = {278: (4, [64]), 273: (4, [8] * 128), 279: (4, [len(noise)] * 128)}
    file = tiff(4096, 64 * 128, cells=noise, tags=all_at_one_place)
    end_of(cluster, import_geotiff(cluster, analyst(cluster), "m", {"m.tif": file}))
    assert sum(each.stat().st_size for each in (cluster.dir / "store" / "maps").rglob("*.cells")) < 8 * MIB


def test_s20_packs_that_each_fit_are_stopped_together_and_a_map_below_twice_the_quota_is_not(small):
    cluster = small("--set", f"max_map_bytes_per_user={20 * MIB}")
    ann = analyst(cluster)
    noise = np.random.default_rng(1).integers(1, 200, 4096 * 64, np.uint8).tobytes()

    def ending_of(packs):  # Each has 16 MiB.
        strips = 64 * packs
        file = tiff(4096, 64 * strips, noise, {278: (4, [64]), 273: (4, [8] * strips), 279: (4, [len(noise)] * strips)})
        return cluster.wait(import_geotiff(cluster, ann, "m", {"m.tif": file}).json()["id"], seconds=120)

    assert "max_map_bytes_per_user" in ending_of(200).get("reason", "")
    assert sum(each.stat().st_size for each in (cluster.dir / "store" / "maps").rglob("*.cells")) < 20 * 16 * MIB
    assert ending_of(2)["state"] == "done"


def test_d56_failed_imports_cannot_fill_the_store_before_they_are_collected(small):
    cluster = small("--set", f"max_map_bytes_per_user={10 * MIB}", "--set", "collect_every_seconds=3600")
    ann = analyst(cluster)
    noise = np.random.default_rng(1).integers(1, 200, 4096 * 64, np.uint8).tobytes()
    file = tiff(4096, 64 * 128, noise, {278: (4, [64]), 273: (4, [8] * 128), 279: (4, [len(noise)] * 128)})  # Two packs of 16 MiB.

    def is_delayed(job):
        def ended_or_delayed():
            status = cluster.request("GET", f"/v1/jobs/{job}").json()
            return (status.get("state") == "failed" or "failed imports" in str(status.get("waiting_for"))) and status

        return eventually(ended_or_delayed)["state"] == "pending"

    jobs = (import_geotiff(cluster, ann, "m", {"m.tif": file}).json()["id"] for _ in range(8))
    delayed = next(filter(is_delayed, jobs), None)
    assert delayed
    assert cluster.wait(cluster.submit_synth("of-another-user"))["state"] == "done"
    cluster.down()
    cluster.up("--set", "collect_every_seconds=0")
    assert "would" in cluster.wait(delayed)["reason"]


def test_x2_long_names_of_domains_do_not_keep_a_control_node_busy(small):
    cluster = small()

    def ending_of(name, letters):
        domains = "".join(f'<Metadata domain="{"k" * letters}{i:05}"><MDI key="a">1</MDI></Metadata>' for i in range(4990))
        files = {"m.tif": tiff(), "m.tif.aux.xml": f"<PAMDataset>{domains}</PAMDataset>".encode()}
        return cluster.wait(import_geotiff(cluster, analyst(cluster), name, files).json()["id"], seconds=60)

    assert ending_of("short", 1)["state"] == "done"
    assert "too much metadata" in ending_of("long", 2_000).get("reason", "")


def test_x5_a_wide_fax_cannot_fill_a_workers_memory(small):
    cluster = small()

    def ending_of(name, cols):  # In Group 4, a set bit is a row like the one above.
        file = tiff(cols, 3000, b"\xff" * 376, {258: (3, [1]), 259: (3, [4])})
        return cluster.wait(import_geotiff(cluster, analyst(cluster), name, {"m.tif": file}).json()["id"], seconds=60)

    assert ending_of("narrow", 1000)["state"] == "done"
    assert "task_memory_bytes" in ending_of("wide", 250_000_000)["reason"]
    assert cluster.peak_memory_bytes("worker-0") < GIB
