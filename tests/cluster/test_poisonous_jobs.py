"""A job that crashes the control node that drives it."""

import os
import resource
from contextlib import suppress

from local_cluster import eventually, is_alive


def test_a_job_that_crashes_its_drivers_fails_at_the_second_and_says_so(cluster):
    for name in ("poison", "sound"):
        cluster.run("synth", "--name", name, "--size", "64x64")
    version = cluster.request("GET", "/v1/maps/poison").json()["version"]
    crashed = []

    # Whoever reads this manifest asks for more memory than it may have.
    (manifest,) = cluster.dir.glob(f"store/maps/{version}/*/manifest")
    os.truncate(manifest, 1 << 40)

    def restart_the_dead():
        for name in cluster.names("control"):
            # Starting one node clears the pids of any other that has died meanwhile.
            if not any(is_alive(pid) for pid in cluster.pids(name)[:1]):
                crashed.append(name)
                assert len(crashed) <= 2, crashed
                cluster.start(name)
            with suppress(ProcessLookupError, IndexError):  # The next round counts this death.
                resource.prlimit(cluster.pids(name)[0], resource.RLIMIT_AS, (1 << 39, 1 << 39))

    def has_crashed_twice():
        restart_the_dead()
        return len(crashed) == 2

    restart_the_dead()
    job = cluster.submit({"raster": "poison"})
    eventually(has_crashed_twice)

    status = cluster.wait(job, seconds=20)
    assert (status["state"], status["cause"]) == ("failed", "other")
    assert "crashed the control node that drove it 2 times" in status["reason"]
    assert cluster.wait(cluster.submit({"raster": "sound"}))["state"] == "done"
    restart_the_dead()


def test_a_query_that_crashes_a_node_is_sent_to_no_other_and_is_refused_after_the_restart(new_cluster):
    cluster = new_cluster(workers=1)
    cluster.run("synth", "--name", "poison", "--size", "64x64")
    version = cluster.request("GET", "/v1/maps/poison").json()["version"]
    cluster.kill(*cluster.names("worker"))
    nodes = [cluster.pids(name)[0] for name in cluster.names("control")]
    for pid in nodes:
        resource.prlimit(pid, resource.RLIMIT_AS, (1 << 39, 1 << 39))
    os.truncate(next(cluster.dir.glob(f"store/maps/{version}/*/manifest")), 1 << 40)

    refusal = cluster.run("query", "poison", check=False).stderr
    (victim,) = (name for name in cluster.names("control") if f"The query crashed the control node {name}" in refusal)
    eventually(lambda: sum(map(is_alive, nodes)) == 2)
    cluster.start(victim)
    eventually(lambda: "crashed" in cluster.request("POST", "/v1/query", victim, data='{"raster":"poison","connectivity":8}').text)
    assert sum(map(is_alive, nodes)) == 2 and cluster.log(victim).count("terminate called") == 1
