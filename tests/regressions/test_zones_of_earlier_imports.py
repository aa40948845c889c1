"""Zones from a map that 0.3.0 imported with a legend that has a code for no-data."""

import numpy as np
import pytest

from .test_across_releases import Releases, ask, land, tif


@pytest.mark.parametrize("last_code", [pytest.param(5, marks=pytest.mark.control), 48])
def test_h326_the_no_data_of_an_earlier_import_is_no_zone(new_cluster, program_of_0_3_0, tmp_path, last_code):
    releases = Releases(new_cluster, program_of_0_3_0, "--control-nodes", 1)
    cluster, zones = releases.cluster, tif(tmp_path / "zones.tif", np.array([1, 2, 3, 4, last_code], "u1")[land(1) - 1])
    cluster.run("import", zones, "--name", "old", "--legend", "corine")
    releases.upgrade()
    cluster.run("import", zones, "--name", "new", "--legend", "corine")
    cluster.run("import", tif(tmp_path / "land.tif", land(2)), "--name", "land")
    old, new = (ask(cluster, "POST", "/v1/query", json={"raster": "land", "regions": f"map:{name}"}) for name in ("old", "new"))
    if old.status_code != 400 or "48" not in old.text:
        assert [each["region"] for each in old.json()["regions"]] == [each["region"] for each in new.json()["regions"]]
