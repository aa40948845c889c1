"""Real maps that every clone has, against the oracle."""

import os
import subprocess

import pytest
from oracle import Oracle, geodesic_rows
from osgeo import gdal
from program import disagreements, metrics_of

NAMES = ["clc.tif", "forest_in_degrees.tif", "plum_island.tif"]


def oracle_of(path, **options):
    raster = gdal.Open(str(path))
    band = raster.GetRasterBand(1)
    cells = band.ReadAsArray()
    _, width, _, top, _, height = raster.GetGeoTransform()
    if raster.GetSpatialRef().IsGeographic():
        options["rows"] = geodesic_rows(top, width, len(cells))
    else:
        options["cell"] = width, -height
    return Oracle(cells, cells != band.GetNoDataValue(), **options)


@pytest.mark.parametrize("connectivity", [4, 8])
@pytest.mark.parametrize("name", NAMES)
def test_every_metric_follows_its_definition(cli, samples, name, connectivity):
    job = samples / name, "--band", 1, "--connectivity", connectivity, "--medians", "--edge-depth", 2
    result = cli.census(*job, "--tile", 300)
    oracle = oracle_of(samples / name, connectivity=connectivity, edge_depth=2)
    assert result["digest"] == oracle.digest
    assert disagreements(metrics_of(result), oracle.metrics(), rel=1e-6) == {}
    assert cli.census(*job, verb="verify") == result


@pytest.mark.parametrize("name", NAMES)
def test_tiles_and_an_import_keep_the_digest(cli, samples, name):
    os.mkdir("tiles")
    retile = "/usr/bin/gdal_retile.py", "-q", "-ps", "333", "333", "-targetDir", "tiles"
    subprocess.run(["/usr/bin/python3", *retile, samples / name], check=True)
    cli("import", "tiles/", "--band", 1, "--to", "imported")
    expected = oracle_of(samples / name).digest
    assert cli.census("tiles", "--band", 1)["digest"] == expected
    assert cli.census("imported")["digest"] == expected
