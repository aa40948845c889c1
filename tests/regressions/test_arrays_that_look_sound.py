"""An array that has lost its no-data, and has then been masked by something else."""

from pathlib import Path

import numpy as np
import patchcensus
import pytest
import rasterio

from .opened_arrays import hectares_of
from .test_what_objects_know import clipped, in_r, total_area, write_map, write_map_with_named_gap

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("keeps_gaps", [pytest.param(True, marks=pytest.mark.control), False])
def test_c210_a_later_mask_does_not_hide_the_loss_of_no_data(keeps_gaps):
    land = clipped(masked=True)
    forest = (land == 41).where(land.notnull()) if keeps_gaps else land == 41
    try:
        assert total_area(forest.where(land.x > 480100)) == 54
    except patchcensus.BadInput:
        assert not keeps_gaps


@pytest.mark.parametrize("write, step, hectares", [(clipped, "land.fillna(21)", 54), (write_map_with_named_gap, "land", 80)])
@pytest.mark.parametrize("is_kept", [pytest.param(True, marks=pytest.mark.control), False])
def test_c211_nor_does_it_once_the_opened_array_is_gone(in_python, write, step, hectares, is_kept):
    array = f"{step}.where(land.x > 480100)"
    assert hectares_of(in_python, array, write, layer="[0]", is_kept=is_kept) in (None, hectares)


@pytest.mark.parametrize("write, step", [(clipped, "land.fillna(21)"), (write_map_with_named_gap, "land")])
def test_such_an_array_equals_one_that_was_only_opened_and_masked(in_python, write, step):
    """So no check can refuse the one and take the other. A pickle holds all that an array refers to."""
    write()
    pickled = """
        import pickle, rioxarray
        land = rioxarray.open_rasterio("land.tif", masked=True)[0]
        answer = pickle.dumps({}.where(land.x > 480100)).hex()
    """
    suspect = in_python(pickled.format(step))
    with rasterio.open("land.tif") as file:
        cells, nodata = file.read(1, masked=True).filled(21), file.nodata
    write_map("land.tif", cells, nodata=nodata)
    assert not Path("land.tif.aux.xml").exists() and in_python(pickled.format("land")) == suspect


@pytest.mark.parametrize("step", [pytest.param("year", marks=pytest.mark.control), "terra::rast(year)", 'year == "forest"'])
def test_c212_a_class_that_stars_lost_is_asked_about_after_any_step(r_package, step):
    write_map("plain.tif", np.repeat(np.uint8([1, 2, 9, 9]), 2500).reshape(100, 100))
    assert in_r(f"""
        land <- terra::rast("plain.tif")
        levels(land) <- data.frame(id = c(1, 2, 9), name = c("bog", "forest", "town"), count = c(2500, 2500, 5000))
        terra::writeRaster(land, "land.tif", datatype = "INT1U")
        year <- stars::read_stars("land.tif")
        census({step}, metrics = "ta")$value
    """) in ("refused", 100)
