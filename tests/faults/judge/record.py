"""A history, sorted by what it says about each job."""

import re
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime

JOB_PATH = re.compile(r"/v1/jobs/(\w+)(?:/(?:outputs/)?(\w+))?")
SUBMIT_PATHS = ("/v1/jobs", "/v1/maps")


@dataclass
class Job:
    id: str
    acks: list = field(default_factory=list)
    sightings: list = field(default_factory=list)  # Of (call, the job as that call showed it).
    calls: dict = field(default_factory=lambda: defaultdict(list))  # By the path's last word.
    first_sent: float = 0.0  # Of any request with its key, answered or not.

    @property
    def request(self):
        return self.acks[0]["request"]

    @property
    def facts(self):
        return self.sightings[0][1]

    @property
    def versions(self):
        """Of each map that it reads."""
        return [each["version"] for each in (self.facts, *self.facts.get("further_rasters", []))]

    @property
    def ending(self):
        """The first sighting of the job as ended, or None."""
        return next((seen for seen in self.sightings if seen[1]["state"] != "pending"), None)

    @property
    def state(self):
        return self.ending[1]["state"] if self.ending else "pending"

    @property
    def end_seen(self):
        return self.ending[0]["received"] if self.ending else float("inf")

    @property
    def end_time(self):
        return self._credible_stamp or self.end_seen

    @property
    def known_pending_until(self):
        return self._credible_stamp or self._last_seen_pending

    @property
    def _last_seen_pending(self):
        return max([self.first_sent, *(call["sent"] for call, job in self.sightings if job["state"] == "pending")])

    @property
    def _credible_stamp(self):
        """The cluster's own stamp of the end, if the calls bear it out: a client may have been stuck."""
        if not self.ending:
            return None
        stamp = datetime.fromisoformat(self.ending[1]["ended"]).timestamp()
        return stamp if self._last_seen_pending <= stamp <= self.end_seen else None


def is_submission(call):
    return call["method"] == "POST" and call["path"] in SUBMIT_PATHS


def maps_named_in(request):
    return request["raster"] if isinstance(request["raster"], list) else [request["raster"]]


def is_whole(call):
    return "error" not in call


def describe(call):
    outcome = call.get("error") or call.get("answer", {}).get("detail", "")
    return (f"{call['method']} {call['path']} to node {call['node']} at {call['sent']:.3f}"
            f" gave {call['status']} {outcome}").strip()


class Record:
    def __init__(self, events):
        self.events = defaultdict(list)
        for event in events:
            self.events[event["event"]].append(event)
        self.calls = sorted(self.events["call"], key=lambda call: call["received"])
        self.bodies = {body["hash"]: body["text"] for body in self.events["body"]}
        self.faults = self.events["fault"]
        self.faults_recorded = all(start["faults_recorded"] for start in self.events["start"])
        self.audit_time = min((audit["time"] for audit in self.events["audit"]), default=None)
        self.by_key = defaultdict(list)
        self.jobs = {}
        for call in self.calls:
            self._sort(call)
        self.acknowledged = [job for job in self.jobs.values() if job.acks]
        for job in self.acknowledged:
            tries = self.by_key[job.acks[0]["user"], job.acks[0]["key"]]
            job.first_sent = min(call["sent"] for call in tries)
        self.imports = [job for job in self.acknowledged if job.acks[0]["path"] == "/v1/maps"]
        self.censuses = [job for job in self.acknowledged if job.acks[0]["path"] == "/v1/jobs"]
        self.sources = self._sources_by_version()

    def faults_during(self, start, end):
        return [fault for fault in self.faults if fault["start"] <= end and start <= fault["end"]]

    def _job(self, job_id):
        return self.jobs.setdefault(job_id, Job(job_id))

    def _sort(self, call):
        answer = call.get("answer", {})
        if is_submission(call):
            self.by_key[call["user"], call["key"]].append(call)
            if "id" in answer:
                self._job(answer["id"]).acks.append(call)
        elif named := JOB_PATH.match(call["path"]):
            self._job(named[1]).calls[named[2] or "status"].append(call)
        for shown in [answer] if "state" in answer else answer.get("jobs", []):
            self._job(shown["id"]).sightings.append((call, shown))

    def _sources_by_version(self):
        sources = {held["version"]: held["source"] for held in self.events["map"]}
        uploads = {upload["id"]: upload["source"] for upload in self.events["upload"]}
        for job in self.imports:
            request = job.request
            sources[job.facts["version"]] = (
                uploads[request["upload"]] if "upload" in request else {"synth": request["synth"]})
        return sources
