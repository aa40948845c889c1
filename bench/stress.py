#!/usr/bin/python3
"""Runs a cluster of separate processes under load and faults, and holds it to a goal.

Each phase gets a line, and the last line has the figure. The exit status is 0 if the goal was met, and 1 if not.
It is 2 if an answer was wrong, a job was lost, failed or doubled, a node died, or the rig failed.

The goals are for 8 cores. It needs root, 8 GB of memory, nftables, curl, and Debian's GDAL and SciPy, and stays in
namespaces of its own. The first run makes a fixture of 4 GB in --dir, which takes some minutes, and the scenarios
with many maps make another. Later runs use them again. The scenarios are:
"""

import argparse
import functools
import os
import resource
import shutil
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from far_bucket import bytes_of
from stress_rig import CLIENTS, CONTROLS, USUAL_CACHE_BYTES, WORKERS, Rig
from stress_trial import Traffic, Trial

CALM, FAULT = 0.5, 2  # The goals for the p99, in seconds.


def before(trial: Trial) -> None:
    trial.wait("warm-up", 6)
    trial.wait("before", 8)


def after(trial: Trial, seconds: float) -> None:
    trial.wait("after, first 5 s", 5)
    trial.wait("after", seconds, p99=CALM)


def calm(rig: Rig, trial: Trial, arguments: argparse.Namespace) -> None:
    """No fault."""
    before(trial)
    trial.wait("calm", arguments.seconds or 10, p99=CALM)


def beyond_caches(rig: Rig, trial: Trial, arguments: argparse.Namespace) -> None:
    """The maps are --times as large as all caches on disk and in memory, which hold 0.9 GB. Traffic is Zipf's, and then uniform."""
    trial.traffic.series = min(220, round(arguments.times * 2.2))
    trial.wait("warm-up", 15)
    for name in "zipf", "uniform":
        trial.traffic.is_zipf = name == "zipf"
        trial.wait(f"{arguments.times:g} x, {name}", arguments.seconds or 20, p99=1)


def cold_store_trouble(rig: Rig, trial: Trial, arguments: argparse.Namespace) -> None:
    """The bucket has a long tail, and then throttles, with maps five times as large as the caches."""
    trial.traffic.series = 11
    trial.wait("cold", 4)
    before(trial)
    troubles: dict[str, dict[str, float]] = {
        "1% take 2 s": {"slow_share": 0.01, "least_slow_seconds": 2},
        "20% SlowDown": {"throttled_share": 0.2},
        "SlowDown over 300/s": {"most_calls": 300},
    }
    for name, trouble in troubles.items():
        with trial.phase(name, arguments.seconds or 12, p99=1):
            rig.store(**trouble)
        with trial.phase("mended", 4):
            rig.store()
    trial.wait("after", 5, p99=CALM)


def store_away(rig: Rig, trial: Trial, arguments: argparse.Namespace) -> None:
    """The bucket is away for a minute. It is silent, or with --mode down closes connections."""
    before(trial)
    rig.store(**{f"is_{arguments.mode}": True})
    for start in range(0, arguments.seconds or 60, 20):
        trial.wait(f"{arguments.mode} from {start} s", min(20, arguments.seconds or 20), p99=CALM, unanswered=0.02)
        print("/readyz gives", rig.readiness())
    rig.store()
    after(trial, 4)


def replace_all(rig: Rig, trial: Trial, arguments: argparse.Namespace) -> None:
    """All workers are killed, and six with new names and empty caches start at once."""
    before(trial)
    with trial.phase("the swap", 2):
        rig.stop(*WORKERS, kill=True, wipe=True)
        rig.start(*(f"worker-{number}" for number in range(6, 12)))
    for start in range(0, arguments.seconds or 45, 15):
        trial.wait(f"from {start} s", 15, p99=FAULT)


def lose_zone(rig: Rig, trial: Trial, arguments: argparse.Namespace) -> None:
    """The ledger's leader and two of six workers are cut off from everything, or with --mode down are killed."""
    before(trial)
    zone, is_cut = [rig.leader(), *WORKERS[::3]], arguments.mode == "silent"
    with trial.phase("zone cut off" if is_cut else "zone killed", arguments.seconds or 20, p99=FAULT):
        if is_cut:
            rig.cut([name for name in (*rig.nodes, CLIENTS) if name not in zone], zone[:1])
            rig.cut(zone, [name for name in CONTROLS if name not in zone], store=True)
        else:
            rig.stop(*zone, kill=True)
    with trial.phase("zone back", 8, p99=FAULT):
        rig.heal() if is_cut else rig.start(*zone)


def one_way(rig: Rig, trial: Trial, arguments: argparse.Namespace) -> None:
    """In turn: no worker reaches one control node; the leader's own connections to its peers are lost; two workers lose the store."""
    before(trial)
    leader = rig.leader()
    cuts = {
        "workers to a control": (WORKERS, [leader], False),
        "leader to its peers": ([leader], [name for name in CONTROLS if name != leader], False),
        "two workers to the store": (WORKERS[::3], [], True),
    }
    for name, cut in cuts.items():
        with trial.phase(name, arguments.seconds or 15, p99=FAULT, unanswered=0.02):
            rig.cut(*cut)
            time.sleep(8)
            print(f"In '{name}', /readyz gives", rig.readiness())
        with trial.phase("healed", 8):
            rig.heal()
    trial.wait("after", 5, p99=CALM)


def restart_in_turn(rig: Rig, nodes: list[str]) -> None:
    for node in nodes:
        rig.restart(node)
        time.sleep(2)


def rolling_restart(rig: Rig, trial: Trial, arguments: argparse.Namespace) -> None:
    """Each node gets SIGTERM and starts again, once the one before it is back."""
    before(trial)
    for name, nodes in ("control nodes", CONTROLS), ("workers", WORKERS):
        with trial.phase(name, 0, p99=1, unanswered=0.001):
            restart_in_turn(rig, nodes)
    after(trial, 5)


def restart_controls(rig: Rig, trial: Trial, arguments: argparse.Namespace) -> None:
    """Only the control nodes restart, in turn and twice. The workers should fetch no more for that than 5% of the maps."""
    before(trial)
    with trial.phase("control nodes", 0):
        restart_in_turn(rig, 2 * CONTROLS)
    calls = trial.phases[-1].calls
    fetched = bytes_of(call for call in calls if call.is_whole_pack) / 1e6
    text = f"the workers fetched {fetched:.0f} MB of whole packs, of maps of 800 MB (the goal is 40); all reads were {bytes_of(calls) / 1e6:.0f} MB"
    trial.own_figure = lambda: (text, fetched <= 40)


def find_capacity(rig: Rig, trial: Trial) -> int:
    capacity = 150
    for rate in 200, 300, 400, 550, 700, 900, 1200, 1600:
        refused, trial.traffic.rate = rig.refused_queries(), rate
        trial.wait(f"{rate} a second", 4)
        if rig.refused_queries() - refused > 0.01 * 4 * rate:
            break
        capacity = rate
    return capacity


def overload(rig: Rig, trial: Trial, arguments: argparse.Namespace) -> None:
    """The rate rises until 1% are refused. Then come 3 and 10 times that. The goal is to go on answering 80% as many."""
    trial.wait("warm-up", 6)
    capacity, overloaded = arguments.capacity or find_capacity(rig, trial), []
    for times in 3, 10:
        trial.traffic.rate = times * capacity
        trial.wait(f"{times} x", arguments.seconds or 12, p99=FAULT, unanswered=1)
        overloaded.append(trial.phases[-1])
        trial.traffic.rate = capacity / 2
        trial.wait("half, first 4 s", 4)
        trial.wait("half", 6, p99=1)

    def figure() -> tuple[str, bool]:
        least = min(len(phase.waits()) / phase.seconds for phase in overloaded)
        return f"{least:.0f} answers a second under overload, which is {least / capacity:.0%} of {capacity} (the goal is 80%)", least >= 0.8 * capacity

    trial.own_figure = figure


def many_maps(rig: Rig, trial: Trial, arguments: argparse.Namespace) -> None:
    """There are 2,200 maps, of which 20 old ones are asked about. Then a map is replaced every 3 s."""
    for start in range(0, arguments.seconds or 30, 15):
        trial.wait(f"cold, from {start} s", 15)
    trial.wait("2,200 maps", 10, p99=CALM)
    began = time.monotonic()
    print(f"The list has {len(rig.api('/v1/maps')[1]['maps'])} maps, and takes {time.monotonic() - began:.2f} s.")
    trial.spawn(functools.partial(trial.publish, every=3))
    trial.wait("with new versions", 20, p99=CALM)


class Scenario(NamedTuple):
    play: Callable[[Rig, Trial, argparse.Namespace], None]
    fixture: str = "small"
    rate: float = 300
    has_small_caches: bool = False


SCENARIOS = {
    each.play.__name__.replace("_", "-"): each
    for each in (
        *map(Scenario, (calm, store_away, replace_all, lose_zone, one_way, rolling_restart, overload)),
        Scenario(restart_controls, rate=100),
        Scenario(beyond_caches, "large", 100, has_small_caches=True),
        Scenario(cold_store_trouble, "large", 100, has_small_caches=True),
        Scenario(many_maps, "large"),
    )
}


def parse_arguments() -> argparse.Namespace:
    listing = "".join(f"\n  {name}: {each.play.__doc__}" for name, each in SCENARIOS.items())
    parser = argparse.ArgumentParser(description=f"{__doc__}{listing}", formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("program", type=lambda text: Path(text).resolve())
    add("scenario", choices=SCENARIOS, metavar="scenario")
    add("--dir", type=lambda text: Path(text).resolve(), required=True, help="for the fixtures and the nodes' logs")
    add("--seed", type=int, default=1)
    add("--rate", type=float, help="queries a second")
    add("--seconds", type=int, help="of the fault")
    add("--set", action="append", default=[], metavar="NAME=NUMBER", help="a setting of the nodes")
    add("--times", type=float, default=20, help="for beyond-caches")
    add("--mode", choices=["silent", "down"], default="silent")
    add("--capacity", type=int, help="for overload, in place of the search")
    add("--worker-cores", type=int, default=0, help="for all workers together; by default half of the cores")
    add("--inside", help=argparse.SUPPRESS)  # The step to take, once the namespaces are there.
    return parser.parse_args()


def inside(arguments: argparse.Namespace) -> int:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    shutil.rmtree(out := arguments.dir / "runs" / f"{arguments.scenario}-{arguments.seed}", ignore_errors=True)
    if arguments.inside != "run":
        rig = Rig(arguments.program, arguments.dir, out, None)
        rig.make_small() if arguments.inside == "small" else rig.make_large()
        return 0
    rig, scenario = Rig(arguments.program, arguments.dir, out, arguments.worker_cores), SCENARIOS[arguments.scenario]
    rig.open(scenario.fixture)
    settings = rig.small_caches() if scenario.has_small_caches else {"cache_bytes": USUAL_CACHE_BYTES}
    rig.configure(**settings | {name: int(value) for name, value in (each.split("=") for each in arguments.set)})
    rig.store()
    rig.start(*CONTROLS, *WORKERS)
    rig.wait_until_ready()
    trial = Trial(rig, Traffic(arguments.rate or scenario.rate), arguments.seed)
    scenario.play(rig, trial, arguments)
    return trial.end()


def main() -> None:
    arguments = parse_arguments()
    if arguments.inside:
        if os.getppid() != 1:
            sys.exit("--inside is only for this script's own use.")
        try:
            os._exit(inside(arguments))
        except (Exception, SystemExit):
            traceback.print_exc()
            os._exit(2)
    arguments.dir.mkdir(parents=True, exist_ok=True)
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    environment.update(AWS_EC2_METADATA_DISABLED="true", OPENBLAS_NUM_THREADS="1", GDAL_PAM_ENABLED="NO")
    fixtures = dict.fromkeys(["small", SCENARIOS[arguments.scenario].fixture])
    # Nothing outlives the shell, which is process 1 there.
    namespaces = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit $?', "sh"]
    for step in *(each for each in fixtures if not (arguments.dir / each).exists()), "run":
        if status := subprocess.call([*namespaces, sys.executable, "-uB", *sys.argv, "--inside", step], env=environment):
            sys.exit(status)


if __name__ == "__main__":
    main()
