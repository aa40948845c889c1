"""A request on several maps is refused if it would count two places, and only then."""

import json

import numpy as np
import pytest
from osgeo import gdal
from sample_maps import land, save

CELLS = land(120, 160, codes=(3, 7, 20))


def control(*values):
    return pytest.param(*values, marks=pytest.mark.control)


def cells_in_each_layer(done):
    assert done.returncode == 0, done.stderr
    return [{(place.get("region"), each["class"]): each["cells"] for place in layer.get("regions", [layer]) for each in place["classes"]}
            for layer in json.loads(done.stdout)["layers"]]


@pytest.mark.parametrize("place", ["--window 40,30,50,40", "--bbox 501200,2997600,503600,2999400", "--grid 600m"])
@pytest.mark.parametrize("epsg", [control(32633), 3035])
def test_q201_a_map_and_its_copy_in_another_format_show_one_place(invoke, epsg, place):
    gdal.Translate("copy.img", save("first.tif", CELLS, epsg=epsg, at=(5e5, 3e6)), format="HFA")
    first, copy = cells_in_each_layer(invoke("run", "first.tif", "copy.img", *place.split(), "--format", "json"))
    assert first and copy == first


@pytest.mark.parametrize("epsg", [control(3035), None])
def test_q202_a_mask_keeps_one_place_in_maps_whose_crss_differ(invoke, epsg):
    gdal.Translate("moved.tif", save("first.tif", CELLS), outputBounds=[4_000_300, 3e6, 4_005_100, 2_996_400],
                   outputSRS="+proj=laea +lat_0=52 +lon_0=10 +x_0=4321300 +y_0=3210000 +ellps=GRS80")
    plot = np.ones_like(CELLS)
    plot[30:70, 40:90] = 2
    save("mask.tif", plot, epsg=epsg)
    done = invoke("run", "first.tif", "moved.tif", "--mask", "mask.tif:2", "--format", "json")
    if epsg is None and done.returncode == 2:
        assert "CRS" in done.stderr
    else:
        first, moved = cells_in_each_layer(done)
        assert first and moved == first


@pytest.mark.parametrize("west", [control(4_001_000), 4_000_990])
def test_q203_the_refusal_of_a_grid_does_not_ask_for_what_was_given(invoke, west):
    save("first.tif", CELLS)
    save("fine.tif", CELLS.repeat(3, 0).repeat(3, 1), cell=(10, 10))
    done = invoke("run", "first.tif", "fine.tif", "--grid", "1km", "--grid-origin", "0,0", "--bbox", f"{west},2997000,4004000,2999000")
    assert done.returncode == 0 or (west % 1000 and done.returncode == 2), done.stderr
    assert "give a side in metres, a --grid-origin and a --bbox within all the maps, or" not in done.stderr
