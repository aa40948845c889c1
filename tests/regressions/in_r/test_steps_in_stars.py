"""A step in stars is asked about if it may have lost a factor's classes, and otherwise gives the map's numbers."""

import numpy as np
import pytest

from ..in_python.test_what_objects_know import in_r, write_map

# 25 ha each of the classes 1, 2 and 9, and of no-data.
MAPS = """
    suppressMessages(library(stars))
    land <- terra::rast("plain.tif")
    coloured <- named <- land
    terra::coltab(coloured) <- data.frame(value = c(1, 2, 9), col = c("red", "green", "blue"))
    levels(named) <- data.frame(id = c(1, 2, 9), name = c("bog", "forest", "town"), count = 2500)
    terra::writeRaster(coloured, "coloured.tif", datatype = "INT1U")
    terra::writeRaster(named, "named.tif", datatype = "INT1U")
    areas <- function(map, ...) tryCatch(with(census(map, metrics = "ca", fill = "none", ...), as.list(setNames(value, class))),
                                         patchcensus_error = function(...) "refused")
"""
WHOLE = {"1": 25, "2": 25, "9": 25}


@pytest.fixture(autouse=True)
def plain_map(r_package, in_a_folder_of_its_own):
    write_map("plain.tif", np.repeat(np.uint8([1, 2, 9, 255]), 2500).reshape(100, 100))


def test_a_step_is_refused_on_a_factor_and_taken_on_numbers():
    steps = "st_flip(x, 2), aperm(aperm(x, 2:1), 2:1), st_apply(x, 1:2, identity)"
    assert in_r(MAPS + f"""
        lapply(c("plain.tif", "coloured.tif", "named.tif"), function(file) {{
          x <- setNames(read_stars(file), "cover")
          lapply(list({steps}), areas)
        }})
    """) == [3 * [WHOLE], 3 * ["refused"], 3 * ["refused"]]


def test_a_comparison_with_na_needs_a_confirmation_whatever_the_variables_hold():
    assert in_r(MAPS + """
        maps <- lapply(c("plain.tif", "coloured.tif", "named.tif"), read_stars)
        list(areas(maps[[1]] == 2), areas(maps[[2]] == "2"), areas(maps[[3]] == "forest"),
             areas(maps[[1]] == 2, as_is = TRUE), areas(maps[[2]] == "2", as_is = TRUE), areas((maps[[1]] == 2) * 1))
    """) == 3 * ["refused"] + 3 * [{"0": 50, "1": 25}]


def test_every_function_takes_that_confirmation():
    assert in_r(MAPS + """
        forest <- read_stars("plain.tif") == 2
        is_town <- terra::`%in%`(land, 9)
        calls <- list(function(...) census(list(forest, forest), ...), function(...) patch_table(forest, ...),
                      function(...) patch_map(forest, ...), function(...) lsm_p_area(forest, ...),
                      function(...) lsm_c_np(forest, ...), function(...) compare_maps(forest, forest, ...),
                      function(...) update_map("plain.tif", tempfile(), forest, fill = "none", ...),
                      function(...) census(is_town, ...), function(...) census(c(is_town, is_town), ...))
        said <- function(call, ...) tryCatch({ call(...); "counted" }, patchcensus_error = conditionMessage)
        list(all(endsWith(vapply(calls, said, ""), "pass as_is = TRUE.")), unique(vapply(calls, said, "", as_is = TRUE)),
             said(calls[[1]], as_is = "yes"))
    """) == [True, "counted", "as_is must be TRUE or FALSE."]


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


def test_c216_such_a_mosaic_needs_a_confirmation():
    assert in_r(MAPS + """
        mosaic <- function(file) setNames(st_mosaic(read_stars(file)), "cover")
        list(areas(mosaic("coloured.tif")), areas(mosaic("plain.tif")), areas(mosaic("plain.tif"), as_is = TRUE),
             sub(".*To count", "", tryCatch(census(mosaic("plain.tif")), patchcensus_error = conditionMessage)))
    """) == ["refused", "refused", WHOLE, " it as it stands, with the classes 1, 2, 9, pass as_is = TRUE."]


def test_c216_so_does_a_factor_that_was_renamed_warped_and_flipped():
    assert in_r(MAPS + """
        flipped <- function(file) st_flip(st_warp(setNames(read_stars(file), "cover"), crs = 3035))
        list(areas(flipped("coloured.tif")), names(areas(flipped("plain.tif"))))
    """) == ["refused", list(WHOLE)]


def test_c411_numbers_that_were_derived_from_a_factor_do_not_clear_its_positions():
    assert in_r(MAPS + """
        x <- read_stars("coloured.tif")
        forest <- (x == "2") * 1
        x <- st_flip(x, 1)
        areas(x)
    """) == "refused"
