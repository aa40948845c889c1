"""A name that was given before a step confirms nothing about that step."""

import numpy as np
import pytest

from ..in_python.test_what_objects_know import in_r, write_map


@pytest.mark.parametrize("step", [
    pytest.param("named", marks=pytest.mark.control), pytest.param("stars::st_flip(read, 2)", marks=pytest.mark.control),
    "stars::st_flip(named, 2)", "aperm(named, 2:1)",
])
def test_c323_a_renamed_factor_keeps_its_classes_or_is_refused(r_package, step):
    write_map("plain.tif", np.repeat(np.uint8([1, 2, 9, 9]), 2500).reshape(100, 100))
    assert in_r(f"""
        land <- terra::rast("plain.tif")
        terra::coltab(land) <- data.frame(value = c(1, 2, 9), col = c("red", "green", "blue"))
        terra::writeRaster(land, "land.tif", datatype = "INT1U")
        read <- stars::read_stars("land.tif")
        named <- setNames(read, "cover")
        census({step}, metrics = "ca")$class
    """) in ("refused", [1, 2, 9])
