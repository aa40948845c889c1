"""A setting that the user made for GDAL changes no census."""

import os
from pathlib import Path

import pytest
from osgeo import gdal
from sample_maps import land, save


def with_no_data_in_a_side_file():
    Path("map.tif.aux.xml").write_text(
        '<PAMDataset><PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand></PAMDataset>')


def with_another_place_in_a_side_file():
    Path("map.tif.aux.xml").write_text("<PAMDataset><GeoTransform>4e6, 10, 0, 3e6, 0, -10</GeoTransform></PAMDataset>")


def with_points_for_cells():
    gdal.Open("map.tif", gdal.GA_Update).SetMetadataItem("AREA_OR_POINT", "Point")


def cut_short():
    os.truncate("map.tif", os.path.getsize("map.tif") // 2)


@pytest.mark.parametrize("program", ["cli", "cli_of_wheel"])
@pytest.mark.parametrize("change, name, value", [
    (with_no_data_in_a_side_file, "GDAL_PAM_ENABLED", "NO"),
    (with_another_place_in_a_side_file, "GDAL_GEOREF_SOURCES", "INTERNAL"),
    (with_points_for_cells, "GTIFF_POINT_GEO_IGNORE", "YES"),
    (cut_short, "GTIFF_IGNORE_READ_ERRORS", "YES"),
])
def test_in_the_environment_or_in_a_file(request, program, change, name, value):
    cli = request.getfixturevalue(program)

    def outcome(**settings):
        done = cli.attempt("run", "map.tif", "--patches", "points.geojson", "--overwrite", env=os.environ | settings)
        return done.returncode, done.returncode == 0 and Path("points.geojson").read_text()

    save("map.tif", land(60, 90, codes=(1, 2)), options=[])
    change()
    Path("gdalrc").write_text(f"[configoptions]\n{name}={value}\n")
    assert outcome(**{name: value}) == outcome()
    assert outcome(GDAL_CONFIG_FILE=os.path.abspath("gdalrc")) == outcome()
