"""A node must reserve the memory for a request's polygons before it spends it, also if the request itself is small."""

from pathlib import Path

import numpy as np
from local_cluster import eventually

from ..attacker import analyst, ask_slowly, end_of, named_features
from ..busy_cluster import MIB, save_in_tiles


def submit(cluster, regions):
    return ask_slowly(cluster, "POST", "/v1/jobs", analyst(cluster), json={"raster": "land", "regions": regions, "metrics": ["np"]})


def growth_bytes(cluster, regions):
    """By how much a request that is refused for its size raises the peak of the node and its sandboxes."""
    Path(f"/proc/{cluster.pids('control-0')[0]}/clear_refs").write_text("5")  # An earlier peak would hide this one.
    before = cluster.peak_memory_bytes("control-0")
    answer = submit(cluster, regions)
    assert "of a node's memory" in answer.text
    return cluster.peak_memory_bytes("control-0") - before


def test_j63_the_vertices_that_another_crs_adds_are_reserved_first(small, tmp_path):
    """Each rectangle gets over a thousand vertices in Mollweide. Ten of them fit."""
    cluster = small("--set", f"request_memory_bytes={64 * MIB}")
    world = save_in_tiles(tmp_path / "world.tif", np.ones((512, 1024), np.uint8), "ESRI:54009", (-18432e3, 36e3, 0, 9216e3, 0, -36e3))
    cluster.run("import", world, "--name", "land")
    ring = [(-170, -70), (-35, -70), (100, -70), (100, 70), (-35, 70), (-170, 70), (-170, -70)]
    wide = [(f"r{i}", {"type": "Polygon", "coordinates": [[(x + i / 100, y) for x, y in ring]]}) for i in range(3000)]
    assert end_of(cluster, submit(cluster, named_features(wide[:1]))) == "done"  # It loads PROJ.
    assert growth_bytes(cluster, named_features(wide)) < 64 * MIB
    assert end_of(cluster, submit(cluster, named_features(wide[:10]))) == "done"


def check_that_earlier_regions_are_reserved_first(cluster, tmp_path, discs):
    """Those equal discs have two million vertices together, which take 32 MiB."""
    cluster.run("import", save_in_tiles(tmp_path / "land.tif", np.ones((4, 4), np.uint8)), "--name", "land")
    arc = np.linspace(0, 6, 2_000_000 // discs)
    ring = np.c_[60 + 50 * np.cos(arc), -60 + 50 * np.sin(arc)].round(10).tolist()
    disc = {"type": "Polygon", "coordinates": [ring + ring[:1]]}
    earlier = submit(cluster, named_features([(f"disc {each}", disc) for each in range(discs)], "map"))
    assert end_of(cluster, earlier) == "done"
    cluster.down()
    cluster.up("--set", f"request_memory_bytes={16 * MIB}")
    eventually(lambda: cluster.request("GET", "/v1/me").ok)
    assert growth_bytes(cluster, "job:" + earlier.json()["id"]) < 16 * MIB


def test_j64_an_earlier_jobs_regions_are_reserved_as_they_are_read(small, tmp_path):
    check_that_earlier_regions_are_reserved_first(small(), tmp_path, discs=1)


def test_j63_so_are_their_repeated_vertices_which_are_stored_in_a_byte_each(small, tmp_path):
    check_that_earlier_regions_are_reserved_first(small(), tmp_path, discs=2000)
