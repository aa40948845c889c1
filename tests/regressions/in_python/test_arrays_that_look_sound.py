"""An array that has lost its no-data, and has then been masked by something else."""

from pathlib import Path

import numpy as np
import patchcensus
import pytest
import rasterio

from ..opened_arrays import hectares_of
from .test_what_objects_know import clipped, in_r, total_area, write_map, write_map_with_named_gap

pytestmark = pytest.mark.filterwarnings("ignore")


def test_c210_a_later_mask_does_not_hide_the_loss_of_no_data():
    land = clipped(masked=True)
    with pytest.raises(patchcensus.BadInput, match="9,000 cells would be counted, in the classes 0, 1, and 1,000 left out"):
        total_area((land == 41).where(land.x > 480100))
    assert total_area((land == 41).where(land.notnull() & (land.x > 480100)), nodata="none") == 54


@pytest.mark.parametrize("write, array, hectares", [
    (clipped, "land.fillna(21).where(land.x > 480100)", 90),
    (write_map_with_named_gap, "land.where(land.x > 480100)", 90),
    (write_map_with_named_gap, "land[:, 10:]", None),
    (clipped, "(land == 41).where(land.notnull())", None),
    (clipped, "(land == 41).astype('uint8').where(land.x > 480100)", None),
])
def test_c211_the_verdict_is_the_same_once_the_opened_array_is_gone(in_python, write, array, hectares):
    assert [hectares_of(in_python, array, write, layer="[0]", is_kept=is_kept) for is_kept in (True, False)] == [hectares] * 2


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
