"""Schemathesis holds a real cluster to docs/openapi.json.

For a longer run with new requests:  SCHEMATHESIS_OPTIONS="--max-time 300" pytest THIS_FILE
"""

import os
import subprocess
from pathlib import Path

import pytest
from api_checks import accepted, new_user, stop_workers

DESCRIPTION = Path(__file__).parents[2] / "docs" / "openapi.json"
SHORT_RUN = "--phases examples,coverage,fuzzing --max-examples 8 --generation-deterministic"

# Requests are an analyst's, who can delete neither the map nor the tokens. Half of the generated
# paths name things that exist, so that the successful answers are checked too.
SETTINGS = """
headers = {{ Authorization = "{analyst}" }}

# A schema cannot say that a window must lie on its map, or that a preset must exist.
[checks.positive_data_acceptance]
expected-statuses = ["2xx", "400", "401", "403", "404", "409", "410", "429"]

[dictionaries]
jobs = {{ values = {jobs} }}
names = {{ values = ["land"] }}
versions = {{ values = ["{version}"] }}
zero = {{ values = [0] }}

[parameters]
"query.wait" = {{ dictionary = "zero" }}
"path.id" = {{ dictionary = "jobs", probability = 0.5 }}
"path.name" = {{ dictionary = "names", probability = 0.7 }}
"path.version" = {{ dictionary = "versions", probability = 0.7 }}
"body.raster" = {{ dictionary = "names", probability = 0.8 }}

[[operations]]
include-operation-id = ["listTokens", "createToken"]
headers = {{ Authorization = "Bearer {admin}" }}
"""


@pytest.mark.parametrize("for_queries", [False, True], ids=["the rest", "queries"])
def test_every_operation_keeps_to_its_description(new_cluster, venv_bin, tmp_path, for_queries):
    cluster = new_cluster(workers=1)
    jobs = [cluster.submit_synth("land")]
    cluster.wait(jobs[0])
    for asked in {"patches": True, "labels": "id"}, {"grid": 32}:
        jobs.append(accepted(cluster.request("POST", "/v1/jobs", json={"raster": "land", **asked})))
        cluster.wait(jobs[-1])
    if not for_queries:
        stop_workers(cluster)  # Or a generated import might fill the disk.
    analyst = new_user(cluster, "ann")["Authorization"]
    settings = SETTINGS.format(
        analyst=analyst, admin=cluster.roster["token"], jobs=jobs, version=jobs[0]
    )
    (tmp_path / "schemathesis.toml").write_text(settings)

    command = [venv_bin / "schemathesis", "run", DESCRIPTION, "--url", cluster.roster["servers"][0]]
    command += ["--checks", "all", "--suppress-health-check", "all", "--no-color"]
    command += ["--include-operation-id" if for_queries else "--exclude-operation-id", "query"]
    command += os.environ.get("SCHEMATHESIS_OPTIONS", SHORT_RUN).split()
    outcome = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    print(outcome.stdout, outcome.stderr)
    assert outcome.returncode == 0
