"""Sites and study areas as people save them give the same cells in each client, here and on a cluster."""

import json
import os
import subprocess

import geopandas
import patchcensus
import pytest
import saved_layers as saved
from osgeo import gdal
from sample_maps import land, save
from saved_layers import shapefile, sites, square, write

pytestmark = pytest.mark.filterwarnings("ignore::patchcensus.MapWarning")
BUFFERS = {"A 300m": 316, "B 300m": 316}


def with_a_null_vertex():
    shape = saved.polygon(square(10, 10), square(15, 15, 5))
    shape["coordinates"][1][2] = [None, None]
    return saved.geojson("null.geojson", shape)


def make_cases():
    """By file: the cells of each region, or some words of the refusal."""
    shapefile("area.shp", {"A": square(10, 10)})
    shapefile("no_crs.shp", {"A": square(10, 10)})
    write("no_crs.prj", "")
    return {
        write("sites.csv", sites(["sep=;", "name;lat;lon"], "{name};{lat};{lon}")): BUFFERS,
        write("sites_xy.csv", sites(["name,x,y"], "{name},{x},{y}")): BUFFERS,
        write("blank_rows.csv", f'name,WKT\nA,"{saved.wkt(square(10, 10))}"\n,\n,\n'): {"A": 400},
        saved.geojson("drawn.geojson", saved.polygon(square(10, 10))): {"1": 400},
        shapefile("wards.shp", {"a": square(10, 10), "b": square(40, 10, 10)}, "ward"): {"1": 400, "2": 100},
        shapefile("touching.shp", {"A": saved.TOUCHING}): {"A": 350},
        saved.zipped("area.zip", "area", folder="download/"): {"A": 400},
        "no_crs.shp": "no_crs.prj is empty",
        saved.zipped("no_crs.zip", "no_crs"): "no_crs.prj is empty",
        with_a_null_vertex(): "not a pair of numbers",
    }


@pytest.fixture(scope="module")
def shared(new_module_cluster, patchcensus_path, tmp_path_factory):
    cluster = new_module_cluster()
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(tmp_path_factory.mktemp("layers"))
        patch.setenv("PATCHCENSUS", str(patchcensus_path))
        patch.setenv("PATCHCENSUS_SERVER", ",".join(cluster.roster["servers"]))
        patch.setenv("PATCHCENSUS_TOKEN", cluster.roster["token"])
        patchcensus.Client().import_map(save("map.tif", land(100, 100, (1, 2)), epsg=saved.EPSG, at=saved.CORNER), "land")
        cluster.cases = make_cases()
        yield cluster


def assert_as_expected(found, cases):
    refused = {file: words for file, words in cases.items() if isinstance(words, str) and words in found[file]}
    assert found | refused == cases


def cells_in(document):
    return {each["region"]: each["landscape"]["cells"] for each in document["regions"]}


def test_submit(shared, patchcensus_path):
    def outcome(file):
        words = [patchcensus_path, "submit", "land", "--regions", file, "--wait", "--format=json"]
        done = subprocess.run(words + ["--radii=300m"] * file.startswith("sites"), capture_output=True, text=True)
        return cells_in(json.loads(done.stdout)) if done.returncode == 0 else done.stderr

    assert_as_expected({file: outcome(file) for file in shared.cases}, shared.cases)


@pytest.mark.parametrize("where", ["here", "cluster"])
def test_python(shared, where):
    def run(**options):
        return patchcensus.run("map.tif", **options) if where == "here" else patchcensus.Client().run("land", **options)

    def outcome(file):
        try:
            return cells_in(run(regions=file, radii=["300m"] if file.startswith("sites") else None).document)
        except patchcensus.BadInput as error:
            return str(error)

    assert_as_expected({file: outcome(file) for file in shared.cases}, shared.cases)
    assert list(run(regions="wards.shp").regions["ward"]) == ["a", "b"]
    frame = geopandas.read_file("wards.shp")
    assert list(frame.join(run(regions=frame).landscape)["cells"]) == [400, 100]
    folder = run(regions=saved.nested_kml("nested.kml"), region_layer="Reserves")
    assert cells_in(folder.document) == {"A": 400, "B": 100}
    with pytest.raises(patchcensus.BadInput, match="changes no metric"):
        run(min_area=0.5)


@pytest.mark.parametrize("source", ['"map.tif"', 'cluster_map("land")'])
def test_r(shared, r_package, source):
    script = f"""library(patchcensus)
        outcome <- function(file) tryCatch({{
          table <- suppressWarnings(census({source}, regions = file, metrics = "ta",
                                           radii = if (startsWith(file, "sites")) "300m"))
          as.list(structure(round(table$value / 0.09), names = as.character(table$region)))
        }}, patchcensus_error = conditionMessage)
        cat(jsonlite::toJSON(sapply(commandArgs(TRUE), outcome, simplify = FALSE), auto_unbox = TRUE))"""
    said = subprocess.check_output(["Rscript", write("job.R", script), *shared.cases])
    assert_as_expected(json.loads(said), shared.cases)


def test_an_import_keeps_the_names_in_arcgiss_attribute_table(shared):
    table = write("table.csv", "Value,Count,Cover\n1,9,Wood\n2,9,Field\n")
    gdal.VectorTranslate("table.dbf", table, format="ESRI Shapefile")
    os.rename("table.dbf", "named.tif.vat.dbf")
    client = patchcensus.Client()
    client.import_map(save("named.tif", land(40, 40, (1, 2))), "named")
    assert list(client.run("named").classes["name"]) == ["Wood", "Field"]


def test_the_api_numbers_features_that_have_no_names_but_not_those_of_a_set(shared):
    with open("drawn.geojson") as file:
        drawn = json.load(file)
    job = shared.request("POST", "/v1/jobs", json={"raster": "land", "regions": drawn}).json()
    assert cells_in(patchcensus.Client().job(job["id"]).result().document) == {"1": 400}
    shared.run("regions", "add", "wards", "wards.shp", "--region-field", "ward")
    assert "among: ward" in shared.request("POST", "/v1/jobs", json={"raster": "land", "regions": "wards"}).text
