"""An array that has lost its no-data, and has then been masked by something else."""

import patchcensus
import pytest

from .test_what_objects_know import clipped, total_area

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("keeps_gaps", [pytest.param(True, marks=pytest.mark.control), False])
def test_c210_a_later_mask_does_not_hide_the_loss_of_no_data(keeps_gaps):
    land = clipped(masked=True)
    forest = (land == 41).where(land.notnull()) if keeps_gaps else land == 41
    try:
        assert total_area(forest.where(land.x > 480100)) == 54
    except patchcensus.BadInput:
        assert not keeps_gaps
