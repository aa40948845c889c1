"""A store that refuses, or gives strange answers, is blamed for the right thing."""

import json
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from api_checks import bearer

from ..operator_steps import A, B, answer
from ..servers import serving


def test_c8_one_refusal_by_the_store_does_not_fail_a_job(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    refusals = [(403, "AccessDenied")]
    bucket.fault = lambda method, name, _: method == "PUT" and name.startswith("results/") and refusals and refusals.pop()
    assert cluster.wait(cluster.submit({"raster": "land"})).get("reason") is None
    assert not refusals


def test_c8_a_control_node_whose_key_was_withdrawn_leaves_its_jobs_to_the_others(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill(A)
    config = json.loads(cluster.config_file(A).read_text())
    config["store"]["access_key"] = "old"
    cluster.config_file(A).write_text(json.dumps(config))
    cluster.start(A)
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
    bucket.fault = lambda method, name, access_key: access_key == "old" and (403, "InvalidAccessKeyId")
    time.sleep(12)  # It has read its store's identity since, and been refused.
    answers = [cluster.request("POST", "/v1/jobs", A, json={"raster": "land"}) for _ in range(5)]
    reasons = [cluster.wait(answer.json()["id"], B).get("reason") for answer in answers if answer.ok]
    assert not any(reasons), reasons


def test_c31_a_revocation_does_not_turn_a_503_into_a_final_refusal(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    token = answer(cluster, "POST", "/v1/tokens", json={"user": "ann", "role": "analyst"}).json()

    def revoke_and_fail(method, name, _):
        if method == "PUT" and name.endswith("/request"):
            cluster.request("DELETE", f"/v1/tokens/{token['id']}")
            return 503, "ServiceUnavailable"

    bucket.fault = revoke_and_fail
    long_request = {"raster": "land", "reclass": {str(code): 1 for code in range(1000, 1400)}}
    assert cluster.request("POST", "/v1/jobs", headers=bearer(token["token"]), json=long_request).status_code == 503


def test_c25_an_empty_object_in_a_bucket_is_named_as_damaged(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, "--set", "cache_bytes=0", "--set", "job_stall_seconds=20", workers=1)
    cluster.wait(cluster.submit_synth("land", size=(2048, 2048)))
    (pack,) = [name for name in bucket.objects if name.endswith(".cells")]
    job = {"raster": "land", "window": [0, 0, 40, 40]}
    for size in (1, 0):  # One byte is the control.
        bucket.objects[pack] = bucket.objects[pack][:size]
        status = cluster.wait(cluster.submit(job))
        assert status.get("cause") == "damaged", status.get("reason")


def test_k21_deeply_nested_xml_from_a_store_crashes_nothing(cli):
    class Store(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            self.send_response(404)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

        do_PUT = do_GET

    with serving(ThreadingHTTPServer(("127.0.0.1", 0), Store)) as server:
        statuses = []
        for number, tag in enumerate([b'<a b="c">', b'<a b="></">']):
            body = b"<Error>" + tag * 200_000
            statuses.append(cli.attempt(
                "cluster", "init", "--dir", f"secrets-{number}", "--control", "localhost", "--store", "s3://maps/x",
                "--s3-endpoint", f"http://127.0.0.1:{server.server_port}", "--s3-access-key=a", "--s3-secret-key=b",
            ).returncode)
    assert statuses[0] >= 0, "plain nesting is guarded"
    assert statuses[1] >= 0, f"it died of signal {-statuses[1]}"


@pytest.mark.parametrize("last_object", ["manifest", "result"])
def test_w22_one_odd_answer_to_a_jobs_last_write_does_not_fail_it(small, bucket, last_object):
    cluster = small(*bucket.options)
    refusals = [(404, "NoSuchKey")]
    bucket.fault = lambda method, name, _: method == "PUT" and name.endswith(f"/{last_object}") and refusals and refusals.pop()
    assert cluster.wait(cluster.submit_synth()).get("reason") is None
    assert not refusals
