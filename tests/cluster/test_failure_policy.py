"""Only crashes and repeatable errors fail a job, and no job waits for ever."""

import os
import signal
import socket
import time

from api_checks import stored_files
from local_cluster import eventually, is_alive

FROM_CELLS = {"raster": "land", "edge_depth": 1}


def only_pack(cluster):
    """The one object that holds a new map's cells. The cluster must have no caches."""
    cluster.run("synth", "--name", "land", "--size", "2000x2000")
    (pack,) = [file for file in stored_files(cluster, "maps") if file.suffix == ".cells"]
    return pack


def test_a_task_that_hangs_on_three_workers_gets_a_fourth(new_cluster):
    cluster = new_cluster("--set", "cache_bytes=0", workers=8)
    pack = only_pack(cluster)
    away = pack.rename(pack.with_suffix(".away"))
    os.mkfifo(pack)
    job = cluster.submit(FROM_CELLS)
    time.sleep(36)  # A backup starts every 15 s.
    away.rename(pack)
    assert cluster.wait(job, seconds=40)["state"] == "done"


def test_a_file_that_stays_unreadable_is_named_as_damaged(new_cluster):
    cluster = new_cluster("--set", "cache_bytes=0")
    pack = only_pack(cluster)
    pack.unlink()
    pack.symlink_to("/proc/self/mem")  # Reading it gives EIO.
    status = cluster.wait(cluster.submit(FROM_CELLS), seconds=60)
    assert status["cause"] == "damaged" and pack.name in status["reason"]


def test_a_job_that_gets_no_further_fails_at_the_deadline_and_says_what_it_waited_for(new_cluster):
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        source = f"http://127.0.0.1:{closed.getsockname()[1]}/"
        cluster = new_cluster("--set", "job_stall_seconds=5", "--set", f'import_url_prefixes=["{source}"]')
        began = time.monotonic()
        status = cluster.wait(cluster.submit({"name": "far", "url": source + "a.tif"}, "/v1/maps"))
    assert time.monotonic() - began >= 5
    assert "no progress for 5 s" in status["reason"] and "a.tif" in status["reason"]
    assert status["takeovers"] == 0


def test_clean_restarts_of_its_driver_cost_a_job_nothing_but_its_work(new_cluster):
    cluster = new_cluster(workers=1)
    job = cluster.submit_synth("vast", size=(400_000, 400_000))
    for _ in range(4):
        def driver_while_running():
            status = cluster.request("GET", f"/v1/jobs/{job}").json()
            assert not status.get("waiting_for"), status
            return status.get("progress") and status["driver"]

        driver = eventually(driver_while_running)
        time.sleep(0.3)  # For its heartbeat to name the job.
        pids = cluster.pids(driver)
        os.kill(pids[0], signal.SIGTERM)
        eventually(lambda: not any(map(is_alive, pids)))
        cluster.start(driver)
    eventually(driver_while_running)
