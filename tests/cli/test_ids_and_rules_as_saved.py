"""Long ids keep their digits, and rules may come from a file of text."""

import json
from pathlib import Path

import pytest
from osgeo import ogr
from sample_maps import save, squares
from test_fill import cells_by_class
from test_stored_values import any_cli  # noqa: F401

RING = [[9.01, 51.95], [9.02, 51.95], [9.02, 51.96], [9.01, 51.96], [9.01, 51.95]]
IDS = [10**19 + 1, 10**19 + 2, -10**19]


def land():
    return save("land.tif", squares([1, 2, 3]), cell=(0.001, 0.001), epsg=4326, at=(9, 52))


def written(text):
    Path("plots.json").write_text(text)
    return "plots.json"


def feature(**members):
    return {"type": "Feature", "geometry": {"type": "Polygon", "coordinates": [RING]}, "properties": {}, **members}


def collection(features):
    return json.dumps({"type": "FeatureCollection", "features": list(features)})


FORMS = {
    "a field in capitals": collection(feature(properties={"ID": each}) for each in IDS),
    "the feature's own": collection(feature(id=each) for each in IDS),
    "a sequence": "\n".join(json.dumps(feature(properties={"ID": each})) for each in IDS),
    "TopoJSON": json.dumps({"type": "Topology", "arcs": [RING], "objects": {"plots": {"type": "GeometryCollection", "geometries": [
        {"type": "Polygon", "arcs": [[0]], "properties": {"id": each}} for each in IDS]}}}),
}


@pytest.mark.parametrize("form", FORMS)
def test_ids_of_20_digits_name_their_regions(any_cli, form):
    regions = any_cli.census(land(), "--regions", written(FORMS[form]), "--region-field", "id")["regions"]
    assert [(each["region"], each["landscape"]["cells"]) for each in regions] == [(str(each), 100) for each in IDS]


def test_they_keep_their_digits_in_a_column_that_is_only_copied(any_cli):
    ids, note = [7, *IDS], 'as in "a": 12345678901234567890,'
    plots = written(collection(feature(properties={"name": f"p{each}", "parcel": each, "note": note}) for each in ids))
    any_cli("run", land(), "--regions", plots, "--region-layer", "plots", "--regions-out", "out.gpkg")
    package = ogr.Open("out.gpkg")
    assert [(each["parcel"], each["note"]) for each in package.GetLayer("regions")] == [(str(each), note) for each in ids]


def test_ids_that_a_column_of_fractions_has_rounded_are_refused(any_cli):
    plots = written(collection(feature(properties={"name": each}) for each in (10**17 + 1, 10**17 + 2, 1.5)))
    assert "store the field 'name' as text" in any_cli.refusal("run", land(), "--regions", plots)


@pytest.mark.parametrize("rules", ["1=7,*=0\r", "1=7\n*=0\n", "1=7,\r\n*=0\r\n", "\n1=7\r\n\r\n\t*=0\n "])
def test_rules_may_stand_on_lines(cli, rules):
    assert cells_by_class(cli, land(), "--reclass", rules) == cells_by_class(cli, "land.tif", "--reclass", "1=7,*=0")
