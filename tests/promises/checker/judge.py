"""Holds a record to the promises. Each check yields (promise, time, sentence), with the ids of ../README.md.

A restored ledger is judged on its own calls together with all that ended before its backup began.
"""

import json
import re
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

from checker.client import is_final
from checker.hostile import HOSTILE_USER
from checker.layers import layers_are_right
from checker.rig import RESULT_EXPIRY
from checker.rights_judge import Rights, count_rights, expiries_hold, rights_hold, usage_adds_up
from checker.variant_judge import count_reuse, no_reuse_is_obeyed, variants_are_right

NEVER = float("inf")
JOB_PATH = re.compile(r"/v1/(jobs|trash)/(\w+)(?:/(\w+))?")
FACTS = ("kind", "user", "raster", "version", "request", "submitted")
ENDING = ("state", "ended", "cause", "reason")
MOST_CRASHES = 2
NOT_LISTED = "not listed"  # Only a request for one map gives its legend.


def told(call):
    outcome = call.get("error") or call.get("answer", {}).get("detail", "")
    return f"{call['method']} {call['path']} by {call['user']} on node {call['node']} gave {call['status']} {outcome}".strip()


def succeeded(call):
    return is_final(call) and call["status"] < 300


class Record:
    def __init__(self, events):
        self.all = defaultdict(list)
        for event in events:
            self.all[event["event"]].append(event)
        self.takeover = next((era["takeover"] for era in self.all["era"] if "takeover" in era), [NEVER, NEVER])
        self.upgrade = next((event["time"] for event in self.all["upgrade"]), -NEVER)
        self.changes, ends = defaultdict(list), {end["serial"]: end for end in self.all["changed"]}
        for change in self.all["change"]:
            end = ends.get(change["serial"], {"time": NEVER, "state": change["state"]})
            self.changes[change["kind"], change["name"]].append(
                {**change, "ended": end["time"], "state": end.get("state", change["state"]), "refused": "state" not in end})
        self.owners = {change["user"]: key for key, changes in self.changes.items() for change in changes}
        self.acks = {}
        for ack in sorted(self.all["ack"], key=lambda ack: ack["received"]):
            self.acks.setdefault(ack["job"], ack)
        self.rights = Rights(self)
        self.eras = [Era(self, {"era": 0, "runs_jobs": True}), *(Era(self, era) for era in self.all["era"])]

    def faults_during(self, start, end):
        return [fault for fault in self.all["fault"] if fault["start"] <= end and start <= fault["end"]]


class Era:
    def __init__(self, record, about):
        self.record, self.number, self.as_of, self.runs_jobs = record, about["era"], about.get("as_of"), about["runs_jobs"]
        self.sightings, self.calls_on = defaultdict(list), defaultdict(list)
        for call in sorted(self.known("call"), key=lambda call: call["received"]):
            answer = call.get("answer", {})
            for job in [answer] if "state" in answer else answer.get("jobs", []):
                self.sightings[job["id"]].append((call, job))
            if (named := JOB_PATH.match(call["path"])) and not record.rights.refusal_of(call):
                self.calls_on[named[2]].append((f"{call['method']} {named[1]} {named[3] or ''}".strip(), call))
        self.acks = {ack["job"]: record.acks[ack["job"]] for ack in self.known("ack")}
        self.endings = {job: ending for job, seen in self.sightings.items()
                        if (ending := next((each for each in seen if each[1]["state"] != "pending"), None))}

    def own(self, kind):
        """The first ledger's time ends where the takeover begins."""
        return [event for event in self.record.all[kind]
                if event["era"] == self.number and (self.number or event["time"] < self.record.takeover[0])]

    def known(self, kind):
        earlier = [event for event in self.record.all[kind] if self.as_of and not event["era"] and event["time"] < self.as_of[0]]
        return earlier + self.own(kind)

    def possible(self, kind, name, event):
        """The states that a name may have had during an event. None if its owner lost track."""
        start, end = self.as_of if event["era"] else (event["sent"], event["received"])
        states = [{"now": None, "trash": []}]
        for change in self.record.changes.get((kind, name), []) if self.record.rights.sees(event["user"], kind, name) else ():
            # An import that failed may have been pending at the backup, and then runs again.
            if change["time"] > end or change["refused"] and not (event["era"] and change["ended"] > start):
                continue
            states = [*([] if change["ended"] < start else states), change["state"]]
        return None if "unknown" in states else states

    def asked(self, job, what, before=NEVER):
        return [call for word, call in self.calls_on[job] if word == what and call["sent"] < before]

    def lost(self, promise):
        """What a restored ledger lacks, its backup lacked."""
        return "28" if self.number else promise


def jobs_survive(era):
    for job, ack in era.acks.items():
        for word, call in era.calls_on[job]:
            if "jobs" in word and call["status"] == 404 and call["sent"] > ack["received"] and call["era"] == era.number:
                yield era.lost("1"), call["sent"], f"{job} was acknowledged, but {told(call)}"
    for listing in era.own("listed"):
        for job in {job for job, ack in era.acks.items() if ack["received"] < listing["sent"]} - set(listing["jobs"]):
            yield era.lost("1"), era.acks[job]["received"], f"{job} was acknowledged, but is not listed"
        if len(set(listing["jobs"])) < len(listing["jobs"]):
            yield "9", listing["sent"], "the list of jobs has one twice"
    for listing in era.own("listed")[:1] if era.runs_jobs else ():
        for job in set(listing["jobs"]) - era.endings.keys():
            yield "2", listing["sent"], f"{job} never ended: {era.sightings[job][-1][1]}"


def jobs_never_move_back(era):
    for job, seen in era.sightings.items():
        ended = [each for each in seen if each[1]["state"] != "pending"]
        for names, shown in ((FACTS, seen), (ENDING, ended)):
            for call, document in shown[1:]:
                if other := [name for name in names if document.get(name) != shown[0][1].get(name)]:
                    yield era.lost("6"), call["sent"], f"{job} has another {other} when {told(call)}"
                    break
        proofs = [call["received"] for word, call in era.calls_on[job]
                  if word in ("GET jobs result", "GET jobs outputs") and succeeded(call)]
        end = min([*proofs, *(call["received"] for call, _ in ended), NEVER])
        for call, document in seen:
            if document["state"] == "pending" and call["sent"] > end:
                yield era.lost("6"), call["sent"], f"{job} had ended, but is pending when {told(call)}"
        for call in filter(succeeded, era.asked(job, "POST jobs cancel")):
            if {document["state"] for _, document in ended} != {"failed"} or call["answer"]["state"] != "failed":
                yield "10", call["sent"], f"{job} did not end as failed, though {told(call)}"


def one_key_is_one_job(era):
    by_key, unsure = defaultdict(list), Counter()
    for call in era.own("call"):
        if call["method"] == "POST" and call["path"] in ("/v1/jobs", "/v1/maps"):
            by_key[call["user"], call["key"] or call["sent"]].append(call)
    for (user, key), calls in by_key.items():
        acks = list(filter(succeeded, calls))
        if len(ids := {call["answer"]["id"] for call in acks}) > 1:
            yield "9", acks[-1]["sent"], f"{user}'s key {key} made the jobs {sorted(ids)}"
        for call in calls if acks else ():
            if "error" not in call and call["status"] not in (202, 503) and call["sent"] > acks[0]["received"]:
                yield "9", call["sent"], f"{user}'s key {key} had made a job, but {told(call)}"
        unsure[user] += not acks and any("error" in call or call["status"] == 503 for call in calls)
    for use in era.own("tool"):
        unsure[use["user"]] += bool(use.get("submits")) and (use["action"] == "import" or use["outcome"] != "done")
    for listing in era.own("listed")[:1] if not era.number else ():
        strays = defaultdict(list)
        for job in set(listing["jobs"]) - era.acks.keys():
            strays[era.sightings[job][0][1]["user"]].append(job)
        for user, jobs in strays.items():
            if len(jobs) > unsure[user]:
                yield "9", listing["sent"], f"{user} has {len(jobs)} jobs that nobody saw made, from {unsure[user]} submissions"


def failures_are_true(era):
    poisons = {fault.get("poison") for fault in era.record.all["fault"]}
    for job, (call, document) in era.endings.items():
        cause, reason = document.get("cause"), document.get("reason", "")
        if document["state"] == "done" or call["era"] != era.number:
            continue
        if cause == "cancelled":
            true = any(each["path"] == f"/v1/jobs/{job}/cancel" for each in era.record.all["call"])
        elif job in poisons:
            true = "crash" in reason
        elif document["user"] == HOSTILE_USER:
            true = reason and "crash" not in reason
        else:
            true = re.search(r"/m\d-m\d-", document["request"].get("url", "")) and re.search("change|meanwhile", reason)
        # A restored ledger shows again what failed while its backup ran.
        if not true and not (era.number and era.record.eras[0].endings.get(job, [0, {}])[1].get("ended") == document["ended"]):
            yield "11", era.record.acks.get(job, call)["received"], f"{job} ({document['kind']}) failed as {cause}: {reason}"


def downloads_are_whole(era):
    for job, (first, document) in era.endings.items():
        for word, call in era.calls_on[job]:
            if call["era"] != era.number or not is_final(call):
                continue
            purged = era.asked(job, "DELETE trash", call["received"]) or era.number and era.record.eras[0].asked(job, "DELETE trash")
            if word == "POST trash restore" and call["status"] == 404 and not purged and document["kind"] != "import":
                yield "28", call["sent"], f"{job}'s result was not purged, but {told(call)}"
            if word not in ("GET jobs result", "GET jobs outputs"):
                continue
            if document["state"] == "failed" and succeeded(call):
                yield "8", call["sent"], f"{job} failed, but {told(call)}"
            elif document["state"] == "done" and call["status"] == 409 and call["sent"] > first["received"]:
                yield "8", call["sent"], f"{job} was done, but {told(call)}"
            elif call["status"] == 410 and not purged and job in era.record.acks:
                if call["received"] < era.record.acks[job]["sent"] + RESULT_EXPIRY:
                    yield "API3", call["sent"], f"{job} expired early: {told(call)}"
            elif call["status"] == 200 and int(call.get("file-bytes", call["bytes"])) != call["bytes"]:
                yield "8", call["sent"], f"{call['bytes']} bytes of {call['file-bytes']} passed for whole: {told(call)}"
    first = {}
    for got in (got for got in era.known("got") if got["form"] not in ("printed", "converted")):
        if first.setdefault((got["job"], got["output"], got["form"]), got["blob"]) != got["blob"] and got["era"] == era.number:
            yield "7", got["sent"], f"{got['job']}'s {got['output']}.{got['form']} came with other bytes, by {got['by']}"


def _map_fits(entry, held):
    if not (entry and held):
        return not entry and not held
    has_legend = entry.get("legend") is NOT_LISTED or (entry.get("legend") or {}).get("10") == held["legend"]
    return held["version"] in (None, entry["version"]) and has_legend


def _set_fits(entry, held):
    if not (entry and held):
        return not entry and not held
    return all(held[name] in (None, entry[name]) for name in ("bytes", "blob") if name in entry)


def names_hold(era):
    """Each name shows what its only writer last put there. One sentence for each name is enough."""
    kinds, reported = {"maps": ("map", _map_fits), "regions": ("regions", _set_fits)}, set()
    for call in era.own("call"):
        named = re.fullmatch(r"/v1/(maps|regions|trash)(?:/([\w-]+))?", call["path"])
        if not (named and call["method"] == "GET" and is_final(call) and call["status"] in (200, 404)):
            continue
        if named[1] == "trash":
            states = call["user"] in era.record.owners and era.possible(*era.record.owners[call["user"]], call)
            shown = sorted(item["id" if item["kind"] == "map" else "bytes"] for item in call["answer"]["trash"]) if states else []
            if states and shown not in [sorted(state["trash"]) for state in states] and call["user"] not in reported:
                reported.add(call["user"])
                yield "28", call["sent"], f"{call['user']}'s trash holds {shown}, not one of {[state['trash'] for state in states]}"
            continue
        kind, fits = kinds[named[1]]
        if named[2]:
            shown = {named[2]: (call.get("answer") or call) if call["status"] == 200 else None}
        else:
            shown = {name: None for each, name in era.record.changes if each == kind}
            shown.update({entry["name"]: {"legend": NOT_LISTED, **entry} for entry in call["answer"][named[1]]})
        for name, entry in shown.items():
            states = era.possible(kind, name, call)
            if states and not any(fits(entry, state["now"]) for state in states) and name not in reported:
                reported.add(name)
                yield era.lost("13"), call["sent"], (f"{name} is {str(entry)[:200]}, not one of"
                                                     f" {[state['now'] for state in states]}, when {told(call)}")
    for refusal in era.own("refusal"):
        if {"maps", "lands"} & (ask := refusal["ask"]).keys():
            continue  # layers.py or variant_judge.py judges it.
        names = [("map", ask["raster"])] + [("regions", ask.get("set"))] * ("set" in ask) if "raster" in ask else []
        states = [state for name in names for state in era.possible(*name, refusal) or [{"now": None}]]
        if refusal["status"] != 404 or all(state["now"] for state in states):
            yield (era.lost("13") if refusal["status"] == 404 else "14", refusal["sent"],
                   f"{refusal['user']}'s good request {ask} got {refusal['status']} {refusal['detail']}")


def refusals_are_explicit(era):
    for call in (call for call in era.own("call") if "error" not in call):
        if "not_json" in call or call["status"] >= 400 and not call["answer"].get("detail"):
            yield "14", call["sent"], f"no reason came when {told(call)}"
        elif call["status"] in (429, 503) and "retry-after" not in call:
            yield "14", call["sent"], f"no Retry-After came when {told(call)}"
        elif call["status"] == 500:
            promise = "14" if era.record.faults_during(call["sent"], call["received"]) else era.lost("U3")
            yield promise, call["sent"], f"nobody damaged the store, but {told(call)}"
        elif call["status"] == 400 and call["user"] == HOSTILE_USER:
            continue
        elif call["status"] == 403 == era.record.rights.refusal_of(call):
            continue
        elif call["status"] not in (200, 201, 202, 204, 206, 401, 404, 409, 410, 429, 503):
            yield "14", call["sent"], told(call)


def tokens_hold(era):
    for call in filter(is_final, era.own("call")):
        states = [{"now": True}] if call["user"] == "admin" else era.possible("token", call["user"], call)
        if not any(bool(state["now"]) == (call["status"] != 401) for state in states):
            yield era.lost("15"), call["sent"], f"the token was {'good' if call['status'] == 401 else 'not good'}, but {told(call)}"


def tools_tell_the_truth(era):
    failed = [document for _, document in era.endings.values() if document["state"] == "failed"]
    for use in era.own("tool"):
        said = f"{use['tool']}'s {use['action']} ended as {use['outcome']}: {use['text'].strip()}"
        if use.get("left"):
            yield "CLI2", use["sent"], f"{use['left']} were left when {said}"
        if use["outcome"] == "unavailable":
            if use["action"] == "result" and use["received"] - use["sent"] < 290:
                yield "CLI3", use["sent"], f"after only {use['received'] - use['sent']:.0f} s, {said}"
        elif use["outcome"] != "done" and "has expired" not in use["text"]:
            if not any(job["id"] == use.get("job") or use["action"] == job["kind"] and job["user"] == use["user"] for job in failed):
                yield "CLI1", use["sent"], f"the request was good and no job failed, but {said}"


def nodes_behave(era):
    crashes = defaultdict(list)
    for death in era.own("exit"):
        faults = era.record.faults_during(death["time"], death["time"])
        poison = next((fault["poison"] for fault in faults if "poison" in fault), None)
        if death["asked"]:
            if death["status"]:
                yield "O1", death["time"], f"{death['node']} ended with status {death['status']} after SIGTERM"
        elif poison and death["node"].startswith("control") and death["status"] == -11:
            crashes[poison].append(death)
        elif not (death["status"] > 0 and any(fault.get("may_exit") == death["node"] for fault in faults)):
            yield "20", death["time"], f"{death['node']} ended unasked, with status {death['status']}"
    for job, deaths in crashes.items():
        if len(deaths) > MOST_CRASHES:
            yield "O5", deaths[0]["time"], f"{job} crashed {len(deaths)} control nodes: {[death['node'] for death in deaths]}"
    for event in (*era.own("stall"), *era.own("surprise")):
        yield event["promise"], event["time"], event["what"]
    for fault in era.own("fault"):
        if fault.get("trespass"):
            yield "22", fault["start"], f"nodes changed {len(fault['trespass'])} files in a copy of the store: {fault['trespass'][:2]}"
    for backup in era.own("backup"):
        if backup["exists"] != (backup["status"] == 0) or backup["status"] not in (0, 1, 3):
            yield "28", backup["start"], f"`ledger backup` gave {backup['status']}, and {'a' if backup['exists'] else 'no'} file"
        elif backup["status"] == 1 and not era.record.faults_during(backup["start"], backup["end"]):
            yield "28", backup["start"], f"`ledger backup` failed on a whole cluster: {backup['text']}"


def late_acknowledgements(record):
    return [call for call in record.all["call"] if not call["era"] and call["method"] != "GET" and succeeded(call)
            and call["path"] != "/v1/query" and call["sent"] > record.takeover[1]]


def one_ledger_owns_the_store(era):
    for rehearsal in era.own("rehearsed"):
        if rehearsal["changed"]:
            yield "27", rehearsal["time"], f"a rehearsal changed the store: {rehearsal['changed']}"
    for call in era.own("call") if not era.runs_jobs else ():
        if call["method"] != "GET" and succeeded(call):
            yield "27", call["sent"], f"in a rehearsal, {told(call)}"
    for call in late_acknowledgements(era.record) if not era.number else ():
        late = call["sent"] - era.record.takeover[1]
        yield "27", call["sent"], f"{late:.1f} s after the takeover, the former owner's {told(call)}"


def answers_are_right(era, answers):
    """A job's downloads must all fit one map, set and legend that had their names while it was submitted."""
    by_job, contents_of, found = defaultdict(list), {}, []
    for got in era.own("got"):
        by_job[got["job"]].append(got)

    def judged(job):
        ack, version = era.record.acks[job], era.sightings[job][0][1]["version"] if era.sightings.get(job) else None
        ask = ack["ask"]
        maps = era.possible("map", ask["raster"], ack)
        sets = era.possible("regions", ask["set"], ack) if "set" in ask else [{"now": {"drawn": ask.get("drawn")}}]
        if not (maps and sets):
            return
        held = [state["now"] for state in maps if state["now"] and (not version or state["now"]["version"] in (None, version))]
        fitting = [(content, state["now"]["drawn"], each["legend"], is_earlier) for each in held for content in each["contents"]
                   for state in sets if state["now"] for is_earlier in {ack[end] < era.record.upgrade for end in ("sent", "received")}]
        if not fitting:
            found.append((era.lost("12"), ack["sent"], f"{job} {ask} reads version {version}, but its names held {maps} and {sets}"))
        for got in sorted(by_job[job], key=lambda got: got["output"] != "result") if fitting else ():
            if got["form"] == "parquet" and not answers.pyarrow.exists():
                continue
            complaints = {each: answers.complaint(got["blob"], got["output"], got["form"], got["rows"], json.dumps(ask), *each)
                          for each in fitting}
            if not (fitting := [each for each in fitting if not complaints[each]]):
                found.append(("3" if got["output"] == "result" else "4", ack["sent"],
                              f"{job} {ask}: its {got['output']}.{got['form']} by {got['by']} is wrong: {complaints}"))
                return
        if fitting and version and by_job[job]:
            contents_of.setdefault(version, []).append({content for content, *_ in fitting})

    if answers.pyarrow.exists():
        answers.convert_parquet({got["blob"] for got in era.own("got") if got["form"] == "parquet"})
    jobs = {*by_job, *(ack["job"] for ack in era.own("ack"))}
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(judged, [job for job in jobs if "raster" in era.record.acks.get(job, {}).get("ask", {})]))
    yield from found
    for version, contents in contents_of.items():
        if not set.intersection(*contents):
            yield "26", 0, f"the version {version} was one map for some jobs, and another for others"


CHECKS = (jobs_survive, jobs_never_move_back, one_key_is_one_job, failures_are_true, downloads_are_whole, names_hold,
          refusals_are_explicit, tokens_hold, tools_tell_the_truth, nodes_behave, one_ledger_owns_the_store,
          rights_hold, expiries_hold, usage_adds_up)


def judge(events, answers):
    """{"broken": {promise: [sentence]}, "confused": [traceback], "counts": {...}}"""
    record, broken, start = Record(events), defaultdict(list), events[0]["time"]
    for era in record.eras:
        for promise, time, what in [*(each for check in CHECKS for each in check(era)), *answers_are_right(era, answers),
                                    *layers_are_right(era, answers), *variants_are_right(era, answers),
                                    *no_reuse_is_obeyed(era, answers)]:
            recent = [fault["kind"] for fault in record.faults_during(time - 1, time + 1)]
            broken[promise].append(f"[era {era.number}, {time - start:.1f} s, {' and '.join(recent) or 'no fault'}] {what}")
    return {"broken": dict(broken), "confused": [event["what"] for era in record.eras for event in era.own("confused")],
            "counts": {**_counts(record), **count_reuse(record.eras[0], answers)}}


def _counts(record):
    first, events = record.eras[0], record.all
    counts = Counter(calls=len(events["call"]) + len(events["tool"]), faults=len(events["fault"]), downloads=len(events["got"]),
                     jobs=len({job for era in record.eras for job in (*era.sightings, *era.acks)}))
    counts.update(f"fault {fault['kind']}" for fault in events["fault"])
    counts.update(f"{job['state']} {job['kind']} {job.get('cause', '')}".strip() for _, job in first.endings.values())
    counts.update(f"import by {ack['ask']['how']}" for ack in record.acks.values() if "how" in ack["ask"])
    counts.update(f"got {got['output']}.{got['form']} by {got['by']}" for got in events["got"])
    counts.update(f"{use['tool']} {use['outcome']}" for use in events["tool"])
    counts.update(f"changes of a {change['kind']}" for change in events["change"])
    counts.update("backups" if backup["status"] == 0 else "backups that failed" for backup in events["backup"])
    counts.update("takeovers" if era["runs_jobs"] else "rehearsals" for era in events["era"])
    counts.update("restores from the trash" for call in events["call"] if call["path"].endswith("/restore") and succeeded(call))
    counts.update("jobs taken over" for _, job in first.endings.values() if job.get("takeovers"))
    counts.update("poisonous jobs that missed" for fault in events["fault"]
                  if fault.get("poison") in first.endings and first.endings[fault["poison"]][1]["state"] == "done")
    counts.update(f"queries with {call.get('error') or call['status']}" for call in events["call"] if call["path"] == "/v1/query")
    counts.update("jobs on several maps" for ack in record.acks.values() if "maps" in ack["ask"])
    counts.update("requests held over a revocation" for _ in events["held"])
    counts.update("hostile requests" for call in events["call"] if call["user"] == HOSTILE_USER and call["key"] and is_final(call))
    counts.update("changes that a former owner acknowledged" for _ in late_acknowledgements(record))
    for each in (count_rights(first), *(event["counts"] for event in events["bucket"])):
        counts.update(each)
    return dict(sorted(counts.items()))
