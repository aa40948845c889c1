"""A map is replaced while its correction is being uploaded."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np

from ..ten_metre_maps import X, Y, write_map


def test_h104_corrections_are_not_burnt_into_a_version_that_they_were_not_checked_against(new_cluster, tmp_path):
    cluster = new_cluster(workers=1)
    write_map(tmp_path / "codes.tif", np.random.default_rng(1).choice(np.uint8([12, 23]), (100, 100)))
    write_map(tmp_path / "tile.tif", np.full((10, 10), 23, np.uint8), (X + 300, 10, 0, Y - 300, 0, -10))
    load = ("import", tmp_path / "codes.tif", "--name", "land", "--overwrite")
    regroup = (*load, "--reclass", "12=2,23=1")
    correct = ("import", tmp_path / "tile.tif", "--from", "land", "--name", "mended")

    class SlowLine(BaseHTTPRequestHandler):
        """Passes everything on. Somebody else replaces the map while the upload is on its way."""

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.command == "PUT" and once.acquire(blocking=False):
                cluster.run(*regroup)
            answer = cluster.request(self.command, self.path, headers=dict(self.headers), data=body)
            self.send_response(answer.status_code)
            self.send_header("Content-Length", len(answer.content))
            self.end_headers()
            self.wfile.write(answer.content)

        do_PUT = do_POST = do_DELETE = do_GET

    cluster.run(*regroup)
    assert cluster.run(*correct, check=False).returncode == 2  # The control: the same two commands, in turn.
    cluster.run(*load)
    once = threading.Lock()
    with ThreadingHTTPServer(("127.0.0.1", 0), SlowLine) as line:
        threading.Thread(target=line.serve_forever, daemon=True).start()
        done = cluster.run(*correct, check=False, servers=[f"http://127.0.0.1:{line.server_port}"])
        line.shutdown()
    assert once.locked()
    if done.returncode == 0:
        classes = cluster.request("POST", "/v1/query", json={"raster": "mended"}).json()["classes"]
        assert [each["class"] for each in classes] == [12, 23], done.stderr
