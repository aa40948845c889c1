"""Buckets that make the demands of a cloud's: their own region, a payer, a checksum, or no keys at all."""

import base64
import hashlib
import json
import re
import ssl
import subprocess
import time
from urllib.parse import parse_qs, urlsplit

import pytest
from api_checks import census
from cloud_stand_ins import KeyGiver, StandIn
from local_cluster import Cluster
from regressions.servers import serving


def error(status, code, more=""):
    return status, f"<Error><Code>{code}</Code>{more}</Error>"


class Buckets(StandIn):
    """Each bucket holds the same objects, and its name says what it demands."""

    def __init__(self):
        super().__init__()
        self.objects = {}

    def refusal(self, bucket, request, body):
        signed = re.search(r"Credential=(\w+)/\d+/([\w-]+)/.*SignedHeaders=(\S+)", request.headers["Authorization"] or "")
        key, region, covered = signed.groups() if signed else (None, None, "")
        md5 = base64.b64encode(hashlib.md5(body).digest()).decode()
        named = {"x-amz-bucket-region": "eu-central-1"}
        return {
            "open": key and error(403, "InvalidAccessKeyId"),
            "private": key != "partner" and error(403, "InvalidAccessKeyId"),
            "paid": (key != "role" or "x-amz-request-payer" not in covered) and error(403, "AccessDenied"),
            "far": region != "eu-central-1" and (*error(301, "PermanentRedirect"), named),
            "terse": region != "eu-central-1" and (*error(301, "PermanentRedirect"), named if request.command == "HEAD" else {}),
            "malformed": region != "eu-central-1" and error(400, "AuthorizationHeaderMalformed", "<Region>eu-central-1</Region>"),
            "moved": (*error(301, "PermanentRedirect"), {"Location": self.url + "/open/"}),
            "fickle": not request.path.endswith(".tif") and error(403, "InvalidTokenId"),
            "locked": request.command == "PUT" and request.headers["Content-MD5"] != md5 and error(
                400, "InvalidRequest", "<Message>Content-MD5 HTTP header is required for Put Object requests with Object Lock parameters</Message>"),
        }.get(bucket, error(404, "NoSuchBucket"))

    def answer(self, request, body):
        url = urlsplit(request.path)
        bucket, _, key = url.path[1:].partition("/")
        if refusal := self.refusal(bucket, request, body):
            return refusal
        if not key:
            prefix = parse_qs(url.query).get("prefix", [""])[0]
            listed = [f"<Contents><Key>{name}</Key><Size>{len(content)}</Size><ETag>1</ETag></Contents>"
                      for name, content in self.objects.items() if name.startswith(prefix)]
            return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(listed)}</ListBucketResult>"
        if request.command == "PUT":
            self.objects[key] = body
            return 200, ""
        if key not in self.objects:
            return error(404, "NoSuchKey")
        first, last = map(int, re.findall(r"\d+", request.headers["Range"]))
        part = self.objects[key][first : last + 1]
        return 206, part, {"ETag": "1", "Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(self.objects[key])}"}


PARTNER = {"access_key": "partner", "secret_key": "hush-hush"}
SOURCES = {"open": {}, "paid": {"find_keys": True, "requester_pays": True}, "private/tiles/wrong": {"access_key": "a", "secret_key": "b"},
           **dict.fromkeys(["private", "far", "terse", "malformed", "moved", "fickle", "missing"], PARTNER)}


@pytest.fixture(scope="module")
def cluster(new_module_cluster, tmp_path_factory):
    """Its store is a folder, and it has a role."""
    giver = KeyGiver(lambda: {"AccessKeyId": "role", "SecretAccessKey": "hush-hush", "SessionToken": "hush-hush"})
    with serving(Buckets()) as buckets, serving(giver):
        sources = [{"location": f"s3://{name}/", "endpoint": buckets.url, **more} for name, more in SOURCES.items()]
        with pytest.MonkeyPatch.context() as patch:
            for each in giver.as_instance().items():
                patch.setenv(*each)
            made = new_module_cluster("--control-nodes", 1, "--set", f"s3_sources={json.dumps(sources)}",
                                      "--set", 'import_url_prefixes=["s3://nowhere/"]', workers=1)
        land = tmp_path_factory.mktemp("land") / "land.tif"
        made.run("synth", land, "--size", "900x700")
        buckets.objects["tiles/land.tif"] = land.read_bytes()
        made.expected, made.giver = census(made, "run", land), giver
        yield made


@pytest.mark.parametrize("key", ["tiles/land.tif", "tiles/"])
@pytest.mark.parametrize("bucket", ["open", "private", "far", "terse", "malformed", "paid"])
def test_each_source_is_read_on_its_own_terms(cluster, bucket, key):
    asked = len(cluster.giver.requests)
    cluster.run("import", f"s3://{bucket}/{key}", "--name", "land", "--overwrite")
    assert census(cluster, "query", "land") == cluster.expected
    assert bucket == "paid" or len(cluster.giver.requests) == asked


@pytest.mark.parametrize(("url", "words"), [
    ("s3://moved/tiles/", "redirects are not followed"),
    ("s3://moved/tiles/land.tif", "redirects are not followed"),
    ("s3://missing/tiles/", "NoSuchBucket"),
    ("s3://nowhere/land.tif", "add it to s3_sources"),
    ("s3://private/tiles/wrong/", "refused the keys from the configuration with 403 InvalidAccessKeyId"),
    ("s3://private/tiles/wrong/land.tif", "refused the keys from the configuration with 403 InvalidAccessKeyId"),
    ("s3://fickle/tiles/land.tif", "InvalidTokenId"),  # A side file may state the no-data value.
])
def test_an_import_that_waiting_cannot_help_fails(cluster, url, words):
    status = cluster.wait(cluster.submit({"name": "none", "url": url}, "/v1/maps"))
    assert status["state"] == "failed" and words in status["reason"]
    assert "hush-hush" not in json.dumps(status) + cluster.log("control-0") + cluster.log("worker-0")


@pytest.fixture
def init(patchcensus_path, tmp_path):
    words = ("cluster", "init", "--dir", tmp_path / "secrets", "--control", "localhost", "--s3-access-key=partner", "--s3-secret-key=b")
    return lambda *options: Cluster(patchcensus_path, tmp_path).run(*words, *options, check=False)


@pytest.mark.parametrize("bucket", ["far", "terse", "malformed", "locked"])
def test_the_store_learns_what_its_bucket_demands(init, bucket):
    with serving(Buckets()) as buckets:
        done = init("--store", f"s3://{bucket}", "--s3-endpoint", buckets.url)
    assert len(buckets.objects) == 1, done.stderr
    assert len([each for each in buckets.requests if each.command != "HEAD"]) == 6, "five requests, of which one is repeated"


@pytest.mark.parametrize("variable", ["AWS_REGION", "AWS_DEFAULT_REGION"])
def test_the_region_may_be_in_the_environment(init, monkeypatch, variable):
    monkeypatch.setenv(variable, "eu-central-1")
    with serving(Buckets()) as buckets:
        init("--store", "s3://far", "--s3-endpoint", buckets.url)
    assert "/eu-central-1/" in buckets.requests[0].headers["Authorization"]


def test_a_slow_handshake_is_not_taken_for_a_broken_network(init, tmp_path):
    class Slow(Buckets):
        def finish_request(self, request, address):
            time.sleep(0 if self.requests else 1.5)
            with context.wrap_socket(request, server_side=True) as secured:
                super().finish_request(secured, address)

        def handle_error(self, *_):
            pass

    pem = tmp_path / "server.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", pem, "-out", pem, "-subj", "/CN=store",
                    "-addext", "subjectAltName=IP:127.0.0.1"], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(pem)
    with serving(Slow()) as buckets:
        done = init("--store", "s3://private", "--s3-endpoint", buckets.url.replace("http", "https"), "--s3-ca-file", pem)
    assert len(buckets.objects) == 1, done.stderr


@pytest.mark.parametrize(("change", "words"), [
    ({"endpoint": ""}, "s3://land/ needs an endpoint"),
    ({"location": "https://land/"}, "write it as s3://bucket/prefix"),
    ({"regoin": "eu-west-1"}, "/s3_sources/0/regoin"),
    ({"access_key": ""}, "together with its secret key"),
    ({"access_key": "", "secret_key": "", "requester_pays": True}, "Whoever pays for s3://land/ needs keys"),
])
def test_a_mistake_in_a_source_is_named_without_its_secret(init, tmp_path, change, words):
    source = {"location": "s3://land/", "endpoint": "http://127.0.0.1:1", **PARTNER, **change}
    done = init("--store", tmp_path, "--set", f"s3_sources={json.dumps([source])}")
    assert done.returncode == 2 and words in done.stderr and "hush-hush" not in done.stderr
