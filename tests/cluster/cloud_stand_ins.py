"""What a cloud gives its machines, on loopback: a real Ceph with roles, and stand-ins that hand out its temporary keys."""

import json
import re
import secrets
import shutil
import subprocess
import time
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs

import pytest
from support.s3_server import S3Server

WITH_ROLES = "rgw_sts_key = 0123456789abcdef\nrgw_s3_auth_use_sts = true\nrgw_sts_min_session_duration = 1\nrgw_dns_name = localhost\n"
EVERYTHING = {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": ["s3:*"], "Resource": ["arn:aws:s3:::*"]}]}


class CephWithRoles(S3Server):
    more_config = WITH_ROLES

    def add_role(self, name, policy):
        """The bucket's owner may assume it."""
        trust = {"Effect": "Allow", "Principal": {"AWS": ["arn:aws:iam:::user/tester"]}, "Action": ["sts:AssumeRole"]}
        self._run("radosgw-admin", "role", "create", f"--role-name={name}",
                  "--assume-role-policy-doc=" + json.dumps({"Version": "2012-10-17", "Statement": [trust]}))
        self._run("radosgw-admin", "role-policy", "put", f"--role-name={name}", "--policy-name=only", f"--policy-doc={json.dumps(policy)}")

    def temporary_keys(self, role="any", seconds=3600):
        form = f"Action=AssumeRole&Version=2011-06-15&RoleArn=arn:aws:iam:::role/{role}&RoleSessionName=test&DurationSeconds={seconds}"
        xml = subprocess.check_output(["curl", "--silent", "--noproxy", "*", "--aws-sigv4", f"aws:amz:{self.region}:sts",
                                       "--user", f"{self.access_key}:{self.secret_key}", "--data", form, self.endpoint], text=True)
        assert "<Credentials>" in xml, xml
        return {name: re.search(f"<{name}>(.*?)<", xml)[1] for name in ("AccessKeyId", "SecretAccessKey", "SessionToken", "Expiration")}


@pytest.fixture(scope="module")
def ceph(tmp_path_factory):
    folder = tmp_path_factory.mktemp("ceph")
    with CephWithRoles(folder) as server:
        server.add_role("any", EVERYTHING)
        yield server
    shutil.rmtree(folder)


class StandIn(ThreadingHTTPServer):
    """A subclass has answer(request, body), which returns a status, a body and perhaps headers."""

    daemon_threads = True
    request_queue_size = 256

    class Handler(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            self.server.requests.append(self)
            status, body, *headers = self.server.answer(self, self.rfile.read(int(self.headers.get("Content-Length", 0))))
            body = body.encode() if isinstance(body, str) else body
            self.send_response(status)
            for name, value in {"Content-Length": len(body), **dict(*headers)}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else body)

        do_PUT = do_POST = do_HEAD = do_DELETE = do_GET

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.url, self.requests = f"http://127.0.0.1:{self.server_port}", []


class KeyGiver(StandIn):
    """An instance's metadata service, a container's agent and STS for web identities, in one."""

    ROLES = "/latest/meta-data/iam/security-credentials/"

    def __init__(self, new_keys, seconds=3600):
        super().__init__()
        self.new_keys, self.seconds, self.is_down = new_keys, seconds, False
        self.token = secrets.token_hex(8)
        self.secrets = [self.token]

    def as_instance(self):
        return {"AWS_EC2_METADATA_SERVICE_ENDPOINT": self.url, "AWS_EC2_METADATA_DISABLED": "false"}

    def as_container(self, token_file):
        token_file.write_text(self.token + "\n")
        return {"AWS_CONTAINER_CREDENTIALS_FULL_URI": self.url + "/keys", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": str(token_file)}

    def as_web_identity(self, token_file):
        token_file.write_text(self.token)
        return {"AWS_ENDPOINT_URL_STS": self.url, "AWS_ROLE_ARN": "arn:aws:iam:::role/any", "AWS_WEB_IDENTITY_TOKEN_FILE": str(token_file)}

    def keys(self):
        keys = self.new_keys() | {"Expiration": datetime.fromtimestamp(time.time() + self.seconds, UTC).isoformat()}
        self.secrets += [keys["SecretAccessKey"], keys["SessionToken"]]
        return keys

    def answer(self, request, body):
        call, headers = (request.command, request.path), request.headers
        if self.is_down:
            return 500, ""
        if call == ("POST", "/"):
            return self.assume_role({name: values[0] for name, values in parse_qs(body.decode()).items()})
        if call == ("PUT", "/latest/api/token") and headers["X-aws-ec2-metadata-token-ttl-seconds"]:
            return 200, self.token
        if headers["Authorization" if request.path == "/keys" else "X-aws-ec2-metadata-token"] != self.token:
            return 401, ""
        if call == ("GET", self.ROLES):
            return 200, "survey"
        if call in (("GET", "/keys"), ("GET", self.ROLES + "survey")):
            return 200, json.dumps(self.keys()).replace("SessionToken", "Token")
        return 404, ""

    def assume_role(self, form):
        assert (form["Action"], form["RoleArn"]) == ("AssumeRoleWithWebIdentity", "arn:aws:iam:::role/any") and form["RoleSessionName"]
        if form["WebIdentityToken"] != self.token:
            return 400, f"<ErrorResponse><Error><Code>InvalidIdentityToken</Code><Message>Not {form['WebIdentityToken']}</Message></Error></ErrorResponse>"
        xml = "".join(f"<{name}>{value}</{name}>" for name, value in self.keys().items())
        for name in ("Credentials", form["Action"] + "Result", form["Action"] + "Response"):
            xml = f"<{name}>{xml}</{name}>"
        return 200, xml
