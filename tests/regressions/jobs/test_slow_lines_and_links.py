"""Clients bear an outage during a download and a line with large buffers, and a link to the page does no harm."""

import contextlib
import json
import threading
import time
from urllib.parse import quote

import patchcensus
import pytest

from ..servers import Link, serving
from ..page.test_page import on_the_page  # noqa: F401
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

control = pytest.mark.control


@contextlib.contextmanager
def link_to(cluster, kind):
    with serving(kind(int(cluster.roster["servers"][0].rpartition(":")[2]))) as link:
        yield link, f"http://127.0.0.1:{link.server_address[1]}"


@pytest.mark.parametrize("output", ["patches.csv", "labels.tif"])
def test_p51_a_download_outlasts_an_outage(shared_cluster, output):
    with link_to(shared_cluster, Link) as (link, url):
        job = patchcensus.Client(url, shared_cluster.roster["token"], retry_seconds=0).job(
            shared_cluster.wait(shared_cluster.submit({"raster": "land", "patches": True, "labels": "id"}))["id"])
        whole = b"".join(job.read(output))
        link.is_cut = True
        threading.Timer(2, setattr, (link, "is_cut", False)).start()
        assert b"".join(job.read(output)) == whole


class Tunnel(Link):
    """Takes a large request at once, as a buffer before a slow line does, and passes it on late."""

    delay_seconds = 0

    def pass_on(self, data, to):
        """A request may also follow another on its connection."""
        if data.startswith(b"POST "):
            time.sleep(self.delay_seconds)
        super().pass_on(data, to)


def test_p54_python_sends_polygons_through_a_slow_tunnel(shared_cluster):
    import geopandas
    from shapely.geometry import Point

    regions = geopandas.GeoSeries([Point(500_500 + i, 5_795_000).buffer(300, 250) for i in range(300)], crs=32632)
    with link_to(shared_cluster, Tunnel) as (link, url):
        link.delay_seconds = 7  # The 6 MB do not fit in the buffers. The first try may stall for 0.6 s, and the probe for 5.
        job = patchcensus.Client(url, shared_cluster.roster["token"], retry_seconds=0).submit("land", regions=regions, metrics="ta")
    assert shared_cluster.wait(job.id)["state"] == "done"


def test_p54_r_sends_polygons_through_a_slow_tunnel(shared_cluster, in_r):  # noqa: F811
    with link_to(shared_cluster, Tunnel) as (link, url):
        link.delay_seconds = 12  # curl notices a stall only once it fills its average over 5 s.
        assert in_r(f"""
            cluster <- cluster_map("land", "{url}", "{shared_cluster.roster["token"]}")$cluster
            body <- paste0('{{"raster": "land"', strrep(" ", 1e6), "}}")
            answer <- patchcensus:::ask(cluster, "/v1/jobs", body = body, key = "p54", retry_seconds = 0)$raster
        """) == ["land"]


@pytest.mark.parametrize("request_in_link", [
    pytest.param({"patches": True}, marks=control),
    {"polygons": True},
    {"links": True, "radius": 2},
    {"kind": "morphology", "forest": [1], "morphology": True},
], ids=["patches", "polygons", "links", "morphology"])
def test_p53_a_link_starts_no_job_that_keeps_files(shared_cluster, on_the_page, request_in_link):  # noqa: F811
    def jobs():
        return [job["id"] for job in shared_cluster.request("GET", "/v1/jobs").json()["jobs"]]

    before = jobs()
    assert on_the_page("maps/land?census=" + quote(json.dumps(request_in_link)), """
        await page.locator('.results[aria-busy="false"]').waitFor();
        await page.waitForTimeout(2000);
        return (await page.getByRole("button", { name: "Keep as a job" }).isEnabled()) && (await alert.count()) === 0;
    """)
    assert jobs() == before


@pytest.mark.parametrize("held, in_link, then", [
    pytest.param("stale", "admin", "admin", marks=control),
    ("admin", "stranger", "admin"),
    ("stranger", "admin", "stranger"),
    (None, "stranger", None),
])
def test_p53_a_link_gives_the_reader_no_strangers_token(shared_cluster, on_the_page, held, in_link, then):  # noqa: F811
    made = shared_cluster.request("POST", "/v1/tokens", json={"user": "stranger", "role": "analyst"})
    tokens = {"admin": shared_cluster.roster["token"], "stranger": made.json()["token"], "stale": "x" * 40, None: None}
    assert tokens[then] == on_the_page("maps", f"""
        const tab = await browser.newPage();
        await tab.addInitScript((token) => token && localStorage.setItem("patchcensus-token", token), {json.dumps(tokens[held])});
        await tab.goto(process.env.ADDRESS + "?token={tokens[in_link]}");
        await tab.getByRole("button", {{ name: /Sign (in|out)/ }}).waitFor();
        return tab.evaluate(() => localStorage.getItem("patchcensus-token"));
    """)
