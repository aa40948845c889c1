"""S21: a node leaves GDAL and PROJ to sandboxes. tests/unit/sandbox has one misbehave in every way."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import numpy as np
from local_cluster import eventually, is_alive, sandboxes_of
from osgeo import gdal, osr

from ..attacker import analyst, end_of, import_geotiff, named_features, tiff
from ..small_maps import run_program

NODES = ("control-0", "worker-0")
SQUARE = {"type": "Polygon", "coordinates": [[[9.99, 51.9], [10.1, 51.9], [10.1, 52.1], [9.99, 52.1], [9.99, 51.9]]]}


def write_land(path, side=600, col=0, options=("TILED=YES", "COMPRESS=DEFLATE")):
    file = gdal.GetDriverByName("GTiff").Create(str(path), side, side, 1, gdal.GDT_Byte, list(options))
    file.SetGeoTransform((4321000 + 30 * col, 30, 0, 3210000, 0, -30))
    (crs := osr.SpatialReference()).ImportFromEPSG(3035)
    file.SetSpatialRef(crs)
    file.GetRasterBand(1).WriteArray(np.kron(np.random.default_rng(col).integers(1, 5, (side // 20,) * 2), np.ones((20, 20))))


def importing_cluster(small):
    return small("--set", f'import_url_prefixes=["file://{Path.cwd()}/"]')


def begin_import(cluster, name, path):
    return cluster.submit({"name": name, "url": f"file://{Path.cwd()}/{path}"}, "/v1/maps")


def finish(cluster, job):
    status = cluster.wait(job, seconds=100)
    assert status["state"] == "done", status["reason"]
    return job


def result_of(cluster, request):
    return cluster.request("GET", f"/v1/jobs/{finish(cluster, cluster.submit(request))}/result").json()


def local_result_of(*arguments):
    return json.loads(run_program("run", *arguments, "--format=json").stdout)


def sandboxes_in(cluster, nodes=NODES):
    return [pid for node in cluster.pids(*nodes) for pid in sandboxes_of(node)]


@contextlib.contextmanager
def killing_sandboxes(cluster):
    """Yields those that have been killed."""
    hit, over, nodes = set(), threading.Event(), [cluster.pids(node)[0] for node in NODES]

    def keep_at_it():
        while not over.wait(0.002):
            for pid in (pid for node in nodes for pid in sandboxes_of(node)):
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGKILL)
                    hit.add(pid)

    (thread := threading.Thread(target=keep_at_it)).start()
    try:
        yield hit
    finally:
        over.set()
        thread.join()


def is_confined(pid):
    return "NoNewPrivs:\t1" in (status := Path(f"/proc/{pid}/status").read_text()) and "Seccomp:\t2" in status


def test_s21_no_request_makes_a_node_load_the_libraries(small):
    """A node that tried would get an error from load_gdal(), so each of these must also work."""
    Path("tiles").mkdir()
    write_land("m.tif")
    write_land("tiles/a.tif")
    write_land("tiles/b.tif", col=1200)
    write_land("other.tif")
    (esri := osr.SpatialReference()).ImportFromEPSG(3035)
    Path("other.tif.aux.xml").write_text(f"<PAMDataset><SRS>{esri.ExportToWkt().replace('LAEA Europe', 'mine')}</SRS></PAMDataset>")
    regions = named_features([("a", SQUARE)])
    Path("regions.geojson").write_text(json.dumps(regions))
    cluster = importing_cluster(small)

    assert end_of(cluster, import_geotiff(cluster, analyst(cluster), "up", {"m.tif": Path("m.tif").read_bytes()})) == "done"
    for name, path in {"m": "m.tif", "tiles": "tiles/", "other": "other.tif"}.items():
        finish(cluster, begin_import(cluster, name, path))
    assert result_of(cluster, {"raster": "up"})["digest"] == result_of(cluster, {"raster": "m"})["digest"] == local_result_of("m.tif")["digest"]
    assert result_of(cluster, {"raster": "tiles"})["digest"] == local_result_of("tiles/")["digest"]
    assert result_of(cluster, {"raster": "m", "regions": regions})["regions"] == local_result_of("m.tif", "--regions=regions.geojson")["regions"]
    for request in ({"raster": "m", "labels": True}, {"raster": "m", "polygons": True},
                    {"raster": ["m", "other"], "kind": "change"}):
        finish(cluster, cluster.submit(request))
    version = cluster.request("GET", "/v1/maps/m").json()["version"]
    assert "+proj=laea" in cluster.request("GET", f"/v1/maps/m/{version}/layout").json()["proj"]

    for node in NODES:
        libraries = Path(f"/proc/{cluster.pids(node)[0]}/maps").read_text()
        assert [name for name in ("libgdal", "libproj", "libgeos", "libtiff") if name in libraries] == []
    eventually(lambda: [len(sandboxes_in(cluster, [node])) for node in NODES] == [2, 0])  # The spares stay.


def test_s21_a_sandbox_holds_no_secret_and_ends_with_its_node(small, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "hunter2")
    cluster = small()
    eve, names = analyst(cluster), (f"m{number}" for number in range(100))

    def look_at_a_sandbox():
        assert end_of(cluster, import_geotiff(cluster, eve, next(names), {"m.tif": tiff()})) == "done"
        with contextlib.suppress(OSError):  # It is idle, and may end.
            for pid in sandboxes_in(cluster, ["worker-0"]):
                files = {os.readlink(each) for each in Path(f"/proc/{pid}/fd").iterdir() if each.name != "2"}
                return pid, is_confined(pid), files, Path(f"/proc/{pid}/environ").read_bytes()

    pid, confined, files, environment = eventually(look_at_a_sandbox)
    assert confined and b"hunter2" not in environment and b"PATCHCENSUS" not in environment
    assert len([name for name in files if name != "/dev/null" and not name.endswith("proj.db")]) == 1  # The channel.
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGSTOP)  # So it cannot notice anything by itself.
    cluster.kill("worker-0")
    eventually(lambda: not is_alive(pid))


def test_s21_an_import_outlasts_the_killing_of_its_sandboxes(small):
    write_land("m.tif")
    cluster = importing_cluster(small)
    with killing_sandboxes(cluster) as hit:
        job = begin_import(cluster, "m", "m.tif")
        eventually(lambda: len(hit) > 40)  # Far more than the failures after which a job is given up.
        assert cluster.request("GET", f"/v1/jobs/{job}").json()["state"] != "failed"
    finish(cluster, job)
    assert result_of(cluster, {"raster": "m"})["digest"] == local_result_of("m.tif")["digest"]


@contextlib.contextmanager
def source_that_signals(small, number):
    """A cluster, and a URL whose server signals the sandbox that is waiting for it. Yields those two and who was hit."""
    hit = set()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            for pid in sandboxes_in(cluster, ["worker-0"]):
                os.kill(pid, number)
                hit.add(pid)
            self.send_error(404)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        site = f"http://127.0.0.1:{server.server_port}/"
        cluster = small("--set", f'import_url_prefixes=["{site}"]')
        yield cluster, site + "m.tif", hit
        server.shutdown()


def test_s21_a_crash_in_gdal_fails_only_that_import(small):
    with source_that_signals(small, signal.SIGABRT) as (cluster, url, _):
        pids = cluster.pids()
        status = cluster.wait(cluster.submit({"name": "m", "url": url}, "/v1/maps"), seconds=100)
    assert status["state"] == "failed" and "m.tif crashed GDAL" in status["reason"]
    assert all(map(is_alive, pids))
    assert end_of(cluster, import_geotiff(cluster, analyst(cluster), "m", {"m.tif": tiff()})) == "done"


def test_s21_a_cancel_ends_the_sandbox(small):
    with source_that_signals(small, signal.SIGSTOP) as (cluster, url, stopped):  # So it cannot finish.
        job = cluster.submit({"name": "m", "url": url}, "/v1/maps")
        eventually(lambda: stopped)
        assert cluster.request("POST", f"/v1/jobs/{job}/cancel").status_code == 200
        # Silence alone would end it too, but three more would then take its place in turn.
        eventually(lambda: not sandboxes_in(cluster), seconds=30)
        assert len(stopped) < 3


def test_s21_a_file_that_makes_gdal_grow_fails_only_its_import(small):
    """GDAL makes room for each of this table's 15 million cells."""
    table = "<FieldDefn Type='2'/>" * 3990 + "".join(f'<Row index="{row}"><F>1</F></Row>' for row in range(3750))
    xml = f'<PAMDataset><PAMRasterBand band="1"><GDALRasterAttributeTable>{table}</GDALRasterAttributeTable></PAMRasterBand></PAMDataset>'
    cluster = small("--set", f"task_memory_bytes={96 << 20}")
    eve = analyst(cluster)
    status = cluster.wait(import_geotiff(cluster, eve, "m", {"m.tif": tiff(), "m.tif.aux.xml": xml.encode()}).json()["id"], seconds=100)
    assert "m.tif takes GDAL more than 448 MiB of memory" in status["reason"]
    assert end_of(cluster, import_geotiff(cluster, eve, "m", {"m.tif": tiff()})) == "done"


def test_s21_a_node_still_starts_sandboxes_after_an_upgrade_has_replaced_its_program(small, tmp_path):
    cluster = small()
    cluster.kill("worker-0")
    program = Path(shutil.copy(cluster.program, tmp_path / "patchcensus"))
    worker = subprocess.Popen([program, "worker", "--name", "upgraded", "--config", cluster.config_file("worker"), "--dir", tmp_path / "w"])
    try:
        program.unlink()
        program.write_text("#!/bin/false\n")
        assert end_of(cluster, import_geotiff(cluster, analyst(cluster), "m", {"m.tif": tiff()})) == "done"
    finally:
        worker.kill()
        worker.wait()


def test_y22_a_node_of_the_wheel_still_starts_sandboxes_after_pip_has_moved_its_program(small, tmp_path, venv_bin):
    (libraries,) = venv_bin.parent.glob("lib/*/site-packages/rasterio.libs")
    bundle, program = tmp_path / "wheel/lib/patchcensus", tmp_path / "wheel/bin/patchcensus"
    shutil.copytree(libraries, bundle, copy_function=os.symlink)
    (bundle / "libgdal.so").symlink_to(*libraries.glob("libgdal-*"))
    for data in "gdal_data", "proj_data":
        (bundle / data).symlink_to(libraries.with_name("rasterio") / data)
    cluster = small()
    cluster.kill("worker-0")
    program.parent.mkdir()
    shutil.copy(cluster.program, program)
    worker = subprocess.Popen([program, "worker", "--name", "upgraded", "--config", cluster.config_file("worker"), "--dir", tmp_path / "w"])
    eve, names = analyst(cluster), (f"m{number}" for number in range(100))

    def libraries_of_a_sandbox():
        assert end_of(cluster, import_geotiff(cluster, eve, next(names), {"m.tif": tiff()})) == "done"
        with contextlib.suppress(OSError):  # It is idle, and may end.
            return "".join(Path(f"/proc/{pid}/maps").read_text() for pid in sandboxes_of(worker.pid))

    try:
        assert cluster.wait(cluster.submit_synth("land"))["state"] == "done"  # So the worker has started.
        program.rename(tmp_path / "uninstalled").unlink()
        assert "rasterio.libs/libgdal" in eventually(libraries_of_a_sandbox)
    finally:
        worker.kill()
        worker.wait()
