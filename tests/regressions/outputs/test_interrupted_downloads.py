"""Downloads over a line that keeps breaking, and of an output that is damaged in its middle."""

import threading
from pathlib import Path

import pytest

from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401
from ..jobs.test_slow_lines_and_links import link_to
from ..servers import Link

control = pytest.mark.control


class BreakingLine(Link):
    """Ends each connection once it has carried so many bytes."""

    most_bytes = 0
    own = threading.local()

    def pass_on(self, data, to):
        self.own.bytes = getattr(self.own, "bytes", 0) + len(data)
        beyond = max(0, self.own.bytes - self.most_bytes)
        super().pass_on(data[:len(data) - beyond], to)
        if beyond:
            raise ConnectionResetError


@pytest.fixture
def job(shared_cluster):
    name = shared_cluster.wait(shared_cluster.submit_synth(size=(9000, 2000)))["raster"]
    return shared_cluster.wait(shared_cluster.submit({"raster": name, "labels": "id"}))["id"]


def download_in_r(url, token, job):
    """A script whose answer is the error's text, if there is one."""
    return f"""
        cluster <- cluster_map("any", "{url}", "{token}")$cluster
        answer <- tryCatch({{patchcensus:::download(cluster, "/v1/jobs/{job}/outputs/labels", "ids.tif"); ""}},
                           error = conditionMessage)
    """


@pytest.mark.parametrize("client", ["command", "r"])
@pytest.mark.parametrize("share_carried", [pytest.param(2, marks=control), 0.7])
def test_o206_a_map_that_breaks_off_is_resumed(shared_cluster, job, in_r, client, share_carried):
    whole = shared_cluster.request("GET", f"/v1/jobs/{job}/outputs/labels").content
    with link_to(shared_cluster, BreakingLine) as (line, url):
        line.most_bytes = int(share_carried * len(whole))
        if client == "command":
            shared_cluster.run("labels", job, "ids.tif", servers=[url])
        else:
            assert in_r(download_in_r(url, shared_cluster.roster["token"], job)) == [""]
    assert Path("ids.tif").read_bytes() == whole


@pytest.mark.parametrize("client", [pytest.param("command", marks=control), "r"])
def test_o207_a_damaged_part_in_the_middle_is_named(shared_cluster, job, in_r, client):
    part = max((shared_cluster.dir / "store/results" / job).glob("*/*.labels"), key=lambda each: each.stat().st_size)
    part.write_bytes(part.read_bytes()[::-1])

    if client == "command":
        said = shared_cluster.run("labels", job, "ids.tif", check=False).stderr
    else:
        (said,) = in_r(download_in_r(shared_cluster.roster["servers"][0], shared_cluster.roster["token"], job))
    assert part.name in said
    assert not Path("ids.tif").exists()
