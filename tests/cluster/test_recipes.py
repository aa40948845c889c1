"""Commands that the cluster's messages recommend work as printed."""

import os
import re
import subprocess

import geopandas
import pandas as pd
import patchcensus
import pytest
from shapely.geometry import box


@pytest.fixture(scope="module")
def survey(new_module_cluster):
    """A cluster with the map "survey", which is also landcover.tif in its working folder."""
    cluster = new_module_cluster()
    cluster.run("synth", cluster.dir.with_name("landcover.tif"), "--size", "300x200")
    cluster.run("import", cluster.dir.with_name("landcover.tif"), "--name", "survey")
    return cluster


def shell(cluster, command, check=True):
    environment = os.environ | {
        "PATCHCENSUS_SERVER": ",".join(cluster.roster["servers"]),
        "PATCHCENSUS_TOKEN": cluster.roster["token"],
        "PATH": f"{cluster.program.parent}:{os.environ['PATH']}",
    }
    where = {"env": environment, "cwd": cluster.dir.parent}
    outcome = subprocess.run(command, shell=True, capture_output=True, text=True, **where)
    assert outcome.returncode == 0 or not check, outcome.stderr
    return outcome


def test_a_clusters_result_joins_onto_numbered_regions(survey):
    client = patchcensus.Client(survey.roster["servers"], survey.roster["token"])
    corner = client.run("survey", window=(0, 0, 1, 1)).document["landscape"]["largest_patches"][0]
    shape = box(corner["x"] - 1, corner["y"] - 1, corner["x"] + 1, corner["y"] + 1)
    parks = geopandas.GeoDataFrame({"name": [12]}, geometry=[shape])
    cells = client.run("survey", regions=parks).landscape["cells"]
    assert list(parks.join(cells, on="name")["cells"]) == [1]


@pytest.mark.parametrize(
    "mistake",
    [
        "submit absent",
        "submit survey --metrics absent",
        "submit survey --region-set absent",
        "status 0123456789abcdef",
        "tokens revoke 0123456789abcdef",
    ],
)
def test_a_command_that_a_refusal_recommends_runs(survey, mistake):
    said = shell(survey, f"patchcensus {mistake}", check=False).stderr
    assert (command := re.search(r"`(patchcensus .*?)`", said)), said
    shell(survey, command[1])


def test_the_commands_that_fetch_a_jobs_files_run(survey, parquet_readers):
    said = shell(survey, "patchcensus submit survey --keep-patches --keep-labels --wait").stderr
    commands = re.findall(r": (patchcensus download .*)", said)
    assert len(commands) == 2, said
    for command in commands:
        shell(survey, command)
    (table,) = (command for command in commands if command.endswith(".parquet"))
    shell(survey, table.replace(".parquet", ".csv"))
    parquet_readers("file", *(survey.dir.with_name(f"FILE.{end}") for end in ("parquet", "csv")))
    result = patchcensus.Client(survey.roster["servers"], survey.roster["token"]).run("survey")
    assert len(pd.read_csv(survey.dir.with_name("FILE.csv"))) == result.landscape["np"].item()
