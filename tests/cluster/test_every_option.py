"""Each declared option means the same in every client, here and on a cluster, as on the command line.

web/tests/run_again.spec.ts does this for the page.
"""

import importlib.util
import json
import os
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import pandas as pd
import patchcensus
import pytest
from osgeo import gdal
from support.commands import ROOT, output_of

pytestmark = pytest.mark.filterwarnings("ignore::patchcensus.MapWarning")

DECLARED = json.loads((ROOT / "qgis/patchcensus_qgis/declared.json").read_text())
OPTIONS = {option["name"]: option for options in DECLARED.values()
           if isinstance(options, list) for option in options}

# Each option as the command line, Python and R write it. Outputs are asked for in each client's own way.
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
    "gap": ("250m", "250m", '"250m"'),
    "similarity": ("12:23=0.5", {(12, 23): 0.5}, 'c("12:23" = 0.5)'),
    "max_classes": ("50", 50, "50"),
    "edge_depth": ("2", 2, "2"),
    "convention": ("landscapemetrics", "landscapemetrics", '"landscapemetrics"'),
    "map_units": (True, True, "TRUE"),
    "tile": ("64", 64, "64"),
    "no_reuse": (True, True, "TRUE"),
    "edits": ("edits.geojson", "edits.geojson", 'sf::read_sf("edits.geojson")'),
    "barriers": ("roads.geojson", Path("roads.geojson"), '"roads.geojson"'),
    "barrier_width": ("300m", "300m", '"300m"'),
    "mask": ("later:..24", "later:..24", '"later:..24"'),
    "burn": ("later:2=12;later:18=2", ["later:2=12", "later:18=2"], 'c("later:2=12", "later:18=2")'),
    "mmu": ("40ha", "40ha", '"40ha"'),
    "mmu_fill": ("12", "12", '"12"'),
    "at": ("points.geojson", "points.geojson", 'sf::read_sf("points.geojson")'),
    "largest": ("3", 3, "3"),
    "grid_origin": ("0,500", (0, 500), "c(0, 500)"),
    "to_class": ("23", 23, "23"),
    "forest": ("23", [23], "23"),
    "side": ("5", 5, "5"),
    "measure": ("fac", "fac", '"fac"'),
    "metric": ("ed", "ed", '"ed"'),
    "of_class": ("23", 23, "23"),
    "stride": ("2", 2, "2"),
    "edge_width": ("2", 2, "2"),
    "regions": ("plots.geojson", "plots.geojson", '"plots.geojson"'),
    "points": ("points.geojson", "points.geojson", '"points.geojson"'),
    "region_field": ("site", "site", '"site"'),
    "region": ("007", ["007"], 'list("007")'),
    "invalid": ("skip", "skip", '"skip"'),
    "radii": ("200m,1km", ["200m", "1km"], 'c("200m", "1km")'),
    "patch_metrics": ("shape,enn", ["shape", "enn"], 'c("shape", "enn")'),
    "min_area": ("1.5", 1.5, "1.5"),
    "min_cells": ("30", 30, "30"),
    "patch_classes": ("12,23", [12, 23], "c(12, 23)"),
    "geoparquet": (True, True, "TRUE"),
    "labels": ("area", "area", '"area"'),
}
MEASURED = ("metrics medians count_boundary contrast radius similarity max_classes edge_depth convention map_units tile "
            "no_reuse")
KINDS_AND_OPTIONS = [
    ("census", f"connectivity reclass legend window {MEASURED}"),
    ("census", "group bbox"),
    ("census", "window gap min_cells patches"),
    ("change", "window gap"),
    ("rank", "to_class regions region_field window gap"),
    ("census", "grid window"),
    ("census", "regions region_field invalid region_table"),
    ("census", "burn edits mask barriers barrier_width mmu mmu_fill"),
    ("census", "at patches"),
    ("census", "largest patches"),
    ("census", "grid grid_origin window"),
    ("change", "grid grid_origin window"),
    ("density", "forest side grid grid_origin window"),
    ("rank", "to_class regions region_field connectivity reclass legend burn edits mask barriers barrier_width window "
             "count_boundary contrast max_classes edge_depth convention map_units tile no_reuse"),
    ("rank", "to_class regions region_field group bbox metrics"),
    ("rank", "to_class regions region_field region invalid"),
    ("change", "burn edits mask mmu mmu_fill"),
    ("density", "forest side burn edits mask mmu mmu_fill density"),
    ("focal", "metric side stride burn edits mask mmu mmu_fill focal"),
    ("morphology", "forest burn edits mask mmu mmu_fill morphology"),
    ("census", "regions region_field group"),
    ("census", "regions region_field region invalid"),
    ("census", "points region_field radii min_cells patches"),
    ("census", "window radius patch_metrics min_area min_cells patch_classes patches polygons links"),
    ("census", "window min_cells patches"),
    ("census", "window min_cells polygons"),
    ("census", "window connectivity labels"),
    ("change", "window connectivity fates"),
    ("change", f"reclass legend window {MEASURED}"),
    ("change", "group bbox"),
    ("change", "regions region_field region invalid"),
    ("change", "points region_field radii"),
    ("change", "grid window"),
    ("density", "forest side measure reclass legend bbox map_units density"),
    ("density", "forest side points region_field radii"),
    ("density", "forest side regions region_field region invalid"),
    ("density", "forest side grid window"),
    ("density", "forest side group window no_reuse density"),
    ("focal", "metric of_class side stride window count_boundary convention focal"),
    ("focal", "metric radius reclass legend bbox connectivity contrast map_units focal"),
    ("focal", "metric side window max_classes focal"),
    ("focal", "metric side group window no_reuse focal"),
    ("morphology", "forest edge_width connectivity window morphology"),
    ("morphology", "forest reclass legend bbox map_units tile morphology"),
    ("morphology", "forest group window no_reuse morphology"),
]
ENDINGS = {name: "csv" if option["output"] == "table" else "tif" for name, option in OPTIONS.items() if "output" in option}
NOT_IN_QGIS = defaultdict(set, rank={"region", "invalid"}, census={"grid", "region_table", "invalid", "grid_origin", "radii", "geoparquet", "region"},
                          change={"grid", "invalid", "grid_origin", "radii", "regions", "region", "region_field"},
                          density={"grid", "invalid", "grid_origin", "radii", "regions", "region", "region_field"})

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

tables = dict.fromkeys(["CLASSES", "LANDSCAPE", "TRANSITIONS", "DIFFERENCES"], core.QgsProcessing.TEMPORARY_OUTPUT)
for algorithm, parameters in json.loads(sys.argv[2]):
    processing.run(f"patchcensus:{algorithm}", tables | parameters, feedback=Commands())
os._exit(0)
"""


class Job:
    def __init__(self, number, kind, names):
        self.kind = kind
        self.maps = ["land", "later"] if kind == "change" else ["land"]
        self.options = [name for name in names.split() if name in VALUES]
        self.files = {name: f"{number}-{name}.{ENDINGS[name]}" for name in names.split() if name in ENDINGS}
        # A ranking has no metric that takes two passes.
        self.values = VALUES | ({"metrics": ("eca,np", "eca,np", 'c("eca", "np")')} if kind == "rank" else {})
        for option, metric in ("contrast", "cwed"), ("max_classes", "rpr"):
            if kind == "focal" and option in self.options:
                self.values["metric"] = metric, metric, f'"{metric}"'
        self.is_in_qgis = NOT_IN_QGIS[kind].isdisjoint(self.options)


JOBS = [Job(number, *each) for number, each in enumerate(KINDS_AND_OPTIONS)]


def figures(result):
    """With the options that the job ran with, apart from those that each client spells in its own way."""
    own_ways = "region_field", "group", "edits", "barriers", "at"
    job = {name: value for name, value in result["run"]["job"].items() if name not in own_ways}
    result = {"regions" if name == "candidates" else name: value for name, value in result.items()}  # As in R.
    return {name: value for name, value in result.items() if name not in ("run", "warnings")} | {"job": job}


def assert_same_files(folder, jobs=JOBS):
    for name in (name for job in jobs for name in job.files.values()):
        found, expected = Path(folder, name), Path("expected", name)
        if name.endswith(".tif"):
            maps = [gdal.Open(str(each.absolute())) for each in (found, expected)]
            assert len({(each.GetGeoTransform(), each.ReadRaster().hex()) for each in maps}) == 1, found
        else:
            tables = [pd.read_csv(each, dtype={"region": str}) for each in (found, expected)]
            assert len(tables[1]) > 0, name
            pd.testing.assert_frame_equal(*(each.sort_values(list(each), ignore_index=True) for each in tables),
                                          check_dtype=False, obj=str(found))


@pytest.fixture(scope="module")
def folder(samples, tmp_path_factory):
    """Has the maps and the regions. The sites are in no order, and their names look like a number and a date."""
    folder = tmp_path_factory.mktemp("options")
    gdal.Translate(str(folder / "land.tif"), str(samples / "clc.tif"))
    later = gdal.Translate(str(folder / "later.tif"), str(samples / "clc.tif"))
    later.WriteArray(later.ReadAsArray()[::-1].copy())
    del later
    sites = {"12-03-01": (9.6, 52.3), "007": (9.4, 52.25)}
    shapes = {
        "points": lambda x, y: {"type": "Point", "coordinates": [x, y]},
        "plots": lambda x, y: {"type": "Polygon", "coordinates": [[[x, y], [x + 0.1, y], [x, y + 0.05], [x, y]]]},
    }
    shapes["edits"] = shapes["plots"]
    shapes["roads"] = lambda x, y: {"type": "LineString", "coordinates": [[x, y], [x + 0.2, y + 0.1]]}
    (folder / "later").symlink_to("later.tif")  # So a mask has one name here and on the cluster.
    for name, shape in shapes.items():
        features = [{"type": "Feature", "properties": {"name": "other", "site": site, "class": 23}, "geometry": shape(*at)}
                    for site, at in sites.items()]
        (folder / f"{name}.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    for name in "expected", "submit", "qgis", "python-0", "python-1", "r-1", "r-2":
        (folder / name).mkdir()
    return folder


def flags_of(job):
    for name in job.options:
        text, flag = job.values[name][0], "--points" if name == "points" else OPTIONS[name]["flag"]
        yield from [flag] if text is True else (f"{flag}={each}" for each in text.split(";"))


@pytest.fixture(scope="module")
def expected(patchcensus_path, folder):
    def run(job):
        words = [*(f"{name}.tif" for name in job.maps), f"--kind={job.kind}", *flags_of(job),
                 *(f"--{name.replace('_', '-')}=expected/{file}" for name, file in job.files.items())]
        return figures(json.loads(output_of(patchcensus_path, "run", "--format=json", *words, cwd=folder)))

    return [run(job) for job in JOBS]


@pytest.fixture(scope="module")
def cluster(new_module_cluster, folder):
    cluster = new_module_cluster(workers=1)
    for name in "land", "later":
        cluster.run("import", folder / f"{name}.tif", "--name", name)
    return cluster


@pytest.fixture(autouse=True)
def environment(cluster, patchcensus_path, folder, monkeypatch):
    monkeypatch.chdir(folder)
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(cluster.roster["servers"]))
    monkeypatch.setenv("PATCHCENSUS_TOKEN", cluster.roster["token"])


def test_no_option_is_left_out():
    for kind in {job.kind for job in JOBS} | {kind for kind, options in DECLARED.items() if isinstance(options, list)}:
        sent = {name for job in JOBS if job.kind == kind for name in (*job.options, *job.files)}
        sent_by_qgis = {name for job in JOBS if job.kind == kind and job.is_in_qgis for name in (*job.options, *job.files)}
        declared = {option["name"] for option in DECLARED[kind]}
        sent.add("geoparquet")  # By test_geoparquet, since the tables of these jobs are CSV.
        declared -= {"loss_year", "years"}  # They give layers, and test_burns.py sends them.
        assert declared <= sent and declared - NOT_IN_QGIS[kind] <= sent_by_qgis, kind


def test_submit(expected, cluster):
    for job, answer in zip(JOBS, expected):
        words = [*job.maps, f"--kind={job.kind}", *flags_of(job), *(f"--keep-{name.replace('_', '-')}" for name in job.files)]
        job_id = cluster.run("submit", *words).stdout.strip()
        assert figures(json.loads(cluster.run("result", job_id, "--wait", "--format=json").stdout)) == answer
        for name, file in job.files.items():
            cluster.run("download", job_id, name, Path("submit", file).absolute())
    assert_same_files("submit")


def test_python(expected):
    for number, (client, ending) in enumerate([(patchcensus, ".tif"), (patchcensus.Client(), "")]):
        for job, answer in zip(JOBS, expected):
            options = dict.fromkeys(job.files, True) | {name: job.values[name][1] for name in job.options}
            run = client.change if job.kind == "change" else client.run
            result = run(*(name + ending for name in job.maps), kind=job.kind, **options)
            assert figures(result.document) == answer
            for name, file in job.files.items():
                path = Path(f"python-{number}", file)
                result.save(name, path) if path.suffix == ".tif" else result.table(name).to_csv(path, index=False)
        assert_same_files(f"python-{number}")


def test_r(expected, r_package):
    def in_r(job):
        values = dict.fromkeys(job.files, "TRUE") | {name: job.values[name][2] for name in job.options}
        options = ", ".join(f"{'regions' if name == 'points' else name} = {value}" for name, value in values.items())
        files = ", ".join(f'{name} = "{file}"' for name, file in job.files.items())
        return f'list(maps = {len(job.maps)}, options = list(kind = "{job.kind}", {options}), files = c({files}))'

    script = f"""
        places <- list(list("land.tif", "later.tif"), lapply(c("land", "later"), patchcensus::cluster_map))
        for (place in 1:2) for (job in list({", ".join(map(in_r, JOBS))})) {{
          map <- if (job$maps == 2) patchcensus:::pair_of(places[[place]]) else places[[place]][[1]]
          files <- vapply(job$files, function(file) paste0("r-", place, "/", file), "")
          result <- suppressWarnings(patchcensus:::run_job(map, job$options, files))$result
          cat(jsonlite::toJSON(result, auto_unbox = TRUE, digits = NA, null = "null"), "\\n")
        }}"""
    Path("script.R").write_text(script)

    def rounded(text):  # R writes fewer digits.
        def roughly(number):
            return pytest.approx(float(number), rel=1e-12)

        return json.loads(text, parse_float=roughly, parse_int=roughly)

    for line, answer in zip(output_of("Rscript", "script.R").splitlines(), 2 * expected, strict=True):
        assert figures(rounded(line)) == answer
    assert_same_files("r-1")
    assert_same_files("r-2")


def test_geoparquet(cluster, r_package):
    def has_points(name):
        return b'"geometry_types":["Point"]' in Path(name).read_bytes()

    for is_asked in False, True:
        names = [f"{route}-{is_asked}.parquet" for route in ("run", "submit", "python", "r-here", "r-there")]
        flags = ["--geoparquet"] * is_asked
        cluster.run("run", Path("land.tif").absolute(), "--patches", Path(names[0]).absolute(), *flags)
        job = cluster.run("submit", "land", "--keep-patches", *flags).stdout.strip()
        cluster.wait(job)
        cluster.run("download", job, "patches", Path(names[1]).absolute())
        patchcensus.Client().run("land", patches=True, geoparquet=is_asked).save("patches", names[2])
        options = f"list(patches = TRUE, geoparquet = {str(is_asked).upper()})"
        output_of("Rscript", "-e", "; ".join(f'x <- patchcensus:::run_job({place}, {options}, c(patches = "{name}"))'
                                              for place, name in zip(['"land.tif"', 'patchcensus::cluster_map("land")'], names[3:], strict=True)))
        assert list(map(has_points, names)) == [is_asked] * len(names)
    if importlib.util.find_spec("pyarrow"):
        patchcensus.run("land.tif", patches=True, geoparquet=True).save("patches", "here.parquet")
        assert has_points("here.parquet")
    else:
        with pytest.raises(patchcensus.BadInput, match="needs a Parquet file"):
            patchcensus.run("land.tif", patches=True, geoparquet=True)


def in_qgis(job, folder):
    """Its algorithm, and the parameters."""
    parameters = {name.upper(): job.values[name][0] for name in job.options}
    parameters |= zip(["BEFORE", "AFTER"] if job.kind == "change" else ["INPUT"], (f"{name}.tif" for name in job.maps))
    for name, file in job.files.items():
        parameters["OUTPUT" if file.endswith(".tif") else name.upper()] = str(folder / "qgis" / file)
    if "regions" not in job.options:
        return "patchmap" if "labels" in job.files else job.kind, parameters
    del parameters["REGION_FIELD"]  # The features keep all their attributes.
    polygons = parameters.pop("REGIONS")
    parameters |= {"POLYGONS": polygons, "OUTPUT": str(folder / f"qgis/plots-{JOBS.index(job)}.csv")}
    return "rank" if job.kind == "rank" else "metricsbypolygon", parameters


def test_qgis(expected, folder, tmp_path):
    offered = {job: answer for job, answer in zip(JOBS, expected) if job.is_in_qgis}
    environment = os.environ | {"PATH": "/usr/bin", "QT_QPA_PLATFORM": "offscreen", "TMPDIR": str(tmp_path),
                                "QGIS_CUSTOM_CONFIG_PATH": str(tmp_path), "PYTHONDONTWRITEBYTECODE": "1"}
    jobs = json.dumps([in_qgis(job, folder) for job in offered])
    log = output_of(sys.executable, "-c", IN_QGIS, ROOT / "qgis", jobs, env=environment)
    assert_same_files("qgis", offered)
    for (job, answer), command in zip(offered.items(), log.splitlines(), strict=True):
        if "regions" in job.options:
            table = pd.read_csv(f"qgis/plots-{JOBS.index(job)}.csv", dtype={"site": str}, index_col="site")
            for region in answer["regions"]:
                metrics = region["landscape"]["metrics"]
                found = table.loc[region["region"], list(metrics)].astype(float)
                assert list(found) == pytest.approx(list(pd.Series(metrics, dtype=float)), rel=1e-12, nan_ok=True)
        elif "labels" not in job.files:  # That algorithm gives only its map.
            # An algorithm keeps only part of a result, so the command in its log is run again.
            assert figures(json.loads(subprocess.check_output(json.loads(command).split()))) == answer
