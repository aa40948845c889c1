"""Once a client has been told that its submission is refused, a try that was held up makes no job."""

import os
import shutil
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[3]


def submit(cluster, which):
    return cluster.request("POST", "/v1/jobs", headers={"Idempotency-Key": "key", "Patchcensus-Try": which}, json={"raster": "land"})


def add_map(cluster):
    cluster.run("synth", "--name", "land", "--size", "64x64")


def test_a_refused_retry_stops_its_first_try_and_leaves_the_key_free(small):
    cluster = small()
    assert submit(cluster, "call/2").status_code == 404
    add_map(cluster)
    assert submit(cluster, "call/1").status_code == 409
    job = submit(cluster, "another/1").json()["id"]
    cluster.run("maps", "delete", "land")
    assert submit(cluster, "another/2").json()["id"] == job
    assert submit(cluster, "no number").status_code == 400


CLIENTS = {
    "program": lambda program: [program, "submit", "land"],
    "python": lambda _: [sys.executable, "-c", "import patchcensus; patchcensus.Client().submit('land')"],
    "r": lambda _: ["Rscript", "-e", f"for (file in Sys.glob('{ROOT}/r/R/*.R')) source(file)", "-e",
                    'ask(cluster_map("land")$cluster, "/v1/jobs", body = \'{"raster": "land"}\', key = new_key())'],
}


@pytest.mark.parametrize("client", CLIENTS)
def test_a_clients_first_try_makes_no_job_after_its_retry_got_404(small, client):
    if client == "r" and not shutil.which("Rscript"):
        pytest.skip("R is not installed")
    cluster = small()
    add_map(cluster)
    held = []

    class HoldsTheFirstTry(BaseHTTPRequestHandler):
        def relay(self):
            more = {"headers": dict(self.headers), "data": self.rfile.read(int(self.headers.get("Content-Length", 0)))}
            if self.command == "POST" and not held:
                held.append(more)
                cluster.run("maps", "delete", "land")
                deleted.set()
                return
            assert self.command == "GET" or deleted.wait(60)
            answer = cluster.request(self.command, self.path, **more)
            self.send_response(answer.status_code)
            self.send_header("Content-Length", len(answer.content))
            self.end_headers()
            self.wfile.write(answer.content)

        do_GET = do_POST = relay

    deleted = threading.Event()
    with ThreadingHTTPServer(("127.0.0.1", 0), HoldsTheFirstTry) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        settings = {"PATCHCENSUS_SERVER": f"http://127.0.0.1:{proxy.server_port}", "PATCHCENSUS_TOKEN": cluster.roster["token"],
                    "PYTHONPATH": str(ROOT / "python")}
        done = subprocess.run(CLIENTS[client](cluster.program), env=os.environ | settings, capture_output=True, text=True, check=False)
        proxy.shutdown()
    assert "no map" in done.stderr
    add_map(cluster)
    assert cluster.request("POST", "/v1/jobs", **held[0]).status_code == 409
