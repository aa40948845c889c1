"""A purge whose answer is lost on its way back."""

import pytest

from ..jobs.test_slow_lines_and_links import link_to
from ..operator_steps import answer
from ..servers import Link


class LosingLine(Link):
    """Hangs up in place of passing on a 204, so many times."""

    losses = 0

    def pass_on(self, data, to):
        if data.startswith(b"HTTP/1.1 204") and self.losses > 0:
            self.losses -= 1
            raise ConnectionResetError
        super().pass_on(data, to)


@pytest.mark.parametrize("losses", [pytest.param(0, marks=pytest.mark.control), 1])
def test_o306_a_purge_succeeds_though_its_first_answer_is_lost(shared_cluster, losses):
    for _ in range(8):  # A try that times out on a busy machine hides the bug for that round.
        imported = shared_cluster.wait(shared_cluster.submit_synth())
        shared_cluster.run("maps", "delete", imported["raster"])
        with link_to(shared_cluster, LosingLine) as (line, url):
            line.losses = losses
            done = shared_cluster.run("trash", "purge", imported["id"], servers=[url], check=False)
        assert answer(shared_cluster, "GET", "/v1/trash").json()["trash"] == []
        assert done.returncode == 0, done.stderr
