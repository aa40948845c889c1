"""STAC items of several dates are not one map."""

import json
from pathlib import Path

import numpy as np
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


def unplaced(name, cells, dates=INSTANT, year=2021, west=4e6):
    """An item without the projection's extension."""
    found = item(year, dates) | {"id": name, "stac_extensions": []}
    found["properties"] = {key: value for key, value in found["properties"].items() if not key.startswith("proj:")}
    found["assets"]["data"]["href"] = save(f"{name}.tif", cells, 255, (30, 30), 3035, (west, 3e6))
    return found


def halves(name, cells):
    items = [unplaced(f"{name}_west", cells[:, :50]), unplaced(f"{name}_east", cells[:, 50:], west=4e6 + 1500)]
    save(f"{name}.tif", cells, 255, (30, 30), 3035, (4e6, 3e6))
    return Path(save_items(items)).rename(f"{name}.json")


def test_items_of_one_date_need_not_say_where_they_lie(cli):
    items = halves("cover", squares([1, 2, 5]))
    cli("import", items, "--to", "imported")
    assert cli.census(items)["digest"] == cli.census("imported")["digest"] == cli.census("cover.tif")["digest"]


def test_nor_need_those_of_a_map_with_years_of_loss(cli):
    halves("cover", squares([1, 2, 5]))
    halves("loss", squares([0, 0, 1, 2], seed=3).astype(np.uint8))

    def figures(cover, loss):
        return cli("run", cover, "--loss-year", f"{loss}=9", "--years", "2000..2002", "--format", "csv").replace(cover, "")

    assert figures("cover.json", "loss.tif") == figures("cover.tif", "loss.json") == figures("cover.tif", "loss.tif")
    cli("import", "cover.json", "--loss-year", "loss.json=9", "--years", "2000..2002", "--to", "year_*")
    assert Path("year_2002").is_dir()


@pytest.mark.parametrize("dates", [INSTANT, YEAR | {"start_datetime": "2001-01-01T00:00:00Z"}])
def test_such_items_are_still_refused_for_several_dates(cli, dates):
    items = [unplaced(str(year), squares([1, 2]), dates, year, 4e6 + 3000 * (year - 2021)) for year in (2021, 2022)]
    assert "2 dates" in cli.refusal("run", save_items(items))


@pytest.mark.parametrize("words", [["run"], ["import", "--to", "imported"], ["import", "--to", "map_*"]])
def test_items_whose_assets_have_different_names_are_not_one_map(cli, words):
    cover, quality = unplaced("cover", squares([10, 20])), unplaced("quality", squares([1, 2]), west=4e6 + 3000)
    quality["assets"] = {"quality": quality["assets"]["data"]}
    assert "different assets, 'data' and 'quality'" in cli.refusal(words[0], save_items([cover, quality]), *words[1:])
