"""The lists of faults that the test suite runs, each on one shape of cluster."""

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
    # Workers cache indexes, which only tasks of whole packs read.
    "packs": ("packs", ["cache-bit-flips", "stored-map-bit-flips", "kill-busy-workers",
                        "cache-truncation", "full-worker-disks", "kill-driver"]),
    "hangs": ("plain", ["reads-hang"]),
    "s3": ("s3", ["store-503", "store-down", "store-slow", "store-503-after-acting", "store-cut",
                  "store-silent"]),
    "caches": ("s3-packs", ["freeze-warm-workers", "cache-bit-flips", "kill-each-driver",
                            "kill-warm-workers", "freeze-each-driver", "store-cut"]),
    "imports": ("s3-packs", ["freeze-70%-of-workers-as-import-fetches",
                             "kill-driver-as-import-fetches", "kill-all-workers-as-import-writes",
                             "no-answer-as-import-fetches", "kill-driver-as-import-ends"]),
    "backlog": ("s3", ["two-empty-disks-and-slow-deletes"]),
    "flips": ("plain", ["ledger-bit-flips-while-down", "ledger-bit-flips-while-running",
                        "control-files-bit-flips-while-down",
                        "control-files-bit-flips-while-running"]),
    "mounts": ("plain", ["empty-mount-point", "second-cluster-on-the-store", "covered-store",
                         "another-clusters-store"]),
    "copies": ("plain", ["driver-on-a-copy", "nodes-on-a-copy"]),
    "restores": ("trash", ["two-ledgers", "restores-in-any-order"]),
    "regions": ("packs", ["cache-of-regions-bit-flips", "cache-of-regions-truncation",
                          "stored-cells-of-regions-bit-flips", "stored-cells-of-regions-truncation"]),
    "pools": ("elastic", ["workers-join", "caches-vanish", "workers-leave", "cache-bit-flips",
                          "workers-come-and-go", "full-worker-disks"]),
    "cores": ("cores", ["kill-busy-workers", "freeze-70%-of-workers", "terminate-workers",
                        "kill-driver"]),
}

# With queries in the load. The sweep runs both, and the test suite the first three faults of the first.
QUERY_STORIES = {
    "queries": ("queries", ["kill-driver", "freeze-busy-workers", "kill-busy-workers", "freeze-etcd-leader",
                            "isolate-leader-node", "kill-nats-server", "isolate-driver-with-workers",
                            "stored-map-bit-flips", "old-disk", "kill-everything"]),
    "s3-queries": ("s3-queries", ["store-down-under-warm-queries", "cache-bit-flips", "kill-warm-workers",
                                  "store-503", "store-silent-under-warm-queries", "freeze-warm-workers"]),
}
