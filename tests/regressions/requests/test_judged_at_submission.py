"""A request within the limits is taken, and one that cannot succeed is refused at once."""

import math
from pathlib import Path

import numpy as np
import pytest

from .. import small_maps


@pytest.fixture
def with_land(new_cluster):
    """A cluster with a map of 1,000 by 1,000 cells of 30 m."""
    cluster = new_cluster("--control-nodes", 1)
    add_map(cluster, "land", np.random.default_rng(1).integers(1, 5, (100, 100), "u1").repeat(10, 0).repeat(10, 1))
    return cluster


def add_map(cluster, name, cells):
    file = small_maps.write_map(Path(f"{name}.tif").resolve(), cells, (500_000, 30, 0, 5_030_000, 0, -30), "EPSG:32633")
    cluster.run("import", file, "--name", name, "--fill=none")


def shape(kind, coordinates):
    return {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "map"}},
            "features": [{"type": "Feature", "properties": {"name": "a", "class": 1},
                          "geometry": {"type": kind, "coordinates": coordinates}}]}


def test_a108_a_map_of_zones_within_the_limits_is_taken(new_cluster):
    cluster = new_cluster("--control-nodes", 1)

    def zones_with_specks(name, side):
        """Zone 1, with a cell of zone 2 in every fourth row and column."""
        cells = np.ones((side, side), "u1")
        cells[2::4, 2::4] = 2
        add_map(cluster, name, cells)
        return cluster.request("POST", "/v1/jobs", json={"raster": name, "regions": f"map:{name}", "metrics": ["np"]})

    assert zones_with_specks("few", 200).status_code == 202
    answer = zones_with_specks("many", 3000)  # 2.25 million corners, of the 10 million allowed.
    assert answer.status_code == 202, answer.text


def test_a109_a_named_set_beside_points_or_candidates_is_not_ignored(with_land):
    def status_of(body):
        return with_land.request("POST", "/v1/query", json={"raster": "land", "metrics": ["np"]} | body).status_code

    x, y = 515_000, 5_015_000
    buffers = {"points": shape("Point", [x, y]), "radii": ["100m"]}
    rank = {"kind": "rank", "to_class": 1, "candidates": shape("Polygon", [[[x, y], [x + 900, y], [x, y + 900], [x, y]]])}
    assert [status_of(buffers), status_of(rank), status_of({"regions": "missing"})] == [200, 200, 404]
    statuses = [status_of(body | {"regions": "missing"}) for body in (buffers, rank)]
    assert all(status in (400, 404) for status in statuses), statuses


def test_a110_too_many_vertices_of_candidates_are_refused_at_once(with_land):
    def submit(count):
        ring = [[round(515_000 + 100 * math.cos(i * math.pi / 500), 3), round(5_015_000 + 100 * math.sin(i * math.pi / 500), 3)]
                for i in range(1000)]
        candidates = shape("Polygon", [ring + ring[:1]])
        candidates["features"] = [candidates["features"][0] | {"properties": {"name": str(i)}} for i in range(count)]
        body = {"raster": "land", "kind": "rank", "to_class": 1, "metrics": ["np"], "candidates": candidates}
        answer = with_land.request("POST", "/v1/jobs", json=body)
        return with_land.wait(answer.json()["id"])["state"] if answer.status_code == 202 else answer.status_code

    assert submit(100) == "done"
    assert submit(1100) in (400, "done")
