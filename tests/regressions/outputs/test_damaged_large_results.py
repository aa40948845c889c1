"""A result that is sent in several pages, of which a later one is damaged."""

import patchcensus
import pytest
import requests

from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401


@pytest.fixture(scope="module")
def damaged(shared_cluster):
    """The job, and the name of a damaged part that lies beyond the first page."""
    name = shared_cluster.wait(shared_cluster.submit_synth(size=(500, 40_000)))["raster"]
    job = shared_cluster.wait(shared_cluster.submit({"raster": name, "grid": 25}))["id"]
    for part in (shared_cluster.dir / "store/results" / job).glob("*/*.entries"):
        whole = part.read_bytes()
        part.write_bytes(whole[::-1])
        try:
            shared_cluster.request("GET", f"/v1/jobs/{job}/result")
        except requests.exceptions.ChunkedEncodingError:
            return job, part.name
        part.write_bytes(whole)
    raise AssertionError("Every part is on the first page.")


@pytest.mark.parametrize("client", [pytest.param("command", marks=pytest.mark.control), "python", "r"])
def test_o305_a_damaged_part_of_a_large_result_is_named(request, shared_cluster, damaged, client):
    job, part = damaged
    url, token = shared_cluster.roster["servers"][0], shared_cluster.roster["token"]
    if client == "command":
        said = shared_cluster.run("result", job, check=False).stderr
    elif client == "python":
        with pytest.raises(patchcensus.Error) as raised:
            patchcensus.Client(url, token).job(job).result(timeout=30, progress=False)
        said = str(raised.value)
    else:
        (said,) = request.getfixturevalue("in_r")(f"""
            cluster <- cluster_map("any", "{url}", "{token}")$cluster
            answer <- tryCatch(patchcensus:::ask(cluster, "/v1/jobs/{job}/result"), error = conditionMessage)
        """)
    assert part in said
