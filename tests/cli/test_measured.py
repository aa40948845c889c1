"""A result says what it measured: the cells' size, no-data, and the share of cells left out."""

import json
from pathlib import Path

import geopandas
import numpy as np
import pytest
from osgeo import gdal
from sample_maps import land, save
from sample_regions import box, polygon, save_regions


def facts_of(cli, *job):
    found = json.loads(cli("run", *job, "--format", "json"))["run"]["map"]
    return [found[key] for key in ("cell_size", "unit", "nodata", "mask")]


def test_a_file_an_import_and_a_set_of_tiles_say_how_they_were_read(cli, tmp_path):
    (tmp_path / "tiles").mkdir()
    path = save("tiles/map.tif", np.uint8([[1, 1, 2, 9]]), nodata=9, cell=(30, 20))
    cli("import", path, "--to", "imported")
    for source in path, "imported", "tiles":
        assert facts_of(cli, source) == [[30, 20], "metre", [9], False]
        assert "Cells of 30 x 20 metres; no-data value 9; no mask; 25.0% of cells left out\n" in cli(
            "run", source
        )
    assert cli.census(path, "--reclass", "2=nodata", "--window", "1,0,2,1")["left_out"] == 0.5
    gdal.Translate("masked.tif", path, options="-mask 1 -a_srs EPSG:4326 -a_ullr 0 1 2 0")
    assert facts_of(cli, "masked.tif", "--nodata", 2) == [[0.5, 1], "degree", [2], True]


@pytest.mark.parametrize("verb", ["run", "verify"])
def test_each_region_has_its_own_share_left_out(cli, verb):
    cells = np.ones((40, 40), np.uint8)
    cells[:10] = 0
    save("map.tif", cells, nodata=0)
    rings = {"corner": [(0, 0), (20, 0), (20, 10), (10, 10), (10, 20), (0, 20)], "off": box(50, 0, 9, 9)}
    path = save_regions("r.gpkg", [(name, polygon("map.tif", ring)) for name, ring in rings.items()])
    regions = cli.census("map.tif", "--regions", path, verb=verb)["regions"]
    assert [each["left_out"] for each in regions] == [2 / 3, None]
    assert "0.0% to 50.0% of a region's cells left out" in cli(verb, "map.tif", "--grid", 20)


@pytest.mark.parametrize("crs", [3035, 4326])
def test_a_region_that_is_partly_off_the_map_is_named(cli, crs):
    save("map.tif", land(100, 100))
    rings = {"inside": box(0, 0, 50, 50), "nearly": box(52, 0, 50, 9), "mostly off": box(90, 0, 100, 9)}
    path = save_regions("r.gpkg", [(name, polygon("map.tif", ring)) for name, ring in rings.items()])
    geopandas.read_file(path).to_crs(crs).to_file("moved.gpkg")
    (warning,) = cli.census("map.tif", "--regions", "moved.gpkg")["warnings"]
    assert warning.endswith("lies off the map, and only the rest is measured: 'mostly off'.")


def test_regions_on_a_large_map_are_warned_of_an_absent_class(cli):
    cli("synth", "map.tif", "--size", "12000x12000", "--preset", "sparse")
    cli("import", "map.tif", "--to", "imported")
    path = save_regions("r.gpkg", [("a", polygon("map.tif", box(5, 5, 90, 90)))])
    for source in "map.tif", "imported":
        (warning,) = cli.census(source, "--regions", path, "--reclass", "10=1,21=1")["warnings"]
        assert "absent from the regions: 21;" in warning
