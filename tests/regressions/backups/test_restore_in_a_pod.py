"""The manual's restore on Kubernetes. There is no kubelet: the test runs the commands of the chart's container itself."""

import os
import re
import shutil

import pytest
import yaml
from deploy.test_helm_chart import CHART, TOOLS, VALUES, running
from local_cluster import eventually
from support.commands import ROOT, output_of


@pytest.mark.skipif(not TOOLS.is_dir(), reason="run tools/install_kubernetes.sh")
def test_the_manuals_restore_fills_the_folder_that_the_pod_uses(new_cluster, tmp_path):
    def container(stopped):
        chart = output_of(TOOLS / "helm", "template", "census", CHART, *VALUES, f"--set=control.replicas=1,control.stopped={stopped}",
                          "--show-only=templates/control.yaml")
        return next(each for each in yaml.safe_load_all(chart) if each["kind"] == "StatefulSet")["spec"]["template"]["spec"]["containers"][0]

    def in_pod(word):
        return f"{tmp_path}{word}".replace("$(POD_NAME)", "census-control-0") if word.startswith("/") else word

    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    for folder in "tmp", "etc/patchcensus", "var/lib/patchcensus":
        (tmp_path / folder).mkdir(parents=True)
    shutil.copy(cluster.config_file("control-0"), in_pod("/etc/patchcensus/$(POD_NAME).json"))
    (tmp_path / "etc/store").symlink_to(cluster.dir / "store")  # The file names it by a relative path.
    cluster.run("ledger", "backup", "--config", cluster.config_file("control-0"), in_pod("/tmp/ledger.db"))
    cluster.down()

    idle = container("true")
    assert idle["command"][0] == "sleep" and not [name for name in idle if name.endswith("Probe")]
    variables = {"PATH": os.environ["PATH"]} | {each["name"]: in_pod(each["value"]) for each in idle["env"] if "value" in each}
    steps = re.findall(r"exec census-control-0 -- patchcensus (.*)", (ROOT / "docs/operations/kubernetes.md").read_text())
    assert len(steps) == 2
    for step in steps:
        output_of(cluster.program, *map(in_pod, step.split()), env=variables)
    with running(tmp_path / "log", cluster.program, *map(in_pod, container("false")["args"]), env=variables) as node:
        assert [each["name"] for each in eventually(lambda: cluster.request("GET", "/v1/maps")).json()["maps"]] == ["land"]
        eventually(lambda: cluster.request("POST", "/v1/uploads"))
        node.terminate()
        node.wait(60)
