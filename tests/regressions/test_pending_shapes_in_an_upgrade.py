"""Edits and barriers that an earlier release placed, in a job that this one runs."""

import numpy as np
import pytest

from .small_maps import write_map
from .test_across_releases import Releases
from .test_pending_series_in_an_upgrade import result_of


def request(option, east):
    ring = [[179.9, -1], [east, -1], [east, 1], [179.9, 1], [179.9, -1]]
    isle = {"type": "Feature", "properties": {"class": 5}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
    return {"raster": "world", "metrics": ["ca"], option: {"type": "FeatureCollection", "features": [isle]}}


@pytest.mark.parametrize("east", [pytest.param(180.1, marks=pytest.mark.control), -179.9])
def test_h322_a_pending_shape_does_not_go_the_long_way_round_the_earth(new_cluster, program_of_7bab56d9, tmp_path, east):
    releases = Releases(new_cluster, program_of_7bab56d9, "--control-nodes", 1)
    cluster = releases.cluster
    world = write_map(tmp_path / "world.tif", np.full((200, 3600), 12, "u1"), (-180, 0.1, 0, 10, 0, -0.1), "EPSG:4326")
    cluster.run("import", world, "--name", "world")
    cluster.kill("worker-0")
    pending = {option: cluster.submit(request(option, east)) for option in ("edits", "barriers")}
    releases.upgrade()

    def cells_of(job):
        return [each["cells"] for each in result_of(cluster, job)["classes"]]

    found = {option: cells_of(job) for option, job in pending.items() if east > 0 or cluster.wait(job)["state"] == "done"}
    assert found == {option: cells_of(cluster.submit(request(option, 180.1))) for option in found}
