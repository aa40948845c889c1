"""The habits of one client: submit, repeat, peek, cancel, wait and download."""

import contextlib
import threading
import time
from pathlib import Path

from faults.clients.client import Client, OutOfTime
from faults.labelled_map import RASTERS
from faults.reference import TABLES


class Analyst(Client):
    def __init__(self, target, user, token, random, client_number):
        super().__init__(target, user, token, random)
        # Keys recur between users on purpose: they must not meet.
        self._client_number = client_number
        self._submitted = []

    def submit(self, request, path="/v1/jobs"):
        """The acknowledged job, or None if the request was turned down."""
        key = self._new_key(path, request)
        twin = self._send_twin(path, request, key) if self.random.random() < 0.15 else None
        call = self.insist("POST", path, request, key)
        if twin:
            twin.join()
        return call["answer"] if call["status"] == 202 else None

    def submit_and_forget(self, request):
        self.call("POST", "/v1/jobs", request, self._new_key("/v1/jobs", request))

    def begin_submitting(self, request):
        """Returns the thread that waits for the answer."""
        return self._send_twin("/v1/jobs", request, self._new_key("/v1/jobs", request))

    def _new_key(self, path, request):
        key = f"{self._client_number}-{len(self._submitted)}"
        self._submitted.append((path, request, key))
        return key

    def _send_twin(self, path, request, key):
        """The same request, to any node, at the same moment."""
        def send():
            with contextlib.suppress(OutOfTime):
                Client(self.target, self.user, self.token, self.random).call(
                    "POST", path, request, key)
        twin = threading.Thread(target=send, daemon=True)
        twin.start()
        return twin

    def repeat_an_old_request(self):
        if self._submitted:
            self.call("POST", *self.random.choice(self._submitted))

    def wait_for_start(self, job):
        while job and "queue_position" in job:
            job = self.insist("GET", f"/v1/jobs/{job['id']}?wait=0.02")["answer"]
        return job

    def wait(self, job):
        """The ended job, or None if the cluster denies knowing it."""
        while job["state"] == "pending":
            call = self.insist("GET", f"/v1/jobs/{job['id']}?wait=0.5")
            if call["status"] != 200:
                return None
            job = call["answer"]
        return job

    def all_jobs(self):
        """The newest first."""
        path = "/v1/jobs?limit=500"
        while path:
            page = self.insist("GET", path)["answer"]
            yield from page.get("jobs", [])
            path = "next" in page and f"/v1/jobs?limit=500&after={page['next']}"

    def download(self, job, once=False):
        get = self.call if once else self.insist
        for word in [*filter(job["request"].get, (*RASTERS, *TABLES)), "result"]:
            path = f"outputs/{word}.csv" if word in TABLES else f"outputs/{word}"
            get("GET", f"/v1/jobs/{job['id']}/{word if word in ('labels', 'patches', 'result') else path}")

    def follow(self, job):
        if self.random.random() < 0.2:
            self.download(job, once=True)
        if self.random.random() < 0.1:
            time.sleep(self.random.expovariate(20))
            self.insist("POST", f"/v1/jobs/{job['id']}/cancel")
        ended = self.wait(job)
        if ended:
            self.download(ended)
            self.call("GET", f"/v1/jobs/{job['id']}")
        return ended

    def import_map(self, name, source, files=None):
        """By upload if `files` is the folder of an imported map. True if the import was done."""
        request = {"name": name, "overwrite": True, **source}
        if files:
            opened = self.insist("POST", "/v1/uploads")
            if opened["status"] != 201:
                return False
            upload = opened["answer"]["id"]
            self.target.recorder.write("upload", id=upload, source=source)
            for file in filter(Path.is_file, files.iterdir()):  # The index is not uploaded.
                self.insist("PUT", f"/v1/uploads/{upload}/{file.name}", file.read_bytes())
            request = {"name": name, "overwrite": True, "upload": upload}
        job = self.submit(request, "/v1/maps")
        ended = job and self.wait(job)
        return bool(ended) and ended["state"] == "done"
