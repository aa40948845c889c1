"""Workers that join or leave for good, so that the pools change under the jobs, and lost caches."""

import shutil
import signal
import time

from faults.history import now
from faults.rig.episode import fault
from faults.rig.process_faults import kill

FEWEST_WORKERS, MOST_WORKERS = 2, 32


def _join(episode):
    cluster = episode.cluster
    count = min(len(cluster.workers) * episode.random.randint(1, 3),
                MOST_WORKERS - len(cluster.workers))
    cluster.start(cluster.add_workers(count))
    episode.note("joined", count)
    episode.struck = episode.struck or now()


def _leave(episode):
    """Some are asked to, and the others vanish."""
    cluster = episode.cluster
    staying = max(FEWEST_WORKERS, len(cluster.workers) // episode.random.randint(2, 4))
    leaving = episode.random.sample(cluster.workers, len(cluster.workers) - staying)
    for node in leaving[::2]:
        node.signal(signal.SIGTERM)
    kill(episode, leaving[1::2])
    time.sleep(0.2)
    cluster.remove_workers(leaving)


fault("workers-join", needs="elastic", survivable=True, drawn=False)(_join)
fault("workers-leave", needs="elastic", survivable=True, drawn=False)(_leave)


@fault("workers-come-and-go", needs="elastic", survivable=True, drawn=False)
def change_the_pools_before_they_have_settled(episode):
    for change in (_join, _leave) * 3:
        change(episode)
        time.sleep(episode.random.uniform(0, 1.5))


@fault("workers-join-as-driver-dies", needs="elastic", survivable=True, drawn=False)
def give_the_next_driver_other_pools(episode):
    _join(episode)
    kill(episode, [episode.driver])


@fault("caches-vanish", survivable=True, drawn=False)
def remove_every_cache_again_and_again(episode):
    for _ in range(5):
        for folder in episode.rig.cache_folders():
            shutil.rmtree(folder, ignore_errors=True)
        episode.struck = episode.struck or now()
        episode.analyst.submit_and_forget({"raster": episode.job["raster"]})
        time.sleep(episode.random.uniform(0, 0.4))
