"""Maps that 0.3.0 imported without a record of their codes. That program wrote tests/data/imports-of-0.3.0.tar.xz, once:

    PYTHONPATH=tests:tests/support:tests/cluster:tests/cli /usr/bin/python3 -m regressions.earlier_imports PROGRAM ARCHIVE

It has a folder for each of LEGENDS and RULES, and a cluster's store and ledger. Those have the maps "old" and "sound", both
with CORINE's legend, and two jobs on the map "world". The polygon of the second went the long way round the Earth.
"""

import json
import os
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
from local_cluster import Cluster
from test_upgrade import get, ledger

from . import described_maps
from .small_maps import LAND, write_map
from .upgrades.test_across_releases import land, tif
from .upgrades.test_pending_as_fresh import isle

LEGENDS = {"sound": ("corine", (1, 2, 3, 4, 5)), "corine": ("corine", (1, 2, 3, 4, 48)),
           "mapbiomas": ("mapbiomas", (3, 4, 15, 33, 0)), "own": ("legend.csv", (1, 2, 3, 4, 5))}
RULES = ["1=2,2=1", "3=2"]
WITH_48 = np.array([1, 2, 3, 4, 48], "u1")[land(1) - 1]


def write_with_legend(name):
    """Gives the words that name the file and its legend."""
    legend, codes = LEGENDS[name]
    Path("legend.csv").write_text("class,name\n1,Forest\n2,Grass\n3,Crops\n4,Water\n5,No data\n")
    write_map("map.tif", np.array(codes, np.uint8)[LAND - 1])
    return "map.tif", "--legend", legend


def expected_of(kept):
    return json.loads((kept / "expected.json").read_text())


def keep(cluster, kept):
    for name in LEGENDS:
        cluster.run("import", *write_with_legend(name), "--to", kept / name)
    described_maps.tif("land.tif", described_maps.LAND, 255)
    for rules in RULES:
        cluster.run("import", "land.tif", "--reclass", rules, "--to", kept / rules)
    for name, cells in ("old", WITH_48), ("sound", land(1)):
        cluster.run("import", tif(Path(f"{name}.tif"), cells), "--name", name, "--legend", "corine")
    world = write_map("world.tif", np.tile(land(3), (1, 20)), (-180, 0.1, 0, -10, 0, -0.1), "EPSG:4326")
    cluster.run("import", world, "--name", "world")
    jobs = [cluster.wait(cluster.submit({"raster": "world", "regions": isle(179.2, east)}))["id"] for east in (180.8, -179.2)]
    isles = {job: get(cluster, f"/v1/jobs/{job}/result").json()["regions"][0]["digest"] for job in jobs}
    ledger(cluster, "backup", kept / "ledger.db")
    shutil.copytree(cluster.dir / "store", kept / "store")
    (kept / "expected.json").write_text(json.dumps({"token": cluster.roster["token"], "isles": isles}))


def main(program, archive):
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(archive, "x:xz") as out:
        cluster, kept = Cluster(os.path.abspath(program), Path(scratch, "cluster")), Path(scratch, "kept")
        kept.mkdir()
        os.chdir(scratch)
        cluster.up("--workers", 1, "--control-nodes", 1)
        try:
            keep(cluster, kept)
        finally:
            cluster.down()
        out.add(kept, ".")


if __name__ == "__main__":
    main(*sys.argv[1:])
