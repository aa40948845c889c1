"""STAC items of several dates are not one map."""

import json
from pathlib import Path

import pytest
from sample_maps import save, squares


def item(year, dates, collection="cover"):
    path = Path(save(f"{year}.tif", squares([1, 2, 5], seed=year), nodata=0)).resolve()
    place = {"proj:epsg": 3035, "proj:shape": [100, 100], "proj:transform": [30, 0, 4e6, 0, -30, 3e6]}
    return {"type": "Feature", "stac_version": "1.0.0", "id": str(year), "collection": collection, "geometry": None,
            "stac_extensions": ["https://stac-extensions.github.io/projection/v1.0.0/schema.json"], "links": [],
            "properties": {key: value and value.format(year) for key, value in dates.items()} | place,
            "assets": {"data": {"href": str(path), "type": "image/tiff; application=geotiff", "roles": ["data"]}}}


def save_items(items):
    Path("items.json").write_text(json.dumps({"type": "FeatureCollection", "features": items}))
    return "items.json"


INSTANT = {"datetime": "{}-01-01T00:00:00Z"}
YEAR = {"datetime": None, "start_datetime": "{}-01-01T00:00:00Z", "end_datetime": "{}-12-31T23:59:59Z"}


@pytest.mark.parametrize("dates", [INSTANT, YEAR])
def test_items_of_several_years_are_refused(cli, dates):
    items = save_items([item(year, dates) for year in (2022, 2021, 2023)])
    assert "3 dates, from 2021-01-01 to 2023-01-01" in cli.refusal("run", items)


@pytest.mark.parametrize("dates, words", [
    (YEAR | {"start_datetime": "2001-01-01T00:00:00Z"}, "2 dates, from 2021-12-31 to 2022-12-31"),
    (INSTANT | {"start_datetime": "2001-01-01T00:00:00Z", "end_datetime": "2023-12-31T00:00:00Z"}, "2 dates, from 2021 to 2022"),
])
def test_v805_so_are_those_that_begin_on_one_day(cli, dates, words):
    assert words in cli.refusal("run", save_items([item(year, dates) for year in (2021, 2022)]))


def test_the_dates_of_another_collection_do_not_count(cli):
    save_items([item(2021, INSTANT, "early"), item(2023, INSTANT, "late")])
    assert cli.census('STACIT:"items.json":collection=late')["digest"] == cli.census("2023.tif")["digest"]
