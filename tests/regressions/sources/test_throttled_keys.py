"""An import from a bucket whose keys come from a service that is busy at a node's first request."""

import pytest
from cluster.cloud_stand_ins import KeyGiver
from local_cluster import eventually

from ..ceph_buckets import ONE_NODE
from ..operator_steps import answer
from ..servers import serving


@pytest.mark.parametrize("code, state", [("Throttling", "pending"), ("IDPCommunicationError", "pending"), ("InvalidIdentityToken", "failed")])
def test_an_import_waits_for_its_first_keys_only_if_the_refusal_may_pass(new_cluster, tmp_path, monkeypatch, code, state):
    giver = KeyGiver(dict)
    giver.answer = lambda *_: (400, f"<ErrorResponse><Error><Code>{code}</Code></Error></ErrorResponse>")
    (tmp_path / "jwt").write_text("token")
    (tmp_path / "aws").write_text(f"[profile role]\nrole_arn = arn:aws:iam:::role/any\nweb_identity_token_file = {tmp_path}/jwt\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "aws"))
    monkeypatch.setenv("AWS_ENDPOINT_URL_STS", giver.url)
    source = f's3_sources=[{{"location": "s3://survey/", "endpoint": "{giver.url}", "profile": "role"}}]'
    with serving(giver):
        cluster = new_cluster("--set", source, *ONE_NODE, workers=1)
        job = cluster.submit({"name": "land", "url": "s3://survey/land.tif"}, "/v1/maps")
        status = eventually(lambda: code in (got := answer(cluster, "GET", f"/v1/jobs/{job}")).text and got.json())
    assert status["state"] == state, status


@pytest.mark.parametrize("status, state", [(255, "pending"), (127, "failed")])
def test_an_import_waits_for_a_credential_process_unless_that_cannot_be_run(new_cluster, site, tmp_path, monkeypatch, status, state):
    (tmp_path / "aws").write_text(f"[profile helper]\ncredential_process = exit {status}\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "aws"))
    source = f's3_sources=[{{"location": "s3://survey/", "endpoint": "http://127.0.0.1:{site.server_port}", "profile": "helper"}}]'
    cluster = new_cluster("--set", source, *ONE_NODE, workers=1)
    job = cluster.submit({"name": "land", "url": "s3://survey/land.tif"}, "/v1/maps")
    got = eventually(lambda: f"status {status}" in (got := answer(cluster, "GET", f"/v1/jobs/{job}")).text and got.json())
    assert got["state"] == state, got
