"""A cluster whose nodes are started one by one, with the commands used on real machines."""

import contextlib
import http.client
import itertools
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import threading
from dataclasses import dataclass
from pathlib import Path

WORKER_RACKS = 3
FIRST_GROUP_ID = 61000


def signal_group(process, number):
    """Once a process has been waited for, another with its id can only be a stranger."""
    if process.returncode is None or not Path(f"/proc/{process.pid}").exists():
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, number)


def _peak_bytes_of(pids):
    total = 0
    for pid in filter(None, pids):
        with contextlib.suppress(OSError):
            total += 1024 * sum(map(int, re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())))
    return total


@contextlib.contextmanager
def watching_sandboxes(nodes):
    """The kernel forgets the peak of a sandbox that has ended, as one that grows too large does."""
    over = threading.Event()

    def watch():
        while not over.wait(0.1):
            for node in nodes:
                with contextlib.suppress(OSError):  # It has died, which is judged elsewhere.
                    node.note_sandboxes()

    (watcher := threading.Thread(target=watch)).start()
    try:
        yield
    finally:
        over.set()
        watcher.join()


@dataclass(eq=False)
class Node:
    name: str
    dir: Path
    command: list
    machine: int  # Nodes on one machine share a clock and a fate in the network.
    ports: dict  # Empty for a worker.
    process: subprocess.Popen = None
    sandbox_bytes: int = 0  # The most that its sandboxes have had resident together, while they were watched.

    def signal(self, number):
        """To all of the node's processes."""
        if self.process:
            signal_group(self.process, number)

    def _children(self, program):
        for children in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for pid in children.read_text().split():
                    if Path(f"/proc/{pid}/comm").read_text().strip() == program:
                        yield int(pid)

    def server(self, program):
        """The process id of a control node's etcd or nats-server, if it is running."""
        return next(self._children(program), None)

    @property
    def recommended_memory_bytes(self):
        """As docs/operations/operations.md gives it."""
        return (8 if self.ports else 1) << 30

    def peak_memory_bytes(self, servers=("etcd", "nats-server")):
        """The sum of the most that each of its processes has had resident."""
        self.note_sandboxes()
        return _peak_bytes_of([self.process.pid, *map(self.server, servers)]) + self.sandbox_bytes

    def note_sandboxes(self):
        self.sandbox_bytes = max(self.sandbox_bytes, _peak_bytes_of(self._children("gdal-sandbox")))

    def cpu_nanoseconds(self):
        total = 0
        with contextlib.suppress(OSError):
            for thread in Path(f"/proc/{self.process.pid}/task").iterdir():
                total += int((thread / "schedstat").read_text().split()[0])
        return total


def _ask(connection, method, path):
    try:
        with contextlib.closing(connection):
            connection.request(method, path, "{}" if method == "POST" else None)
            return json.loads(connection.getresponse().read())
    except (OSError, ValueError, http.client.HTTPException):
        return {}


class Cluster:
    def __init__(self, program, folder, workers, options, launcher):
        """`launcher(node)` gives the words that go before a node's command."""
        self.program, self.folder = program, folder
        self._launcher = launcher
        # `up` is the way to get configurations with free ports.
        for words in (["up", "--workers", "1", *options], ["down"]):
            subprocess.run([program, "cluster", *words, "--dir", folder], check=True,
                           capture_output=True)
        roster = json.loads((folder / "cluster.json").read_text())
        self.servers, self.token = roster["servers"], roster["token"]
        config = folder / "config"
        entries = json.loads((config / "worker.json").read_text())["control"]
        self.controls = [
            Node(entry["name"], folder / "nodes" / entry["name"],
                 [program, "control", "--config", config / f"{entry['name']}.json"],
                 FIRST_GROUP_ID + number, {k: v for k, v in entry.items() if k.endswith("_port")})
            for number, entry in enumerate(entries)]
        self.workers, self.nodes = [], list(self.controls)
        self._worker_numbers = itertools.count()
        self.add_workers(workers)
        tls = self.controls[0].dir / "tls"
        self._ledger_tls = ssl.create_default_context(cafile=tls / "ledger.pem")
        self._ledger_tls.check_hostname = False
        self._ledger_tls.load_cert_chain(tls / "ledger.pem", tls / "ledger-key.pem")

    def add_workers(self, count):
        """They have new names and empty disks, and are not started yet."""
        added = []
        for number in itertools.islice(self._worker_numbers, count):
            name, disk = f"worker-{number}", self.folder / "workers" / str(number)
            command = [self.program, "worker", "--config", self.folder / "config" / "worker.json",
                       "--name", name, "--dir", disk]
            machine = FIRST_GROUP_ID + len(self.controls) + number % WORKER_RACKS
            added.append(Node(name, disk, command, machine, {}))
        self.workers += added
        self.nodes += added
        return added

    def remove_workers(self, nodes):
        self.kill(nodes)
        for node in nodes:
            self.workers.remove(node)
            self.nodes.remove(node)
            shutil.rmtree(node.dir, ignore_errors=True)

    def control_named(self, name):
        return next((node for node in self.controls if node.name == name), None)

    def start(self, nodes):
        for node in nodes:
            if not node.process:
                with open(self.folder / "logs" / f"{node.name}.log", "ab") as log:
                    node.process = subprocess.Popen(
                        [*self._launcher(node), *node.command], stdin=subprocess.DEVNULL,
                        stdout=log, stderr=log, start_new_session=True)

    def kill(self, nodes):
        for node in nodes:
            node.signal(signal.SIGKILL)
        for node in nodes:
            if node.process:
                node.process.wait()
                node.process = None

    def save_stacks(self):
        """A stall may not come again, so keep what each control node's threads were doing."""
        for node in self.controls:
            if node.process and shutil.which("gdb"):
                with open(self.folder / "logs" / f"{node.name}.stacks", "wb") as stacks:
                    subprocess.run(["gdb", "--batch", f"--pid={node.process.pid}",
                                    "-ex", "thread apply all backtrace"],
                                   stdout=stacks, stderr=stacks, check=False)

    def ended_unasked(self):
        return [node for node in self.nodes if node.process and node.process.poll() is not None]

    def ledger_status(self, node):
        connection = http.client.HTTPSConnection("127.0.0.1", node.ports["ledger_port"], timeout=2,
                                                 context=self._ledger_tls)
        return _ask(connection, "POST", "/v3/maintenance/status")

    def ledger_leader(self):
        """The node and its term. During an election, any node and no term."""
        for node in self.controls:
            status = self.ledger_status(node)
            if "leader" in status and status["leader"] == status["header"]["member_id"]:
                return node, status["raftTerm"]
        return self.controls[0], None

    def led_since(self, node, term):
        return bool(term) and self.ledger_status(node).get("raftTerm") == term

    def ailment(self):
        """Why the cluster is not at full strength, or None."""
        for node in self.controls:
            api = http.client.HTTPConnection("127.0.0.1", node.ports["api_port"], timeout=5)
            readiness = _ask(api, "GET", "/readyz")
            if readiness.get("workers") != len(self.workers):
                return f"{node.name}'s /readyz says {readiness}"
            status = self.ledger_status(node)
            if "leader" not in status or status.get("isLearner"):
                return f"{node.name}'s etcd does not vote: {status}"
        return None
