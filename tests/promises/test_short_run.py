"""The main trial of check.py, with a few faults. It ends with a takeover, and rehearsals of its backups."""

import json
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FAULTS = "kill-minority", "freeze-minority", "partition", "kill-everything"


def test_no_promise_breaks_in_a_short_run(patchcensus_path, tmp_path):
    folder = tmp_path / "record"
    command = [sys.executable, "tests/promises/check.py", folder, "--program", patchcensus_path]
    command += ["--seed", "1", "--seconds", "25", "--trials", "main", "--kinds", *FAULTS]

    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)

    assert done.returncode == 0, done.stdout + done.stderr
    counts = json.loads((folder / "main/verdict.json").read_text())["counts"]
    assert counts["faults"] > 0 and counts["done census"] > 0, counts
