"""Four trials of check.py, with a few faults. The main one ends with a takeover, and rehearsals of its backups."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
FAULTS = "kill-minority", "freeze-minority", "partition", "kill-everything"


# The trials other than `main` take half of `--seconds`, so each has 25 s of faults.
@pytest.mark.parametrize("trial, seconds", [("main", 25), ("queries", 50), ("remembered", 50), ("portal", 50)])
def test_no_promise_breaks_in_a_short_run(patchcensus_path, tmp_path, trial, seconds):
    folder = tmp_path / "record"
    command = [sys.executable, "tests/promises/check.py", folder, "--program", patchcensus_path]
    command += ["--seed", "1", "--seconds", str(seconds), "--trials", trial, "--kinds", *FAULTS]

    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)

    assert done.returncode == 0, done.stdout + done.stderr
    counts = json.loads((folder / trial / "verdict.json").read_text())["counts"]
    assert counts["faults"] > 0 and counts["done census"] > 0, counts
