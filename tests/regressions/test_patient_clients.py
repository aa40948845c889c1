"""Clients keep their word through outages and on slow lines, and the page shows nothing stale."""

import contextlib
import json
import select
import socket
import threading
import time
from pathlib import Path

import patchcensus
import pytest

from .servers import Link, serving
from .small_maps import collection, plot
from .test_page import on_the_page, regions_of, result_of  # noqa: F401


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
