"""A token's secret is in only one answer, so a lost answer must not leave that token behind."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from ..jobs.test_slow_lines_and_links import link_to
from ..operator_steps import answer, key
from ..requests.test_tries_that_leave_something import LosingLine


def ids_of(cluster, user):
    return [each["id"] for each in answer(cluster, "GET", "/v1/tokens").json()["tokens"] if each["user"] == user]


@pytest.mark.parametrize("losses", [1, 2])
def test_r307_the_token_that_is_left_is_the_one_that_was_printed(shared_cluster, losses):
    user = uuid.uuid4().hex
    with link_to(shared_cluster, LosingLine) as (line, url):
        line.losses = losses
        made = shared_cluster.run("tokens", "create", user, "--expires", "1d", servers=[url])
    (left,) = ids_of(shared_cluster, user)
    assert left in made.stderr
    assert answer(shared_cluster, "GET", "/v1/maps", headers={"Authorization": f"Bearer {made.stdout.strip()}"}).ok


class CuttingLine(LosingLine):
    """It also cuts off the first 409, which then has no length."""

    has_cut = False

    def pass_on(self, data, to):
        if data.startswith(b"HTTP/1.1 409") and not self.has_cut:
            self.has_cut = True
            super().pass_on(b'HTTP/1.1 409 Conflict\r\nContent-Type: application/problem+json\r\n\r\n{"detail": "That', to)
            raise ConnectionResetError
        super().pass_on(data, to)


def test_s413_a_refusal_that_is_cut_off_is_asked_for_again(shared_cluster):
    user = uuid.uuid4().hex
    with link_to(shared_cluster, CuttingLine) as (line, url):
        line.losses = 1
        shared_cluster.run("tokens", "create", user, servers=[url])
    assert line.has_cut and len(ids_of(shared_cluster, user)) == 1


def test_s412_the_receipts_of_tokens_fill_no_share(small):
    """The share has room for 40 records."""
    cluster = small("--set", f"max_ledger_bytes={16 << 20}", "--set", "max_ledger_percent_per_user=1")
    for _ in range(45):
        cluster.run("tokens", "create", "guest")
        cluster.run("tokens", "revoke", *ids_of(cluster, "guest"))
    assert cluster.wait(cluster.submit_synth("land"))["state"] == "done"
    with link_to(cluster, LosingLine) as (line, url):
        line.losses = 1
        cluster.run("tokens", "create", "last", servers=[url])
    assert len(ids_of(cluster, "last")) == 1


def test_r307_one_key_makes_one_token_even_after_that_is_revoked(shared_cluster):
    same, racer = key(), uuid.uuid4().hex

    def create(user):
        return answer(shared_cluster, "POST", "/v1/tokens", headers=same, json={"user": user})

    with ThreadPoolExecutor(6) as pool:
        answers = list(pool.map(create, [racer] * 6))
    (made,) = ids_of(shared_cluster, racer)
    assert all(made in each.text for each in answers) and [each.status_code for each in answers].count(409) >= 5
    shared_cluster.run("tokens", "revoke", made)
    assert create(racer).status_code == create("other").status_code == 409
    assert ids_of(shared_cluster, racer) == ids_of(shared_cluster, "other") == []
