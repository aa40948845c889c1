"""The steps of "Running it in a cloud", with Ceph for S3 and a stand-in for each role's metadata service."""

import contextlib
import json
import os
import re
import shlex
import subprocess
from pathlib import Path

import requests
from cloud_stand_ins import KeyGiver, ceph  # noqa: F401
from commands import ROOT, output_of
from local_cluster import eventually
from regressions.servers import Site, serving

PAGE = (ROOT / "docs/operations/cloud.md").read_text()


def blocks(language):
    return re.findall(rf"^```{language}\n(.*?)^```", PAGE, re.S | re.M)


def on_this_machine(code, ceph, site):
    # Every address of 127/8 is ours, and no other test has this one. So the usual ports are free on it.
    host = f"127.{128 + (os.getpid() >> 16)}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    for there, here in {r"ledger\d|0\.0\.0\.0": host, "https://s3.eu-west-1.amazonaws.com": ceph.endpoint,
                        "https://s3.eu-central-1.amazonaws.com": site.url, "survey": ceph.bucket,
                        "cluster init": "cluster init --node-dir disks"}.items():
        code = re.sub(there, here, code)
    assert "amazonaws" not in code
    return code


def test_the_steps_lead_from_an_empty_bucket_to_the_right_answer(ceph, patchcensus_path, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(patchcensus_path.parent), prepend=":")
    with contextlib.ExitStack() as stack:
        site, givers = stack.enter_context(serving(Site())), {}
        site.body_of_a_refusal = b"<Error><Code>NoSuchKey</Code></Error>"
        for role, policy in zip(("control", "worker"), blocks("json"), strict=True):
            ceph.add_role(role, json.loads(on_this_machine(policy, ceph, site)))
            givers[role] = stack.enter_context(serving(KeyGiver(ceph.temporary_keys(role).copy)))
        init, nodes, first_query = (on_this_machine(code, ceph, site) for code in blocks("sh"))
        output_of("patchcensus", "synth", "plain.tif", "--size", "3000x3000")
        output_of("gdal_translate", "-a_srs", "EPSG:4326", "-a_ullr", "9", "54", "12", "51", "-of", "COG", "plain.tif", "tile.tif")
        site.files[re.search(r"s3://(\S+)", first_query)[1]] = Path("tile.tif").read_bytes()

        output_of("bash", "-ec", init, env=os.environ | givers["control"].as_instance())
        stack.callback(output_of, "rm", "-rf", "disks")
        for words in (shlex.split(line, comments=True) for line in nodes.splitlines()):
            node = stack.enter_context(subprocess.Popen(words, env=os.environ | givers[words[1]].as_instance()))
            stack.callback(node.terminate)
        for server in re.findall(r"https://[\d.:]+", Path("client.sh").read_text()):
            eventually(lambda server=server: requests.get(server + "/readyz", verify="secrets/ca.pem", timeout=10).json().get("workers"))
        answer = output_of("bash", "-ec", first_query.rstrip() + " --format csv > answer.csv; cat answer.csv")

        here = first_query.splitlines()[-1].replace("query hanover", "run tile.tif") + " --format csv"
        expected = output_of("bash", "-ec", here)
        assert len(expected.splitlines()) > 3 and answer.endswith(expected.replace("tile,", "hanover,"))
        assert not any(secret in file.read_text() for file in Path("secrets").iterdir() for secret in givers["control"].secrets)
