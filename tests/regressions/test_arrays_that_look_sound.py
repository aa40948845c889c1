"""An array that has lost its no-data, and has then been masked by something else."""

import numpy as np
import patchcensus
import pytest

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
    write()
    assert in_python(f"""
        import gc, rioxarray
        land = rioxarray.open_rasterio("land.tif", masked=True)[0]
        inside = {step}.where(land.x > 480100)
        land = land if {is_kept} else None
        gc.collect()
        answer = unless_refused(lambda: patchcensus.run(inside).landscape["ta"].item())
    """) in (None, hectares)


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
