"""A real cluster on this machine, driven through the public commands and cluster.json."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import requests


def eventually(probe, seconds=60):
    """Returns the first true value of `probe`. A request that gets no answer is a false one."""
    give_up = time.monotonic() + seconds
    while True:
        try:
            if outcome := probe():
                return outcome
        except (requests.ConnectionError, requests.Timeout) as error:
            outcome = error
        assert time.monotonic() < give_up, f"after {seconds} s, still {outcome!r}"
        time.sleep(0.02)


def is_alive(pid):
    """A process that shows as a zombie keeps its ports and files until its last thread is gone."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
        return "State:\tZ" not in status or "Threads:\t1\n" not in status
    except OSError:
        return False


def has_stopped(pid):
    try:
        return all((thread / "stat").read_text().rpartition(") ")[2][0] in "TtZX" for thread in Path(f"/proc/{pid}/task").iterdir())
    except (OSError, IndexError):  # A thread has just ended.
        return not is_alive(pid)


def sandboxes_of(node):
    """The process ids of the children in which that process runs GDAL. They are not among a node's `pids`."""
    found = []
    with contextlib.suppress(OSError):
        for task in os.listdir(f"/proc/{node}/task"):
            with contextlib.suppress(OSError):
                for pid in Path(f"/proc/{node}/task/{task}/children").read_text().split():
                    with contextlib.suppress(OSError):
                        if Path(f"/proc/{pid}/comm").read_text() == "gdal-sandbox\n":
                            found.append(int(pid))
    return found


def peak_bytes_of(pid):
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


class Cluster:
    def __init__(self, program, folder):
        self.program = program
        self.dir = Path(folder)
        self._sandbox_peaks = {}  # By the process id of their node.
        self._held_ports = {}

    def run(self, *words, check=True, servers=None):
        """Runs patchcensus as this cluster's admin."""
        environment = dict(os.environ)
        if (self.dir / "cluster.json").exists():
            roster = self.roster
            environment["PATCHCENSUS_SERVER"] = ",".join(servers or roster["servers"])
            environment["PATCHCENSUS_TOKEN"] = roster["token"]
            environment["PATCHCENSUS_CA_FILE"] = roster["ca_file"]
        command = [str(word) for word in (self.program, *words)]
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300)
        assert not check or done.returncode == 0, f"{command}: {done.stderr}"
        return done

    def up(self, *options, check=True):
        return self.run("cluster", "up", "--dir", self.dir, *options, check=check)

    def start(self, *names):
        self.run("cluster", "start", "--dir", self.dir, *names)

    def status(self):
        return self.run("cluster", "status", "--dir", self.dir).stdout

    def down(self):
        with ThreadPoolExecutor(1) as pool:
            going = pool.submit(self.run, "cluster", "down", "--dir", self.dir)
            while not wait([going], timeout=0.005).done:  # Most ports are free seconds before etcd has ended.
                self._hold_free_ports()
        self._hold_free_ports()
        going.result()

    def _hold_free_ports(self):
        """Keeps other clusters from drawing the ports of nodes that are down. Another user's have a counter of
        their own, and those of 0.2.0 draw at random. Nothing listens here, so a server can still bind the port."""
        try:
            addresses = json.loads(self.config_file("control-0").read_text())["control"]
        except (OSError, ValueError, KeyError):
            return  # The test has damaged that file.
        for port in {each[name] for each in addresses for name in each if name.endswith("_port")} - self._held_ports.keys():
            held = socket.socket()
            held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                held.bind(("127.0.0.1", port))
                self._held_ports[port] = held
            except OSError:
                held.close()  # Its node runs.

    def release_ports(self):
        while self._held_ports:
            self._held_ports.popitem()[1].close()

    @property
    def roster(self):
        return json.loads((self.dir / "cluster.json").read_text())

    def names(self, role):
        return [node["name"] for node in self.roster["nodes"] if node["role"] == role]

    def node(self, name):
        return next(node for node in self.roster["nodes"] if node["name"] == name)

    def pids(self, *names):
        """Of the named nodes, or of all."""
        nodes = [node for node in self.roster["nodes"] if not names or node["name"] in names]
        return [pid for node in nodes for pid in node["pids"]]

    def peak_memory_bytes(self, name):
        """The most that the node's own process has had resident, plus the most of its sandboxes together.
        Those that have ended count only if that was during `watching_sandboxes`."""
        node = self.pids(name)[0]
        return peak_bytes_of(node) + self._note_sandboxes(node)

    def _note_sandboxes(self, node):
        total = 0
        for pid in sandboxes_of(node):
            with contextlib.suppress(OSError, IndexError):  # It has just ended.
                total += peak_bytes_of(pid)
        self._sandbox_peaks[node] = max(total, self._sandbox_peaks.get(node, 0))
        return self._sandbox_peaks[node]

    @contextlib.contextmanager
    def watching_sandboxes(self):
        nodes, over = [node["pids"][0] for node in self.roster["nodes"] if node["pids"]], threading.Event()

        def watch():
            while not over.wait(0.05):
                for node in nodes:
                    self._note_sandboxes(node)

        (watcher := threading.Thread(target=watch)).start()
        try:
            yield self
        finally:
            over.set()
            watcher.join()

    def config_file(self, name):
        return self.dir / "config" / f"{name}.json"

    def log(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text()

    def is_running(self, pid):
        """Whether that process of this cluster is alive. On a busy machine, the id of one that has
        died goes to a stranger within minutes."""
        try:
            entries = Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")
            command = Path(f"/proc/{pid}/cmdline").read_bytes()
        except PermissionError:
            return False
        except OSError:
            entries, command = [], b""
        environment = dict(os.fsdecode(entry).partition("=")[::2] for entry in entries if entry)
        if not environment:  # A dying process loses its memory some time before its ports.
            return is_alive(pid) and not command
        node_dir = Path(environment.get("PATCHCENSUS_LOCAL_NODE", "/"))
        return node_dir.parent.parent == self.dir.resolve() or str(node_dir) in (node["dir"] for node in self.roster["nodes"])

    def signal(self, number, *names):
        pids = list(filter(self.is_running, self.pids(*names)))
        for pid in pids:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass  # It went with its parent.
        return pids

    def kill(self, *names):
        pids = self.signal(signal.SIGKILL, *names)
        eventually(lambda: not any(map(is_alive, pids)))
        self._hold_free_ports()

    def freeze(self, *names):
        """On a busy machine, some threads run on well after the signal. One that hangs in the kernel never stops."""
        pids = self.signal(signal.SIGSTOP, *names)
        give_up = time.monotonic() + 2
        while not all(map(has_stopped, pids)) and time.monotonic() < give_up:
            time.sleep(0.001)

    def thaw(self, *names):
        self.signal(signal.SIGCONT, *names)

    def copy_disk(self, name):
        """A snapshot of a running node's disk."""
        copy = self.dir.with_name(f"disk-{uuid.uuid4().hex}")
        self.freeze(name)
        subprocess.run(["cp", "-a", "--sparse=always", self.node(name)["dir"], copy], check=True)
        self.thaw(name)
        return copy

    def replace_disk(self, name, copy=None):
        """With `copy`, or with nothing."""
        shutil.rmtree(self.node(name)["dir"])
        if copy:
            subprocess.run(["cp", "-a", copy, self.node(name)["dir"]], check=True)

    def request(self, method, path, via="control-0", headers=None, **more):
        roster = self.roster
        return requests.request(
            method,
            roster["servers"][self.names("control").index(via)] + path,
            headers={"Authorization": f"Bearer {roster['token']}", **(headers or {})},
            verify=roster["ca_file"] or True,
            timeout=30,
            **more,
        )

    def submit(self, body, path="/v1/jobs", via="control-0"):
        """Returns the id of an acknowledged job, trying again while the cluster refuses for now."""
        key = {"Idempotency-Key": uuid.uuid4().hex}

        def accepted():
            response = self.request("POST", path, via, key, json=body)
            assert response.status_code in (202, 429, 503), response.text
            return response.json().get("id")

        return eventually(accepted)

    def submit_synth(self, name=None, size=(64, 64), preset="typical", seed=1, via="control-0"):
        synth = {"preset": preset, "size": list(size), "seed": seed}
        return self.submit({"name": name or f"map-{uuid.uuid4().hex}", "synth": synth}, "/v1/maps", via)

    def wait(self, job, via="control-0", seconds=120):
        """Returns the job's status once it has ended. No node may ever deny that it exists."""

        def ended():
            response = self.request("GET", f"/v1/jobs/{job}?wait=5", via)
            assert response.status_code in (200, 503), response.text
            return response.json().get("state") in ("done", "failed") and response.json()

        return eventually(ended, seconds)

    def wait_until_all_vote(self):
        def all_vote():
            nodes = [node for node in self.roster["nodes"] if node["role"] == "control"]
            return all(len(node["pids"]) == 3 and not node["waiting_for"] for node in nodes)

        eventually(all_vote)
