"""When each end-to-end test runs, and the record of how long each took."""

from collections import Counter
from pathlib import Path

import pytest

SLOWEST = Path(__file__).resolve().parents[1] / "slowest.tsv"
# For a test that is not listed there.
SECONDS_WITH_A_CLUSTER = 10
SECONDS_WITHOUT = 1
SLOW_SECONDS = 60

# These hold the program to a few seconds of the clock. A new test of that kind takes `@pytest.mark.quiet` itself.
QUIET = (
    "::test_a_backlog_of_costly_bodies_delays_nobody_else",
    "::test_a_crawling_worker_does_not_set_the_pace",
    "::test_a_small_job_runs_beside_another_users_long_task",
    "/test_hung_results.py",
    "/test_slow_store.py",
    "/test_stuck_leaf.py",
)


def shared_cluster_of(item):
    return item.path.stem if "new_module_cluster" in item.fixturenames else None


def known_seconds():
    rows = (line.split("\t") for line in SLOWEST.read_text().splitlines())
    return {test: float(seconds) for seconds, test in rows}


def mark_quiet_and_slow(items):
    known = known_seconds()
    for item in items:
        if any(part in item.nodeid for part in QUIET):
            item.add_marker(pytest.mark.quiet)
        if item.nodeid in known:
            item.add_marker(pytest.mark.long)
        if known.get(item.nodeid, 0) >= SLOW_SECONDS:
            item.add_marker(pytest.mark.slow)


def put_longest_first(items):
    """Otherwise a run ends with a few long tests on idle cores.

    `--dist loadgroup` hands out tests one by one. Those that share a cluster go together, in their order."""
    known, expected = known_seconds(), Counter()
    for item in items:
        if group := shared_cluster_of(item):
            item.add_marker(pytest.mark.xdist_group(group))
        guess = SECONDS_WITH_A_CLUSTER if "new_cluster" in item.fixturenames else SECONDS_WITHOUT
        expected[group or item.nodeid] += known.get(item.nodeid, guess)
    items.sort(key=lambda item: -expected[shared_cluster_of(item) or item.nodeid])


class Stopwatch:
    """A plug-in that appends a line to `file` as each test ends: its seconds with its fixtures, and its name.

    The file `skipped` beside it gets the name and the reason of each test that was skipped, and `failed` each failure as it happens."""

    def __init__(self, file):
        self.file = Path(file).resolve()
        self.seconds = Counter()

    def pytest_runtest_logreport(self, report):
        self.seconds[report.nodeid] += report.duration
        name = report.nodeid.removesuffix(f"@{Path(report.fspath).stem}")  # xdist adds the group.
        if report.skipped and not hasattr(report, "wasxfail"):
            with self.file.with_name("skipped").open("a") as record:
                record.write(f"{name}: {report.longrepr[2].removeprefix('Skipped: ')}\n")
        if report.failed:
            with self.file.with_name("failed").open("a") as record:
                record.write(f"FAILED {name}\n{report.longreprtext}\n\n")
        if report.when == "teardown":
            with self.file.open("a") as record:
                record.write(f"{self.seconds.pop(report.nodeid):.1f}\t{name}\n")
