"""R on maps that name a code differently."""

import pytest
import rasterio

from ..in_python.test_what_objects_know import halves, in_r, write_map

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("r_package")]
LATER_NAMES = [pytest.param(("forest", "town"), id="alike", marks=pytest.mark.control),
               pytest.param(("town", "forest"), id="exchanged")]


def is_refused_on_two_maps(call: str, later_names: tuple[str, str]) -> bool:
    for file, (first, second) in ("a.tif", ("forest", "town")), ("b.tif", later_names):
        write_map(file, halves())
        with rasterio.open(file, "r+") as opened:
            opened.update_tags(1, CLASS_21=first, CLASS_41=second)
    return bool(in_r(f"""
        grDevices::pdf(NULL)
        maps <- list("a.tif", "b.tif")
        tryCatch(is.null({call}), patchcensus_error = function(error) TRUE)
    """))


@pytest.mark.parametrize("names", LATER_NAMES)
def test_c605_a_trend_needs_maps_that_name_its_code_alike(names: tuple[str, str]) -> None:
    call = 'plot_trend(census(maps, metrics = "ca"), "ca", of_class = 21)'
    assert is_refused_on_two_maps(call, names) == (names[0] == "town")


@pytest.mark.parametrize("names", LATER_NAMES)
def test_c606_patch_classes_need_maps_that_name_their_code_alike(names: tuple[str, str]) -> None:
    assert is_refused_on_two_maps("patch_table(maps, patch_classes = 21)", names) == (names[0] == "town")
