#!/usr/bin/python3
"""A real S3 server for tests: one Ceph monitor, one OSD on a sparse file, and radosgw.

As a command, `s3_server.py FOLDER` prints one line of JSON (endpoint, region, bucket, access_key,
secret_key, gateway_pid) once the bucket exists, and serves until SIGTERM, SIGINT or its parent's
end. In pytest, ask for the fixture `s3_server`. No process outlives its starter.
"""

import argparse
import contextlib
import ctypes
import json
import secrets
import shutil
import signal
import subprocess
import sys
import sysconfig
import time
import uuid
from pathlib import Path

if __package__:
    from .loopback_ports import reserved_port
else:
    from loopback_ports import reserved_port

START_SECONDS = 180
STORAGE_STEP_SECONDS = 60  # Each takes under 3 s on an idle machine.
PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)

CONFIG = """\
[global]
fsid = {fsid}
mon_host = v2:127.0.0.1:{monitor_port}
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
auth_allow_insecure_global_id_reclaim = false
ms_bind_msgr1 = false
ms_mon_client_mode = crc
run_dir = {folder}
crash_dir = {folder}
admin_socket =
keyring = {folder}/keyring
log_file = {folder}/$name.log
mon_cluster_log_file = {folder}/cluster.log
mon_data = {folder}/mon
mon_data_avail_crit = 0
paxos_propose_interval = 0.01
paxos_min_wait = 0.001
osd_data = {folder}/osd
# The default of Debian 13 is a relative path.
osd_class_dir = /usr/lib/{architecture}/rados-classes
osd_pool_default_size = 1
osd_pool_default_pg_num = 4
osd_pool_default_pgp_num = 4
osd_pool_default_pg_autoscale_mode = off
osd_crush_chooseleaf_type = 0
osd_memory_target = 1073741824
bluestore_block_create = true
bluestore_block_size = {size_bytes}
rgw_data = {folder}
rgw_frontends = beast endpoint={host}:{port} tcp_nodelay=1
rgw_thread_pool_size = 64
"""


def die_with_parent(last_signal=signal.SIGKILL):
    LIBC.prctl(PR_SET_PDEATHSIG, int(last_signal))


class CephFailed(RuntimeError):
    """Says which step failed, how each daemon is, and how each log ends."""


class S3Server(contextlib.AbstractContextManager):
    """Starts on entering and stops on leaving. `folder` must be new or empty."""

    region = "us-east-1"
    bucket = "patchcensus"
    more_config = ""

    def __init__(self, folder, host="127.0.0.1", port=None, size_gib=20):
        self.folder = Path(folder).resolve()
        self.host = host
        self.port = port or reserved_port()
        self.size_gib = size_gib
        self.endpoint = f"http://{host}:{self.port}"
        self.access_key = self.secret_key = None  # The bucket's owner's.
        self.gateway = None  # The radosgw process, for tests that freeze or kill it.
        self._daemons = []

    def __enter__(self):
        try:
            try:
                self._start()
            except CephFailed as failure:  # No test has used it yet, so this hides no fault of the program's.
                print(f"{failure}\nCeph starts once more, from nothing.", file=sys.stderr)
                self.__exit__()
                shutil.rmtree(self.folder)
                self._start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for daemon in reversed(self._daemons):
            daemon.kill()
            daemon.wait()
        self._daemons.clear()

    def store_settings(self, prefix):
        """The `store` section of a node's configuration."""
        return {"location": f"s3://{self.bucket}/{prefix}", **self._access()}

    def gdal_settings(self):
        """The environment variables with which GDAL reaches the bucket."""
        return {
            "AWS_S3_ENDPOINT": self.endpoint.removeprefix("http://"),
            "AWS_HTTPS": "NO",
            "AWS_VIRTUAL_HOSTING": "FALSE",
            "AWS_ACCESS_KEY_ID": self.access_key,
            "AWS_SECRET_ACCESS_KEY": self.secret_key,
            "no_proxy": "127.0.0.1",
        }

    def describe(self):
        return {"bucket": self.bucket, "gateway_pid": self.gateway.pid, **self._access()}

    def start_gateway(self):
        """Returns when the bucket answers. Call it again after killing `gateway`."""
        self.gateway = self._spawn("radosgw", "--name=client.gateway")
        deadline = time.monotonic() + START_SECONDS
        while self.status_of("PUT") != 200:
            self._watch("The start of radosgw", deadline, self.gateway)
            time.sleep(0.1)

    def add_user(self, name):
        """Returns the new user's access key and secret key."""
        keys = secrets.token_hex(10), secrets.token_hex(20)
        self._run("radosgw-admin", "user", "create", f"--uid={name}", f"--display-name={name}",
                  f"--access-key={keys[0]}", f"--secret-key={keys[1]}")
        return keys

    def replace_keys(self, old):
        """Returns new keys of the same user. The old ones stop working."""
        keys = secrets.token_hex(10), secrets.token_hex(20)
        user = json.loads(self._run("radosgw-admin", "user", "info", f"--access-key={old[0]}"))["user_id"]
        self._run("radosgw-admin", "key", "create", f"--uid={user}", f"--access-key={keys[0]}", f"--secret-key={keys[1]}")
        self._run("radosgw-admin", "key", "rm", f"--uid={user}", f"--access-key={old[0]}")
        return keys

    def status_of(self, method, target="", keys=None, body=None):
        """Of one request to the bucket, as its owner unless `keys` are given. 0 for no answer."""
        command = ["curl", "--silent", "--noproxy", "*", "--max-time", "30", "--output", "/dev/null",
                   "--write-out", "%{http_code}", "--aws-sigv4", f"aws:amz:{self.region}:s3",
                   "--user", ":".join(keys or (self.access_key, self.secret_key)),
                   "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                   *(["--header", "Content-Type: application/json", "--data-binary", body] if body else []),
                   "--request", method, f"{self.endpoint}/{self.bucket}{target}"]
        return int(subprocess.run(command, capture_output=True, check=False).stdout)

    def _access(self):
        names = ("endpoint", "region", "access_key", "secret_key")
        return {name: getattr(self, name) for name in names}

    def _start(self):
        self._write_config()
        self._start_storage()
        self.access_key, self.secret_key = self.add_user("tester")
        self.start_gateway()

    def _write_config(self):
        for name in ("mon", "osd"):
            (self.folder / name).mkdir(parents=True)
        self._fsid = uuid.uuid4()
        self._monitor_port = reserved_port()
        (self.folder / "ceph.conf").write_text(CONFIG.format(
            fsid=self._fsid, monitor_port=self._monitor_port, folder=self.folder,
            host=self.host, port=self.port, size_bytes=self.size_gib << 30,
            architecture=sysconfig.get_config_var("MULTIARCH")) + self.more_config)

    def _start_storage(self):
        monitors = self.folder / "monmap"
        self._run("monmaptool", "--create", "--fsid", str(self._fsid), "--addv", "a",
                  f"[v2:127.0.0.1:{self._monitor_port}]", str(monitors))
        self._run("ceph-mon", "--id=a", "--mkfs", f"--monmap={monitors}")
        self._spawn("ceph-mon", "--id=a")
        disk = str(uuid.uuid4())
        self._run("ceph", "osd", "new", disk, seconds=STORAGE_STEP_SECONDS)
        self._run("ceph-osd", "--id=0", "--mkfs", f"--osd-uuid={disk}", seconds=STORAGE_STEP_SECONDS)
        self._spawn("ceph-osd", "--id=0")

    def _command(self, program, *words):
        return [f"/usr/bin/{program}", "--conf", str(self.folder / "ceph.conf"), *words]

    def _run(self, *words, seconds=START_SECONDS):
        step, deadline = f"`{' '.join(words[:3])}`", time.monotonic() + seconds
        with open(self.folder / "commands.out", "ab") as errors, subprocess.Popen(
                self._command(*words), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=errors,
                text=True, preexec_fn=die_with_parent) as command:
            try:
                while True:
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        output, _ = command.communicate(timeout=0.5)
                        break
                    self._watch(step, deadline)
            finally:
                command.kill()
        if command.returncode != 0:
            raise self._failure(f"{step} ended with the status {command.returncode}.")
        return output

    def _watch(self, step, deadline, *more_daemons):
        """The first two daemons are the monitor and the OSD. Tests may have killed earlier gateways."""
        if any(daemon.poll() is not None for daemon in (*self._daemons[:2], *more_daemons)):
            raise self._failure(f"{step} cannot finish, since a daemon has ended.")
        if time.monotonic() > deadline:
            raise self._failure(f"{step} took too long.")

    def _failure(self, what):
        lines = [what]
        for daemon in self._daemons:
            state = "runs" if daemon.poll() is None else f"ended with the status {daemon.returncode}"
            lines.append(f"{Path(daemon.args[0]).name} {state}.")
        for log in sorted([*self.folder.glob("*.out"), *self.folder.glob("*.log")]):
            lines += [f"== The end of {log}", *log.read_text(errors="replace").splitlines()[-30:]]
        return CephFailed("\n".join(lines))

    def _spawn(self, program, *words):
        with open(self.folder / f"{program}.out", "ab") as output:
            daemon = subprocess.Popen(self._command(program, "-f", *words), stdout=output,
                                      stderr=output, preexec_fn=die_with_parent)
        self._daemons.append(daemon)
        return daemon


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder")
    parser.add_argument("--host", default="127.0.0.1", help="the address to serve S3 on")
    parser.add_argument("--port", type=int)
    parser.add_argument("--size-gib", type=int, default=20)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    die_with_parent(signal.SIGTERM)
    with contextlib.suppress(KeyboardInterrupt), S3Server(**vars(parser.parse_args())) as server:
        print(json.dumps(server.describe()), flush=True)
        signal.pause()


if __name__ == "__main__":
    main()
