"""The same faults, aimed at an import into S3: while it writes its packs, as it ends by writing
the manifest, or as the workers then fetch the packs into their caches. The import has ended by
then, so the target of that step is the map's first census."""

import dataclasses

from faults.history import now
from faults.rig import disk_faults, network_faults, process_faults  # noqa: F401 (they fill FAULTS)
from faults.rig.episode import FAULTS, PATIENCE_SECONDS, fault

SECONDS_TO_REACH_THE_STORE = 10
STEPS = {"writes": ("PUT", ".cells"), "ends": ("PUT", "/manifest"), "fetches": ("GET", ".cells")}
BLOWS = ("kill-70%-of-workers", "freeze-70%-of-workers", "kill-all-workers", "terminate-workers",
         "full-worker-disks", "isolate-workers", "kill-driver", "freeze-driver", "kill-each-driver",
         "freeze-driver-and-cancel", "kill-nats-server", "kill-everything", "store-down",
         "store-503-after-acting", "store-cut", "store-silent")


def _close_gate(episode, step, after=0):
    gate = episode.rig.proxy.hold(*STEPS[step], f"/{episode.job['version']}/", after=after)
    episode.repairs.callback(gate.opened.set)
    return gate


def _wait_at(episode, gate):
    episode.note("import_held", gate.reached.wait(SECONDS_TO_REACH_THE_STORE))


def _stop_at(episode, step):
    """Each step is over in a moment, so the store keeps it waiting for the blow."""
    gate = _close_gate(episode, step, after=0 if step == "ends" else episode.random.randrange(4))
    _wait_at(episode, gate)
    return gate


def _aim_at_the_first_census(episode):
    """It needs the packs that the store is holding back, so it cannot end before the blow."""
    analyst, name = episode.analyst, episode.job["raster"]
    analyst.target.deadline = now() + PATIENCE_SECONDS
    analyst.wait(episode.job)
    disk_faults.empty_caches(episode, episode.job["version"])  # The import has left each pack where the census runs.
    episode.job = analyst.wait_for_start(analyst.submit({"raster": name}))
    analyst.target.deadline = float("inf")
    episode.driver = episode.cluster.control_named(episode.job.get("driver")) or episode.leader


def _register(blow, step):
    def inject(episode):
        gate = _stop_at(episode, step)
        if step == "fetches":
            _aim_at_the_first_census(episode)
        FAULTS[blow].inject(episode)
        episode.struck = episode.struck or now()
        gate.opened.set()

    FAULTS[f"{blow}-as-import-{step}"] = dataclasses.replace(FAULTS[blow], inject=inject,
                                                             drawn=False, on_import=True)


for _step in STEPS:
    for _blow in BLOWS:
        _register(_blow, _step)


@fault("no-answer-as-import-fetches", survivable=True, drawn=False, on_import=True)
def never_let_the_caches_fill(episode):
    """The import must end as done, whatever becomes of the caches. It is held at its last step
    until the store has stopped giving out its packs, so that it cannot have fetched any."""
    last_step = _stop_at(episode, "ends")
    fetches = _close_gate(episode, "fetches")
    episode.struck = now()
    last_step.opened.set()
    _wait_at(episode, fetches)


ON_IMPORTS = [name for name, known in FAULTS.items() if known.on_import]
