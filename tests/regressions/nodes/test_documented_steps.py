"""The steps that the manual gives an operator work."""

import os
import runpy
import time

import pytest

from ..ceph_buckets import ONE_NODE
from ..small_maps import ROOT


def test_s111_shorter_expiries_make_room_in_the_ledger(new_cluster):
    def refusal_after_the_remedy(*more):
        cluster = new_cluster(*ONE_NODE, "--set", "max_ledger_bytes=8388608", "--set", "max_ledger_percent_per_user=1",
                              "--set", "collect_every_seconds=1", workers=1)
        cluster.wait(cluster.submit_synth("land"))
        while (answer := cluster.request("POST", "/v1/jobs", json={"raster": "land"})).ok:
            cluster.wait(answer.json()["id"])
        assert "share of the ledger" in answer.text
        cluster.down()
        cluster.up("--set", "job_expiry_seconds=1", "--set", "result_expiry_seconds=1", *more)
        for _ in range(40):
            if (answer := cluster.request("POST", "/v1/jobs", json={"raster": "land"})).ok:
                return None
            time.sleep(1)
        return answer.text

    assert refusal_after_the_remedy("--set", "trash_expiry_seconds=1") is None
    refusal = refusal_after_the_remedy()
    assert refusal is None or "trash" in refusal, refusal


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make the nodes")
def test_s112_the_slurm_script_runs_in_a_folder_with_a_percent_sign(patchcensus_path, tmp_path):
    on_the_login_node = runpy.run_path(f"{ROOT}/tests/deploy/test_slurm.py")["on_the_login_node"]
    on_the_login_node(f"""for name in my_study my%20study; do mkdir $name; cd $name
        timeout 35 sbatch --wait --nodes=1 --output={tmp_path}/job.log {ROOT}/deploy/slurm/cluster.sbatch touch ran
        cd ..; done""", patchcensus_path, tmp_path)
    assert (tmp_path / "my_study/ran").exists()
    assert (tmp_path / "my%20study/ran").exists()
