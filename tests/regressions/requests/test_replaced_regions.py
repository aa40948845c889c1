"""What --regions-out writes comes from one version of the file of regions."""

import json
import os
import subprocess
from pathlib import Path

import geopandas
from local_cluster import eventually

from ..small_maps import collection, plot


def test_q20_metrics_keep_their_attributes_if_the_file_changes_while_the_job_waits(shared_cluster, patchcensus_path):
    def write_plots(number, owner):
        plots = collection([("a", plot(number))])
        plots["features"][0]["properties"]["owner"] = owner
        Path("plots.geojson").write_text(json.dumps(plots))

    write_plots(0, "Ann")
    roster, workers = shared_cluster.roster, shared_cluster.names("worker")
    environment = os.environ | {"PATCHCENSUS_SERVER": ",".join(roster["servers"]), "PATCHCENSUS_TOKEN": roster["token"]}
    shared_cluster.freeze(*workers)
    try:
        command = [patchcensus_path, "submit", "land", "--wait", "--regions=plots.geojson", "--regions-out=out.gpkg"]
        waiting = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL)
        eventually(lambda: any(job["kind"] == "census" for job in shared_cluster.request("GET", "/v1/jobs").json()["jobs"]))
        write_plots(1, "Bob")
    finally:
        shared_cluster.thaw(*workers)
    assert waiting.wait(100) == 0
    written = geopandas.read_file("out.gpkg", layer="regions")
    assert (written.owner.item(), written.total_bounds[0]) == ("Ann", 500_000)
