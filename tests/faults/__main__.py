"""Faults under load, and the check of what clients saw. See README.md."""

import argparse
import os
import signal
import sys
import tempfile
import threading
from pathlib import Path
from random import Random

sys.path[0] = str(Path(__file__).resolve().parent.parent)

from faults.campaign import HOSTILE_PERIODS, Campaign, draw_kinds
from faults.clients.client import Target
from faults.clients.load import Load
from faults.clients.questions import SMALL_MAPS, synth_source
from faults.history import Recorder, read_events
from faults.hostile.attacks import run_attacks
from faults.hostile.periods import ALL_ATTACKS, HOSTILE_KINDS
from faults.judge.verdict import judge
from faults.reference import Reference
from faults.report import report
from faults.rig.injector import KINDS
from faults.trial import SHAPES, run_inside, run_trial

BUILT = Path(sys.path[0]).parent / "build" / "patchcensus"


def campaign(args):
    """Many clusters on this machine, with every kind of fault."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-args.cores:])
    clusters = args.clusters or max(1, len(os.sched_getaffinity(0)) // 2)
    text, held = Campaign(args.program, args.folder, args.seed).run(
        args.faults, args.jobs, clusters, not args.no_thousand)
    print(text)
    return held


def sweep(args):
    """The suite's stories, every other kind of fault once, and then the hostile user."""
    clusters = args.clusters or max(1, len(os.sched_getaffinity(0)) // 2)
    text, held = Campaign(args.program, args.folder, args.seed).sweep(clusters, not args.no_hostile)
    print(text)
    return held


def hostile(args):
    """One cluster under load, in quiet periods and in periods with a hostile user."""
    return _show(run_trial(args.program, args.folder, "hostile", args.kinds * args.repeat, args.seed))


def trial(args):
    """One cluster on this machine."""
    kinds = args.kinds * args.repeat if args.kinds else draw_kinds(args.shape, args.episodes,
                                                                   Random(args.seed))
    return _show(run_trial(args.program, args.folder, args.shape, kinds, args.seed))


def load(args):
    """Load a running cluster, named by PATCHCENSUS_SERVER and an admin's PATCHCENSUS_TOKEN."""
    target = Target(os.environ["PATCHCENSUS_SERVER"].split(","), os.environ["PATCHCENSUS_TOKEN"],
                    Recorder(args.history, faults_recorded=False),
                    os.environ.get("PATCHCENSUS_CA_FILE"))
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    with tempfile.TemporaryDirectory() as scratch:
        clients = Load(target, Reference(args.program, scratch), args.seed, args.questions)
        for name, _, path in (text.partition("=") for text in args.map):
            clients.use_map(name, {"file": str(Path(path).resolve())})
        for text in args.synth or ([] if args.map else SMALL_MAPS):
            clients.import_map(synth_source(text, args.seed))
        clients.start(args.analysts, args.pause, args.sweeps)
        print("The load has begun.", flush=True)
        stop.wait(args.seconds)
        clients.finish(args.patience)
    return True


def check(args):
    """Judge a history. Further files may add the fault events of somebody else's faults."""
    with tempfile.TemporaryDirectory() as scratch:
        return _show(judge(read_events(*args.history), Reference(args.program, scratch)))


def inside(args):
    """What `trial` runs in its namespaces."""
    run_inside(args.folder)
    return True


def attack(args):
    """What `hostile` runs as the hostile user."""
    run_attacks(args.plan)
    sys.stdout.flush()
    os._exit(0)  # Its threads may be in the middle of requests.


def _show(verdict):
    print(report([verdict]))
    return not verdict["violations"]


def _absolute(text):
    return Path(text).resolve()


def _add_command(commands, run, **numbers):
    command = commands.add_parser(run.__name__, help=run.__doc__, description=run.__doc__)
    command.set_defaults(run=run)
    command.add_argument("--program", type=_absolute, default=os.environ.get("PATCHCENSUS", BUILT))
    for name, (default, meaning) in numbers.items():
        command.add_argument(f"--{name}", type=type(default), default=default,
                             help=f"{meaning} ({default})")
    return command


def _parser():
    parser = argparse.ArgumentParser(prog="tests/faults", description=__doc__)
    commands = parser.add_subparsers(required=True)
    seed = (1, "picks the maps, questions and faults")
    command = _add_command(commands, campaign, seed=seed, faults=(1000, "at least"),
                           jobs=(10000, "at least"), cores=(12, "at most"),
                           clusters=(0, "side by side; 0 is one for two cores"))
    command.add_argument("folder", type=_absolute, help="a new one, for histories and logs")
    command.add_argument("--no-thousand", action="store_true", help="leave out the 1,000 workers")
    command = _add_command(commands, sweep, seed=seed,
                           clusters=(0, "side by side; 0 is one for two cores"))
    command.add_argument("folder", type=_absolute, help="a new one, for histories and logs")
    command.add_argument("--no-hostile", action="store_true", help="leave out the hostile user")
    command = _add_command(commands, hostile, seed=seed,
                           repeat=(HOSTILE_PERIODS, "times through the kinds"))
    command.add_argument("folder", type=_absolute, help="a new one, for the history and logs")
    command.add_argument("--kinds", nargs="+", choices=HOSTILE_KINDS, default=[ALL_ATTACKS],
                         metavar="KIND", help=" ".join(HOSTILE_KINDS))
    command = _add_command(commands, trial, seed=seed, episodes=(20, "drawn if no kinds are given"),
                           repeat=(1, "times through the kinds"))
    command.add_argument("folder", type=_absolute, help="a new one, for the history and logs")
    command.add_argument("--shape", choices=[name for name in SHAPES if name != "hostile"],
                         default="plain")
    command.add_argument("--kinds", nargs="+", choices=KINDS, metavar="KIND",
                         help=" ".join(KINDS).replace("%", "%%"))
    command = _add_command(commands, load, seed=seed, seconds=(60.0, "or until SIGTERM"),
                           analysts=(16, "clients"), pause=(0.4, "mean seconds between jobs"),
                           questions=(16, "for each map; the check runs `verify` on each"),
                           patience=(120.0, "seconds for pending jobs to end afterwards"))
    command.add_argument("history", help="a new file")
    command.add_argument("--synth", action="append", metavar="PRESET:COLSxROWS[:SEED][:degrees]")
    command.add_argument("--sweeps", action="store_true",
                         help="add volleys of jobs from folds, on the first map")
    command.add_argument("--map", action="append", default=[], metavar="NAME=LOCAL_COPY")
    _add_command(commands, check).add_argument("history", nargs="+")
    _add_command(commands, inside).add_argument("folder", type=_absolute)
    _add_command(commands, attack).add_argument("plan", type=_absolute)
    return parser


if __name__ == "__main__":
    arguments = _parser().parse_args()
    sys.exit(0 if arguments.run(arguments) else 1)
