"""Nodes find their keys as AWS's tools do, renew them, and say where bad ones came from."""

import json
import time
import uuid
from pathlib import Path

import pytest
from cloud_stand_ins import KeyGiver, ceph  # noqa: F401
from local_cluster import Cluster, eventually
from regressions.servers import Bucket, serving

pytestmark = pytest.mark.xdist_group("s3_keys")

ROLE = "role_arn = arn:aws:iam:::role/any\n"


@pytest.fixture
def giver(ceph):
    with serving(KeyGiver(ceph.temporary_keys().copy)) as server:
        yield server


@pytest.fixture
def export(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    return lambda variables: [monkeypatch.setenv(*each) for each in variables.items()]


@pytest.fixture
def init(patchcensus_path, ceph, tmp_path):
    """Runs `cluster init`, which reads, lists and writes the bucket. Returns all that it has said and written."""

    def run(*options, endpoint=ceph.endpoint):
        done = Cluster(patchcensus_path, tmp_path).run(
            "cluster", "init", "--dir", tmp_path / "secrets", "--control", "localhost",
            "--store", f"s3://{ceph.bucket}/{run.prefix}", "--s3-endpoint", endpoint, *options, check=False)
        return done.stderr + done.stdout + "".join(file.read_text() for file in tmp_path.glob("secrets/*"))

    def has_claimed():
        cluster_id = json.loads((tmp_path / "secrets/worker.json").read_text())["cluster_id"]
        return ceph.status_of("GET", f"/{run.prefix}/identity/{cluster_id}") == 200

    run.prefix, run.has_claimed = uuid.uuid4().hex, has_claimed
    return run


def as_variables(keys):
    return {"AWS_ACCESS_KEY_ID": keys["AccessKeyId"], "AWS_SECRET_ACCESS_KEY": keys["SecretAccessKey"], "AWS_SESSION_TOKEN": keys["SessionToken"]}


def as_lines(keys):
    return "".join(f"{name.lower()} = {value}\n" for name, value in as_variables(keys).items())


def profile(text):
    Path("config").write_text("[default]\naws_access_key_id = not this\n[profile survey]\n" + text)
    return {"AWS_CONFIG_FILE": str(Path("config").resolve()), "AWS_PROFILE": "survey"}


def saved_on_windows(giver, _):
    Path(".aws").mkdir()
    Path(".aws/credentials").write_text("[default] ; mine\n# A comment\n" + as_lines(giver.keys()), "utf-8-sig", newline="\r\n")
    return {"HOME": str(Path.cwd()), "AWS_SHARED_CREDENTIALS_FILE": ""}


def process(giver, _):
    Path("my keys.json").write_text(json.dumps({"Version": 1, **giver.keys()}))
    return profile('credential_process = cat "my keys.json"\n')


def web_identity_in_a_profile(giver, _):
    return giver.as_web_identity(Path("jwt")) | {"AWS_WEB_IDENTITY_TOKEN_FILE": ""} | profile(ROLE + "web_identity_token_file = jwt")


PLACES = {
    "environment": lambda giver, _: as_variables(giver.keys()) | profile(""),
    "profile": lambda giver, _: profile(as_lines(giver.keys())),
    "default profile": saved_on_windows,
    "process": process,
    "role": lambda _, ceph: profile(f"{ROLE}source_profile = owner\n[profile owner]\n"
                                    f"aws_access_key_id={ceph.access_key}\naws_secret_access_key={ceph.secret_key}"),
    "web identity": lambda giver, _: giver.as_web_identity(Path("jwt")),
    "profile's web identity": web_identity_in_a_profile,
    "container": lambda giver, _: giver.as_container(Path("token")),
    "instance": lambda giver, _: giver.as_instance(),
}


@pytest.mark.parametrize("place", PLACES)
def test_temporary_keys_are_found_and_not_written_down(place, init, export, giver, ceph):
    export(PLACES[place](giver, ceph))
    said = init()
    assert init.has_claimed(), said[:1000]
    assert not [secret for secret in (*giver.secrets, ceph.secret_key) if secret in said]


def with_a_wrong_token(variables):
    Path("token").write_text("hush")
    return variables


OLD = '{"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "hush", "Expiration": "2020-01-01T00:00:00Z"}'
MISTAKES = {
    "No keys for S3 are in the environment, a profile or a role": lambda _: {},
    "refused the keys from the environment with 403 SignatureDoesNotMatch": lambda giver: as_variables(giver.keys() | {"SecretAccessKey": "hush"}),
    "the environment: the secret key is missing": lambda _: {"AWS_ACCESS_KEY_ID": "a", "AWS_SESSION_TOKEN": "hush"},
    "There is no AWS profile 'surevy'": lambda giver: giver.as_instance() | {"AWS_PROFILE": "surevy"},
    "the profile 'survey': it ended with status 3": lambda _: profile("credential_process = echo hush && echo hush >&2 && exit 3"),
    "the profile 'survey': its answer is not a JSON object": lambda _: profile("credential_process = echo hush"),
    "the profile 'survey': its keys expired at 2020-01-01": lambda _: profile(f"credential_process = echo '{OLD}'"),
    "the profile 'survey': it needs single sign-on": lambda _: profile("sso_session = work"),
    "source_profile goes in a circle": lambda _: profile(f"{ROLE}source_profile = b\n[profile b]\n{ROLE}source_profile = survey"),
    "answered 400 InvalidIdentityToken": lambda giver: with_a_wrong_token(giver.as_web_identity(Path("token"))),
    "/keys answered 401": lambda giver: with_a_wrong_token(giver.as_container(Path("token"))) | giver.as_instance(),
    "the instance's role: http://127.0.0.1:1/latest/api/token gave no": lambda giver: giver.as_instance() | {"AWS_EC2_METADATA_SERVICE_ENDPOINT": "http://127.0.0.1:1"},
}


@pytest.mark.parametrize("words", MISTAKES)
def test_a_bad_credential_is_named_and_not_shown(words, init, export, giver):
    export(MISTAKES[words](giver))
    said = init()
    assert words in said and "hush" not in said.partition("{\n")[0]
    assert not init.has_claimed()


def test_keys_that_the_server_knows_to_have_expired_are_named(init, export, ceph):
    export(as_variables(ceph.temporary_keys(seconds=1)))
    time.sleep(2)
    assert "the keys from the environment" in init()
    assert not init.has_claimed()


def test_lasting_keys_stay_out_of_the_files_on_request(init, export, ceph):
    export({"AWS_ACCESS_KEY_ID": ceph.access_key, "AWS_SECRET_ACCESS_KEY": ceph.secret_key})
    assert ceph.secret_key not in init("--s3-find-keys")
    assert init.has_claimed()


def test_the_bucket_can_be_named_in_the_host(init, export, giver, ceph):
    export(giver.as_instance())
    init("--s3-virtual-hosts", endpoint=f"http://localhost:{ceph.port}")
    assert init.has_claimed()


@pytest.mark.parametrize("form", ["http://127.0.0.1:{port}/{bucket}", "http://{bucket}.localhost:{port}"])
def test_an_endpoint_that_names_the_bucket_is_refused_before_anything_is_written(form, init, export, giver, ceph):
    export(giver.as_instance())
    assert "if the endpoint names the bucket, leave that out" in init(endpoint=form.format(port=ceph.port, bucket=ceph.bucket))
    assert not Path("secrets").exists()
    assert init.prefix not in ceph._run("radosgw-admin", "bucket", "list", f"--bucket={ceph.bucket}")


def test_a_cluster_renews_its_keys_and_waits_while_it_gets_none(new_cluster, export):
    bucket, valid = Bucket(), ["first"]
    bucket.fault = lambda method, name, access_key: access_key not in valid and (400, "ExpiredToken")

    def new_keys():
        return {"AccessKeyId": valid[0], "SecretAccessKey": uuid.uuid4().hex, "SessionToken": uuid.uuid4().hex}

    with serving(KeyGiver(new_keys)) as giver:
        export({"AWS_CONTAINER_CREDENTIALS_FULL_URI": giver.url + "/keys", "AWS_CONTAINER_AUTHORIZATION_TOKEN": giver.token})
        cluster = new_cluster(*bucket.options[:4], "--control-nodes", 1, "--set", f'import_url_prefixes=["{Path.cwd().as_uri()}/"]', workers=1)
        cluster.run("synth", "land.tif", "--size", "300x200")
        valid[0] = "second"
        cluster.run("import", Path("land.tif").resolve().as_uri(), "--name", "land")

        cluster.freeze("worker-0")
        job = cluster.submit({"raster": "land"})
        giver.is_down, valid[0] = True, "third"
        cluster.thaw("worker-0")
        eventually(lambda: "No keys for S3 came from the container's role" in cluster.request("GET", f"/v1/jobs/{job}").text)
        giver.is_down = False
        assert cluster.wait(job)["state"] == "done"
        expected = json.loads(cluster.run("run", "land.tif", "--format", "json").stdout)["digest"]
        assert json.loads(cluster.run("result", job, "--format", "json").stdout)["digest"] == expected
    written = "".join([cluster.log("control-0"), cluster.log("worker-0"), cluster.config_file("control-0").read_text(), str(bucket.objects)])
    assert not [secret for secret in giver.secrets if secret in written]


def test_a_file_with_keys_or_from_before_nodes_found_any_never_looks_further(init, export, giver, ceph, patchcensus_path):
    export(giver.as_instance())
    said = init("--s3-access-key", ceph.access_key, "--s3-secret-key", "wrong")
    assert "the keys from the configuration" in said, said[:1000]
    config = json.loads(Path("secrets/control-0.json").read_text())
    config["store"] = ceph.store_settings(init.prefix) | {"access_key": "", "secret_key": "", "ca_file": ""}
    Path("earlier.json").write_text(json.dumps(config))
    assert "403" in Cluster(patchcensus_path, ".").run("store", "claim", "--config", "earlier.json", check=False).stderr
    assert not giver.requests
