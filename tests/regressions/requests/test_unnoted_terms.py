"""Elections that the store never hears of, and that an old disk then forgets.

Raft prefers the log with the later term. So a job is safe only if it was confirmed in a later term than all of those.
"""

import time

import pytest
from local_cluster import eventually

from ..operator_steps import A, B, C, CONTROL, answer, ledger, within
from ..ledger.test_forgetful_members import lengthen_log, member, status_of
from ..store.test_proof import away

FULL = 403, "QuotaExceeded"


def term_of(cluster, node):
    return int(status_of(cluster, node)["raftTerm"])


def elect_another(cluster, among=(A, C)):
    """One try. Returns the term before it, or zero if a member is not ready."""
    statuses = {node: member(cluster, node)("maintenance/status") for node in among}
    if not all("leader" in status for status in statuses.values()):
        return 0
    leader, other = sorted(among, key=lambda node: statuses[node]["leader"] != statuses[node]["header"]["member_id"])[:2]
    member(cluster, leader)("maintenance/transfer-leadership", targetID=statuses[other]["header"]["member_id"])
    return int(statuses[A]["raftTerm"])


def marked_term(bucket):
    marks = [name.split("/held_")[1].split("_") for name in list(bucket.objects) if "/held_" in name]
    return max(int(mark.split(".")[0]) for each in marks for mark in each if mark != "x")


def note_skip(bucket, term):
    folder = next(name for name in list(bucket.objects) if "/held_" in name).split("/held_")[0]
    bucket.objects[f"{folder}/skip_{term}"] = b""


def cluster_at_term(new_cluster, bucket, term):
    """As after thousands of skips. The next ones are of 49 terms at term 800,000, and of 40 at 890,000."""
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.kill(*CONTROL)
    note_skip(bucket, term)
    cluster.start(*CONTROL)
    cluster.wait_until_all_vote()
    cluster.wait(cluster.submit_synth("land"))
    return cluster


def confirms_beyond_forgotten_elections(new_cluster, bucket, refusal, at_term):
    """A and C hold as many as they will, up to more than two skips. Then B and an old C confirm a job."""
    cluster = cluster_at_term(new_cluster, bucket, at_term)
    cluster.kill(B)
    before = cluster.copy_disk(C)
    bucket.fault = lambda method, *_: method == "PUT" and refusal
    terms = [term_of(cluster, A)]

    def has_stopped():
        return any("too many elections" in cluster.node(node)["waiting_for"] for node in (A, C))

    def has_held(elections):
        time.sleep(0.25)  # The election timeout. Only an operator can make them come faster.
        terms.append(elect_another(cluster))
        return max(terms) >= terms[0] + elections

    eventually(lambda: has_stopped() or has_held(38 if at_term == 800_000 else 32), 120)
    within(30, has_stopped)
    eventually(lambda: has_stopped() or has_held(110), 120)
    cluster.kill(A, C)
    cluster.replace_disk(C, before)
    bucket.fault = lambda *_: None
    cluster.start(B, C)
    cluster.submit_synth("later", via=B)
    return marked_term(bucket) > max(terms) + 1


def test_v70_a_disk_that_has_forgotten_a_skip_of_terms_loses_no_job(new_cluster, bucket):
    """A and C start, and later B and an old C, while the store takes no writes. So both pairs skip to the same term."""
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill(*CONTROL)
    before = cluster.copy_disk(C)
    bucket.fault = lambda method, *_: method != "GET" and away()
    cluster.start(A, C)
    first_term = term_of(cluster, A)
    eventually(lambda: elect_another(cluster) > first_term + 10)
    forgotten = term_of(cluster, A)
    cluster.freeze(A)
    cluster.kill(C)
    cluster.replace_disk(C, before)
    cluster.start(B, C)
    status_of(cluster, B)
    bucket.fault = lambda *_: None
    job = cluster.submit_synth("later", via=B)
    assert marked_term(bucket) > forgotten
    job = cluster.wait(job, B)["id"]
    cluster.kill(C)
    cluster.thaw(A)
    cluster.start(C)
    assert answer(cluster, "GET", f"/v1/jobs/{job}").ok


def test_v70_no_more_elections_are_held_without_the_store_than_a_skip_passes(new_cluster, bucket):
    assert confirms_beyond_forgotten_elections(new_cluster, bucket, away(), at_term=800_000)


@pytest.mark.parametrize("refusal, at_term", [(FULL, 800_000), (away(), 890_000)], ids=["full_store", "worn_terms"])
def test_v80_a_skip_passes_any_number_of_forgotten_elections(new_cluster, bucket, refusal, at_term):
    assert confirms_beyond_forgotten_elections(new_cluster, bucket, refusal, at_term)


def test_v80_nodes_that_wait_for_a_full_store_say_so_and_go_on_once_it_has_room(new_cluster, bucket):
    cluster = cluster_at_term(new_cluster, bucket, 800_000)
    bucket.fault = lambda method, *_: method == "PUT" and FULL

    def says_so():
        return any("too many elections" in (reason := cluster.node(node)["waiting_for"]) and "free some space" in reason for node in CONTROL)

    eventually(lambda: says_so() or (elect_another(cluster, CONTROL) and False), 120)
    bucket.fault = lambda *_: None
    cluster.wait(cluster.submit_synth("later"))
    cluster.wait_until_all_vote()


def test_v80_a_ledger_without_room_for_a_skip_says_how_to_renew_its_terms(new_cluster, bucket):
    cluster = cluster_at_term(new_cluster, bucket, 980_000)
    cluster.kill(*CONTROL)
    note_skip(bucket, 990_000)
    cluster.start(*CONTROL)
    eventually(lambda: "used up the ledger's terms" in cluster.request("DELETE", "/v1/maps/none").text)
    cluster.down()
    ledger(cluster, "restore", "--from-disk")
    ledger(cluster, "take-over")
    cluster.up()
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"


@pytest.mark.parametrize("longer_log", [A, B])
def test_v81_two_nodes_serve_though_one_took_part_in_forgotten_elections(new_cluster, bucket, longer_log):
    """Only C has had a fault, and only C is down."""
    cluster = new_cluster(*bucket.options, workers=0)
    cluster.wait_until_all_vote()
    cluster.kill(B)
    before = cluster.copy_disk(C)
    bucket.fault = away
    first_term = term_of(cluster, A)
    eventually(lambda: elect_another(cluster) > first_term + 3)
    lengthen_log(cluster, A, 100 if longer_log == A else 0)
    cluster.kill(A, C)
    cluster.replace_disk(C, before)
    bucket.fault = lambda *_: None
    cluster.start(B, C)
    job = cluster.submit_synth("later", via=B)
    lengthen_log(cluster, B, 100 if longer_log == B else 0)
    cluster.kill(B, C)
    cluster.start(A, B)
    assert within(60, lambda: cluster.request("GET", f"/v1/jobs/{job}", B).ok)
    jobs = job, cluster.submit_synth("without_the_third", via=A)
    cluster.start(C)
    cluster.wait_until_all_vote()
    cluster.kill(B)
    assert all(answer(cluster, "GET", f"/v1/jobs/{each}", C).ok for each in jobs)


def let_lead(cluster, node):
    def leads():
        statuses = {each: status_of(cluster, each) for each in CONTROL}
        own_id = statuses[node]["header"]["member_id"]
        for each, status in statuses.items():
            if each != node and status["leader"] == status["header"]["member_id"]:
                member(cluster, each)("maintenance/transfer-leadership", targetID=own_id)
        return all(status["leader"] == own_id for status in statuses.values())

    eventually(leads)


def test_d81_nodes_that_rejoin_without_the_store_stop_at_the_first_election(new_cluster, bucket):
    cluster = cluster_at_term(new_cluster, bucket, 890_000)
    let_lead(cluster, B)
    bucket.fault = away
    for node in A, C:
        cluster.kill(node)
        cluster.start(node)
        cluster.wait_until_all_vote()
    joined_in = term_of(cluster, A)
    cluster.kill(B)

    def has_stopped():
        return any("needs the store" in cluster.node(node)["waiting_for"] for node in (A, C))

    terms = [joined_in]
    within(30, lambda: has_stopped() or time.sleep(0.25) or terms.append(elect_another(cluster)) or terms[-1] > joined_in + 40)
    assert has_stopped() and max(terms) <= joined_in + 5, terms
    bucket.fault = lambda *_: None
    cluster.start(B)
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
    cluster.wait_until_all_vote()


def test_a_node_of_a_restored_ledger_rejoins_while_the_store_is_away(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.down()
    ledger(cluster, "restore", "--from-disk", "--accept-loss")
    ledger(cluster, "take-over")
    cluster.up()
    cluster.wait_until_all_vote()
    let_lead(cluster, A)
    cluster.kill(C)
    bucket.fault = away
    cluster.start(C)
    cluster.wait_until_all_vote()
    assert "rejoins the ledger as a learner" in cluster.log(C).rpartition("needs the store")[2]
    assert answer(cluster, "GET", "/v1/maps/land").ok


def test_d83_two_good_disks_serve_though_one_had_just_rejoined(new_cluster, bucket):
    """While the store is away, nothing else is written to the ledger."""
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.wait_until_all_vote()
    cluster.kill(C)
    bucket.fault = away
    cluster.start(C)
    cluster.wait_until_all_vote()
    time.sleep(3)
    eventually(lambda: len({status_of(cluster, node)["raftAppliedIndex"] for node in CONTROL}) == 1)
    cluster.kill(*CONTROL)
    bucket.fault = lambda *_: None
    cluster.start(B, C)
    eventually(lambda: cluster.request("GET", "/v1/maps", B).ok)
