"""One user's connection to a cluster, which records every exchange and fails over."""

import http.client
import json
import ssl
import time
import zlib
from dataclasses import dataclass
from urllib.parse import urlsplit

from faults.history import Recorder, now
from faults.labelled_map import RASTERS, fingerprint
from faults.reference import TABLES, sorted_table

# An impatient first try leaves requests in frozen nodes, which act on them when they wake.
FIRST_TIMEOUT_SECONDS = 1.5
LAST_TIMEOUT_SECONDS = 30


class OutOfTime(Exception):
    """The run's last deadline has passed. What is missing from the history tells the rest."""


@dataclass
class Target:
    servers: list
    admin_token: str
    recorder: Recorder
    ca_file: str = None
    deadline: float = float("inf")


class Client:
    def __init__(self, target, user, token, random):
        self.target = target
        self.user = user
        self.token = token
        self.random = random
        self._connections = {}
        self._failed_at = [0.0] * len(target.servers)

    def insist(self, method, path, request=None, key=None, node=None):
        """Repeats a call until an answer comes that is not "try again"."""
        timeout = FIRST_TIMEOUT_SECONDS
        while True:
            call = self.call(method, path, request, key, node, timeout)
            if "error" not in call and call["status"] < 500 and call["status"] != 429:
                return call
            if call.get("error") == "TimeoutError":
                timeout = min(timeout * 1.5, LAST_TIMEOUT_SECONDS)
            time.sleep(self.random.uniform(0.02, 0.3))

    def call(self, method, path, request=None, key=None, node=None, timeout=FIRST_TIMEOUT_SECONDS):
        if now() > self.target.deadline:
            raise OutOfTime
        node = self._pick_node() if node is None else node
        call = {"user": self.user, "node": node, "method": method, "path": path, "key": key,
                "request": None if isinstance(request, bytes) else request, "status": None,
                "sent": now()}
        try:
            self._exchange(call, request, timeout)
        except (OSError, http.client.HTTPException) as error:
            call.update(error=type(error).__name__, received=now())
            self._connections.pop(node).close()
        if "error" in call or call["status"] == 503:
            self._failed_at[node] = now()
        self.target.recorder.write("call", **_without_secret(call))
        return call

    def _pick_node(self):
        nodes = range(len(self._failed_at))
        well = [node for node in nodes if now() - self._failed_at[node] > 3]
        return self.random.choice(well or nodes)

    def _connect(self, node):
        url = urlsplit(self.target.servers[node])
        if url.scheme == "http":
            return http.client.HTTPConnection(url.netloc)
        context = ssl.create_default_context(cafile=self.target.ca_file)
        return http.client.HTTPSConnection(url.netloc, context=context)

    def _exchange(self, call, request, timeout):
        if call["node"] not in self._connections:
            self._connections[call["node"]] = self._connect(call["node"])
        connection = self._connections[call["node"]]
        connection.timeout = timeout
        if connection.sock:
            connection.sock.settimeout(timeout)
        headers = {"Authorization": f"Bearer {self.token}"}
        if call["key"]:
            headers["Idempotency-Key"] = call["key"]
        if isinstance(request, dict):
            headers["Content-Type"] = "application/json"
            request = json.dumps(request).encode()
        connection.request(call["method"], call["path"], request, headers)
        response = connection.getresponse()
        call["status"] = response.status
        content = response.read()
        call["received"] = now()
        self._keep_answer(call, response, content)

    def _keep_answer(self, call, response, content):
        if response.getheader("Retry-After"):
            call["retry_after"] = response.getheader("Retry-After")
        if response.status == 200 and call["path"].rsplit("/", 1)[-1] in RASTERS and "/jobs/" in call["path"]:
            call["order"] = zlib.crc32(content)
            call["body"] = self.target.recorder.keep_body(fingerprint(content))
            return
        text = content.decode(errors="replace")
        if response.status == 200 and call["path"].removesuffix(".csv").rsplit("/", 1)[-1] in TABLES:
            call["patch_count"] = response.getheader("Patch-Count")
            call["order"] = zlib.crc32(text.encode())
            call["body"] = self.target.recorder.keep_body(sorted_table(text))
            return
        try:
            answer = json.loads(text or "{}")
        except ValueError:
            call.update(answer={}, not_json=text[:1000])
            return
        if response.status == 200 and call["path"].endswith(("/result", "/v1/query")):
            call["run"] = answer.pop("run", None)
            call["body"] = self.target.recorder.keep_body(json.dumps(answer))
        else:
            call["answer"] = answer


def _without_secret(call):
    if "token" not in call.get("answer", {}):
        return call
    return {**call, "answer": {**call["answer"], "token": "(secret)"}}
