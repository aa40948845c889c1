"""The Python package with PyPI's current libraries. The other tests use Debian's, which are older."""

import os
import subprocess
from pathlib import Path

import pytest


@pytest.mark.parametrize("subject", ["objects", "coordinates", "results"])
def test_the_same_tests_pass(venv_bin, patchcensus_path, tmp_path, subject):
    tests = Path(__file__).with_name(f"test_python_{subject}.py")
    options = "--quiet", "-p", "no:cacheprovider", f"--basetemp={tmp_path / 'inner'}"
    environment = os.environ | {"PATCHCENSUS": str(patchcensus_path)}
    subprocess.run([venv_bin / "pytest", *options, tests], env=environment, check=True)
