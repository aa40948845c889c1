"""What befalls a source. Each fault strikes at a chosen access, be that a read or a request."""

import contextlib
import os
import shutil
import threading
import time


class Fault:
    """By itself it does no harm, and counts the accesses."""

    survivable = True  # Whether the reader must succeed. If not, it may also give an error.

    def __init__(self, moment=0, versions=None, folder=None):
        self.accesses = 0
        self._moment, self._versions, self._folder = moment, versions, folder
        self._lock = threading.Lock()
        self._struck_at = None

    @property
    def has_struck(self):
        return self._struck_at is not None

    @contextlib.contextmanager
    def access(self):
        """Gives None, "error", "cut" or "short". No other access starts meanwhile."""
        with self._lock:
            since = self.accesses - self._moment
            self.accesses += 1
            if since == 0:
                self._struck_at = time.monotonic()
            yield self._trouble(since, time.monotonic() - self._struck_at) if since >= 0 else None

    def _trouble(self, accesses, seconds):
        return None


class OneError(Fault):
    def _trouble(self, accesses, seconds):
        return "error" if accesses == 0 else None


class Outage(Fault):
    seconds = 0.3

    def _trouble(self, accesses, seconds):
        return "error" if seconds < self.seconds else None


class LongOutage(Outage):
    """A worker gives its task back before this ends."""

    seconds = 2.5


class OutageBeyondPatience(Outage):
    """For a reader that is told not to wait. Whatever it then reads must not hide the errors."""

    survivable = False

    def _trouble(self, accesses, seconds):
        return "error" if accesses < 1 + self._moment % 3 else None


class CutAnswers(Fault):
    def _trouble(self, accesses, seconds):
        return "cut" if accesses < 3 else None


class ShortReads(Fault):
    def _trouble(self, accesses, seconds):
        return "short" if accesses < 20 else None


class SlowReads(Fault):
    def _trouble(self, accesses, seconds):
        time.sleep(0.1 if accesses < 4 else 0)


class Replaced(Fault):
    """Each file by a rename. The new ones have the same times, as after `cp -p` or from an archive."""

    survivable = False

    def _trouble(self, accesses, seconds):
        if accesses == 0:
            self._put(self._versions[1])

    def _put(self, version):
        shutil.copytree(version, self._folder, copy_function=self._copy, dirs_exist_ok=True)

    def _copy(self, source, target):
        os.replace(shutil.copy2(source, self._folder.parent.parent / "draft"), target)


class Overwritten(Replaced):
    _copy = staticmethod(shutil.copy2)


class SwappedAndBack(Replaced):
    def _trouble(self, accesses, seconds):
        if accesses in (0, 3):
            self._put(self._versions[accesses == 0])
