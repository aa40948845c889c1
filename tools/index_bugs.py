"""Writes journal/bugs/README.md from the titles of the pages in that folder's subjects.

With --check it changes nothing, and fails if the index is out of date.
"""

import sys
from pathlib import Path

FOLDER = Path(__file__).resolve().parent.parent / "journal" / "bugs"

# Each is a folder there, and one of the same name under tests/regressions.
SUBJECTS = {
    "reading": "Reading a raster: damage, formats, side files, no-data and fill",
    "mosaics": "Mosaics, VRTs and STAC items",
    "sources": "Maps on servers and in buckets",
    "classes": "Classes, legends, and comparing maps",
    "regions": "Regions, windows and the round Earth",
    "metrics": "Metrics and analyses",
    "outputs": "Output files and downloads",
    "ledger": "The ledger: elections, and old or damaged disks",
    "backups": "Backups, restores and take-overs",
    "store": "The store: proofs, copies and moves",
    "upgrades": "Upgrades",
    "requests": "Requests, names, quotas and the trash",
    "jobs": "Jobs and queries that hung, waited or failed",
    "limits": "Memory, and other limits of a node",
    "security": "Hostile input, floods and secrets",
    "nodes": "Running nodes: local clusters, systemd and Slurm",
    "clients": "The command line, and all clients alike",
    "page": "The page",
    "in_python": "Python",
    "in_r": "R",
    "in_qgis": "QGIS",
}

OPENING = """# Bugs, by subject

<!-- Written by tools/index_bugs.py from the pages' titles. -->

Each page tells how a bug showed, its cause, the fix, its test and its cost. A hole in a fix is often told on that fix's page.
[The README](../../README.md#known-issues) lists those that are still open. The letter of an id says only which review found it.
"""


def entry(page: Path) -> str:
    title = page.read_text().partition("\n")[0].removeprefix("# ")
    return f"- [{title}]({page.relative_to(FOLDER)})\n"


def index() -> str:
    strays = {page.parent.name for page in FOLDER.rglob("*.md") if page != FOLDER / "README.md"} - SUBJECTS.keys()
    if strays:
        sys.exit(f"Put each page of journal/bugs in a subject's folder; these are none: {', '.join(sorted(strays))}.")
    return OPENING + "".join(
        f"\n## {heading}\n\n" + "".join(map(entry, sorted((FOLDER / subject).glob("*.md"))))
        for subject, heading in SUBJECTS.items()
    )


def main() -> None:
    path, text = FOLDER / "README.md", index()
    if sys.argv[1:] != ["--check"]:
        path.write_text(text)
    elif path.read_text() != text:
        sys.exit("Out of date: journal/bugs/README.md. Run tools/index_bugs.py.")


if __name__ == "__main__":
    main()
