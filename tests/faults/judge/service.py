"""Promises about the service as a whole."""

import math

from faults.judge.jobs import names_damage
from faults.judge.record import describe, is_submission, is_whole

# The load sends no bad request, so nothing else has a reason. Other checks judge these.
EXPECTED_STATUSES = (200, 201, 202, 204, 401, 404, 409, 410, 429, 503)


def refusals_are_explicit(record):
    for call in filter(is_whole, record.calls):
        detail = call.get("answer", {}).get("detail", "")
        faults = record.faults_during(call["sent"], call["received"])
        is_import = call["method"] in ("POST", "PUT") and not call["path"].startswith(("/v1/jobs", "/v1/query"))
        if "not_json" in call or (call["status"] >= 400 and not detail):
            yield f"No reason came when {describe(call)}"
        elif call["status"] in (429, 503) and "retry_after" not in call:
            yield f"No Retry-After came when {describe(call)}"
        elif (is_import and call["status"] == 404
              or (is_import or is_submission(call) or call["path"] == "/v1/query") and call["status"] in (409, 410)):
            yield f"A good request was turned down: {describe(call)}"
        elif call["status"] not in EXPECTED_STATUSES and not names_damage(detail, faults):
            yield f"{describe(call)} during {[fault['kind'] for fault in faults]}"


def tokens_hold(record):
    owners = {f"/v1/tokens/{call['answer']['id']}": call["answer"]["user"] for call in record.calls
              if call["path"] == "/v1/tokens" and "id" in call.get("answer", {})}
    asked, revoked = {}, {}
    for call in record.calls:
        if call["method"] == "DELETE" and call["path"] in owners:
            asked.setdefault(owners[call["path"]], call["sent"])
            if call["status"] in (204, 404):
                revoked.setdefault(owners[call["path"]], call["received"])
    for call in record.calls:
        if call["status"] == 401 and call["received"] < asked.get(call["user"], math.inf):
            yield f"{call['user']} has a good token, but {describe(call)}"
        if call["status"] not in (None, 401, 429, 503) and call["sent"] > revoked.get(call["user"], math.inf):
            yield f"{call['user']}'s token was revoked, but {describe(call)}"


def recovers_unaided(record):
    for stall in record.events["stall"]:
        yield f"At {stall['time']:.3f}: {stall['what']}"


def stores_are_never_shared(record):
    for fault in record.faults:
        if fault.get("trespass"):
            yield f"During {fault['kind']}, a cluster used a store that is not its own: {fault['trespass']}"


def no_process_dies_unasked(record):
    for death in record.events["exit"]:
        if not death.get("disk_full"):
            yield f"{death['node']} had ended with status {death['status']} by {death['time']:.3f}"
