"""Trials side by side, each on a new cluster, until enough faults and jobs have been judged."""

import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from random import Random

from faults.hostile.periods import ALL_ATTACKS
from faults.report import faults_that_hit, report, violations_text
from faults.rig.episode import FAULTS
from faults.rig.import_faults import ON_IMPORTS
from faults.rig.injector import COMBINATIONS, DRAWN, LONG_OUTAGE
from faults.stories import QUERY_STORIES, STORIES
from faults.trial import SHAPES, STRAINED_SETTINGS, run_trial

ROTATION = ("plain", "s3", "wide", "clocks", "packs", "s3-packs", "elastic", "s3-elastic", "cores",
            "s3-cores")
EPISODES = 36
ON_A_THOUSAND = ["kill-busy-workers", "freeze-busy-workers", "kill-10%-of-workers",
                 "freeze-10%-of-workers", "kill-70%-of-workers", "freeze-70%-of-workers",
                 "kill-all-workers", "kill-driver", "freeze-driver", "kill-etcd-leader",
                 "kill-nats-server", "freeze-nats-server", "isolate-driver-with-workers",
                 "isolate-workers", "one-way-packets", "packet-loss", "cache-bit-flips", "old-disk",
                 "two-at-once", "kill-everything"]
ON_A_THOUSAND_WITH_CACHES = ["cache-bit-flips", "cache-truncation", "kill-warm-workers",
                             "freeze-warm-workers", "full-worker-disks", "kill-each-driver",
                             "kill-70%-of-workers", "store-503", "store-down", "kill-nats-server",
                             "kill-70%-of-workers-as-import-fetches",
                             "freeze-70%-of-workers-as-import-fetches",
                             "kill-driver-as-import-fetches"]
IMPORT_TRIALS = 3
OWN_NEEDS = ("s3", "clocks", "caches", "elastic")
EPISODES_IN_A_SWEEP = 12
HOSTILE_PERIODS = 4


def draw_kinds(shape, count, random):
    """A fifth are combinations, and a shape's own faults come more often than the rest."""
    kinds = SHAPES[shape].kinds()
    own = [kind for kind in kinds if kind in FAULTS and FAULTS[kind].needs in OWN_NEEDS]
    drawn = list(itertools.islice(itertools.cycle(own), count // 3))
    drawn += random.choices(list(COMBINATIONS), k=count // 5) + [LONG_OUTAGE] * (count // 30)
    rest = [kind for kind in kinds if kind in FAULTS and kind not in own]
    drawn += itertools.islice(itertools.cycle(random.sample(rest, len(rest))), count - len(drawn))
    return random.sample(drawn, count)


def sweep_lists(random):
    """(shape, kinds): each kind that the stories lack, on a shape that it fits; and on the elastic
    shapes, changes of the pools between other faults."""
    told = {kind for _, kinds in (STORIES | QUERY_STORIES).values() for kind in kinds}
    for shape in STRAINED_SETTINGS:
        kinds = [kind for kind in FAULTS if FAULTS[kind].needs == shape]
        told.update(kinds)
        yield shape, kinds
    by_shape = {shape: [] for shape in ROTATION}
    for kind in FAULTS:
        fitting = [shape for shape in ROTATION if kind in SHAPES[shape].kinds()] or ["s3-packs"]
        if kind not in told:
            by_shape[random.choice(fitting)].append(kind)
    changes = [kind for kind in FAULTS if FAULTS[kind].needs == "elastic"]
    for shape, kinds in by_shape.items():
        kinds += [*DRAWN, *(2 * changes if SHAPES[shape].elastic else [])]
        random.shuffle(kinds)
        count = -(-len(kinds) // EPISODES_IN_A_SWEEP)
        yield from ((shape, kinds[first::count]) for first in range(count))


class Campaign:
    def __init__(self, program, folder, seed):
        folder.mkdir(parents=True)
        # A copy, so that a build in the meantime changes nothing.
        self._program = shutil.copy(program, folder / "patchcensus")
        self._folder, self._seed = folder, seed
        self._numbers = itertools.count()
        self._lock = threading.Lock()
        self._small, self._large = [], []

    def run(self, faults, jobs, clusters, thousand):
        with ThreadPoolExecutor(clusters) as pool:
            lanes = [pool.submit(self._on_imports, number) for number in range(IMPORT_TRIALS)]
            lanes += [pool.submit(self._drawn_trial, 950 + number, shape)
                      for number, shape in enumerate(("analyses", "s3-analyses"))]
            for lane in lanes + [pool.submit(self._lane, faults, jobs) for _ in range(clusters)]:
                lane.result()
        if thousand:
            # Alone, since it takes a third of the usual process ids.
            self._trial("thousand", "thousand", ON_A_THOUSAND, self._seed, self._large)
            self._trial("thousand-packs", "thousand-packs", ON_A_THOUSAND_WITH_CACHES, self._seed,
                        self._large)
        return self._conclude()

    def sweep(self, clusters, hostile):
        trials = [(name, *story) for name, story in STORIES.items()]
        trials += [(f"{number}-{shape}", shape, kinds)
                   for number, (shape, kinds) in enumerate(sweep_lists(Random(self._seed)))]
        trials.sort(key=lambda trial: (LONG_OUTAGE in trial[2], len(trial[2])), reverse=True)
        trials += [(name, *story) for name, story in QUERY_STORIES.items()]
        with ThreadPoolExecutor(clusters) as pool:
            for running in [pool.submit(self._trial, *trial, self._seed * 1000 + number, self._small)
                            for number, trial in enumerate(trials)]:
                running.result()
        if hostile:
            # Alone, since it compares waits.
            kinds = [ALL_ATTACKS] * HOSTILE_PERIODS
            self._trial("hostile", "hostile", kinds, self._seed, self._small)
        return self._conclude()

    def _conclude(self):
        text = report(self._small)
        if self._large:
            text += "\n\nOn 1,000 workers:\n\n" + report(self._large)
        (self._folder / "report.md").write_text(text + "\n")
        return text, not any(verdict["violations"] for verdict in self._small + self._large)

    def _on_imports(self, number):
        seed = self._seed * 1000 + 900 + number
        kinds = Random(seed).sample(ON_IMPORTS, len(ON_IMPORTS))
        self._trial(f"imports-{number}", "s3-packs", kinds, seed, self._small)

    def _lane(self, faults, jobs):
        while (faults_that_hit(self._small) < faults
               or sum(verdict["counts"]["jobs"] for verdict in self._small) < jobs):
            number = next(self._numbers)
            self._drawn_trial(number, ROTATION[number % len(ROTATION)])

    def _drawn_trial(self, number, shape):
        seed = self._seed * 1000 + number
        self._trial(f"{number}-{shape}", shape, draw_kinds(shape, EPISODES, Random(seed)), seed,
                    self._small)

    def _trial(self, name, shape, kinds, seed, verdicts):
        verdict = run_trial(self._program, self._folder / name, shape, kinds, seed)
        with self._lock:
            verdicts.append(verdict)
            print(f"{name}: {faults_that_hit([verdict])} faults, {verdict['counts']['jobs']} jobs.",
                  violations_text(verdict), flush=True)
