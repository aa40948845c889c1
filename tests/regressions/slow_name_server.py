"""Starts three control nodes beside a name server, and prints what each says once all vote or a minute is over.
If all vote, it adds what became of an import and a job, which a client and a worker do by name too.

    slow_name_server.py PROGRAM SECONDS_FOR_AN_ANSWER http|https

Start this in new namespaces of network, mounts and processes.
"""

import json
import os
import socket
import ssl
import struct
import subprocess
import sys
import threading
import time
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path


def answer_with_loopback(server, delay_seconds):
    while True:
        query, asker = server.recvfrom(512)
        end = query.index(b"\0", 12) + 5
        wants_ipv4 = query[end - 4:end - 2] == b"\0\1"
        record = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 3600, 4, 127, 0, 0, 1) if wants_ipv4 else b""
        answer = query[:2] + struct.pack(">5H", 0x8180, 1, wants_ipv4, 0, 0) + query[12:end] + record
        threading.Timer(delay_seconds, server.sendto, (answer, asker)).start()


def readiness_of(node, scheme):
    trust = ssl.create_default_context(cafile="secrets/ca.pem")
    trust.check_hostname = False
    try:
        host = f"127.0.0.1:{7420 + 4 * node}"
        connection = HTTPConnection(host, timeout=10) if scheme == "http" else HTTPSConnection(host, timeout=10, context=trust)
        connection.request("GET", "/readyz?votes")
        return json.load(connection.getresponse()).get("detail", "ready")
    except OSError as error:
        return str(error)


def state_of_a_job(program, scheme):
    subprocess.Popen([program, "worker", "--config", "secrets/worker.json", "--dir", "nodes/worker"])
    token = json.loads(Path("secrets/control-0.json").read_text())["credentials"]["first_admin_token"]
    as_admin = {"PATCHCENSUS_SERVER": f"{scheme}://ledger.test:7420", "PATCHCENSUS_TOKEN": token,
                "PATCHCENSUS_CA_FILE": "secrets/ca.pem"}
    for words in "synth --name land --size 300x200", "submit land --wait":
        done = subprocess.run([program, *words.split()], env=as_admin, capture_output=True, text=True, timeout=120, check=False)
        if done.returncode:
            return done.stderr
    return "done"


def main(program, delay_seconds, scheme):
    Path("resolv.conf").write_text("nameserver 127.0.0.1\n")
    subprocess.run("ip link set lo up && mount --bind resolv.conf /etc/resolv.conf", shell=True, check=True)
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))
    threading.Thread(target=answer_with_loopback, args=(server, float(delay_seconds)), daemon=True).start()
    os.mkdir("store")
    subprocess.run([program, "cluster", "init", "--dir", "secrets", "--control", ",".join(["ledger.test"] * 3),
                    "--listen", "0.0.0.0", "--allow-plain-text" if scheme == "http" else "--tls",
                    "--store", "store"], check=True, capture_output=True)
    for node in range(3):
        subprocess.Popen([program, "control", "--config", f"secrets/control-{node}.json", "--dir", f"nodes/{node}"])
    give_up = time.monotonic() + 60
    while (said := [readiness_of(node, scheme) for node in range(3)]) != ["ready"] * 3 and time.monotonic() < give_up:
        time.sleep(0.2)
    print(json.dumps([*said, state_of_a_job(program, scheme)] if said == ["ready"] * 3 else said))


if __name__ == "__main__":
    main(*sys.argv[1:])
