"""The same faults, aimed at an import into S3: while it writes its packs, or as the workers
then fetch them into their caches. The import has ended by then, so the target of that step is the
map's first census."""

import dataclasses

from faults.history import now
from faults.rig import disk_faults, network_faults, process_faults  # noqa: F401 (they fill FAULTS)
from faults.rig.episode import FAULTS, PATIENCE_SECONDS, fault

SECONDS_TO_REACH_THE_STORE = 10
STEPS = {"writes": "PUT", "fetches": "GET"}
BLOWS = ("kill-70%-of-workers", "freeze-70%-of-workers", "kill-all-workers", "terminate-workers",
         "full-worker-disks", "isolate-workers", "kill-driver", "freeze-driver", "kill-each-driver",
         "freeze-driver-and-cancel", "kill-nats-server", "kill-everything", "store-down",
         "store-503-after-acting", "store-cut", "store-silent")


def _stop_at(episode, method):
    """Either step is over in a moment, so the store keeps it waiting for the blow."""
    gate = episode.rig.proxy.hold(method, f"/{episode.job['version']}/", ".cells",
                                  after=episode.random.randrange(4))
    episode.repairs.callback(gate.opened.set)
    episode.note("import_held", gate.reached.wait(SECONDS_TO_REACH_THE_STORE))
    return gate


def _aim_at_the_first_census(episode):
    """It needs the packs that the store is holding back, so it cannot end before the blow."""
    analyst, name = episode.analyst, episode.job["raster"]
    analyst.target.deadline = now() + PATIENCE_SECONDS
    analyst.wait(episode.job)
    episode.job = analyst.wait_for_start(analyst.submit({"raster": name}))
    analyst.target.deadline = float("inf")
    episode.driver = episode.cluster.control_named(episode.job.get("driver")) or episode.leader


def _register(blow, step):
    def inject(episode):
        gate = _stop_at(episode, STEPS[step])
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
    """The map is whole by then, so the import must end as done, whatever becomes of the caches."""
    episode.struck = now()
    _stop_at(episode, "GET")


ON_IMPORTS = [name for name, known in FAULTS.items() if known.on_import]
