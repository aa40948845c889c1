"""The GeoPackage of a result by regions. tools/open_in_qgis.py shows that QGIS takes its styles."""

import csv
import json
import sqlite3
from pathlib import Path
from xml.etree import ElementTree

import numpy as np
import pytest
from osgeo import ogr
from sample_maps import save


@pytest.fixture
def job(cli):
    """Class 1 is only in the west. The two features called east are one region."""
    save("map.tif", np.uint8([[1, 1, 2, 2, 2, 2], [1, 2, 2, 2, 2, 2]]))
    features = []
    for col, name, share in (0, "west", 0.1), (2, "east", 0.2), (4, "east", 0.3):
        x, y = 4e6 + 30 * col, 3e6
        ring = [(x, y), (x + 60, y), (x + 60, y - 60), (x, y - 60), (x, y)]
        properties = {"name": name, 'own"er': name.upper(), "NP": share, "since": "2020-02-03"}
        shape = {"type": "Polygon", "coordinates": [ring]}
        features.append({"type": "Feature", "properties": properties, "geometry": shape})
    crs = {"type": "name", "properties": {"name": "EPSG:3035"}}
    collection = {"type": "FeatureCollection", "crs": crs, "features": features}
    Path("parks.geojson").write_text(json.dumps(collection))
    return "run", "map.tif", "--regions", "parks.geojson"


def columns_of(layer, *names):
    package = ogr.Open("out.gpkg")
    return [[feature[name] for name in names] for feature in package.GetLayer(layer)]


def test_it_keeps_the_attributes_and_has_a_layer_for_each_class(cli, job):
    cli(*job, "--regions-out", "out.gpkg")
    assert columns_of("regions", "name", 'own"er', "NP_", "since", "np") == [
        ["west", "WEST", 0.1, "2020/02/03", 2],
        ["east", "EAST", None, "2020/02/03", 1],
    ]
    assert sorted(columns_of("class_1", 'own"er', "pland", "np", "area_mn")) == [
        ["EAST", 0, 0, None],
        ["WEST", 75, 1, 0.27],
    ]
    package = ogr.Open("out.gpkg")
    assert [each.geometry().Area() for each in package.GetLayer("class_2")] in ([3600, 7200], [7200, 3600])


def test_each_layer_has_a_style_for_a_column_of_its_own(cli, job):
    cli(*job, "--regions-out", "out.gpkg", "--patches", "points.gpkg", "--metrics", "lsi,pland")
    shaded_by = {
        layer: ElementTree.fromstring(style).find("renderer-v2").get("attr")
        for path in ("out.gpkg", "points.gpkg")
        for layer, style in sqlite3.connect(path).execute("select f_table_name, styleQML from layer_styles")
    }
    assert shaded_by == {"regions": "lsi", "class_1": "pland", "class_2": "pland", "points": "cells"}


def test_the_table_and_the_csv_have_a_row_for_an_absent_class(cli, job):
    rows = [line.split() for line in cli(*job).splitlines()]
    assert ["east", "1", "0.0000", "0.0000", "0", "n/a", "0.0000", "0.0000"] in rows
    tidy = csv.DictReader(cli(*job, "--format", "csv").splitlines())
    absent = {row["metric"]: row["value"] for row in tidy if (row["region"], row["class"]) == ("east", "1")}
    assert (absent["np"], absent["ca"], absent["shape_mn"]) == ("0", "0.0", "NA")
