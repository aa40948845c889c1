"""Against three nodes that refuse everything, the Python and R clients spend their budget and then back off."""

import shutil
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from patchcensus.connection import Connection
from patchcensus.errors import Unavailable


@pytest.fixture
def refusing(monkeypatch):
    """Its URL three times, and a list that grows with each request."""
    tries = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            tries.append(self.path)
            self.send_response(503)
            self.send_header("Content-Length", "0")
            self.end_headers()

    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield [f"http://127.0.0.1:{server.server_port}"] * 3, tries
        server.shutdown()


def test_python(refusing):
    servers, tries = refusing
    with pytest.raises(Unavailable, match="503"):
        Connection(servers, "token", "", retry_seconds=3).ask("GET", "/v1/me")
    assert 6 <= len(tries) <= 18


@pytest.mark.skipif(not shutil.which("Rscript"), reason="R is not installed")
def test_r(refusing):
    servers, tries = refusing
    script = f"""
        for (file in list.files("{Path(__file__).parents[2] / "r/R"}", full.names = TRUE)) source(file)
        ask(cluster_map("land", "{",".join(servers)}", "token")$cluster, "/v1/me", retry_seconds = 3)
    """
    done = subprocess.run(["Rscript", "-"], input=script, capture_output=True, text=True, timeout=100, check=False)
    assert "answered 503" in done.stderr
    assert 6 <= len(tries) <= 18
