"""A comparison that has been given its no-data again is counted with one argument, whatever follows."""

import pytest

from ..opened_arrays import hectares_of

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("array, hectares", [
    ("(land == 41).where(land.notnull())", 60),
    ("(land == 41).where(land.notnull()).rio.reproject(3035)", 60),
    ("(land == 41).where(land.notnull()).coarsen(x=2, y=2).max()", 60),
])
def test_c322_a_masked_comparison_is_counted_on_another_grid(in_python, array, hectares):
    assert hectares_of(in_python, array) is None
    assert hectares_of(in_python, f"{array}, nodata='none'", digits=0) == hectares
