"""QGIS gives the class that was asked for, spares the map, and writes no formula."""

import json
from pathlib import Path

import pytest
from osgeo import gdal

from ..qgis_scripts import run_in_qgis
from ..small_maps import census_or_none, collection, here, plot, write_map

control = pytest.mark.control


@pytest.fixture
def in_qgis(tmp_path):
    """Runs an algorithm, and gives the rows of one output, or None after a refusal."""

    def run(algorithm, output, parameters):
        return run_in_qgis(tmp_path, f"""
            try:
                made = processing.run("patchcensus:{algorithm}", dict({parameters}))["{output}"]
                answer = [each["ca"] for each in core.QgsVectorLayer(made).getFeatures()]
            except core.QgsProcessingException:
                answer = None
            print(json.dumps(answer), flush=True)
            os._exit(0)
        """)

    return run


@pytest.mark.parametrize("code", [pytest.param("2", marks=control), "numpy.uint8(2)", "[2]", "'forest'",
                                  "core.QgsProperty.fromExpression('@missing')"])
def test_u9_a_class_that_qgis_cannot_read_is_not_class_0(in_qgis, code):
    Path("plots.geojson").write_text(json.dumps(collection([("a", plot(0))])))
    (region,) = census_or_none(write_map("land.tif"), "--regions=plots.geojson")["regions"]
    (area,) = [each["metrics"]["ca"] for each in region["classes"] if each["class"] == 2]
    parameters = f"INPUT='land.tif', POLYGONS='plots.geojson', CLASS={code}, OUTPUT='out.gpkg'"
    assert in_qgis("metricsbypolygon", "OUTPUT", parameters) == ([area] if code in ("2", "numpy.uint8(2)") else None)


@pytest.mark.parametrize("table", [pytest.param("other.gpkg", marks=control), "land.gpkg"])
def test_u10_a_table_of_qgis_does_not_replace_the_map(in_qgis, table):
    before = Path(write_map("land.gpkg", driver="GPKG", options=["TILE_FORMAT=PNG"]))
    digest = census_or_none(before)["digest"]
    in_qgis("census", "CLASSES", f"INPUT={here('land.gpkg')!r}, CLASSES={here(table)!r}, LANDSCAPE='all.csv'")
    assert (census_or_none("land.gpkg") or {}).get("digest") == digest


def test_u11_no_name_runs_as_a_formula_in_a_csv_file_of_qgis(in_qgis):
    file = gdal.Open(write_map("land.tif"), gdal.GA_Update)
    file.GetRasterBand(1).SetCategoryNames(["", "=1+1"])
    del file
    in_qgis("census", "CLASSES", "INPUT='land.tif', CLASSES='classes.csv', LANDSCAPE='all.csv'")
    assert "'=1+1" in Path("classes.csv").read_text()


def test_q21_an_option_that_an_algorithm_cannot_use_is_refused(in_qgis):
    write_map("land.tif")
    Path("points.geojson").write_text(json.dumps(collection([("a", {"type": "Point", "coordinates": [503_000, 5_797_000]})])))
    parameters = "INPUT='land.tif', POLYGONS='points.geojson', RADII='500m', CLASS=2, OUTPUT='out.gpkg'"
    assert in_qgis("metricsbypolygon", "OUTPUT", parameters) is None
    assert in_qgis("census", "CLASSES", "INPUT='land.tif', GRID='1km', CLASSES='classes.csv', LANDSCAPE='all.csv'") is None


def test_t73_an_ascii_grid_whose_crs_was_set_is_counted(tmp_path):
    write_map("land.asc", crs=None, driver="AAIGrid")
    assert run_in_qgis(tmp_path, """
        land = core.QgsRasterLayer("land.asc")
        land.setCrs(core.QgsCoordinateReferenceSystem("EPSG:32632"))
        out = processing.run("patchcensus:census", {"INPUT": land, "CLASSES": "memory:", "LANDSCAPE": "memory:"})
        print(json.dumps(next(out["LANDSCAPE"].getFeatures())["ta"]), flush=True)
        os._exit(0)
    """) == 10_800
