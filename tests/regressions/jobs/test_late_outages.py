"""Fields are chosen by their exact names, and clients sit out an outage after the job's end too."""

import json
import time
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import patchcensus
import pytest
import requests

from ..servers import serving_page
from ..small_maps import census_or_none, collection, plot, write_map
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

control = pytest.mark.control
IMPATIENT = "assignInNamespace('usual_retry_seconds', 2, 'patchcensus')"  # So that 4 s outlast it.


@pytest.mark.parametrize("other", [pytest.param("country", marks=control), "NAME"])
def test_u13_a_field_is_not_taken_for_one_that_differs_in_case(other):
    regions = collection([("a", plot(0)), ("b", plot(1))])
    for feature in regions["features"]:
        feature["properties"] = {other: "Germany", **feature["properties"]}
    Path("plots.geojson").write_text(json.dumps(regions))
    result = census_or_none(write_map("land.tif"), "--regions=plots.geojson", "--region-field=name")
    assert [each["region"] for each in result["regions"]] == ["a", "b"]


def proxy_to(server, fault):
    """`fault(path)` may take its time. If it is true, the connection closes without an answer."""

    class Proxy(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if fault(self):
                return
            headers = {key: self.headers[key] for key in ("Authorization", "Idempotency-Key") if key in self.headers}
            answer = requests.request(self.command, server + self.path, data=body, headers=headers)
            self.send_response(answer.status_code)
            self.send_header("Content-Length", len(answer.content))
            self.end_headers()
            self.wfile.write(answer.content)

        do_POST = do_GET

    return Proxy


@pytest.mark.parametrize("begins_at", [pytest.param("wait=", marks=control), "/result"])
@pytest.mark.parametrize("language", ["python", "r"])
def test_u14_an_outage_just_after_the_jobs_end_is_sat_out(shared_cluster, in_r, language, begins_at):  # noqa: F811
    began = []

    def is_away(call):
        if begins_at in call.path and not began:
            began.append(time.monotonic())
        return began and time.monotonic() < began[0] + 4

    token = shared_cluster.roster["token"]
    with serving_page(proxy_to(shared_cluster.roster["servers"][0], is_away)) as url:
        if language == "python":
            assert patchcensus.Client(url, token, retry_seconds=1).run("land").landscape["ta"].item() == 10800
        else:
            assert in_r(f'{IMPATIENT}; answer <- census(cluster_map("land", "{url}", "{token}"), metrics = "ta")$value') == [10800]


@pytest.mark.parametrize("seconds", [pytest.param(1, marks=control), 4])
def test_u14_r_tries_again_when_a_long_download_breaks(shared_cluster, in_r, seconds):  # noqa: F811
    tries = []

    def trickles_and_breaks(call):
        if not call.path.endswith(".csv") or tries.append(1) or len(tries) > 1:
            return False
        call.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 99999\r\n\r\n")
        for _ in range(seconds):
            call.wfile.write(b"x" * 100)
            time.sleep(1)
        return True

    with serving_page(proxy_to(shared_cluster.roster["servers"][0], trickles_and_breaks)) as url:
        map_name = f'cluster_map("land", "{url}", "{shared_cluster.roster["token"]}")'
        assert in_r(f"{IMPATIENT}; answer <- sum(patch_table({map_name})$cells)") == [120_000]


@pytest.mark.parametrize("call", [
    lambda: patchcensus.run(write_map("land.tif"), labels="id").save("labels", "no/such/folder.tif"),
    lambda: patchcensus.Client("https://127.0.0.1:1", "token", "missing.pem").maps(),
    lambda: patchcensus.Client("http://127.0.0.1:1", "token").submit("land", min_area=__import__("decimal").Decimal(1)),
], ids=["folder", "authority", "decimal"])
def test_u15_every_exception_is_one_of_ours(call):
    with pytest.raises(patchcensus.Error):
        call()
