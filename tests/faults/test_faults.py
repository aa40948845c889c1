"""Every kind of fault once or so, under load. `tests/faults campaign` is the long form."""

import os

import pytest

from faults.report import faults_that_hit, report
from faults.trial import run_trial

# The first few of each list run everywhere, and the rest where there are cores for them.
STORIES = {
    "workers": ("plain", ["kill-busy-workers", "freeze-70%-of-workers", "kill-all-workers",
                          "freeze-busy-workers", "kill-10%-of-workers", "kill-70%-of-workers",
                          "freeze-all-workers", "worker-churn", "terminate-workers", "stutter"]),
    "control": ("plain", ["kill-driver", "freeze-driver-and-cancel", "kill-everything",
                          "freeze-driver", "kill-etcd-leader", "freeze-etcd-leader",
                          "kill-nats-server", "freeze-nats-server", "freeze-everything",
                          "two-at-once"]),
    "network": ("clocks", ["isolate-driver-with-workers", "one-way-packets",
                           "clock-jump-everywhere", "isolate-leader-node", "one-way-connections",
                           "partition-random-links", "packet-loss", "packet-delay"]),
    "disks": ("plain", ["stored-map-truncation", "old-disk-with-laggard", "full-store",
                        "stored-map-bit-flips", "stored-results-bit-flips", "full-control-disk",
                        "empty-disk"]),
    # Workers cache graphs, which only tasks of whole packs read.
    "packs": ("packs", ["cache-bit-flips", "stored-map-bit-flips", "kill-busy-workers",
                        "cache-truncation", "full-worker-disks", "kill-driver"]),
    "s3": ("s3", ["store-503", "store-down", "store-slow", "store-503-after-acting", "store-cut",
                  "store-silent"]),
    "caches": ("s3-packs", ["freeze-warm-workers", "cache-bit-flips", "kill-each-driver",
                            "kill-warm-workers", "freeze-each-driver", "store-cut"]),
    "imports": ("s3-packs", ["freeze-70%-of-workers-as-import-fetches",
                             "kill-driver-as-import-fetches", "kill-all-workers-as-import-writes",
                             "no-answer-as-import-fetches"]),
    "backlog": ("s3", ["two-empty-disks-and-slow-deletes"]),
    "flips": ("plain", ["ledger-bit-flips-while-down", "ledger-bit-flips-while-running",
                        "control-files-bit-flips-while-down",
                        "control-files-bit-flips-while-running"]),
    "mounts": ("plain", ["empty-mount-point", "second-cluster-on-the-store", "covered-store",
                         "another-clusters-store"]),
    "chips": ("packs", ["cache-of-regions-bit-flips", "cache-of-regions-truncation"]),
}


@pytest.mark.parametrize("story", STORIES)
def test_every_promise_holds(story, patchcensus_path, tmp_path):
    shape, kinds = STORIES[story]
    if len(os.sched_getaffinity(0)) < 8:
        kinds = kinds[:3]

    verdict = run_trial(patchcensus_path, tmp_path / "trial", shape, kinds, seed=1)

    assert not verdict["violations"], report([verdict])
    if verdict["skipped"]:
        pytest.skip(" ".join(["The other faults broke no promise.", *verdict["skipped"]]))
    assert faults_that_hit([verdict]) >= len(kinds), report([verdict])
