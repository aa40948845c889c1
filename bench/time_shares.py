"""Measures from outside where some processes' time goes, and when each of them finishes. It needs `perf`, and root.

perf samples their stacks. A sample is *sending* if the kernel is at work on a socket, *disk* if on a file, and
otherwise *computing*. The rest of their cores' time is *waiting*: for a core of the machine, which the kernel
counts, or else for messages and the store.
"""

import bisect
import contextlib
import re
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from atlas_cluster import core_seconds
from harness import percentile

SAMPLES_A_SECOND = 199
SENDING = re.compile(r"\b(tcp_|sock_|inet_|__sys_(send|recv|connect)|net_rx)")
DISK = re.compile(r"\b(ext4_|xfs_|btrfs_|filemap_|generic_file_|shmem_file|do_filp_open|do_unlinkat|do_renameat|vfs_fsync|vfs_statx)")

# A process has finished once it has used this share of its time. The rest is its heartbeats.
NEARLY_ALL = 0.98


def queued_seconds(pids: Sequence[int]) -> dict[Path, float]:
    """How long each thread has stood ready without a core."""
    found = {}
    for path in (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")):
        with contextlib.suppress(OSError):
            found[path] = int(path.read_text().split()[1]) / 1e9
    return found


class TimeShares(contextlib.AbstractContextManager["TimeShares"]):
    """Measures while it is entered."""

    def __init__(self, pids: Sequence[int], cores: int) -> None:
        self.pids, self.cores = pids, cores
        self.times: list[float] = []
        self.clocks: list[list[float]] = []  # Of each process, at those times.
        self.samples: list[tuple[float, str]] = []

    def __enter__(self) -> "TimeShares":
        self._folder, self._is_over = tempfile.TemporaryDirectory(), threading.Event()
        self._data = f"{self._folder.name}/perf.data"
        options = ["-q", "-e", "cpu-clock", "-F", str(SAMPLES_A_SECOND), "-k", "monotonic", "-g", "--kernel-callchains", "--no-buildid", "--synth=no"]
        self._perf = subprocess.Popen(["perf", "record", *options, "-a", "-o", self._data])
        time.sleep(1)
        self._queued = queued_seconds(self.pids)
        self._reader = threading.Thread(target=self._read_clocks)
        self._reader.start()
        return self

    def _read_clocks(self) -> None:
        is_last = False
        while not is_last:
            is_last = self._is_over.is_set()
            self.times.append(time.monotonic())
            self.clocks.append(list(map(core_seconds, self.pids)))
            self._is_over.wait(max(0.003, (self.times[-1] - self.times[0]) / 300))

    def __exit__(self, *_: object) -> None:
        self._is_over.set()
        self._reader.join()
        self.queued = sum(seconds - self._queued.get(path, 0) for path, seconds in queued_seconds(self.pids).items())
        self._perf.send_signal(signal.SIGINT)
        self._perf.wait()
        with self._folder:
            command = ["perf", "script", "-i", self._data, "--pid", ",".join(map(str, self.pids)), "-F", "time,ip,sym"]
            stacks = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        for stack in filter(str.strip, stacks.split("\n\n")):
            kind = "sending" if SENDING.search(stack) else "disk" if DISK.search(stack) else "computing"
            self.samples.append((float(stack.partition(":")[0]), kind))

    def used(self) -> list[float]:
        return [last - first for first, last in zip(self.clocks[0], self.clocks[-1], strict=True)]

    def finishes(self) -> list[float]:
        """Of each process, in seconds from the start."""
        goals = [first + NEARLY_ALL * used for first, used in zip(self.clocks[0], self.used(), strict=True)]
        return [self.times[bisect.bisect_left([each[number] for each in self.clocks], goal)] - self.times[0] for number, goal in enumerate(goals)]

    def shares(self, seconds: float | None = None) -> str:
        """In the first so many seconds."""
        whole = self.times[-1] - self.times[0]
        seconds = seconds or whole
        counts = Counter(kind for at, kind in self.samples if 0 <= at - self.times[0] <= seconds)
        shares = {kind: counts[kind] / SAMPLES_A_SECOND / seconds / self.cores for kind in ("computing", "sending", "disk")}
        parts = ", ".join(f"{kind} {share:.1%}" for kind, share in shares.items())
        return f"{parts}, waiting {1 - sum(shares.values()):.1%} of {self.cores} cores; {self.queued / whole:.1f} threads stood ready without a core"

    def describe_phase(self) -> str:
        finishes, used = self.finishes(), self.used()
        half, most, last = (percentile(finishes, share) for share in (0.5, 0.9, 1))
        return (
            f"half/90%/last {half:.3f}/{most:.3f}/{last:.3f} s; core-s: all {sum(used):.2f}, median {percentile(used, 0.5):.3f},"
            f" most {max(used):.3f}, the last one's {used[finishes.index(last)]:.3f}; to 90%: {self.shares(most)}"
        )
