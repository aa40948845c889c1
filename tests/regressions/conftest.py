"""The fixtures of these tests, and the rule by which those of an open bug are expected to fail."""

import contextlib
import os
import resource
import shutil
import subprocess
import textwrap
from pathlib import Path

import pytest
from cluster.conftest import cluster, new_cluster, new_module_cluster  # noqa: F401
from program import Program

from .census_maps import printed_result
from .ceph_buckets import ceph_bucket, gateway  # noqa: F401
from .known_issues import bug_of, open_bugs
from .servers import Bucket, Site, serving
from .small_maps import ROOT, last_line_as_json, write_map

# These bugs show only within a span of time, which their tests can miss on a busy machine.
MAY_NOT_SHOW = set()
# On a busy machine, a race could hide these.
NEED_IDLE_CORES = {"B80", "G20", "H8", "J61", "V75", "V81"}


def pytest_collection_modifyitems(items):
    """A test of an open bug fails the suite if it passes, because that bug's row must then go."""
    still_open = open_bugs()
    for item in items:
        if item.path.is_relative_to(Path(__file__).parent) and (bug := bug_of(item.name)) in still_open:
            if not item.get_closest_marker("control"):
                item.add_marker(pytest.mark.xfail(reason=f"{bug} is a known issue", strict=bug not in MAY_NOT_SHOW))
                if bug in NEED_IDLE_CORES:
                    item.add_marker(pytest.mark.quiet)


@pytest.fixture(scope="session")
def program_of_0_4_0():
    """The oldest release from which a running cluster upgrades."""
    path = Path(os.environ.get("PATCHCENSUS_0_4_0", ROOT / "build-0.4.0" / "patchcensus"))
    if not path.is_file():
        pytest.skip("it needs the program that `tools/build_release.sh 0.4.0` builds")
    return path


@pytest.fixture
def imports_of_0_3_0(tmp_path):
    """The folder that earlier_imports.py describes."""
    shutil.unpack_archive(ROOT / "tests/data/imports-of-0.3.0.tar.xz", tmp_path / "kept")
    return tmp_path / "kept"


@pytest.fixture
def invoke(patchcensus_path, tmp_path, monkeypatch):
    """Runs the program in a folder of the test's own, which is removed afterwards."""
    folder = tmp_path / "work"
    folder.mkdir()
    monkeypatch.chdir(folder)

    def run(*words, check=False, limit=None, timeout=100, **more):
        streams = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | more
        restrict = limit and (lambda: resource.setrlimit(limit[0], (limit[1], limit[1])))
        done = subprocess.run([patchcensus_path, *map(str, words)], text=True, timeout=timeout,
                              preexec_fn=restrict, **streams)
        assert not check or done.returncode == 0, done.stderr
        return done

    yield run
    shutil.rmtree(folder)


@pytest.fixture
def attempt_json(patchcensus_path):
    def call(*words):
        command = [str(word) for word in (patchcensus_path, *words, "--format", "json")]
        return subprocess.run(command, capture_output=True, text=True, timeout=110)

    return call


@pytest.fixture
def census_of(attempt_json):
    return lambda *words: printed_result(attempt_json("run", *words))


@pytest.fixture
def cli(patchcensus_path):
    return Program(patchcensus_path)


@pytest.fixture
def site():
    with serving(Site()) as server:
        yield server


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch, patchcensus_path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")


@pytest.fixture
def in_python(venv_bin):
    """Runs a script beside current libraries, and gives its variable `answer`."""
    opening = textwrap.dedent("""
        import json, os, warnings, numpy as np, patchcensus
        warnings.simplefilter("ignore")
        def unless_refused(work):
            try:
                return work()
            except patchcensus.BadInput:
                return None
    """)

    def run(script):
        Path("script.py").write_text(f"{opening}{textwrap.dedent(script)}\nprint(json.dumps(answer))")
        return last_line_as_json([venv_bin / "python", "script.py"], PYTHONPATH=str(ROOT / "python"))

    return run


@pytest.fixture(scope="module")
def shared_cluster(new_module_cluster, tmp_path_factory):
    cluster = new_module_cluster()
    cluster.run("import", write_map(tmp_path_factory.mktemp("map") / "land.tif"), "--name", "land")
    return cluster


@pytest.fixture
def small(new_cluster):
    """small(*options): one control node, and one worker of one core."""
    with contextlib.ExitStack() as stack:
        yield lambda *options: stack.enter_context(new_cluster("--control-nodes", 1, *options, workers=1).watching_sandboxes())


@pytest.fixture
def bucket():
    made = Bucket()
    yield made
    made.server.shutdown()
    made.server.server_close()
