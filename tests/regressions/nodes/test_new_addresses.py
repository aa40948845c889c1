"""Control nodes whose names are slow to look up, or slow to follow them to new addresses, as those of pods are."""

import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest
import requests
from local_cluster import eventually
from loopback_ports import reserved_port

from ..operator_steps import PORTS, within
from ..small_maps import last_line_as_json

control = pytest.mark.control
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a process its own /etc/hosts")


class NamedNodes:
    """Three control nodes with the same ports, on 127.0.0.N. They have a file of host names of their own."""

    def __init__(self, program):
        self.program, self.names, self.addresses, self.processes = program, {}, {}, {}
        self.ports = {port: reserved_port() for port in PORTS}
        os.mkdir("store")
        subprocess.run([program, "cluster", "init", "--dir", "secrets", "--control", "ledger0,ledger1,ledger2",
                        "--listen", "0.0.0.0", "--allow-plain-text", "--store", "store"], check=True, capture_output=True)

    def point(self, node, address):
        self.names[node] = address
        Path("hosts").touch()
        with open("hosts", "r+") as hosts:  # In place and with the same length, so no lookup finds it empty.
            hosts.write("".join(f"127.0.0.{each} ledger{number}\n" for number, each in self.names.items()))

    def start(self, node, address):
        file = Path(f"secrets/control-{node}.json")
        config = json.loads(file.read_text())
        config |= {"listen": f"127.0.0.{address}", "control": [each | self.ports for each in config["control"]]}
        file.write_text(json.dumps(config))
        self.addresses[node] = address
        self._launch("control", node, file)

    def start_worker(self):
        file = Path("secrets/worker.json")
        config = json.loads(file.read_text())
        file.write_text(json.dumps(config | {"control": [each | self.ports for each in config["control"]]}))
        self._launch("worker", "w", file)

    def _launch(self, role, node, file):
        with open(f"{role}-{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                ["unshare", "--mount", "sh", "-ec", 'mount --bind hosts /etc/hosts; exec "$@"', "sh",
                 self.program, role, "--config", file, "--dir", f"nodes/{node}"], stderr=log)

    def stop(self, node):
        self.processes[node].terminate()
        self.processes[node].wait(30)

    def answers(self, node, path):
        return self.get(node, path).ok

    def get(self, node, path):
        with requests.Session() as session:
            session.trust_env = False
            return session.get(f"http://127.0.0.{self.addresses[node]}:{self.ports['api_port']}{path}", timeout=10)

    def all_vote(self):
        return all(self.answers(node, "/readyz?votes") for node in range(3))

    def last_words_of(self, node):
        return [line for line in Path(f"control-{node}.log").read_text().splitlines() if '"message"' in line][-1]


@pytest.fixture
def nodes(patchcensus_path):
    made = NamedNodes(patchcensus_path)
    try:
        for step in (made.point, made.start):
            for node in range(3):
                step(node, 10 + node)
        eventually(made.all_vote)
        yield made
    finally:
        for node in made.processes:
            made.stop(node)
        shutil.rmtree("nodes", ignore_errors=True)


@pytest.mark.parametrize("name_lags", [pytest.param(False, marks=control), True])
def test_o201_a_node_votes_although_another_got_its_former_address(nodes, name_lags):
    nodes.stop(1)
    nodes.stop(2)
    nodes.stop(0)
    nodes.point(1, 12)
    nodes.point(2, 12 if name_lags else 13)
    nodes.start(2, 13)
    eventually(lambda: nodes.answers(2, "/healthz"))
    nodes.start(0, 10)
    nodes.start(1, 12)
    eventually(lambda: nodes.answers(1, "/healthz"))
    time.sleep(3)
    nodes.point(2, 13)

    assert within(100, nodes.all_vote), nodes.last_words_of(2)


@pytest.mark.parametrize("name_lags", [pytest.param(False, marks=control), True])
def test_o202_a_restart_at_new_addresses_is_over_soon_after_the_names_follow(nodes, name_lags):
    for node in range(3):
        nodes.stop(node)
    for node in range(3):
        nodes.point(node, (10 if name_lags else 20) + node)
    for node in range(3):
        nodes.start(node, 20 + node)
    eventually(lambda: all(nodes.answers(node, "/healthz") for node in range(3)))
    for node in range(3):
        nodes.point(node, 20 + node)

    assert within(40, nodes.all_vote), nodes.last_words_of(0)


def highest_marks():
    """By node, the index that the store holds it to."""
    rows = [re.findall(r"_(?:x|\d+\.(\d+))", each.name) for each in Path("store").glob("**/held_*")]
    return [max(int(index or 0) for index in column) for column in zip(*rows, strict=False)]


def test_o201_a_node_is_not_credited_with_the_log_of_the_one_that_its_name_leads_to(nodes):
    nodes.stop(2)
    nodes.point(2, 11)
    token = json.loads(Path("secrets/control-0.json").read_text())["credentials"]["first_admin_token"]
    as_admin = {"PATCHCENSUS_SERVER": f"http://127.0.0.10:{nodes.ports['api_port']}", "PATCHCENSUS_TOKEN": token}
    for node in (0, 1):  # They forget the former address.
        nodes.stop(node)
        nodes.start(node, 10 + node)
    names = (f"user{number}" for number in itertools.count())

    def changes_the_ledger():
        command = [nodes.program, "tokens", "create", next(names)]
        return subprocess.run(command, env=os.environ | as_admin, capture_output=True, check=False).returncode == 0

    for _ in range(30):
        eventually(changes_the_ledger)
    marks = eventually(highest_marks)
    assert marks[2] + 20 < max(marks)


def test_o201_a_worker_that_started_while_two_names_were_crossed_reaches_every_node(nodes):
    nodes.point(2, 11)
    nodes.start_worker()
    eventually(lambda: all(nodes.get(node, "/readyz").json().get("workers") for node in (0, 1)))
    nodes.point(2, 12)

    def connections():
        command = ["ss", "-Htnp", "state", "established", "dst", f"127.0.0.12:{nodes.ports['engine_port']}"]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    eventually(lambda: f"pid={nodes.processes['w'].pid}," in connections())


@pytest.mark.parametrize("seconds, scheme", [pytest.param(0, "http", marks=control), (1.5, "http"), (1.5, "https")])
def test_o205_nodes_vote_although_the_name_server_is_slow(patchcensus_path, seconds, scheme):
    said = last_line_as_json(["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", sys.executable,
                              Path(__file__).parent.with_name("slow_name_server.py"), patchcensus_path, str(seconds), scheme])
    shutil.rmtree("nodes")
    assert said == ["ready"] * 3 + ["done"]
