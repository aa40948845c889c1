#!/usr/bin/python3
"""Runs the same commands here and on emulated ARM processors, and compares every number and file. See `./dev arm`.

    tests/arm/compare.py PROGRAM FOLDER_OF_THE_ARM_BUILD
"""

import hashlib
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from osgeo import gdal

SAMPLES = Path(__file__).resolve().parents[2] / "build-samples"
# The vectors of Graviton 2, 3 and 4, and the widest that are sold.
PROCESSORS = {"NEON": "neoverse-n1", "SVE, 256 bits": "a64fx,sve256=on", "SVE2, 128 bits": "max,sve128=on,pauth-impdef=on",
              "SVE, 512 bits": "a64fx"}
EVERYTHING = "--metrics everything --radius 300m --max-classes 50 --patches patches.csv --patch-metrics all"
COMMANDS = [
    "synth made.tif --size 700x500 --seed 7",
    "run {land} --patches patches.csv",
    "run {land} --connectivity 4 --tile 100 --edge-depth 3 --labels labels.tif",
    "run {land} --window 10,10,500,400 " + EVERYTHING,
    "run {imported} --grid 300 --metrics default,mesh_cbc",
    "run {imported} --reclass 10..30=1 --mmu 6cells",
    "import {land} --to imported",
    "run {samples}/clc.tif --polygons outlines.csv " + EVERYTHING,
    "run {samples}/forest_in_degrees.tif " + EVERYTHING,
    "change {samples}/plum_island.tif {samples}/plum_island.tif --before-band 1 --after-band 3 --fates fates.csv",
    "density {land} density.tif --forest 10 --side 27",
    "focal {land} focal.tif --metric shdi --side 21",
    "morphology {land} morphology.tif --forest 10",
]


def leaves(value, path=""):
    if not isinstance(value, dict | list):
        return {path: value}
    members = value.items() if isinstance(value, dict) else enumerate(value)
    return {place: leaf for name, member in members if name != "run" for place, leaf in leaves(member, f"{path}/{name}").items()}


def hash_of(file):
    """The rows of a table and the tiles of a map come in the order in which the threads finish."""
    content = gdal.Open(str(file)).ReadRaster() if file.suffix == ".tif" else file.read_bytes()
    return hashlib.sha256(b"\n".join(sorted(content.splitlines())) if file.suffix == ".csv" else content).hexdigest()


def outcome(program, words):
    """Each number that the command prints, as text, and the hash of each file that it writes."""
    as_json = [] if words[0] in ("synth", "import") else ["--format", "json"]
    with tempfile.TemporaryDirectory() as folder:
        done = subprocess.run([*program, *words, *as_json], cwd=folder, capture_output=True, text=True)
        assert done.returncode == 0, f"{done.args}: {done.stderr}"
        files = {str(file.relative_to(folder)): hash_of(file) for file in Path(folder).rglob("*") if file.is_file()}
    return files | (leaves(json.loads(done.stdout, parse_float=str)) if as_json else {})


def main(program, arm):
    programs = [[program], *(["qemu-aarch64", "-L", arm / "root", "-cpu", cpu, arm / "patchcensus"] for cpu in PROCESSORS.values())]
    differences = 0
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(len(programs)) as pool:
        inputs = {"land": f"{folder}/land.tif", "imported": f"{folder}/imported", "samples": SAMPLES}
        outcome([program], ["synth", inputs["land"], "--size", "1500x1100"])
        outcome([program], ["import", inputs["land"], "--to", inputs["imported"]])
        for command in COMMANDS:
            words = [word.format(**inputs) for word in command.split()]
            ours, *theirs = pool.map(outcome, programs, [words] * len(programs))
            print(f"{len(ours):6} values: {command}", flush=True)
            for name, other in zip(PROCESSORS, theirs, strict=True):
                if unequal := [key for key in ours | other if ours.get(key) != other.get(key)]:
                    print(f"  {name}: {len(unequal)} differ, such as", *(f"{key}: {ours.get(key)} and {other.get(key)}" for key in unequal[:3]))
                    differences += len(unequal)
    print(f"{differences} values differ.")
    return 1 if differences else 0


if __name__ == "__main__":
    sys.exit(main(*(Path(word).resolve() for word in sys.argv[1:])))
