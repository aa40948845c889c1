"""An array that has lost its no-data, and has then been given a rim of no-data."""

import pytest

from ..opened_arrays import hectares_of

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("array, hectares", [
    pytest.param("land.where(land == 41, 21)", 60, marks=pytest.mark.control),
    pytest.param("land.rio.reproject(3035)", 60, marks=pytest.mark.control),
    ("(land == 41).astype('float32').rio.reproject(3035)", 60),
    ("(land == 41).astype('float32').rio.pad_box(479900, 5798900, 481100, 5800100)", 60),
    ("xarray.where(land == 41, 1, 2).where(land.x > 480100).rio.write_crs(32632)", 54),
])
def test_c321_a_later_step_does_not_hide_the_loss_of_no_data(in_python, array, hectares):
    assert hectares_of(in_python, array, digits=0) in (None, hectares)


@pytest.mark.parametrize("step", ["rio.reproject(3035)", "rio.pad_box(479900, 5798900, 481100, 5800100)"])
def test_what_was_filled_in_before_such_a_step_is_data(in_python, step):
    assert hectares_of(in_python, f"land.fillna(21).{step}", digits=0) == 100
