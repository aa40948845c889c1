#!/usr/bin/python3
"""Lints the Python, R and shell files that lint_exempt.txt does not list:  tools/lint.py [--fix]

ruff reads every Python file, and mypy those outside tests/. With --fix, ruff mends what it can.
`./dev lint` installs what this needs.
"""

import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent
VENV = ROOT / "build-venv/bin"
PACKAGE = ROOT / "python"

# A script is checked alone. What it imports may have no types: QGIS, GDAL, or an exempt file.
MYPY_FOR_SCRIPTS = (
    "--strict --ignore-missing-imports --follow-imports=silent --allow-untyped-calls "
    "--allow-subclassing-any --allow-untyped-decorators --no-warn-return-any"
).split(" ")


class Check(NamedTuple):
    command: list[str | Path]
    folder: Path = ROOT


def files_to_check() -> list[Path]:
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = set(subprocess.check_output(listing, cwd=ROOT, text=True).split("\0"))
    exempt = set((ROOT / "tools/lint_exempt.txt").read_text().splitlines())
    return [Path(name) for name in sorted(names - exempt) if (ROOT / name).is_file()]


def is_shell(file: Path) -> bool:
    with (ROOT / file).open("rb") as opened:
        return file.suffix == ".sh" or bool(re.match(rb"#!.*\b(ba)?sh\b", opened.readline(100)))


def checks_of(files: list[Path], fix: bool) -> list[Check]:
    python = [file for file in files if file.suffix == ".py"]
    checks = [
        Check([VENV / "ruff", "check", "--quiet", "--no-cache", *["--fix"] * fix, PACKAGE, *python]),
        Check([VENV / "mypy", "--no-error-summary", "patchcensus"], PACKAGE),
        Check(["Rscript", "tools/lint.R", *(file for file in files if file.suffix == ".R")]),
        Check(["shellcheck", "--external-sources", *filter(is_shell, files)]),
    ]
    for file in python:
        if file.parts[0] != "tests" and not file.is_relative_to("python/patchcensus"):
            cache = f"--cache-dir=.mypy_cache/{file}"
            checks.append(Check([VENV / "mypy", "--no-error-summary", cache, *MYPY_FOR_SCRIPTS, file]))
    return checks


def passes(check: Check) -> bool:
    done = subprocess.run(
        check.command, cwd=check.folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    if done.returncode != 0:
        print(f"== {Path(check.command[0]).name}\n{done.stdout}", flush=True)
    return done.returncode == 0


def main() -> None:
    if sys.argv[1:] not in ([], ["--fix"]):
        sys.exit(__doc__)
    checks = checks_of(files_to_check(), fix="--fix" in sys.argv)
    with ThreadPoolExecutor(4) as pool:
        failed = list(pool.map(passes, checks)).count(False)
    sys.exit(f"{failed} of {len(checks)} checks failed." if failed else None)


if __name__ == "__main__":
    main()
