"""With the fiona of Debian's geopandas, Python sends no regions that were cut short to a cluster."""

import json
import os
from pathlib import Path

import patchcensus
import pytest
from osgeo import gdal

from ..small_maps import census_or_none, collection, plot, write_map


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("is_cut", [pytest.param(False, marks=pytest.mark.control), True])
@pytest.mark.parametrize("name, part", [("plots.shp", "plots.dbf"), ("plots.fgb", "plots.fgb"), ("plots.gml", "plots.gml")])
def test_u12_python_sends_no_part_of_a_file_to_a_cluster(shared_cluster, name, part, is_cut):
    Path("source.geojson").write_text(json.dumps(collection([("a", plot(i)) for i in range(4)])))
    gdal.VectorTranslate(name, "source.geojson")
    if is_cut:
        os.truncate(part, os.path.getsize(part) - 70)
        assert census_or_none(write_map("land.tif"), f"--regions={name}") is None
    client = patchcensus.Client(shared_cluster.roster["servers"], shared_cluster.roster["token"])
    try:
        hectares = client.run("land", regions=name).landscape["ta"].item()
    except patchcensus.BadInput:
        hectares = None
    assert hectares == (None if is_cut else 3600)
