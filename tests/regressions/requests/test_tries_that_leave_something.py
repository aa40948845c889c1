"""A request that is sent twice leaves nothing that its client does not know of."""

import pytest

from ..jobs.test_slow_lines_and_links import link_to
from ..operator_steps import answer, key
from ..servers import Link

control = pytest.mark.control


class LosingLine(Link):
    """Hangs up in place of passing on a 201, so many times."""

    losses = 0

    def pass_on(self, data, to):
        if data.startswith(b"HTTP/1.1 201") and self.losses > 0:
            self.losses -= 1
            raise ConnectionResetError
        super().pass_on(data, to)


def test_r307_one_token_is_left_though_the_first_answer_is_lost(shared_cluster):
    """It has no control, since a busy machine can make the client try again by itself."""
    with link_to(shared_cluster, LosingLine) as (line, url):
        line.losses = 1
        shared_cluster.run("tokens", "create", "deputy", servers=[url])
    assert [each["user"] for each in answer(shared_cluster, "GET", "/v1/tokens").json()["tokens"]].count("deputy") == 1


@pytest.mark.parametrize("is_numbered", [pytest.param(True, marks=control), False])
def test_r308_a_late_first_try_makes_no_job_after_its_retry_was_refused(shared_cluster, is_numbered):
    name, same_key = "numbered" if is_numbered else "plain", key()

    def submit(number):
        headers = same_key | ({"Patchcensus-Try": f"call/{number}"} if is_numbered else {})
        return answer(shared_cluster, "POST", "/v1/jobs", headers=headers, json={"raster": name})

    assert submit(2).status_code == 404
    shared_cluster.run("synth", "--name", name, "--size", "64x64")
    assert submit(1).status_code == 409
