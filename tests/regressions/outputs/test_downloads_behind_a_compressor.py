"""A proxy that compresses gives that form a tag of its own, as HTTP demands."""

import gzip
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import pytest

from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401
from ..servers import serving_page
from .test_interrupted_downloads import download_in_r, job  # noqa: F401


def proxy_to(cluster, shares, compresses=False, tells_length=True):
    """Of the first downloads, it carries only these shares."""

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            got = cluster.request("GET", self.path, headers={"Range": self.headers["Range"], "Accept-Encoding": "identity"})
            body, headers = got.content, got.headers
            is_download = self.path.endswith(("/labels", "/result"))
            if compresses and is_download and got.status_code == 200 and "gzip" in self.headers.get("Accept-Encoding", ""):
                body = gzip.compress(body, 1)
                headers.update({"Content-Encoding": "gzip", "ETag": headers["ETag"][:-1] + '-gzip"'})
            for name in "Connection", "Content-Length", "Transfer-Encoding":
                headers.pop(name, None)
            if tells_length:
                headers["Content-Length"] = len(body)
            self.send_response_only(got.status_code)
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body[:int(len(body) * shares.pop(0))] if is_download and shares else body)

    return serving_page(Proxy)


@pytest.mark.parametrize("client", ["command", "r"])
@pytest.mark.parametrize("compresses", [pytest.param(False, marks=pytest.mark.control), True])
def test_s315_a_compressed_download_that_breaks_off_once_arrives(shared_cluster, job, in_r, client, compresses):
    with proxy_to(shared_cluster, [0.5], compresses) as url:
        if client == "command":
            shared_cluster.run("labels", job, "ids.tif", servers=[url])
        else:
            assert in_r(download_in_r(url, shared_cluster.roster["token"], job)) == [""]
    assert Path("ids.tif").read_bytes() == shared_cluster.request("GET", f"/v1/jobs/{job}/outputs/labels").content
