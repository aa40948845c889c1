"""Windows's Python follows the tutorial with the installed wheel, and uses a cluster on Linux."""

import json
import subprocess
from pathlib import Path

from cluster.conftest import cluster_maker
from test_examples import BLOCK, ROOT, run_console


def test_the_tutorial(windows, tmp_path, monkeypatch):
    blocks = [(language, code) for _, language, code in BLOCK.findall((ROOT / "docs/tutorial.md").read_text())]
    Path("patchcensus").write_text(f'#!/bin/sh\nexec {" ".join(windows.command)} "$@"\n')
    Path("patchcensus").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    for code in (code for language, code in blocks if language == "console"):
        run_console(code, {})
    Path("patchcensus").unlink()
    (session,) = (code for language, code in blocks if language == "pycon")
    windows.python(f"""import doctest
session = doctest.DocTestParser().get_doctest({session!r}, {{}}, "tutorial", None, 0)
assert doctest.DocTestRunner().run(session, clear_globs=False).failed == 0
exec({"".join(code for language, code in blocks if language == "python")!r}, session.globs)
""")
    assert Path("interior.png").stat().st_size > 10_000


def test_a_cluster_on_linux(windows, patchcensus_path, tmp_path_factory, monkeypatch):
    here = json.loads(subprocess.check_output([patchcensus_path, "run", "clc.tif", "--format=json"]))["digest"]
    with cluster_maker(patchcensus_path, tmp_path_factory) as make:
        roster = make("--tls").roster
        monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(roster["servers"]))
        monkeypatch.setenv("PATCHCENSUS_TOKEN", roster["token"])
        monkeypatch.setenv("PATCHCENSUS_CA_FILE", roster["ca_file"])
        printed = windows.python("""import patchcensus
cluster = patchcensus.Client()
cluster.import_map("clc.tif", "hanover")
result = cluster.run("hanover", patches=True)
print(result.digest, len(result.patches()))
""")
        assert printed.split() == [here, "967"]
        assert json.loads(windows.run("query", "hanover", "--format=json").stdout)["digest"] == here
        monkeypatch.delenv("PATCHCENSUS_CA_FILE")
        assert "trust error" in windows.run("maps", status=3).stderr
