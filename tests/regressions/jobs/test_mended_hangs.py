"""A job goes on soon after a hang is mended, however long that lasted."""

import os
import time

from api_checks import stored_files

from ..busy_cluster import NO_CACHES


def test_p27_a_job_goes_on_within_a_minute_of_a_hang_on_the_only_control_node(small):
    cluster = small(*NO_CACHES)
    cluster.run("synth", "--name", "land", "--size", "2000x2000")
    (manifest,) = [file for file in stored_files(cluster, "maps") if file.name == "manifest"]
    kept = manifest.rename(manifest.with_name("kept"))
    os.mkfifo(manifest)
    job = cluster.submit({"raster": "land"})
    time.sleep(36)  # Past the second try.
    kept.rename(manifest)
    assert cluster.wait(job, seconds=65)["state"] == "done"
