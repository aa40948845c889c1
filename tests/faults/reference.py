"""The right answers, from `patchcensus verify` on a local copy of each map.

A map's source is {"synth": {"preset", "size", "seed"}} or {"file": path}. With "degrees" beside
"synth", the same cells are laid on longitude and latitude. A job on two maps has a list
of sources.
"""

import json
import os
import subprocess
import tempfile
import threading
from pathlib import Path

from faults.labelled_map import RASTERS, fingerprint

# The fields of a request that cannot change a result.
_NOT_ASKED = ("raster", "tile", "no_reuse", "patches")

# The outputs that are tables. A job asks for one at most.
TABLES = ("patches", "fates", "polygons", "links")

_BELOW_THE_POLE = """<VRTDataset rasterXSize="{}" rasterYSize="{}">
  <SRS>EPSG:4326</SRS><GeoTransform>0, 0.001, 0, 90, 0, -{step}</GeoTransform>
  <VRTRasterBand dataType="Byte" band="1"><SimpleSource>
    <SourceFilename relativeToVRT="1">{name}</SourceFilename>
  </SimpleSource></VRTRasterBand></VRTDataset>"""


def question_of(request):
    return {name: value for name, value in request.items() if name not in _NOT_ASKED}


def _regions_file(question, folder):
    """As a CSV file, which has no CRS and so is in the map's own coordinates."""
    field, path = question["region_field"], Path(folder) / "regions.csv"
    rows = [f"{field},WKT"]
    for feature in question["regions"]["features"]:
        if feature["geometry"]["type"] == "Point":
            x, y = feature["geometry"]["coordinates"]
            rows.append(f'{feature["properties"][field]},POINT ({x} {y})')
            continue
        [ring] = feature["geometry"]["coordinates"]
        vertices = ",".join(f"{x} {y}" for x, y in ring)
        rows.append(f'{feature["properties"][field]},"POLYGON (({vertices}))"')
    path.write_text("\n".join(rows) + "\n")
    return path


def _options(question, folder):
    for name, value in question.items():
        flag = "--" + name.replace("_", "-")
        if name == "labels":
            yield from ("--label-with", value)
        elif name in (*RASTERS, *TABLES):
            continue
        elif name == "regions":
            yield from (flag, _regions_file(question, folder))
        elif name in ("group", "of_class"):
            yield from ("--job", json.dumps({name: value}))
        elif value is True:
            yield flag
        elif name == "reclass":
            rules = (f"{old}={'nodata' if new is None else new}" for old, new in value.items())
            yield from (flag, ",".join(rules))
        elif isinstance(value, dict):
            yield from (flag, ",".join(f"{pair}={weight}" for pair, weight in value.items()))
        else:
            yield from (flag, ",".join(map(str, value)) if isinstance(value, list) else str(value))


class Reference:
    def __init__(self, program, folder):
        self._program = str(program)
        self._folder = Path(folder)
        self._folder.mkdir(parents=True, exist_ok=True)
        self._lock = threading.Lock()
        self._answers = {}

    def local_copy(self, source):
        if "file" in source:
            return Path(source["file"])
        spec = source["synth"]
        size = "{}x{}".format(*spec["size"])
        path = self._folder / f"{spec['preset']}-{size}-{spec['seed']}"
        options = ("--size", size, "--preset", spec["preset"], "--seed", spec["seed"],
                   "--threads", min(8, os.cpu_count()))
        with self._lock:
            if source.get("degrees"):
                return self._in_degrees(path, spec["size"], options)
            if not path.exists():
                self._run("synth", "--to", path, *options)
        return path

    def _in_degrees(self, stem, size, options):
        tiff, placed, folder = (Path(f"{stem}{end}") for end in (".tif", ".vrt", "-degrees"))
        if not folder.exists():
            self._run("synth", tiff, *options)
            placed.write_text(_BELOW_THE_POLE.format(*size, step=40 / size[1], name=tiff.name))
            self._run("import", placed, "--to", folder)
        return folder

    @staticmethod
    def key(source, request):
        return json.dumps([source, question_of(request), "patches" in request], sort_keys=True)

    def answer(self, source, request):
        """The result without its "run"; and if the request keeps them, the sorted table and the
        labelled map's fingerprint."""
        key = self.key(source, request)
        if key not in self._answers:
            self._answers[key] = self._verify(source, question_of(request),
                                              next(filter(request.get, TABLES), None))
        return self._answers[key]

    def _verify(self, source, question, kept_table):
        with tempfile.TemporaryDirectory(dir=self._folder) as scratch:
            table = Path(scratch) / "patches.csv"
            raster = next(filter(question.get, RASTERS), None)
            labels = raster and Path(scratch) / "raster.tif"
            maps = map(self.local_copy, source if isinstance(source, list) else [source])
            result = json.loads(self._run("verify", *maps, "--format", "json",
                                          *_options(question, scratch),
                                          *([f"--{raster}", labels] if labels else []),
                                          *([f"--{kept_table}", table] if kept_table else [])))
            del result["run"]
            return (result, sorted_table(table.read_text()) if kept_table else None,
                    labels and fingerprint(labels.read_bytes()))

    def _run(self, *words):
        done = subprocess.run([self._program, *map(str, words)], capture_output=True, text=True,
                              check=False)
        if done.returncode != 0:
            raise RuntimeError(f"{' '.join(map(str, words))} failed: {done.stderr}")
        return done.stdout


def sorted_table(text):
    """A patch table's rows may come in any order."""
    header, *rows = text.splitlines() or [""]
    return "\n".join([header, *sorted(rows)])
