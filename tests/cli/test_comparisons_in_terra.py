"""terra's %in% makes FALSE of no-data, and a later mask hides that."""

import json
import subprocess
from pathlib import Path

import numpy as np
from sample_maps import save, squares

CELLS = squares([11, 21, 41, 255])
HECTARES = 0.09 * np.count_nonzero(CELLS[:, 10:] != 255)
OPENING = """
suppressMessages({library(patchcensus); library(terra)})
land <- rast("land.tif")
park <- init(land, "col") > 10
east <- function(map) mask(map, park, maskvalues = FALSE)
area <- function(map, ...) tryCatch(census(map, metrics = "ta", fill = "none", ...)$value, patchcensus_error = conditionMessage)
"""


def in_r(script):
    save("land.tif", CELLS, nodata=255)
    Path("case.R").write_text(f"{OPENING}cat(jsonlite::toJSON({{{script}}}, auto_unbox = TRUE))")
    return json.loads(subprocess.check_output(["Rscript", "case.R"]))


def test_a_map_of_true_and_false_needs_a_confirmation_even_after_a_mask(cli, r_package):
    lost, *confirmed = in_r("""
        list(area(east(land %in% 41)), area(east(mask(land %in% 41, land)), as_is = TRUE), area(east(land == 41), as_is = TRUE))
    """)
    assert "To count 9000 cells as they stand, and leave out 1000, pass as_is = TRUE" in str(lost)
    assert np.allclose(confirmed, HECTARES)


def test_as_numbers_it_equals_a_masked_map_of_0_and_1_and_is_counted(cli, r_package):
    Path("sound").mkdir()
    save("sound/land.tif", np.uint8(CELLS == 41), nodata=255)
    is_same, *areas, kept = in_r("""
        facts <- function(x) list(values(x), crs(x), as.vector(ext(x)), sources(x), varnames(x), longnames(x), units(x), time(x),
                                  is.bool(x), is.int(x), is.factor(x), datatype(x), NAflag(x), scoff(x), minmax(x))
        pair <- list(east((land %in% 41) * 1), east(rast("sound/land.tif")))
        list(identical(facts(pair[[1]]), facts(pair[[2]])), area(pair[[1]]), area(pair[[2]]), area(east(land), reclass = "41=1,*=0"))
    """)
    assert is_same and areas == [810, 810]
    assert np.isclose(kept, HECTARES)
