"""A step in stars is asked about if it may have lost a factor's classes, and otherwise gives the map's numbers."""

import numpy as np
import pytest

from .test_what_objects_know import in_r, write_map

# 25 ha each of the classes 1, 2 and 9, and of no-data.
MAPS = """
    suppressMessages(library(stars))
    land <- terra::rast("plain.tif")
    coloured <- named <- land
    terra::coltab(coloured) <- data.frame(value = c(1, 2, 9), col = c("red", "green", "blue"))
    levels(named) <- data.frame(id = c(1, 2, 9), name = c("bog", "forest", "town"), count = 2500)
    terra::writeRaster(coloured, "coloured.tif", datatype = "INT1U")
    terra::writeRaster(named, "named.tif", datatype = "INT1U")
    areas <- function(map) tryCatch(with(census(map, metrics = "ca", fill = "none"), as.list(setNames(value, class))),
                                    patchcensus_error = function(...) "refused")
"""
WHOLE = {"1": 25, "2": 25, "9": 25}


@pytest.fixture(autouse=True)
def plain_map(r_package, in_a_folder_of_its_own):
    write_map("plain.tif", np.repeat(np.uint8([1, 2, 9, 255]), 2500).reshape(100, 100))


def test_a_step_is_refused_on_a_factor_and_taken_on_numbers():
    steps = "st_flip(x, 2), aperm(aperm(x, 2:1), 2:1), st_apply(x, 1:2, identity), st_mosaic(x, x)"
    assert in_r(MAPS + f"""
        lapply(c("plain.tif", "coloured.tif", "named.tif"), function(file) {{
          x <- setNames(read_stars(file), "cover")
          lapply(list({steps}), areas)
        }})
    """) == [4 * [WHOLE], 4 * ["refused"], 4 * ["refused"]]


def test_a_comparison_is_refused_unless_its_map_is_seen_to_be_whole():
    assert in_r(MAPS + """
        unseen <- list(areas(read_stars("named.tif") == "forest"), areas((read_stars("plain.tif") == 2) * 1))
        maps <- lapply(c("plain.tif", "coloured.tif", "named.tif"), read_stars)
        c(unseen, list(areas(maps[[1]] == 2), areas(maps[[2]] == "2"), areas(maps[[3]] == "forest")))
    """) == ["refused", *3 * [{"0": 50, "1": 25}], "refused"]


def test_a_factor_that_no_variable_holds_is_asked_about():
    assert in_r(MAPS + """
        read <- function(...) read_stars("coloured.tif", ...)
        c(areas(st_flip(setNames(read(), "cover"))), areas(st_mosaic(read(), read())),
          areas(aperm(setNames(read(proxy = TRUE), "cover"), 2:1)))
    """) == 3 * ["refused"]


def test_a_mosaic_whose_tiles_are_gone_equals_a_map_that_was_only_opened():
    """So no check can refuse the one and take the other."""
    assert in_r(MAPS + """
        mosaic <- setNames(st_mosaic(read_stars("coloured.tif")), "cover")
        write_stars(mosaic, "sound.tif")
        sf::gdal_utils("buildvrt", "sound.tif", "sound.vrt")
        identical(mosaic, setNames(read_stars("sound.vrt"), "cover"))
    """) is True


@pytest.mark.parametrize("file", [pytest.param("plain.tif", marks=pytest.mark.control), "coloured.tif"])
def test_c216_such_a_mosaic_keeps_its_classes_or_is_refused(file):
    assert in_r(MAPS + f'areas(setNames(st_mosaic(read_stars("{file}")), "cover"))') in ("refused", WHOLE)


def test_c411_numbers_that_were_derived_from_a_factor_do_not_clear_its_positions():
    assert in_r(MAPS + """
        x <- read_stars("coloured.tif")
        forest <- (x == "2") * 1
        x <- st_flip(x, 1)
        areas(x)
    """) == "refused"
