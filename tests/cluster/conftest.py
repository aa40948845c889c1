import contextlib
import os
import shutil
import signal
from pathlib import Path

import pytest
from local_cluster import Cluster, eventually, is_alive


def kill_nodes(cluster):
    """Saves the seconds that `cluster down` gives a node to leave in good order. That command ends what this misses."""
    badge = os.fsencode(f"PATCHCENSUS_LOCAL_NODE={cluster.dir.resolve()}/")
    killed = []
    with contextlib.suppress(OSError, ValueError, KeyError, TypeError):  # The test may have damaged cluster.json.
        for pid in cluster.pids():
            with contextlib.suppress(OSError):
                if badge in Path(f"/proc/{pid}/environ").read_bytes():
                    os.kill(pid, signal.SIGKILL)
                    killed.append(pid)
    with contextlib.suppress(AssertionError):
        eventually(lambda: not any(map(is_alive, killed)), seconds=5)


@contextlib.contextmanager
def cluster_maker(program, tmp_path_factory):
    clusters = []

    def make(*options, workers=2, up=True):
        clusters.append(Cluster(program, tmp_path_factory.mktemp("cluster") / "dir"))
        if up:
            clusters[-1].up("--workers", workers, *options)
        return clusters[-1]

    try:
        yield make
    finally:
        for cluster in clusters:
            kill_nodes(cluster)
            cluster.run("cluster", "down", "--dir", cluster.dir, check=False)
            cluster.release_ports()
            # The logs stay. Each control node's disk takes 128 MB.
            for bulk in (cluster.dir / "nodes", cluster.dir / "store", *cluster.dir.parent.glob("disk-*")):
                shutil.rmtree(bulk, ignore_errors=True)


@pytest.fixture
def new_cluster(patchcensus_path, tmp_path_factory):
    """new_cluster(*options of `cluster up`, workers=2), brought down after the test."""
    with cluster_maker(patchcensus_path, tmp_path_factory) as make:
        yield make


@pytest.fixture(scope="module")
def new_module_cluster(patchcensus_path, tmp_path_factory):
    """The same, for a fixture that the tests of one file share."""
    with cluster_maker(patchcensus_path, tmp_path_factory) as make:
        yield make


@pytest.fixture
def cluster(new_cluster):
    return new_cluster()
