"""Trials that end with a restore in worse conditions than those of trial.py."""

import contextlib
import shutil
import signal
import time

from checker.hard_faults import store_covered
from checker.record import now
from checker.rig import PATIENCE, Rig, must
from checker.trial import Trial


def _audit(load, rig):
    load.audit(rig, list(range(len(rig.controls))), True, downloads=60)


@contextlib.contextmanager
def _store_hung(rig):
    for node in rig.controls:
        rig.flag(node, ".store").touch()
    yield
    for node in rig.controls:
        rig.flag(node, ".store").unlink()


class BlindTakeOver(Trial):
    """The former ledger cannot see the store while it is taken over. It gets it back once its successor has redone its jobs."""

    def _take_over(self, load, seconds_to_collect):
        former, rig = self.rig, self._owned(self.rig.moved(1))
        load.gives_up = False
        load.start(tools=False)
        for node in former.workers:  # So that the backup holds imports, which both ledgers will run.
            node.signal(signal.SIGSTOP)
        time.sleep(3)
        backup = self._back_up(load)
        for node in former.workers:
            node.signal(signal.SIGCONT)
        load.probe()
        if backup["status"] == 0 and self._ledger(rig, "restore", backup["file"]):
            with (store_covered if self.isolated and self._seed % 2 else _store_hung)(former):
                is_up = self._succeed(load, former, rig, backup)
            if is_up:
                load.knock(former, seconds_to_collect)
                rig.kill(rig.workers)
                for node in rig.workers:  # Their caches would hide a loss.
                    shutil.rmtree(node.dir)
                rig.start(rig.workers)
                if rig.heals("the former ledger's return"):
                    _audit(load, rig)
        load.stop(0)
        former.close()
        rig.close()
        return []

    def _succeed(self, load, former, rig, backup):
        start = now()
        if not self._ledger(rig, "take-over"):
            return False
        rig.write("era", as_of=[backup["start"], backup["end"]], runs_jobs=True, takeover=[start, now()])
        rig.start(rig.controls)
        load.knock(former, 6)
        load.stop(0)
        former.kill(former.workers)
        rig.start(rig.workers)
        if is_up := rig.heals("the takeover"):
            _audit(load, rig)
        return is_up


class StorePutBack(Trial):
    """On the same machines, the store is put back with an earlier backup, and then again with a later one."""

    FIRST_ERA = 11  # Rehearsals take those from 2 on.

    def _take_over(self, load, _):
        load.gives_up, backups, rig, saved = False, [], self.rig, self.disks / "saved-store"
        load.start(tools=False)
        for _ in range(2):
            time.sleep(2)
            load.probe()
            backups.append(self._back_up(load))
        load.stop(PATIENCE)
        rig.close()
        must("cp", "-a", self.store, saved)
        for era, backup in enumerate((each for each in backups if each["status"] == 0), self.FIRST_ERA):
            shutil.rmtree(self.store)
            must("cp", "-a", saved, self.store)
            (self.disks / f"era{rig.era}").rename(self.disks / f"era{era}")
            rig, start = self._owned(Rig(self, rig.config, era)), now()
            if self._ledger(rig, "restore", backup["file"]) and self._ledger(rig, "take-over"):
                rig.write("era", as_of=[backup["start"], backup["end"]], runs_jobs=True, takeover=[start, now()])
                rig.start(rig.nodes)
                if rig.heals("a restore with the store put back"):
                    _audit(load, rig)
            rig.close()
        return []
