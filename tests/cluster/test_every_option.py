"""Each declared option means the same in every client, here and on a cluster, as on the command line.

web/tests/run_again.spec.ts does this for the page.
"""

import json
import os
import subprocess
import sys

import patchcensus
import pytest
from support.commands import ROOT, output_of

pytestmark = pytest.mark.filterwarnings("ignore::patchcensus.MapWarning")

DECLARED = json.loads((ROOT / "qgis/patchcensus_qgis/declared.json").read_text())
OPTIONS = {option["name"]: option for options in DECLARED.values()
           if isinstance(options, list) for option in options}

# Each option as the command line, Python and R write it. Regions have tests of their own.
VALUES = {
    "connectivity": ("4", 4, "4"),
    "reclass": ("24=23,2=nodata", {24: 23, 2: None}, 'c("24" = 23, "2" = NA)'),
    "group": ("2020=23,24;1990=*", {"2020": [23, 24], "1990": "*"}, 'list("2020" = 23:24, "1990" = "*")'),
    "legend": ("corine", "corine", '"corine"'),
    "window": ("10,20,150,100", (10, 20, 150, 100), "c(10, 20, 150, 100)"),
    "bbox": ("4280000,3230000,4285000,3234000", (4280000, 3230000, 4285000, 3234000),
             "terra::ext(4280000, 4285000, 3230000, 3234000)"),
    "grid": ("2km", "2km", '"2km"'),
    "metrics": ("np,te,cwed,rpr,simi_mn,para_sd,tca", "np,te,cwed,rpr,simi_mn,para_sd,tca",
                'c("np", "te", "cwed", "rpr", "simi_mn", "para_sd", "tca")'),
    "medians": (True, True, "TRUE"),
    "count_boundary": (True, True, "TRUE"),
    "contrast": ("12:23=0.25", {(12, 23): 0.25}, 'c("12:23" = 0.25)'),
    "radius": ("300m", "300m", '"300m"'),
    "similarity": ("12:23=0.5", {(12, 23): 0.5}, 'c("12:23" = 0.5)'),
    "max_classes": ("50", 50, "50"),
    "edge_depth": ("2", 2, "2"),
    "convention": ("landscapemetrics", "landscapemetrics", '"landscapemetrics"'),
    "tile": ("64", 64, "64"),
    "forest": ("23", [23], "23"),
    "side": ("5", 5, "5"),
    "measure": ("fac", "fac", '"fac"'),
    "metric": ("ed", "ed", '"ed"'),
    "of_class": ("23", 23, "23"),
    "stride": ("2", 2, "2"),
    "edge_width": ("2", 2, "2"),
}
MEASURED = "metrics medians count_boundary contrast radius similarity max_classes edge_depth convention tile"
JOBS = [
    ("census", f"connectivity reclass legend window {MEASURED}"),
    ("census", "group bbox"),
    ("census", "grid window"),
    ("density", "forest side measure reclass bbox"),
    ("focal", "metric of_class side stride window count_boundary convention"),
    ("morphology", "forest edge_width connectivity window"),
]
# These only shape tables and maps, which test_python_local.py, r/tests and in_qgis.py read.
OF_OUTPUTS = {"patch_metrics", "min_area", "min_cells", "patch_classes", "geoparquet"}

IN_QGIS = """
import json, os, sys
from qgis import core
application = core.QgsApplication([], False)
application.initQgis()
sys.path += [application.pkgDataPath() + "/python/plugins", sys.argv[1]]
import processing
processing.core.Processing.Processing.initialize()
from patchcensus_qgis.provider import Plugin
plugin = Plugin()
plugin.initProcessing()

class Commands(core.QgsProcessingFeedback):
    def pushCommandInfo(self, command):
        print(json.dumps(command), flush=True)

outputs = dict.fromkeys(["OUTPUT", "CLASSES", "LANDSCAPE"], core.QgsProcessing.TEMPORARY_OUTPUT)
for kind, parameters in json.loads(sys.argv[2]):
    processing.run(f"patchcensus:{kind}", parameters | outputs, feedback=Commands())
os._exit(0)
"""


def figures(result):
    return {name: value for name, value in result.items() if name not in ("run", "warnings")}


@pytest.fixture(scope="module")
def land(samples):
    return str(samples / "clc.tif")


@pytest.fixture(scope="module")
def expected(patchcensus_path, land, tmp_path_factory):
    def flags(name):
        text, flag = VALUES[name][0], OPTIONS[name]["flag"]
        return [flag] if text is True else [f"{flag}={each}" for each in text.split(";")]

    commands = [[f"--kind={kind}", *(flag for name in names.split() for flag in flags(name))] for kind, names in JOBS]
    for command in commands:
        if "--kind=focal" in command:  # It cannot do without its map.
            command.append(f"--focal={tmp_path_factory.mktemp('focal')}/map.tif")
    return [figures(json.loads(output_of(patchcensus_path, "run", land, "--format=json", *each))) for each in commands]


@pytest.fixture(scope="module")
def cluster(new_module_cluster, land):
    cluster = new_module_cluster(workers=1)
    cluster.run("import", land, "--name", "land")
    return cluster


@pytest.fixture(autouse=True)
def environment(cluster, patchcensus_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(cluster.roster["servers"]))
    monkeypatch.setenv("PATCHCENSUS_TOKEN", cluster.roster["token"])


def test_no_option_is_left_out():
    used = {name for _, names in JOBS for name in names.split()}
    outputs = {name for name, option in OPTIONS.items() if "output" in option}
    assert OPTIONS.keys() - used - outputs - OF_OUTPUTS == {"regions", "region_field", "radii"}


def test_python(expected, land):
    for run, raster in (patchcensus.run, land), (patchcensus.Client().run, "land"):
        jobs = [{"kind": kind} | {name: VALUES[name][1] for name in names.split()} for kind, names in JOBS]
        assert [figures(run(raster, **job).document) for job in jobs] == expected


def test_r(expected, land, r_package):
    lists = [", ".join([f'kind = "{kind}"', *(f"{name} = {VALUES[name][2]}" for name in names.split())])
             for kind, names in JOBS]
    script = f"""
        for (map in list("{land}", patchcensus::cluster_map("land"))) for (job in list({", ".join(f"list({each})" for each in lists)})) {{
          asked <- if (job$kind == "focal") list(focal = TRUE)
          files <- if (job$kind == "focal") c(focal = tempfile(fileext = ".tif")) else character()
          result <- suppressWarnings(patchcensus:::run_job(map, c(job, asked), files))$result
          cat(jsonlite::toJSON(result, auto_unbox = TRUE, digits = NA, null = "null"), "\\n")
        }}"""

    def rounded(text):  # R writes fewer digits.
        return json.loads(text, parse_float=lambda number: pytest.approx(float(number), rel=1e-12))

    found = [figures(rounded(line)) for line in output_of("Rscript", "-e", script).splitlines()]
    assert found == 2 * expected


def test_qgis(expected, land, tmp_path):
    offered = [(job, answer) for job, answer in zip(JOBS, expected) if "grid" not in job[1]]
    jobs = [(kind, {"INPUT": land} | {name.upper(): VALUES[name][0] for name in names.split()})
            for (kind, names), _ in offered]
    environment = os.environ | {"PATH": "/usr/bin", "QT_QPA_PLATFORM": "offscreen", "TMPDIR": str(tmp_path),
                                "QGIS_CUSTOM_CONFIG_PATH": str(tmp_path), "PYTHONDONTWRITEBYTECODE": "1"}
    log = output_of(sys.executable, "-c", IN_QGIS, ROOT / "qgis", json.dumps(jobs), env=environment)
    # An algorithm keeps only part of a result, so the commands in its log are run again.
    commands = [json.loads(line).split() for line in log.splitlines()]
    assert [figures(json.loads(subprocess.check_output(each))) for each in commands] == [each for _, each in offered]
