"""What the benchmarks share: the program, a cluster, fresh jobs, and checking answers.

It uses the standard library alone, so it runs on a bare machine.
"""

import contextlib
import ctypes
import http.client
import json
import math
import os
import subprocess
import sys
import time
import urllib.parse
import uuid
from pathlib import Path

PROGRAM = os.environ.get("PATCHCENSUS", Path(__file__).resolve().parent.parent / "build/patchcensus")

# Those of every synthetic land preset.
CLASSES = [10, 20, 30, 40, 50, 60, 70, 80, 90, 100, 110]


def patchcensus(*arguments, env=None):
    done = subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, text=True, env=env)
    if done.returncode != 0:
        sys.exit(f"patchcensus {arguments[0]} failed: {done.stderr}")
    return done.stdout


def fresh_job(dice, classes=CLASSES):
    """Either connectivity, and a reclass that merges some classes and keeps at least six."""
    shuffled = dice.sample(classes, len(classes))
    kept = dice.randint(6, len(classes) - 1)
    reclass = {str(code): dice.choice(shuffled[:kept]) for code in shuffled[kept:]}
    return {"connectivity": dice.choice([4, 8]), "reclass": reclass}


def options_of(job):
    options = ["--connectivity", job["connectivity"]]
    if job.get("reclass"):
        rules = (f"{a}={'nodata' if b is None else b}" for a, b in job["reclass"].items())
        options += ["--reclass", ",".join(rules)]
    if "window" in job:
        options += ["--window", ",".join(map(str, job["window"]))]
    for name in {"tile", "grid"} & job.keys():
        options += [f"--{name}", job[name]]
    return options


def local_result(command, raster, job, *more):
    return json.loads(patchcensus(command, raster, "--format", "json", *options_of(job), *more))


def require_same(result, expected, job):
    """Everything outside "run" must be the same to the bit."""
    if {**result, "run": None} != {**expected, "run": None}:
        sys.exit(f"WRONG ANSWER for {job}: {result.get('digest')} against {expected.get('digest')}")


def percentile(values, share):
    return sorted(values)[max(0, math.ceil(share * len(values)) - 1)]


def spread(values):
    return (
        f"best {min(values):.3f}  median {percentile(values, 0.5):.3f}  "
        f"p99 {percentile(values, 0.99):.3f}  worst {max(values):.3f}"
    )


class ZstdBuffer(ctypes.Structure):
    _fields_ = [("start", ctypes.c_void_p), ("size", ctypes.c_size_t), ("used", ctypes.c_size_t)]


def decoded(response):
    """The body. Like the command line, a Client decompresses a long result as it arrives."""
    if response.getheader("Content-Encoding") != "zstd":
        return response.read()
    zstd = ctypes.CDLL("libzstd.so.1")
    zstd.ZSTD_createDCtx.restype = ctypes.c_void_p
    context = ctypes.c_void_p(zstd.ZSTD_createDCtx())
    text = bytearray(int(response.getheader("File-Bytes")))
    room = ZstdBuffer(ctypes.addressof(ctypes.c_char.from_buffer(text)), len(text))
    try:
        while piece := response.read(1 << 18):
            taken = ZstdBuffer(ctypes.cast(piece, ctypes.c_void_p), len(piece))
            while taken.used < taken.size:
                if zstd.ZSTD_decompressStream(context, ctypes.byref(room), ctypes.byref(taken)) < 0:
                    sys.exit("A result cannot be decompressed.")
    finally:
        zstd.ZSTD_freeDCtx(context)
    return text


class Client:
    """One analyst, who keeps a connection open and turns to the next node if it fails."""

    def __init__(self, servers, token, first=0, timeout=3):
        self.servers, self.token, self.turn, self.connection = servers, token, first, None
        self.timeout = timeout

    def call(self, method, path, body=None, headers=None):
        return json.loads(self.fetch(method, path, body, headers))

    def fetch(self, method, path, body=None, headers=None):
        """The answer's bytes. `body` is JSON, which may be encoded already."""
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        headers["Accept-Encoding"] = "zstd"
        if body is not None:
            body = body if isinstance(body, bytes) else json.dumps(body)
            headers["Content-Type"] = "application/json"
        for _ in range(2000):
            server = urllib.parse.urlsplit(self.servers[self.turn % len(self.servers)])
            if not self.connection:
                self.connection = http.client.HTTPConnection(server.netloc, timeout=self.timeout)
            with contextlib.suppress(OSError, http.client.HTTPException):
                self.connection.request(method, path, body, headers)
                response = self.connection.getresponse()
                text = decoded(response)
                if response.status < 300:
                    return text
                if response.status not in (429, 503):
                    sys.exit(f"{method} {path}: {response.status} {text}")
            self.connection.close()
            self.connection, self.turn = None, self.turn + 1
            time.sleep(0.02)
        sys.exit("No control node answers.")

    def post(self, path, request):
        """Makes one job however often it must be sent, and returns its id."""
        return self.call("POST", path, request, {"Idempotency-Key": uuid.uuid4().hex})["id"]

    def submit(self, raster, job):
        return self.post("/v1/jobs", {"raster": raster, **job})

    def wait(self, job_id, give_up=None):
        """Says whether the job is done. After `give_up` seconds it is cancelled instead."""
        started = time.perf_counter()
        while (status := self.call("GET", f"/v1/jobs/{job_id}?wait=2"))["state"] == "pending":
            if give_up and time.perf_counter() - started > give_up:
                with contextlib.suppress(SystemExit):  # The job may have ended just now.
                    self.fetch("POST", f"/v1/jobs/{job_id}/cancel")
                return False
        if status["state"] != "done":
            sys.exit(f"A job failed: {status}")
        return True

    def result(self, job_id):
        self.wait(job_id)
        return self.call("GET", f"/v1/jobs/{job_id}/result")

    def timed(self, raster, job):
        """The wait as the analyst feels it, from submitting to holding the result."""
        started = time.perf_counter()
        result = self.result(self.submit(raster, job))
        return time.perf_counter() - started, result


class LocalCluster:
    def __init__(self, folder, workers, *options):
        self.folder, self.workers, self.options = Path(folder), workers, options

    def __enter__(self):
        options = self.options
        if not (self.folder / "cluster.json").exists() and "stored indexes" in patchcensus("--help"):
            # Or answers would begin to come from tables in the middle of a run.
            options = ("--set", "index_min_cells=0", "--set", "recheck_percent=0", *options)
        patchcensus("cluster", "up", "--dir", self.folder, "--workers", self.workers, *options)
        self.servers, self.token = (self.description()[key] for key in ("servers", "token"))
        self.env = {
            **os.environ,
            "PATCHCENSUS_SERVER": ",".join(self.servers),
            "PATCHCENSUS_TOKEN": self.token,
        }
        return self

    def __exit__(self, *_):
        patchcensus("cluster", "down", "--dir", self.folder)

    def description(self):
        return json.loads((self.folder / "cluster.json").read_text())

    def pids(self, role=None):
        nodes = self.description()["nodes"]
        return [pid for node in nodes if role in (None, node["role"]) for pid in node["pids"]]

    def cpu_seconds(self):
        """Of every process, etcd and NATS too. Linux names a process's clock after its pid."""
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in self.pids())

    def memory_mb(self, role, field="VmHWM"):
        """The most that any one process of that role has."""
        lines = (
            line
            for pid in self.pids(role)
            for line in Path(f"/proc/{pid}/status").read_text().splitlines()
        )
        return max(int(line.split()[1]) for line in lines if line.startswith(field)) / 1024
