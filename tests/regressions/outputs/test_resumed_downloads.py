"""A download is resumed only with the rest of the same file, whatever a proxy does to it."""

import re
from pathlib import Path

import patchcensus
import pytest

from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401
from ..jobs.test_slow_lines_and_links import link_to
from ..servers import Link
from .test_interrupted_downloads import BreakingLine, download_in_r, job  # noqa: F401


class MeddlingLine(BreakingLine):
    habit = ""

    def pass_on(self, data, to):
        if self.habit == "drops ranges" and b"\r\nRange:" in data:
            data, self.most_bytes = data.replace(b"\r\nRange:", b"\r\nUnknown:"), 1 << 40
        if self.habit == "has another file" and data.startswith(b"HTTP/1.1 206"):
            data = re.sub(rb'(?i)(\r\netag: ")', rb"\1x", data, count=1)
        if self.habit == "tells no length" and data.startswith(b"HTTP/1.1 200") and b"image/tiff" in data:
            data = re.sub(rb"(?i)\r\ncontent-length:", rb"\r\nUnknown:", data, count=1)
        super().pass_on(data, to)


@pytest.mark.parametrize("client", ["command", "r"])
@pytest.mark.parametrize("habit", ["only breaks", "drops ranges", "has another file", "tells no length"])
def test_a_map_arrives_whole_or_not_at_all(shared_cluster, job, in_r, client, habit):
    whole = shared_cluster.request("GET", f"/v1/jobs/{job}/outputs/labels").content
    with link_to(shared_cluster, MeddlingLine) as (line, url):
        line.most_bytes, line.habit = len(whole) // 5, habit
        if client == "command":
            said = shared_cluster.run("labels", job, "ids.tif", servers=[url], check=False).stderr
        else:
            (said,) = in_r(download_in_r(url, shared_cluster.roster["token"], job))
    if habit == "has another file":
        assert "changed while" in said
        assert not Path("ids.tif").exists()
    else:
        assert Path("ids.tif").exists(), said
        assert Path("ids.tif").read_bytes() == whole


class CuttingLine(Link):
    """Drops the length and the end of the first list of jobs."""

    has_cut = False

    def pass_on(self, data, to):
        if not self.has_cut and data.startswith(b"HTTP/1.1 200") and b'"jobs"' in data:
            self.has_cut = True
            super().pass_on(re.sub(rb"(?i)\r\ncontent-length:", rb"\r\nUnknown:", data, count=1)[:-5], to)
            raise ConnectionResetError
        super().pass_on(data, to)


@pytest.mark.parametrize("client", ["command", "python", "r"])
def test_an_answer_without_a_length_is_asked_for_again_if_it_is_cut(shared_cluster, job, in_r, client):
    token = shared_cluster.roster["token"]
    with link_to(shared_cluster, CuttingLine) as (line, url):
        if client == "command":
            assert job in shared_cluster.run("jobs", servers=[url]).stdout
        elif client == "python":
            assert job in patchcensus.Client(url, token).jobs().to_csv()
        else:
            assert in_r(f'answer <- patchcensus:::ask(cluster_map("any", "{url}", "{token}")$cluster, "/v1/jobs")$jobs[[1]]$id') == [job]
        assert line.has_cut
