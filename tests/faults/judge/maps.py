"""Promises about maps. One client changes each name, but its abandoned requests may land late."""

import re
from collections import defaultdict

from faults.judge.record import describe, is_submission, is_whole, maps_named_in


def _deletions(record):
    """All requests to delete one revision are one deletion, which is over at the first answer."""
    by_name, of_revisions = defaultdict(list), defaultdict(list)
    for call in record.calls:
        if call["method"] == "DELETE" and call["path"].startswith("/v1/maps/"):
            name, _, condition = call["path"].rpartition("/")[2].partition("?")
            (of_revisions[name, condition] if condition else by_name[name]).append(call)
    for (name, _), calls in of_revisions.items():
        answers = (call for call in calls if is_whole(call) and call["status"] in (204, 404, 409))
        by_name[name].append({**next(answers, calls[-1]), "sent": min(c["sent"] for c in calls)})
    return by_name


def _done_imports(record):
    by_name = defaultdict(list)
    for job in record.imports:
        if job.state == "done":
            by_name[job.request["name"]].append(job)
    return by_name


def bound_to_the_current_version(record):
    return stale_bindings(record, record.censuses)


def stale_bindings(record, readers):
    makers = {job.facts["version"]: job for job in record.imports}
    deletions, imports = _deletions(record), _done_imports(record)
    bindings = [(job, *bound) for job in readers
                for bound in zip(maps_named_in(job.request), job.versions, strict=True)]
    for job, name, version in bindings:
        maker = makers.get(version)
        if not maker:
            if (name, version) not in {(m["name"], m["version"]) for m in record.events["map"]}:
                yield f"{job.id} reads the version {version}, which nobody imported"
            continue
        pending = [call["sent"] for call, seen in maker.sightings if seen["state"] == "pending"]
        if (maker.request["name"] != name or maker.state == "failed"
                or max(pending, default=0) > job.acks[0]["received"]):
            yield f"{job.id} reads {name} from {maker.id}, which had not made it"
        changes = [(later.first_sent, later.end_seen) for later in imports[name]]
        changes += [(call["sent"], call["received"]) for call in deletions[name]
                    if call["status"] == 204]
        if any(maker.end_seen < begun and over < job.first_sent for begun, over in changes):
            yield f"{job.id} reads the version {version} of {name}, which was gone by then"


def _maps_asked_for(call):
    if (is_submission(call) or call["path"] == "/v1/query") and "raster" in call["request"]:
        return maps_named_in(call["request"])
    named = re.match(r"/v1/maps/([^/?]+)", call["path"])
    return [named[1]] if named and call["method"] == "GET" else []


def maps_stay(record):
    deletions, imports = _deletions(record), _done_imports(record)
    held = {known["name"] for known in record.events["map"]}

    def must_exist(name, call):
        made = [job.first_sent for job in imports[name] if job.end_seen < call["sent"]]
        may_be_deleted = any(
            delete["sent"] < call["received"]
            and (delete["received"] > max(made, default=0) or not is_whole(delete)
                 or delete["status"] >= 500)
            for delete in deletions[name])
        return (made or name in held) and not may_be_deleted

    for call in record.calls:
        names = _maps_asked_for(call) if call["status"] == 404 else []
        if names and all(must_exist(name, call) for name in names):
            yield f"{' and '.join(names)} was imported and not deleted, but {describe(call)}"
