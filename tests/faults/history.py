"""The record of a run: one JSON object on each line, whose "event" is one of these.

start   faults_recorded: false if faults come from outside and may be missing here
call    one HTTP exchange: sent, received, user, node, method, path, key, request, status, and
        answer (JSON), body (the hash of a result or patch table) or error (no whole answer came)
body    hash, text: a result without its "run", a patch table with its rows sorted, or the
        fingerprint of a labelled map
map     name, version, source: a map that the cluster held before the run
upload  id, source: what an upload's files were made from
fault   kind, start, struck, end, target (a job), and what it may excuse: damaged (objects in the
        store), store_out, disk_full
stall   what: something that the cluster did not do in the time allowed
exit    node, status: a process that ended unasked, or uncleanly when asked
period  kind, start, end: a time with or without a hostile user; statuses, what each of his attacks
        got back; breaches, what he made a node do that it must not
memory  node, peak_bytes, limit_bytes
audit   the faults are over, and everything is about to be read again
audited and it has been

Times are Unix seconds that never step, so that they order the calls of one run.
"""

import hashlib
import json
import threading
import time

_EPOCH = time.time() - time.monotonic()


def now():
    return _EPOCH + time.monotonic()


class Recorder:
    def __init__(self, path, faults_recorded):
        self._file = open(path, "x", buffering=1, encoding="utf-8")
        self._lock = threading.RLock()
        self._bodies = set()
        self.write("start", faults_recorded=faults_recorded)

    def write(self, event, **fields):
        line = json.dumps({"event": event, "time": now(), **fields}) + "\n"
        with self._lock:
            self._file.write(line)

    def keep_body(self, text):
        """Large answers recur, so each is written once and known by its hash."""
        name = hashlib.sha256(text.encode()).hexdigest()[:24]
        with self._lock:
            if name not in self._bodies:
                self._bodies.add(name)
                self.write("body", hash=name, text=text)
        return name


def read_events(*paths):
    events = []
    for path in paths:
        with open(path, encoding="utf-8") as lines:
            events.extend(json.loads(line) for line in lines)
    return events
