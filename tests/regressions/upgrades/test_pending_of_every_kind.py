"""Every kind of job that the last release has acknowledged ends after an upgrade as a fresh one does."""

import re

import numpy as np
import pytest

from ..small_maps import write_map
from .test_across_releases import X0, Y0, Releases, begin_import, digest_of, digest_of_file, land, tif
from .test_pending_as_fresh import result_of

LONG_LEGEND = {str(code): f"{code} " + "a long name " * 9 for code in range(40)}
REQUESTS = [
    {"raster": "a", "window": [10, 0, 50, 30], "legend": LONG_LEGEND},
    {"raster": "a", "grid": "500m", "mmu": "1ha"},
    {"raster": "a", "patches": True, "labels": True},
    {"raster": ["a", "b"], "reclass": "1..2=1,*=2"},
    {"raster": ["a", "b"], "kind": "change", "mask": "b:1..3"},
    {"raster": ["a", "b"], "kind": "density", "forest": [1], "side": 9},
    {"raster": "a", "kind": "morphology", "forest": [1, 2]},
]


@pytest.fixture
def releases(new_cluster, program_of_0_4_0, tmp_path):
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1, "--set", f'import_url_prefixes=["file://{tmp_path}/"]')
    for seed, name in enumerate("ab", 1):
        releases.cluster.run("import", tif(tmp_path / f"{name}.tif", land(seed)), "--name", name)
    return releases


def test_pending_analyses_and_imports_go_on(releases, tmp_path):
    cluster = releases.cluster
    cluster.kill("worker-0")
    cells, tile = land(1), land(3, 12, 12)
    cells[30:42, 30:42] = tile
    imports = [begin_import(cluster, tif(tmp_path / "tile.tif", tile, 30, 30), "--from", "a", "--name", "corrected"),
               begin_import(cluster, tmp_path / "a.tif", "--name", "uploaded"),
               begin_import(cluster, f"file://{tmp_path}/a.tif", "--name", "fetched"), cluster.submit_synth()]
    jobs = list(map(cluster.submit, REQUESTS))
    releases.upgrade()

    assert [cluster.wait(job).get("reason") for job in imports + jobs] == [None] * len(imports + jobs)
    assert digest_of(cluster, "corrected") == digest_of_file(cluster, tif(tmp_path / "corrected.tif", cells))
    assert digest_of(cluster, "uploaded") == digest_of(cluster, "fetched") == digest_of(cluster, "a")
    assert [result_of(cluster, job) for job in jobs] == [result_of(cluster, cluster.submit(each)) for each in REQUESTS]


def test_v806_a_correction_with_gaps_adds_no_class_before_the_control_nodes_are_restarted(releases, tmp_path):
    cluster, cells = releases.cluster, land(1)
    cells[np.random.default_rng(1).random(cells.shape) < 0.1] = 255
    holed = write_map(tmp_path / "holed.tif", cells, (X0, 10, 0, Y0, 0, -10), "EPSG:3035", nodata=255)
    cluster.run("import", holed, "--name", "holed")
    cluster.program = releases.new
    done = cluster.run("import", holed, "--from", "holed", "--name", "new", check=False)
    assert re.search("tile.nodata", done.stderr) if done.returncode else digest_of(cluster, "new") == digest_of(cluster, "holed")
