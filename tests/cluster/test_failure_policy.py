"""Only crashes and repeatable errors fail a job, and no job waits for ever."""

import os
import signal
import time

from api_checks import stored_files
from local_cluster import eventually, is_alive


def census_of_an_unreadable_map(new_cluster, *settings):
    """The job's status once it has ended, and the name of the file that gives EIO."""
    cluster = new_cluster("--set", "cache_bytes=0", *settings)
    cluster.run("synth", "--name", "land", "--size", "2000x2000")
    (pack,) = [file for file in stored_files(cluster, "maps") if file.suffix == ".cells"]
    pack.unlink()
    pack.symlink_to("/proc/self/mem")
    return cluster.wait(cluster.submit({"raster": "land", "edge_depth": 1}), seconds=60), pack.name


def test_a_file_that_stays_unreadable_is_named_as_damaged(new_cluster):
    status, file = census_of_an_unreadable_map(new_cluster)
    assert status["cause"] == "damaged" and file in status["reason"]


def test_a_job_that_gets_no_further_fails_at_the_deadline_and_says_what_it_waited_for(new_cluster):
    status, file = census_of_an_unreadable_map(new_cluster, "--set", "job_stall_seconds=3")
    assert "no progress for 3 s" in status["reason"] and file in status["reason"]


def test_clean_restarts_of_its_driver_are_not_held_against_a_job(new_cluster):
    cluster = new_cluster(workers=1)
    job = cluster.submit_synth("vast", size=(400_000, 400_000))

    def driver_while_running():
        status = cluster.request("GET", f"/v1/jobs/{job}").json()
        assert "died" not in status.get("waiting_for", "")
        return status.get("progress") and status["driver"]

    for _ in range(4):
        driver = eventually(driver_while_running)
        time.sleep(0.3)  # For its heartbeat to name the job.
        pids = cluster.pids(driver)
        os.kill(pids[0], signal.SIGTERM)
        eventually(lambda: not any(map(is_alive, pids)))
        cluster.start(driver)
    eventually(driver_while_running)
