"""Backups that take over the store by mistake, while the cluster goes on being used.

The clients never learn the new ledger's addresses. In the end the operator gives the store back, as
docs/operations/recovery.md tells her to, so all that the clients were ever told must still hold.
"""

import contextlib
import json
import re
import shutil
import subprocess
import time

from faults.history import now
from faults.rig.episode import fault
from faults.rig.process_faults import kill
from support.loopback_ports import reserved_port

# Long enough to run a backup's pending jobs again, and for a collector to make several rounds.
SECONDS_OF_RULE = 4
SECONDS_BETWEEN_BACKUPS = 1.5


def _run(episode, *words):
    done = subprocess.run([episode.cluster.program, *words], capture_output=True, text=True)
    assert done.returncode == 0, f"{words}: {done.stderr}"


def _ledger(episode, folder, node, verb, *words):
    _run(episode, "ledger", verb, "--config", folder / "config" / f"{node.name}.json", *words)


def _back_up(episode, count):
    files = [episode.rig.folder / f"backup-{number}.db" for number in range(count)]
    for file in files:
        _ledger(episode, episode.cluster.folder, episode.driver, "backup", file)
        episode.repairs.callback(file.unlink)
        time.sleep(SECONDS_BETWEEN_BACKUPS)
    return files


def _configure_other_machines(episode, folder):
    configs = {file.name: json.loads(file.read_text())
               for file in (episode.cluster.folder / "config").glob("*.json")}
    control = configs["worker.json"]["control"]
    for address in control:
        for port in episode.driver.ports:
            address[port] = reserved_port()
    (folder / "config").mkdir(parents=True)
    for name, config in configs.items():
        config["control"] = control
        config["store"]["location"] = str(episode.rig.store)
        (folder / "config" / name).write_text(json.dumps(config))


def _let_it_rule(episode, backup):
    folder, first = episode.rig.folder / "successor", episode.cluster.controls[0]
    with contextlib.ExitStack() as afterwards:
        afterwards.callback(shutil.rmtree, folder)
        _configure_other_machines(episode, folder)
        _ledger(episode, folder, first, "restore", backup)
        _ledger(episode, folder, first, "take-over")
        afterwards.callback(_run, episode, "cluster", "down", "--dir", folder)
        _run(episode, "cluster", "up", "--dir", folder, "--workers", "2")
        time.sleep(SECONDS_OF_RULE)


def _end_of_log(episode, node):
    log = (episode.cluster.folder / "logs" / f"{node.name}.log").read_text()
    entry, term = re.findall(r"its log ends at entry (\d+) of term (\d+)", log)[-1]
    return int(term), int(entry)


def _restore_by_mistake(episode, count):
    episode.struck = now()
    backups = _back_up(episode, count)
    episode.note("store_out", "taken over")
    for backup in episode.random.sample(backups, count):
        _let_it_rule(episode, backup)
    kill(episode, episode.cluster.controls)
    heir = max(episode.cluster.controls, key=lambda node: _end_of_log(episode, node))
    _ledger(episode, episode.cluster.folder, heir, "restore", "--from-disk", "--give-back")
    _ledger(episode, episode.cluster.folder, heir, "take-over")


@fault("two-ledgers", needs="trash", drawn=False)
def let_a_backup_take_over_elsewhere(episode):
    _restore_by_mistake(episode, 1)


@fault("restores-in-any-order", needs="trash", drawn=False)
def let_three_backups_take_over_in_turn(episode):
    _restore_by_mistake(episode, 3)
