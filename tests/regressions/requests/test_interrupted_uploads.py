"""An import that a signal ends gives back its room for uploads."""

import os
import re
import signal
import subprocess
import threading

import pytest
from local_cluster import eventually

from ..jobs.test_slow_lines_and_links import link_to
from ..operator_steps import answer
from ..servers import Link
from ..small_maps import write_map


class HoldingLine(Link):
    """Lets no piece of an upload through."""

    upload = None

    def pass_on(self, data, to):
        if put := re.match(rb"PUT (/v1/uploads/\w+)", data):
            self.upload = put[1].decode()
            raise ConnectionResetError
        super().pass_on(data, to)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_o402_an_interrupted_import_abandons_its_upload(shared_cluster, tmp_path, number):
    with link_to(shared_cluster, HoldingLine) as (line, url):
        variables = os.environ | {"PATCHCENSUS_SERVER": url, "PATCHCENSUS_TOKEN": shared_cluster.roster["token"]}
        words = ["env", "--default-signal", shared_cluster.program, "import", write_map(tmp_path / "sea.tif"), "--name", "sea"]
        with subprocess.Popen(words, env=variables) as command:
            upload = eventually(lambda: line.upload)
            command.send_signal(number)
        assert command.returncode == -number
        eventually(lambda: answer(shared_cluster, "PUT", f"{upload}/more", data=b"x").status_code == 404)


class LineThatLosesDeletes(Link):
    """Holds an upload until its DELETE, which never arrives."""

    def __init__(self, port):
        super().__init__(port)
        self.is_uploading = self.has_submitted = False
        self.abandoned = threading.Event()

    def pass_on(self, data, to):
        if data.startswith(b"DELETE /v1/uploads"):
            self.abandoned.set()
            return
        if data.startswith(b"PUT /v1/uploads"):
            self.is_uploading = True
            self.abandoned.wait(30)
        self.has_submitted |= data.startswith(b"POST /v1/maps")
        super().pass_on(data, to)


def test_s426_an_interrupted_import_submits_nothing_afterwards(new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    with link_to(cluster, LineThatLosesDeletes) as (line, url):
        variables = os.environ | {"PATCHCENSUS_SERVER": url, "PATCHCENSUS_TOKEN": cluster.roster["token"]}
        words = ["env", "--default-signal", cluster.program, "import", write_map(tmp_path / "sea.tif"), "--name", "sea"]
        with subprocess.Popen(words, env=variables) as command:
            eventually(lambda: line.is_uploading)
            command.send_signal(signal.SIGINT)
        assert (command.returncode, line.has_submitted) == (-signal.SIGINT, False)
