"""deploy/slurm/cluster.sbatch, under a real Slurm whose nodes are namespaces of this machine."""

import json
import os
from pathlib import Path

import pytest
from support.commands import ROOT, output_of

STUDY = """set -e
patchcensus import land.tif --name land
until curl -s --cacert $PATCHCENSUS_CA_FILE ${PATCHCENSUS_SERVER%%,*}/readyz | grep '"workers":4'; do sleep 0.2; done
patchcensus submit land --wait --format json > whole.json
touch lose-a-node; until [ -e lost ]; do sleep 0.1; done
patchcensus submit land --connectivity 4 --wait --format json > after.json
exit 7
"""

# node2 has a control node and a worker.
LOGIN = f"""
(until [ -e lose-a-node ]; do sleep 0.1; done
 kill -KILL $(cat slurm/node2.pid); scontrol update nodename=node2 state=down reason=test; touch lost) &
timeout 200 sbatch --wait --nodes=4 --output=job.log {ROOT}/deploy/slurm/cluster.sbatch bash study.sh
echo $? > status
for n in 1 3 4; do nsenter --mount --target $(cat slurm/node$n.pid) ls /mnt; done > left
"""


def on_the_login_node(script, patchcensus_path, folder):
    namespaces = ["unshare", "--net", "--mount", "--uts", "--pid", "--kill-child", "--mount-proc"]
    output_of(*namespaces, Path(__file__).with_name("with_slurm.sh"), "sh", "-c", script, cwd=folder,
              env={"PATH": f"{patchcensus_path.parent}:/usr/bin:/usr/sbin", "PATCHCENSUS_SCRATCH": "/mnt"})


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make the nodes")
def test_an_allocation_runs_a_cluster_outlives_a_node_and_leaves_only_logs(patchcensus_path, tmp_path):
    output_of(patchcensus_path, "synth", tmp_path / "land.tif", "--size", "5000x5000")
    (tmp_path / "study.sh").write_text(STUDY)
    on_the_login_node(LOGIN, patchcensus_path, tmp_path)

    assert (tmp_path / "status").read_text() == "7\n", (tmp_path / "job.log").read_text()
    for file, connectivity in [("whole.json", "8"), ("after.json", "4")]:
        here = output_of(patchcensus_path, "run", tmp_path / "land.tif", "--format=json", "--connectivity", connectivity)
        assert json.loads((tmp_path / file).read_text())["digest"] == json.loads(here)["digest"]
    assert [each.name for each in (tmp_path / "patchcensus-1").iterdir()] == ["logs"]
    assert "patchcensus" not in (tmp_path / "left").read_text()


REQUEUE = f"""
sbatch --nodes=1 --open-mode=append --output=job.log {ROOT}/deploy/slurm/cluster.sbatch bash study.sh
timeout 100 sh -c 'until [ -e ran ]; do sleep 0.1; done'
scontrol requeue 1
timeout 100 sh -c 'until [ -z "$(squeue --noheader)" ]; do scontrol update jobid=1 starttime=now 2>/dev/null; sleep 1; done'
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make the nodes")
def test_a_requeued_job_runs_again(patchcensus_path, tmp_path):
    (tmp_path / "study.sh").write_text("[ -e ran ] || { touch ran; exec sleep 100; }\npatchcensus maps > again\n")
    on_the_login_node(REQUEUE, patchcensus_path, tmp_path)

    assert (tmp_path / "again").exists(), (tmp_path / "job.log").read_text()
    assert {each.name for each in tmp_path.glob("patchcensus-1*/*")} == {"logs"}


# The node's last user knew that job ids count up.
PLANTED = f"""
for folder in /mnt/patchcensus-1/control-0 /mnt/patchcensus-1-control-0; do
  nsenter --mount --target $(cat slurm/node1.pid) sh -c "mkdir -p $folder && ln -s $PWD/thesis.tex $folder/note"
done
timeout 200 sbatch --wait --nodes=1 --output=job.log {ROOT}/deploy/slurm/cluster.sbatch patchcensus maps
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make the nodes")
def test_o50_a_folder_that_was_left_in_the_scratch_space_is_not_used(patchcensus_path, tmp_path):
    (tmp_path / "thesis.tex").write_text("three years of work")
    on_the_login_node(PLANTED, patchcensus_path, tmp_path)

    assert (tmp_path / "thesis.tex").read_text() == "three years of work"


TASK = """patchcensus synth --name land --size 500x500
touch up-$SLURM_ARRAY_TASK_ID; until [ -e up-1 -a -e up-2 ]; do sleep 0.1; done
[ $SLURM_ARRAY_TASK_ID = 1 ] || exit 0
until [ $(squeue --noheader | wc -l) = 1 ]; do sleep 0.2; done
timeout 60 patchcensus submit land --wait && touch counted
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make the nodes")
def test_o70_the_last_task_of_an_array_stops_only_its_own_cluster(patchcensus_path, tmp_path):
    (tmp_path / "study.sh").write_text(TASK)
    on_the_login_node(f"""sbatch --array=1-2 --nodes=1 {ROOT}/deploy/slurm/cluster.sbatch bash study.sh
        timeout 200 sh -c 'until [ -z "$(squeue --noheader)" ]; do sleep 0.2; done'""", patchcensus_path, tmp_path)

    assert (tmp_path / "counted").exists(), [each.read_text() for each in tmp_path.glob("slurm-*.out")]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make the nodes")
def test_o71_a_requeued_job_removes_only_what_its_earlier_runs_made(patchcensus_path, tmp_path):
    """The first run's folder is saved under another name, and a link to it takes its place."""
    (tmp_path / "study.sh").write_text("""[ -e ran ] && exit
        mv patchcensus-1 patchcensus-1-saved; touch patchcensus-1-saved/store/data ran
        until [ -e patchcensus-1-1 ]; do sleep 0.1; done""")
    link = "scontrol requeue 1\n" + """timeout 100 sh -c 'until [ -z "$(squeue --noheader --states=running,completing)" ]; do sleep 0.1; done'
        ln -s patchcensus-1-saved patchcensus-1\n"""
    on_the_login_node(REQUEUE.replace("scontrol requeue 1\n", link), patchcensus_path, tmp_path)

    assert (tmp_path / "patchcensus-1-1").exists() and (tmp_path / "patchcensus-1-saved/store/data").exists()


# Each node's process is the one that holds its folder's lock.
CRASHES = """patchcensus synth --name land --size 500x500
job=$(patchcensus submit land)
nodes=$(find /proc/[0-9]*/fd -lname '/mnt/patchcensus-1-*.????????/lock' 2>/dev/null | cut -d/ -f3 | sort -u)
[ $(echo $nodes | wc -w) = 2 ]
kill -KILL $nodes
timeout 100 sh -c 'until patchcensus maps; do sleep 1; done'
patchcensus result $job --wait
patchcensus submit land --connectivity 4 --wait
touch counted
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make the nodes")
def test_o403_nodes_that_crash_come_back_with_their_jobs(patchcensus_path, tmp_path):
    (tmp_path / "study.sh").write_text(CRASHES)
    on_the_login_node(f"""timeout 200 sbatch --wait --nodes=1 --output=job.log {ROOT}/deploy/slurm/cluster.sbatch bash -ex study.sh
        nsenter --mount --target $(cat slurm/node1.pid) ls /mnt > left""", patchcensus_path, tmp_path)

    assert (tmp_path / "counted").exists(), (tmp_path / "job.log").read_text()
    assert "patchcensus" not in (tmp_path / "left").read_text()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make the nodes")
def test_o401_a_signal_while_the_cluster_stops_leaves_only_logs(patchcensus_path, tmp_path):
    scancel = tmp_path / "scancel"
    scancel.write_text('#!/bin/sh\nkill $PPID; sleep 0.2; kill $PPID; exec /usr/bin/scancel "$@"\n')
    scancel.chmod(0o755)
    on_the_login_node(f"PATH=$PWD:$PATH timeout 200 sbatch --wait --nodes=1 {ROOT}/deploy/slurm/cluster.sbatch touch ran; true",
                      patchcensus_path, tmp_path)

    assert (tmp_path / "ran").exists()
    assert [each.name for each in (tmp_path / "patchcensus-1").iterdir()] == ["logs"]
