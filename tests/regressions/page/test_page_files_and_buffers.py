"""The page saves only whole files, and its buffers are those of the command line."""

import json
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import numpy as np
import pytest
import requests

from ..servers import serving_page
from ..small_maps import census_or_none, write_map
from .test_page import on_the_page, result_of  # noqa: F401

control = pytest.mark.control


def proxy_to(server, ending, fault):
    """Speaks HTTP/1.0, so an answer ends with its connection. The node seems to die during one download."""

    class Proxy(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            answer = requests.get(server + self.path, headers={"Authorization": self.headers["Authorization"]})
            left_out = "transfer-encoding", "content-encoding", "content-length", "connection"
            lines = [f"{key}: {value}" for key, value in answer.headers.items() if key.lower() not in left_out]
            if "Content-Length" in answer.headers and "Content-Encoding" not in answer.headers:
                lines.append(f"Content-Length: {len(answer.content)}")
            whole = "\r\n".join([f"HTTP/1.0 {answer.status_code} OK", *lines, "", ""]).encode() + answer.content
            ends = {"none": len(whole), "body": whole.rfind(b"\n", 0, len(whole) // 2) + 1, "head": 40}
            self.wfile.write(whole[: ends[fault if self.path.endswith(ending) else "none"]])

    return Proxy


@pytest.mark.parametrize("button, ending, fault", [
    pytest.param("Every patch (CSV)", "patches.csv", "none", marks=control),
    ("Every patch (CSV)", "patches.csv", "body"),
    ("Labelled map (GeoTIFF)", "labels.tif", "head"),
])
def test_u7_the_page_saves_no_download_that_broke_off(shared_cluster, on_the_page, button, ending, fault):  # noqa: F811
    job = shared_cluster.submit({"raster": "land", "patches": True, "labels": "id"})
    shared_cluster.wait(job)
    whole = shared_cluster.request("GET", f"/v1/jobs/{job}/outputs/{ending}").content
    with serving_page(proxy_to(shared_cluster.roster["servers"][0], ending, fault)) as url:
        saved_bytes = on_the_page("jobs", f"""
            await page.goto("{url}/#/jobs/{job}");
            const download = page.waitForEvent("download").catch(() => null);
            await page.getByRole("button", {{ name: "{button}" }}).click();
            const file = await Promise.race([download, alert.first().waitFor().then(() => null, () => null)]);
            return file && require("fs").statSync(await file.path()).size;
        """)
    assert saved_bytes == (len(whole) if fault == "none" else None)


@pytest.mark.parametrize("crs, transform, point", [
    ("EPSG:4326", (10, 0.0001, 0, 52, 0, -0.0001), [10.05, 51.95]),
    ("EPSG:32632", (500_000, 10, 0, 5_760_000, 0, -10), [9.07, 51.945]),
    ("EPSG:3857", (1_113_000, 10, 0, 6_800_000, 0, -10), [10.043, 51.972]),
])
def test_u8_the_pages_buffers_hold_the_cells_of_run(shared_cluster, on_the_page, crs, transform, point):  # noqa: F811
    write_map("map.tif", np.ones((1000, 1000), np.uint8), transform, crs)
    shared_cluster.run("import", "map.tif", "--name", "round", "--overwrite")
    feature = {"type": "Feature", "properties": {"name": "plot"}, "geometry": {"type": "Point", "coordinates": point}}
    Path("plots.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": [feature]}))
    job = on_the_page("maps/round", 'return drop("plots.geojson");')

    def cells(result):
        return {each["region"]: each["landscape"]["cells"] for each in result["regions"]}

    assert cells(result_of(shared_cluster, job)) == cells(census_or_none("map.tif", "--points=plots.geojson", "--radii=500m,1km"))
