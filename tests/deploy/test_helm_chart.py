"""The Helm chart, on a real API server with real controllers. There is no kubelet: the test starts each pod's command itself."""

import base64
import contextlib
import json
import os
import re
import shutil
import subprocess

import pytest
import requests
import yaml
from local_cluster import eventually
from loopback_ports import reserved_port
from support.commands import ROOT, output_of

CHART = ROOT / "deploy/helm/patchcensus"
TOOLS = ROOT / "build-kubernetes/bin"
VALUES = "--set", "image=example.org/patchcensus,storeClaim=maps,workers.spot=gke"

pytestmark = [pytest.mark.skipif(not TOOLS.is_dir(), reason="run tools/install_kubernetes.sh"), pytest.mark.xdist_group("helm")]


@contextlib.contextmanager
def running(log, *words, **more):
    with log.open("a") as out, subprocess.Popen(list(map(str, words)), stdout=out, stderr=out, **more) as process:
        try:
            yield process
        finally:
            process.kill()


class Kubernetes:
    def __init__(self, folder, stack):
        ledger, peers, port = (f"http://127.0.0.1:{reserved_port()}" for _ in range(3))
        port = port.rpartition(":")[2]
        self.url, self.config, self.ca = f"https://127.0.0.1:{port}", folder / "kubeconfig", folder / "server.pem"
        self.environment = {"HOME": str(folder), "KUBECONFIG": str(self.config), "GOMAXPROCS": "3"}
        key, token = folder / "server.key", os.urandom(16).hex()
        self.headers = {"Authorization": f"Bearer {token}"}
        output_of("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test", "-addext",
                  "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", self.ca)
        (folder / "tokens").write_text(f"{token},admin,1,system:masters\n")
        self.config.write_text(json.dumps({
            "clusters": [{"name": "it", "cluster": {"server": self.url, "certificate-authority": str(self.ca)}}],
            "users": [{"name": "it", "user": {"token": token}}], "current-context": "it",
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it", "namespace": "census"}}]}))
        self.log, self.stack, self.daemons = folder / "kubernetes.log", stack, []
        self.start(shutil.which("etcd"), f"--data-dir={folder}/etcd", f"--listen-client-urls={ledger}", f"--advertise-client-urls={ledger}",
                   f"--listen-peer-urls={peers}", f"--initial-advertise-peer-urls={peers}", f"--initial-cluster=default={peers}",
                   "--unsafe-no-fsync")
        self.wait_until(lambda: requests.get(f"{ledger}/health", timeout=5), 60)
        self.start(TOOLS / "kube-apiserver", f"--etcd-servers={ledger}", "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1",
                   f"--secure-port={port}", "--endpoint-reconciler-type=none", f"--tls-cert-file={self.ca}", f"--tls-private-key-file={key}",
                   f"--token-auth-file={folder}/tokens", "--anonymous-auth=false", "--service-cluster-ip-range=10.0.0.0/24",
                   f"--service-account-issuer={self.url}", f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}")
        self.wait_until(lambda: self.request("GET", "/readyz"), 300)
        self.start(TOOLS / "kube-controller-manager", f"--kubeconfig={self.config}", "--controllers=statefulset,disruption",
                   "--secure-port=0", "--leader-elect=false")

    def start(self, *words):
        self.daemons.append(self.stack.enter_context(running(self.log, *words, env=self.environment)))

    def wait_until(self, probe, seconds):
        def while_all_run():
            assert [daemon.args[0] for daemon in self.daemons if daemon.poll() is not None] == [], "These have ended."
            return probe()

        try:
            eventually(while_all_run, seconds)
        except AssertionError:
            print(*self.log.read_text().splitlines()[-60:], sep="\n")
            raise

    def request(self, method, path, **more):
        headers = self.headers | ({"Content-Type": "application/merge-patch+json"} if method == "PATCH" else {})
        return requests.request(method, self.url + path, headers=headers, verify=str(self.ca), timeout=60, **more)

    def core(self, method, path, **more):
        return self.request(method, f"/api/v1/namespaces/census/{path}", **more)

    def run(self, tool, *words):
        return output_of(TOOLS / tool, *words, env=self.environment)

    def pods(self, component):
        return self.core("GET", f"pods?labelSelector=app.kubernetes.io/component={component}").json()["items"]


@pytest.fixture(scope="module")
def kubernetes(tmp_path_factory):
    """With the chart, in a namespace that admits only restricted pods."""
    folder = tmp_path_factory.mktemp("kubernetes")
    with contextlib.ExitStack() as stack:
        kubernetes = Kubernetes(folder, stack)
        namespace = {"metadata": {"name": "census", "labels": {"pod-security.kubernetes.io/enforce": "restricted"}}}
        assert kubernetes.request("POST", "/api/v1/namespaces", json=namespace).ok
        kubernetes.notes = kubernetes.run("helm", "install", "census", CHART, *VALUES)
        kubernetes.wait_until(lambda: [len(kubernetes.pods(each)) for each in ("control", "worker")] == [3, 2], 300)
        kubernetes.controls, kubernetes.workers = kubernetes.pods("control"), kubernetes.pods("worker")
        yield kubernetes
    shutil.rmtree(folder / "etcd")


def test_the_manual_and_the_notes_give_init_the_pods_names(kubernetes):
    hosts = ",".join("{hostname}.{subdomain}.census.svc".format(**pod["spec"]) for pod in kubernetes.controls)
    assert hosts in kubernetes.notes and hosts in (ROOT / "docs/operations/kubernetes.md").read_text()
    service = kubernetes.core("GET", "services/" + kubernetes.controls[0]["spec"]["subdomain"]).json()["spec"]
    assert service["publishNotReadyAddresses"] and service["selector"].items() <= kubernetes.controls[0]["metadata"]["labels"].items()


def test_only_one_control_node_is_evicted_at_a_time(kubernetes):
    def evict(name):
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        return kubernetes.core("POST", f"pods/{name}/eviction", json=eviction).status_code

    names = [pod["metadata"]["name"] for pod in kubernetes.controls]
    for name in names:
        ready = {"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}
        assert kubernetes.core("PATCH", f"pods/{name}/status", json=ready).ok
    eventually(lambda: evict(names[0]) == 201)
    assert evict(names[1]) == 429


@pytest.mark.parametrize(("value", "words"), [("image=", "Set image"), ("control.replicas=2", "replicas"), ("workers.sopt=gke", "sopt"),
                                              ("autoscaling.enabled=true", "Set autoscaling.prometheus")])
def test_a_wrong_value_is_named(value, words):
    done = subprocess.run([TOOLS / "helm", "template", CHART, *VALUES, "--set", value], capture_output=True, text=True, check=False)
    assert done.returncode != 0 and words in done.stderr


def start_pod(kubernetes, pod, program, root):
    """As a kubelet would, with its volumes below `root`."""
    [container], volumes = pod["spec"]["containers"], {each["name"]: each for each in pod["spec"]["volumes"]}
    words = [word.replace("$(POD_NAME)", pod["metadata"]["name"]) for word in container["args"]]
    for mount in container["volumeMounts"]:
        (folder := root / mount["mountPath"][1:]).mkdir(parents=True, exist_ok=True)
        if secret := volumes[mount["name"]].get("secret"):
            files = kubernetes.core("GET", f"secrets/{secret['secretName']}").json()["data"]
            for item in secret["items"]:
                (folder / item["path"]).write_bytes(base64.b64decode(files[item["key"]]))
    mounts = tuple(mount["mountPath"] + "/" for mount in container["volumeMounts"])
    assert all(word.startswith(mounts) for word in words if "/" in word)
    return running(root / "log", program, *(f"{root}{word}" if "/" in word else word for word in words), env={"PATH": os.environ["PATH"]})


def assert_workers_wanted(folder, earlier, later, condition):
    """Has Prometheus evaluate the autoscaler's query on two scrapes of each control node."""
    chart = output_of(TOOLS / "helm", "template", CHART, *VALUES, "--namespace=census", "--show-only=templates/autoscaling.yaml",
                      "--set=autoscaling.enabled=true,autoscaling.prometheus=http://prometheus")
    query = yaml.safe_load(chart)["spec"]["triggers"][0]["metadata"]["query"]
    series = []
    for node, scrapes in enumerate(zip(earlier, later, strict=True)):
        old, new = ({(name, labels): value for name, labels, value in re.findall(r"(?m)^(\w+)(?:{(.*)})? (\S+)$", each)} for each in scrapes)
        series += [{"series": f'{name}{{namespace="census",pod="{node}",{labels}}}', "values": f"{old[name, labels]} {value}"}
                   for (name, labels), value in new.items()]
    check = {"expr": f"({query}) {condition}", "eval_time": "1m", "exp_samples": [{"labels": "{}", "value": 1}]}
    (folder / "scaling.yml").write_text(json.dumps({"tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [check]}]}))
    output_of("promtool", "test", "rules", folder / "scaling.yml")


def test_the_pods_make_a_cluster_that_scales_from_no_workers(kubernetes, patchcensus_path, tmp_path):
    # Each control node has a loopback address in place of its pod's own.
    hosts = [f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}.{last}" for last in (1, 2, 3)]
    secrets = tmp_path / "secrets"
    (tmp_path / "store").mkdir()
    output_of(patchcensus_path, "cluster", "init", "--dir", secrets, "--tls", "--control", ",".join(hosts), "--store", tmp_path / "store")
    for number, host in enumerate(hosts):
        config = json.loads((file := secrets / f"control-{number}.json").read_text())
        file.write_text(json.dumps(config | {"listen": host}))
    kubernetes.run("kubectl", "create", "secret", "generic", "census", "--from-file", secrets)
    [container] = kubernetes.controls[0]["spec"]["containers"]

    def ask(path, host=hosts[0], scheme="https", port="api", **more):
        number = next(each["containerPort"] for each in container["ports"] if each["name"] == port)
        return requests.request("POST" if "json" in more else "GET", f"{scheme}://{host}:{number}{path}",
                                verify=str(secrets / "ca.pem"), timeout=60, **more)

    def scrape():
        return [ask("/metrics", host).text for host in hosts]

    admin = {"Authorization": f"Bearer {config['credentials']['first_admin_token']}", "Idempotency-Key": "first"}
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: [shutil.rmtree(disk, ignore_errors=True) for disk in tmp_path.glob("*/var")])

        def start(pod):
            return stack.enter_context(start_pod(kubernetes, pod, patchcensus_path, tmp_path / pod["metadata"]["name"]))

        controls = [start(kubernetes.controls[0])]
        eventually(lambda: ask(**container["startupProbe"]["httpGet"]))
        assert [ask(**container[probe]["httpGet"]).status_code for probe in ("livenessProbe", "readinessProbe")] == [200, 503]
        controls += map(start, kubernetes.controls[1:])
        eventually(lambda: all(ask(host=host, **container["readinessProbe"]["httpGet"]) for host in hosts))

        idle = scrape()
        assert_workers_wanted(tmp_path, idle, scrape(), "== bool 0")
        job = eventually(lambda: ask("/v1/maps", headers=admin, json={"name": "land", "synth": {"size": [300, 200]}})).json()["id"]
        assert_workers_wanted(tmp_path, idle, scrape(), "== bool 1")
        workers = list(map(start, kubernetes.workers))
        assert [each.name for each in tmp_path.glob("census-worker-0/etc/patchcensus/*")] == ["worker.json"]
        eventually(lambda: ask(f"/v1/jobs/{job}?wait=5", headers=admin).json().get("state") == "done")
        output_of(patchcensus_path, "synth", tmp_path / "land.tif", "--size", "300x200")
        expected = json.loads(subprocess.check_output([patchcensus_path, "run", tmp_path / "land.tif", "--format", "json"]))
        assert eventually(lambda: ask("/v1/query", headers=admin, json={"raster": "land"})).json()["digest"] == expected["digest"]

        eventually(lambda: ask("/readyz").json().get("workers") == 2)
        for worker in workers:
            worker.terminate()
            assert worker.wait(60) == 0
        idle = scrape()
        eventually(lambda: ask("/readyz").json().get("workers") == 0)
        assert ask("/v1/query", headers=admin, json={"raster": "land", "connectivity": 4}).status_code == 503
        assert_workers_wanted(tmp_path, idle, scrape(), "== bool 1")
