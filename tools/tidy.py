"""Runs clang-tidy over src/ in parallel:  tools/tidy.py BUILD_FOLDER JOBS [FILE...]

A file takes seconds, nearly all spent in library headers. So files with the same flags are first
checked in batches, each as one translation unit. A file to which a batch objects is then checked
alone, since it may only share a private name with another. A pass is remembered, and the file is
checked again only when it, a header of ours that it reaches, its flags or the rules have changed.
"""

import hashlib
import json
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SRC = ROOT / "src"
RULES = ROOT / ".clang-tidy"
BATCH_FILES = 12


def files_reached_from(file, reached):
    if file.is_file() and file not in reached:
        reached.add(file)
        for name in re.findall(r'#\s*include "([^"]+)"', file.read_text()):
            files_reached_from(SRC / name, reached)
    return reached


class Unit:
    def __init__(self, entry, build):
        self.file = Path(entry["file"]).resolve()
        words = shlex.split(entry["command"])
        self.flags = tuple(words[1 : words.index("-o")])
        digest = hashlib.sha256(entry["command"].encode())
        for file in sorted(files_reached_from(self.file, {RULES})):
            digest.update(file.read_bytes())
        self.stamp = build / "tidy" / digest.hexdigest()


def one_for_each_file(entries):
    """The build compiles most files in groups, each of which only includes its members."""
    for entry in entries:
        group = Path(entry["file"])
        if group.parent.name != "together":
            yield entry
            continue
        flags = entry["command"][: entry["command"].index(" -o ")]
        for name in re.findall(r'#include "(.+\.cpp)"', group.read_text()):
            if (SRC / name).is_file():
                yield {"file": SRC / name, "command": f"{flags} -o {name}"}


def batches_of(units):
    by_flags = {}
    for unit in units:
        # Highway includes such a file again for each instruction set, so it must stand alone.
        if "hwy/foreach_target.h" not in unit.file.read_text():
            by_flags.setdefault(unit.flags, []).append(unit)
    for alike in by_flags.values():
        yield from (alike[first : first + BATCH_FILES] for first in range(0, len(alike), BATCH_FILES))


def objections(file, flags):
    """What clang-tidy says if it objects, and otherwise None."""
    # The build is GCC's: its warnings are the ones enforced, and Clang does not know all its flags.
    command = ["clang-tidy", "--quiet", f"--config-file={RULES}", file, "--", *flags, "-w", "-ferror-limit=0"]
    outcome = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return outcome.stdout if outcome.returncode != 0 else None


def check_together(units):
    with tempfile.NamedTemporaryFile("w", suffix=".cpp") as batch:
        batch.writelines(f'#include "{unit.file}"  // NOLINT(bugprone-suspicious-include)\n' for unit in units)
        batch.flush()
        said = objections(batch.name, units[0].flags)
    files = {str(unit.file) for unit in units}
    blamed = set(re.findall(r"^(.+):\d+:\d+: error: ", said or "", re.MULTILINE))
    # After a crash, or an objection to a header, we cannot tell which files are clean.
    if said is None or (blamed and blamed <= files):
        for unit in units:
            if str(unit.file) not in blamed:
                unit.stamp.touch()


def passes_alone(unit):
    if (said := objections(unit.file, unit.flags)) is not None:
        print(said, flush=True)
        return False
    unit.stamp.touch()
    return True


def unchecked(units):
    return [unit for unit in units if not unit.stamp.exists()]


def main():
    build, jobs = Path(sys.argv[1]), int(sys.argv[2])
    (build / "tidy").mkdir(exist_ok=True)
    entries = json.loads((build / "compile_commands.json").read_text())
    wanted = [Path(name).resolve() for name in sys.argv[3:]] or [SRC]
    units = [Unit(entry, build) for entry in one_for_each_file(entries)
             if any(map(Path(entry["file"]).resolve().is_relative_to, wanted))]
    with ThreadPoolExecutor(jobs) as pool:
        list(pool.map(check_together, batches_of(unchecked(units))))
        failed = list(pool.map(passes_alone, unchecked(units))).count(False)
    sys.exit(f"clang-tidy objects to {failed} of {len(units)} files." if failed else None)


if __name__ == "__main__":
    main()
