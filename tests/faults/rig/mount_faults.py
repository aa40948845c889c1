"""Nodes that find something else where the store should be, and a store that two clusters share."""

import shutil
import subprocess
import time

from faults.rig.episode import fault
from faults.rig.process_faults import kill

# Long enough for the load to import a map, and for a collector to make several rounds.
SECONDS_OF_CONFUSION = 3
_WITH_OWN_MOUNT = ["unshare", "--mount", "sh", "-c", 'mount --bind "$1" "$2" && shift 2 && exec "$@"', "sh"]


def _contents(folder):
    return {str(path.relative_to(folder)) for path in folder.rglob("*")}


def _wrong_store(episode, *keys):
    """A folder with these objects. Whatever the cluster changes in it goes into the history."""
    folder = episode.rig.folder / "wrong-store"
    (folder / "lost+found").mkdir(parents=True)
    for key in keys:
        (folder / key).parent.mkdir(parents=True, exist_ok=True)
        (folder / key).touch()
    before = _contents(folder)
    episode.repairs.callback(shutil.rmtree, folder)
    episode.repairs.callback(lambda: episode.note("trespass", *sorted(before ^ _contents(folder))[:5]))
    return folder


def _copy_of_the_store(episode):
    folder = episode.rig.folder / "copy-of-the-store"
    subprocess.run(["cp", "-a", episode.rig.store, folder], capture_output=True)  # Files vanish meanwhile.
    episode.repairs.callback(shutil.rmtree, folder)
    return folder


def _restart_some_on(episode, folder, nodes=None):
    nodes = nodes or [episode.any_control(), *episode.share_of_workers(0.3)]
    kill(episode, nodes)
    for node in nodes:
        episode.repairs.callback(setattr, node, "command", node.command)
        node.command = [*_WITH_OWN_MOUNT, folder, episode.rig.store, *node.command]
    episode.cluster.start(nodes)
    episode.repairs.callback(episode.cluster.kill, nodes)
    time.sleep(SECONDS_OF_CONFUSION)


@fault("empty-mount-point", needs="store disk", survivable=True, drawn=False)
def start_nodes_before_their_mount(episode):
    _restart_some_on(episode, _wrong_store(episode))


@fault("another-clusters-store", needs="store disk", survivable=True, drawn=False)
def start_nodes_on_the_wrong_mount(episode):
    _restart_some_on(episode, _wrong_store(episode, "identity/theirs", "uploads/theirs/geojson"))


@fault("driver-on-a-copy", needs="store disk", survivable=True, drawn=False)
def start_the_driver_on_a_copy_of_the_store(episode):
    """It may write under ledger/, to find out where it is."""
    folder = _copy_of_the_store(episode)
    before = _contents(folder)
    episode.repairs.callback(lambda: episode.note(
        "trespass", *sorted(key for key in before ^ _contents(folder) if not key.startswith("ledger/"))[:5]))
    _restart_some_on(episode, folder, [episode.driver])


@fault("nodes-on-a-copy", needs="store disk", survivable=True, drawn=False)
def start_nodes_on_a_copy_of_the_store(episode):
    """A task that is older than the copy may write there, so only the clients' answers are judged."""
    _restart_some_on(episode, _copy_of_the_store(episode))


@fault("covered-store", needs="store disk", drawn=False)
def cover_the_store_while_all_run(episode):
    """A write that is under way may land on the cover, so only the clients' answers are judged."""
    store = episode.rig.store
    subprocess.run(["mount", "-t", "tmpfs", "cover", store], check=True)
    episode.repairs.callback(subprocess.run, ["umount", "--lazy", store], check=True)
    (store / "lost+found").mkdir()


@fault("second-cluster-on-the-store", needs="folder", survivable=True, drawn=False)
def share_the_store_by_mistake(episode):
    """If it does come up, it runs for a while, so that the history shows what its collector did."""
    program, folder = episode.cluster.program, episode.rig.folder / "second"
    episode.repairs.callback(shutil.rmtree, folder)
    episode.repairs.callback(subprocess.run, [program, "cluster", "down", "--dir", folder],
                             capture_output=True)
    up = subprocess.run([program, "cluster", "up", "--dir", folder, "--workers", "1", "--store",
                         episode.rig.store, "--set", "collect_every_seconds=1"], capture_output=True)
    if up.returncode == 0:
        episode.note("trespass", "a second cluster")
        time.sleep(SECONDS_OF_CONFUSION)
