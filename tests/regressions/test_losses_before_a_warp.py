"""An array that has lost its no-data, and has then been given a rim of no-data."""

import pytest

from .test_what_objects_know import clipped

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("array, hectares", [
    pytest.param("land.where(land == 41, 21)", 60, marks=pytest.mark.control),
    pytest.param("land.rio.reproject(3035)", 60, marks=pytest.mark.control),
    ("land.where(land == 41, 21).rio.reproject(3035)", 60),
    ("land.fillna(21).rio.pad_box(479900, 5798900, 481100, 5800100)", 60),
    ("xarray.where(land == 41, 1, 2).where(land.x > 480100).rio.write_crs(32632)", 54),
])
def test_c321_a_later_step_does_not_hide_the_loss_of_no_data(in_python, array, hectares):
    clipped()
    assert in_python(f"""
        import rioxarray, xarray
        land = rioxarray.open_rasterio("land.tif", masked=True).squeeze(drop=True)
        answer = unless_refused(lambda: round(patchcensus.run({array}).landscape["ta"].item()))
    """) in (None, hectares)
