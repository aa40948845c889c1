"""An answer that breaks off never passes for whole."""

import contextlib
import os
import select
import socket
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import numpy as np
import patchcensus
import pytest
import requests

from ..servers import Link, serving, serving_page
from ..small_maps import here, run_program, write_map
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401


class BreakingLink(Link):
    """Closes the connection after `cuts[0]` bytes of the first answer for an output, and so on."""

    cuts = ()

    def finish_request(self, near, _):
        left = float("inf")
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.port)) as far:
            while True:
                for side in select.select([near, far], [], [])[0]:
                    if not (data := side.recv(1 << 16)):
                        return
                    if side is near:
                        left = self.cuts.pop(0) if b"/outputs/" in data and self.cuts else float("inf")
                        far.sendall(data)
                    elif len(data) > left:
                        return near.sendall(data[:left])
                    else:
                        left -= len(data)
                        near.sendall(data)


IN_THE_HEAD = len("HTTP/1.1 200 OK\r\n")


@pytest.fixture
def link(shared_cluster, monkeypatch):
    with serving(BreakingLink(int(shared_cluster.roster["servers"][0].rpartition(":")[2]))) as made:
        monkeypatch.setenv("PATCHCENSUS_SERVER", f"http://127.0.0.1:{made.server_address[1]}")
        monkeypatch.setenv("PATCHCENSUS_TOKEN", shared_cluster.roster["token"])
        yield made


@pytest.mark.parametrize("cut", [pytest.param(5000, marks=pytest.mark.control), IN_THE_HEAD])
def test_l15_python_resumes_a_table_whose_answer_ends_in_its_head(link, shared_cluster, cut):
    noise = write_map("noise.tif", np.random.default_rng(1).integers(1, 6, (700, 700), np.uint8))
    shared_cluster.run("import", noise, "--name", "noise", "--overwrite")
    job = patchcensus.Client().submit("noise", patches=True)
    job.result()
    whole = b"".join(job.read("patches.csv"))
    link.cuts = [1_500_000, cut]
    size = sum(map(len, job.read("patches.csv")))
    assert size == len(whole)


@pytest.mark.parametrize("cut", [pytest.param(1000, marks=pytest.mark.control), IN_THE_HEAD])
def test_l15_r_does_not_replace_a_map_by_an_answer_that_ends_in_its_head(link, in_r, cut):  # noqa: F811
    write_map("areas.tif")
    link.cuts = [cut]
    in_r('patch_map(cluster_map("land"), "area", "areas.tif", overwrite = TRUE); answer <- 0')
    assert Path("areas.tif").stat().st_size > 0


@pytest.mark.parametrize("cut", [pytest.param(1000, marks=pytest.mark.control), IN_THE_HEAD])
def test_l15_the_command_line_resumes_an_answer_that_ends_in_its_head(link, shared_cluster, cut):
    job = shared_cluster.submit({"raster": "land", "labels": "area"})
    link.cuts = [cut]
    shared_cluster.run("labels", job, "areas.tif", "--wait", servers=[f"http://127.0.0.1:{link.server_address[1]}"])


class CutAfter(Link):
    """Closes the connection once, three bytes after `text`."""

    text = None

    def finish_request(self, near, _):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.port)) as far:
            while True:
                for side in select.select([near, far], [], [])[0]:
                    if not (data := side.recv(1 << 16)):
                        return
                    if side is far and self.text and self.text in data:
                        end, self.text = data.index(self.text) + len(self.text) + 3, None
                        return near.sendall(data[:end])
                    (far if side is near else near).sendall(data)


@pytest.mark.parametrize("text", [pytest.param(b"HTTP/1.1 206", marks=pytest.mark.control), b"File-Bytes: ", b"ETag: ", b"Content-Range: "])
def test_l15_python_takes_no_size_from_a_head_that_broke_off(shared_cluster, text):
    roster = shared_cluster.roster
    with serving(CutAfter(int(roster["servers"][0].rpartition(":")[2]))) as link:
        job = patchcensus.Client(f"http://127.0.0.1:{link.server_address[1]}", roster["token"]).submit("land", labels="id")
        job.result()
        whole = sum(map(len, job.read("labels.tif")))
        link.text = text
        assert sum(map(len, job.read("labels.tif"))) == whole


def proxy_of(cluster, change):
    """`change(headers, body)` may change the headers, and gives the bytes to send. Then the connection is closed."""
    class Proxy(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            answer = requests.get(cluster.roster["servers"][0] + self.path, headers=dict(self.headers))
            body = change(answer.headers, answer.content)
            self.send_response(answer.status_code)
            for key, value in answer.headers.items():
                if key.lower() not in ("transfer-encoding", "content-encoding", "content-length", "connection"):
                    self.send_header(key, value)
            self.send_header("Content-Length", len(answer.content))
            self.end_headers()
            self.wfile.write(body)

    return serving_page(Proxy)


@pytest.mark.parametrize("form", [pytest.param('"{}"', marks=pytest.mark.control), 'W/"{}"', '"{}-gzip"'], ids=["same", "weak", "t78"])
def test_t28_a_table_comes_through_a_proxy_that_rewords_etags(shared_cluster, form):
    def reword(headers, body):
        if "ETag" in headers:
            headers["ETag"] = form.format(headers["ETag"].strip('"'))
        return body

    job = shared_cluster.submit({"raster": "land", "patches": True})
    shared_cluster.wait(job)
    with proxy_of(shared_cluster, reword) as url:
        shared_cluster.run("download", job, "patches", here("patches.csv"), servers=[url])
    shared_cluster.run("download", job, "patches", here("direct.csv"))
    assert Path("patches.csv").read_bytes() == Path("direct.csv").read_bytes()


@pytest.mark.parametrize("is_other", [pytest.param(False, marks=pytest.mark.control), True])
def test_z77_no_bytes_are_kept_of_another_version_that_breaks_off(shared_cluster, is_other):
    def break_the_rows_off(headers, body):
        if not headers.get("Content-Range", "").startswith("bytes 4-"):
            return body
        if is_other:
            headers["ETag"] = '"other"'
        return bytes(100) if is_other else body[:100]

    job = shared_cluster.submit({"raster": "land", "patches": True})
    shared_cluster.wait(job)
    with proxy_of(shared_cluster, break_the_rows_off) as url:
        done = run_program("download", job, "patches", "patches.parquet",
                           env=os.environ | {"PATCHCENSUS_SERVER": url, "PATCHCENSUS_TOKEN": shared_cluster.roster["token"]})
    assert (done.returncode != 0, "changed" in done.stderr, Path("patches.parquet").exists()) == (is_other, is_other, not is_other), done.stderr
