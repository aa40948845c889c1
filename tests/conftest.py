"""What all the end-to-end tests share: the program under test, the real maps and a real S3."""

import json
import os
import subprocess
import shutil
import signal
from pathlib import Path

import pytest

from support.s3_server import S3Server

ROOT = Path(__file__).resolve().parent.parent

# A script's background jobs and all their children ignore SIGINT, so tests that send it would hang.
signal.signal(signal.SIGINT, signal.default_int_handler)

# The longest tests begin first, or the run would end with a few of them on idle cores.
FIRST = ("test_examples.py", "[file-archive]", "test_r_package.py", "test_wheel.py", "test_openapi.py",
         "[cores]", "tests/faults/", "tests/regressions/", "tests/cluster/", "tests/deploy/", "test_python_current.py",
         "test_outputs.py", "test_s3.py", "test_lon_lat.py", "test_tile_sets.py")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """For `--dist loadgroup`, which hands out tests one by one, but those that share a cluster together."""
    items.sort(key=lambda item: [*(part in item.nodeid for part in FIRST), True].index(True))
    for item in items:
        if "new_module_cluster" in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.fixture(scope="session")
def patchcensus_path():
    path = Path(os.environ.get("PATCHCENSUS", ROOT / "build" / "patchcensus")).resolve()
    assert path.is_file(), f"{path} does not exist; run ./dev build, or set PATCHCENSUS."
    return path


@pytest.fixture(scope="session")
def venv_bin():
    """The programs of the packages in tools/requirements.txt, and a `python` that imports them."""
    folder = ROOT / "build-venv" / "bin"
    assert folder.is_dir(), f"{folder} does not exist; run tools/install_venv.sh."
    return folder


@pytest.fixture
def parquet_readers(venv_bin, patchcensus_path, tmp_path):
    """Runs a check of tests/support/parquet_readers.py in the test's folder, and gives its answer."""

    def check(*words):
        command = [venv_bin / "python", ROOT / "tests" / "support" / "parquet_readers.py", *words]
        ours = {"PYTHONPATH": str(ROOT / "python"), "PATCHCENSUS": str(patchcensus_path)}
        return json.loads(subprocess.check_output(command, cwd=tmp_path, env=os.environ | ours))

    return check


@pytest.fixture(scope="session")
def samples():
    """Real maps that every clone can fetch. tools/fetch_samples.sh describes them."""
    folder = ROOT / "build-samples"
    assert folder.is_dir(), f"{folder} does not exist; run tools/fetch_samples.sh."
    return folder


@pytest.fixture(scope="session")
def r_library(tmp_path_factory):
    folder = tmp_path_factory.mktemp("r-library")
    subprocess.run(["R", "CMD", "INSTALL", "-l", folder, ROOT / "r"], check=True)
    return folder


@pytest.fixture
def r_package(r_library, patchcensus_path, monkeypatch):
    """Lets Rscript load the package, and the package find the program."""
    monkeypatch.setenv("R_LIBS", str(r_library))
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))


@pytest.fixture(scope="session")
def real_data():
    """Further maps, with the tables that FRAGSTATS and others made of them. No package ships these."""
    folder = ROOT.parent / "shared" / "data"
    if not folder.is_dir():
        pytest.skip("the real maps and reference tables are not in ../shared/data")
    return folder


@pytest.fixture(scope="session")
def s3_server(tmp_path_factory):
    """Shared, so each test takes a prefix of its own: `s3_server.store_settings(prefix)`."""
    folder = tmp_path_factory.mktemp("ceph")
    with S3Server(folder) as server:
        yield server
    shutil.rmtree(folder)
