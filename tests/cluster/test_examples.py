"""The examples of the README, the tutorial and the guides run, and print what they show.

A page's blocks run in order, in a folder that holds the sample maps, beside a cluster. In a `console`
block, `...` stands for any lines. Blocks that build or install something are left out, and so is a
block that follows the line `<!-- not run: WHY -->`.
"""

import doctest
import re
import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", ROOT / "docs/tutorial.md", *sorted(ROOT.glob("docs/guide/*.md"))]
BLOCK = re.compile(r"^(<!-- not run: [^\n]+ -->\n)?```(\w*)\n(.*?)^```", re.DOTALL | re.MULTILINE)
INSTALLS = re.compile(r"\./dev |\bsudo |\binstall\b", re.IGNORECASE)


def output_of(*command):
    outcome = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert outcome.returncode == 0, f"{command[-1]}\n{outcome.stderr}"
    return outcome.stdout


def run_shell(code, _):
    return output_of("bash", "-e", "-o", "pipefail", "-c", code)


def run_console(transcript, names):
    """The lines shown under each command must be in its output, together and in that order."""
    for command, shown in re.findall(r"^\$ ((?:.*\\\n)*.*\n)((?:(?!\$ ).*\n)*)", transcript, re.MULTILINE):
        printed = run_shell(command, names)
        lines = [r"(?:.*\n)*" if line.strip() == "..." else re.escape(line) + r" *\n" for line in shown.splitlines()]
        assert re.search("^" + "".join(lines), printed, re.MULTILINE), f"{command}printed\n{printed}"


def run_python_session(transcript, names):
    session = doctest.DocTestParser().get_doctest(transcript, names, "example", None, 0)
    assert doctest.DocTestRunner(verbose=False).run(session, clear_globs=False).failed == 0
    names.update(session.globs)


def run_r(code, _):
    Path("example.R").write_text(code)
    output_of("Rscript", "--save", "--restore", "example.R")


RUNNERS = {"sh": run_shell, "console": run_console, "python": exec, "pycon": run_python_session, "r": run_r}


@pytest.fixture(scope="module")
def shared_cluster(new_module_cluster):
    return new_module_cluster()


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_a_pages_examples_run(page, shared_cluster, samples, r_package, tmp_path, monkeypatch):
    shutil.copytree(samples, tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(shared_cluster.program.parent), prepend=":")
    monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(shared_cluster.roster["servers"]))
    monkeypatch.setenv("PATCHCENSUS_TOKEN", shared_cluster.roster["token"])
    monkeypatch.setenv("MPLBACKEND", "agg")
    monkeypatch.setenv("LC_ALL", "C.UTF-8")
    names = {}
    for left_out, language, code in BLOCK.findall(page.read_text()):
        if language in RUNNERS and not left_out and not INSTALLS.search(code):
            RUNNERS[language](code, names)
