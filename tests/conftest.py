"""What all the end-to-end tests share: the program under test, the real maps and a real S3."""

import json
import os
import subprocess
import shutil
import signal
from pathlib import Path

import pytest

from support.s3_server import S3Server
from support.schedule import Stopwatch, mark_quiet_and_slow, put_longest_first

ROOT = Path(__file__).resolve().parent.parent

# No test uses the AWS keys of whoever runs it, or asks a real machine for its role.
for name in [name for name in os.environ if name.startswith(("AWS_", "WORKER_AWS_"))]:
    del os.environ[name]
os.environ |= {"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.devnull, "AWS_SHARED_CREDENTIALS_FILE": os.devnull}

# A script's background jobs and all their children ignore SIGINT, so tests that send it would hang.
# Workers inherit the cure, and may load this file on a thread that cannot set a handler.
if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
    signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_addoption(parser):
    parser.addoption("--seconds-to", metavar="FILE", help="append each test's seconds there; write it with `=`")


def pytest_configure(config):
    if config.getoption("seconds_to") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Stopwatch(config.getoption("seconds_to")))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    mark_quiet_and_slow(items)
    put_longest_first(items)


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
