"""The judge can say no: a real history passes, and each way of doctoring it is caught."""

import copy
import json
import math
from datetime import datetime, timedelta

from faults.history import read_events
from faults.judge.record import Record
from faults.judge.verdict import CHECKS, CHECKS_WITH_REFERENCE, judge
from faults.reference import Reference
from faults.trial import run_trial

DOCTORINGS = []


def caught_by(check):
    return lambda doctor: DOCTORINGS.append((check, doctor))


class Forgery(Record):
    """A history, whose first job is a whole map with its table and labels."""

    def __init__(self, events):
        self.all = copy.deepcopy(events)
        super().__init__(self.all)
        self.job = self.censuses[0]

    def add(self, like, **changes):
        """A call like an earlier one, after all others."""
        last = self.calls[-1]["received"]
        call = {**copy.deepcopy(like), "sent": last + 1, "received": last + 2, **changes}
        self.all.append(call)
        return call

    def add_status(self, **changes):
        status = self.job.calls["status"][-1]
        self.add(status, answer={**status["answer"], **changes})

    def add_error(self, like, status, detail="No."):
        self.add(like, status=status, answer={"detail": detail}).pop("body", None)

    def rewrite(self, word, change):
        """In every download of the job's result or table."""
        calls = [call for call in self.job.calls[word] if "body" in call]
        self.all.append({"event": "body", "hash": "forged",
                         "text": change(self.bodies[calls[0]["body"]])})
        for call in calls:
            call["body"] = "forged"

    def add_to_result(self, *path, amount):
        def change(text):
            place = result = json.loads(text)
            for step in path[:-1]:
                place = place[step]
            place[path[-1]] += amount
            return json.dumps(result)
        self.rewrite("result", change)

    def fail_job(self, cause, reason):
        for _, shown in self.job.sightings:
            if shown["state"] == "done":
                shown.update(state="failed", cause=cause, reason=reason)


@caught_by("never_lost")
def forget_a_job(forgery):
    forgery.add_error(forgery.job.calls["status"][-1], 404)


@caught_by("never_lost")
def drop_a_job_from_the_last_list(forgery):
    for call in forgery.calls:
        if call["received"] > forgery.audit_time and "jobs" in call.get("answer", {}):
            call["answer"]["jobs"] = []
    forgery.all = [event for event in forgery.all if event["time"] < forgery.audit_time
                   or forgery.job.id not in event.get("path", "")]


@caught_by("every_job_ends")
def leave_a_job_pending(forgery):
    for _, shown in forgery.job.sightings:
        shown["state"] = "pending"


@caught_by("no_job_is_left_waiting")
def take_25_minutes_with_no_fault_about(forgery):
    for call, shown in forgery.job.sightings:
        if shown["state"] == "done":
            call["received"] += 1500
            shown["ended"] = (datetime.fromisoformat(shown["ended"]) + timedelta(seconds=1500)).isoformat()


@caught_by("never_moves_back")
def show_a_done_job_as_pending(forgery):
    forgery.add_status(state="pending")


@caught_by("never_moves_back")
def show_a_done_job_as_failed(forgery):
    forgery.add_status(state="failed")


@caught_by("cancelling_holds")
def accept_a_cancel_and_finish_anyway(forgery):
    forgery.add(forgery.job.calls["status"][-1], path=f"/v1/jobs/{forgery.job.id}/cancel")


@caught_by("one_key_is_one_job")
def answer_a_repeat_with_a_new_job(forgery):
    forgery.add(forgery.job.acks[0])["answer"]["id"] = "0123456789abcdef"


@caught_by("one_key_is_one_job")
def make_a_job_that_nobody_is_told_of(forgery):
    forgery.add(forgery.job.calls["status"][-1], path="/v1/jobs?limit=1",
                answer={"jobs": [{**forgery.job.facts, "id": "0123456789abcdef"}]})


@caught_by("fails_only_for_a_true_reason")
def claim_a_cancel(forgery):
    forgery.fail_job("cancelled", "It was cancelled.")


@caught_by("fails_only_for_a_true_reason")
def name_the_wrong_damaged_object(forgery):
    forgery.all.append({"event": "fault", "kind": "damage", "start": 0, "end": 1e10,
                        "damaged": ["maps/a/manifest"]})
    forgery.fail_job("damaged", "maps/b/manifest is damaged.")


@caught_by("fails_only_for_a_true_reason")
def blame_a_short_outage(forgery):
    sent = forgery.job.first_sent
    forgery.all.append({"event": "fault", "kind": "store-down", "start": sent, "end": sent + 0.3, "store_out": ["down"]})
    forgery.fail_job("other", "The store gave an error.")


@caught_by("equals_the_reference")
def be_off_in_a_metrics_twelfth_digit(forgery):
    forgery.add_to_result("landscape", "metrics", "lpi", amount=1e-10)


@caught_by("each_cell_counts_once")
def count_a_cell_twice(forgery):
    forgery.add_to_result("classes", 0, "cells", amount=1)


@caught_by("every_patch_is_right")
def list_a_patch_twice(forgery):
    forgery.rewrite("patches", lambda text: text + text[text.rindex("\n"):])


@caught_by("every_label_is_right")
def give_out_other_labels(forgery):
    forgery.rewrite("labels", lambda fingerprint: fingerprint[::-1])


@caught_by("nothing_partial_shows")
def pass_a_short_table_as_whole(forgery):
    forgery.rewrite("patches", lambda text: text[:text.rindex("\n")])


@caught_by("nothing_partial_shows")
def be_done_without_the_table(forgery):
    forgery.add_error(forgery.job.calls["patches"][-1], 409)


@caught_by("nothing_partial_shows")
def cut_a_table_short_with_no_fault_about(forgery):
    forgery.add(forgery.job.calls["patches"][-1], error="IncompleteRead").pop("body")


@caught_by("results_never_change")
def compute_a_result_again(forgery):
    forgery.add(forgery.job.calls["result"][-1], run={"seconds": -1})


@caught_by("bound_to_the_current_version")
def read_another_map(forgery):
    forgery.job.facts["version"] = forgery.imports[0].facts["version"]


@caught_by("maps_stay")
def forget_a_map(forgery):
    forgery.add_error({**forgery.job.acks[0], "key": "new"}, 404)


@caught_by("maps_stay")
def deny_a_map_to_whoever_looks_it_up(forgery):
    forgery.add_error({**forgery.job.calls["status"][-1], "path": f"/v1/maps/{forgery.job.request['raster']}"}, 404)


@caught_by("maps_stay")
def let_a_late_delete_undo_an_import(forgery):
    delete = {**forgery.calls[0], "method": "DELETE", "status": 204, "answer": {},
              "path": f"/v1/maps/{forgery.job.request['raster']}?if_revision=1"}
    forgery.all.append(delete)
    forgery.add(delete)
    forgery.add({**forgery.job.acks[0], "key": "new"}, status=404, answer={"detail": "No."},
                sent=forgery.calls[-1]["received"] + 3, received=forgery.calls[-1]["received"] + 4)


@caught_by("refusals_are_explicit")
def refuse_without_saying_how_long(forgery):
    forgery.add_error({**forgery.job.acks[0], "key": "new"}, 503)


@caught_by("refusals_are_explicit")
def find_a_conflict_in_a_good_census(forgery):
    forgery.add_error({**forgery.job.acks[0], "key": "new"}, 409)


@caught_by("tokens_hold")
def forget_a_token(forgery):
    forgery.add_error(forgery.job.calls["status"][-1], 401)


@caught_by("tokens_hold")
def let_a_revoked_token_open_an_upload(forgery):
    made = next(call for call in forgery.calls if call["path"] == "/v1/tokens" and "id" in call.get("answer", {}))
    revoked = forgery.add(made, method="DELETE", path=f"/v1/tokens/{made['answer']['id']}", status=204, answer={})
    forgery.add(made, user=made["answer"]["user"], path="/v1/uploads", answer={"id": "0123456789abcdef"},
                sent=revoked["received"] + 1, received=revoked["received"] + 2)


@caught_by("recovers_unaided")
def stall(forgery):
    forgery.all.append({"event": "stall", "time": 0, "what": "A node never came back."})


@caught_by("stores_are_never_shared")
def write_to_the_wrong_store(forgery):
    next(event for event in forgery.all if event["event"] == "fault")["trespass"] = ["maps"]


@caught_by("no_process_dies_unasked")
def crash(forgery):
    forgery.all.append({"event": "exit", "time": 0, "node": "worker-1", "status": -6})


def add_period(forgery, kind, start, end, **more):
    forgery.all.append({"event": "period", "time": end, "kind": kind, "start": start, "end": end,
                        **more})


@caught_by("others_wait_as_usual")
def delay_a_result_in_a_hostile_period(forgery):
    sent = forgery.job.first_sent
    add_period(forgery, "attack", sent, sent + 1e-6)
    add_period(forgery, "none", sent + 1e-6, math.inf)
    for call in forgery.job.calls["result"]:
        call["received"] += 1000


@caught_by("only_the_hostile_user_is_refused")
def refuse_a_bystander(forgery):
    add_period(forgery, "attack", forgery.calls[-1]["received"], math.inf)
    forgery.add({**forgery.job.acks[0], "key": "new"}, status=429, retry_after="1",
                answer={"detail": "No."})


@caught_by("memory_stays_within_limits")
def use_a_byte_too_many(forgery):
    forgery.all.append({"event": "memory", "time": 0, "node": "worker-1", "peak_bytes": 2,
                        "limit_bytes": 1})


def test_each_check_has_a_doctoring():
    assert ({check for check, _ in DOCTORINGS}
            == {check.__name__ for check in CHECKS + CHECKS_WITH_REFERENCE})


def test_a_true_history_passes_and_no_doctored_one_does(patchcensus_path, tmp_path):
    run_trial(patchcensus_path, tmp_path / "trial", "plain", ["kill-busy-workers"], seed=2)
    events = read_events(tmp_path / "trial" / "history.jsonl")
    reference = Reference(patchcensus_path, tmp_path / "maps")
    assert not judge(events, reference)["violations"]

    for check, doctor in DOCTORINGS:
        forgery = Forgery(events)
        doctor(forgery)
        assert check in judge(forgery.all, reference)["violations"], doctor.__name__
