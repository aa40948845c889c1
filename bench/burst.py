#!/usr/bin/python3
"""Times a burst of tiny jobs from one user and from many, and the control nodes' work for it.

    bench/burst.py [--jobs 250] [--rounds 3]

The jobs take no time to compute, so what is left is the API, the ledger and the scheduler.
"""

import argparse
import asyncio
import json
import tempfile
import time
import urllib.parse
import uuid
from pathlib import Path

import harness
from control_plane import Bench, report_load


async def take(server, token, digest):
    """The seconds until a job was acknowledged, had ended, and its result was in hand."""
    started, address = time.perf_counter(), urllib.parse.urlsplit(server)
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    seconds = []

    async def ask(method, path, body=""):
        writer.write(
            f"{method} {path} HTTP/1.1\r\nHost: {address.netloc}\r\n"
            f"Authorization: Bearer {token}\r\nIdempotency-Key: {uuid.uuid4().hex}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        answer = await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
        assert head.startswith(b"http/1.1 20"), answer
        seconds.append(time.perf_counter() - started)
        return json.loads(answer)

    job = (await ask("POST", "/v1/jobs", '{"raster": "tiny"}'))["id"]
    await ask("GET", f"/v1/jobs/{job}?wait=60")
    assert (await ask("GET", f"/v1/jobs/{job}/result"))["digest"] == digest
    writer.close()
    return seconds


async def burst(servers, tokens, digest):
    return await asyncio.gather(
        *(take(servers[i % len(servers)], token, digest) for i, token in enumerate(tokens))
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--jobs", type=int, default=250)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        with harness.LocalCluster(Path(scratch, "cluster"), 4) as cluster:
            bench, admin = Bench(cluster), harness.Client(cluster.servers, cluster.token)
            digest = admin.timed("tiny", {})[1]["digest"]
            users = ({"user": f"user-{number}"} for number in range(options.jobs))
            tokens = [admin.call("POST", "/v1/tokens", user)["token"] for user in users]
            for _ in range(options.rounds):
                for nodes, users in ((1, 1), (1, options.jobs), (3, 1), (3, options.jobs)):
                    before = sum(bench.core_seconds().values())
                    senders = [tokens[i % users] for i in range(options.jobs)]
                    waits = asyncio.run(burst(cluster.servers[:nodes], senders, digest))
                    used = sum(bench.core_seconds().values()) - before
                    print(
                        f"{users:3} users, {nodes} nodes: last ack, end, result",
                        *(f"{max(stage):.2f}" for stage in zip(*waits)),
                        f"s; first result {min(wait[-1] for wait in waits):.2f} s;",
                        f"{used:.1f} core-s",
                    )
            time.sleep(3)
            report_load(bench, "at rest")


if __name__ == "__main__":
    main()
