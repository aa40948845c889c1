"""Clients keep their word through outages and on slow lines, and the page shows nothing stale."""

import contextlib
import json
import os
import select
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import patchcensus
import pytest

from ..servers import Link, serving, serving_page
from ..small_maps import collection, plot
from ..page.test_page import on_the_page, regions_of, result_of  # noqa: F401


@pytest.mark.parametrize("timeout", [pytest.param(None, marks=pytest.mark.control), 600])
def test_l12_a_wait_with_a_long_timeout_outlasts_an_outage(shared_cluster, timeout):
    roster = shared_cluster.roster
    with serving(Link(int(roster["servers"][0].rpartition(":")[2]))) as link:
        job = patchcensus.Client(f"http://127.0.0.1:{link.server_address[1]}", roster["token"], retry_seconds=2).submit("land")
        link.is_cut = True
        threading.Timer(8, setattr, (link, "is_cut", False)).start()
        assert job.result(timeout=timeout).landscape["cells"][0] == 120_000


class SlowLink(Link):
    bytes_per_second = None

    def finish_request(self, near, _):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.port)) as far:
            while True:
                for side in select.select([near, far], [], [])[0]:
                    if not (data := side.recv(1 << 16)):
                        return
                    (far if side is near else near).sendall(data)
                    time.sleep(len(data) / self.bytes_per_second)


@pytest.mark.parametrize("bytes_per_second", [pytest.param(1e9, marks=pytest.mark.control), 1.25e6])
def test_l12_python_sends_many_polygons_over_a_slow_line(shared_cluster, bytes_per_second):
    import geopandas
    from shapely.geometry import Point

    circles = [Point(500_500 + i, 5_795_000).buffer(300, 250) for i in range(1500)]  # 32 MB.
    regions = geopandas.GeoSeries(circles, crs=32632)
    roster = shared_cluster.roster
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(serving(SlowLink(int(url.rpartition(":")[2])))) for url in roster["servers"]]
        for link in links:
            link.bytes_per_second = bytes_per_second
        client = patchcensus.Client([f"http://127.0.0.1:{each.server_address[1]}" for each in links], roster["token"])
        assert len(client.run("land", regions=regions, metrics="ta").landscape) == 1500


@pytest.mark.parametrize("was_shown", [pytest.param(False, marks=pytest.mark.control), True])
def test_l11_the_page_counts_a_saved_set_as_it_is_now(shared_cluster, on_the_page, was_shown):  # noqa: F811
    Path("old.geojson").write_text(json.dumps(collection([("a", plot(0))])))
    shared_cluster.run("regions", "add", "wards", "old.geojson", "--overwrite")
    new = json.dumps(collection([("a", plot(0, 900)), ("b", plot(1))]))
    job = on_the_page("maps/land", f"""
        await shownJob();
        await page.getByRole("button", {{ name: "Polygons or points" }}).click();
        const choose = async (name) => (await page.getByLabel("Saved set").selectOption(name), shownJob());
        if ({json.dumps(was_shown)}) await choose("wards"), await choose("None");
        const answer = await fetch(new URL("/v1/regions/wards?overwrite=true", process.env.ADDRESS), {{
          method: "PUT", headers: {{ Authorization: `Bearer ${{process.env.TOKEN}}` }}, body: {json.dumps(new)} }});
        if (!answer.ok) throw new Error(await answer.text());
        await choose("wards");
        await page.getByText("2 features").waitFor();
        return shownJob();
    """)
    assert regions_of(result_of(shared_cluster, job)) == [("a", 3000), ("b", 10_000)]


def test_t55_the_command_line_goes_on_sending_while_its_polygons_arrive(cli):
    ring = [[5e5 + i / 7, 58e5 - (i % 2) / 7] for i in range(15_000)] + [[5e5, 57e5], [5e5, 58e5]]
    Path("plots.geojson").write_text(json.dumps(collection([("a", {"type": "Polygon", "coordinates": [ring]})])))
    sizes = []

    class Slow(BaseHTTPRequestHandler):
        """Takes 10 s over a body, and then refuses it."""

        def log_message(self, *_):
            pass

        def answer(self, status, body):
            self.send_response(status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            self.answer(200, b"{}")

        def do_POST(self):
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
            sizes.append(left := int(self.headers["Content-Length"]))
            while left and len(sizes) == 1:
                left -= len(self.rfile.read(min(left, sizes[0] // 100 + 1))) or left
                time.sleep(0.1)
            self.rfile.read(left)
            self.answer(400, b'{"detail": "It has all come."}')

    with serving_page(Slow) as url:
        said = cli.attempt("submit", "land", "--regions=plots.geojson",
                           env=os.environ | {"PATCHCENSUS_SERVER": url, "PATCHCENSUS_TOKEN": "any"}).stderr
    assert "It has all come" in said and len(sizes) == 1, (said, sizes)
