"""R and Python get sizes on the ground, and the classes and units that stars and terra lose."""

import warnings

import numpy as np
import patchcensus
import pytest
import rioxarray  # noqa: F401
import xarray
from osgeo import gdal

from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401
from ..small_maps import write_map

CELLS = np.array([[1, 2, 3, 4]], "uint8").repeat(10, 0).repeat(5, 1)
AT_60_NORTH = (1e6, 100, 0, 8_400_238, 0, -100)
AREAS = """
    areas <- function(x, ...) tryCatch({
      found <- subset(suppressWarnings(census(x, metrics = "ca", ...)), level == "class")
      as.list(structure(found$value, names = found$class))
    }, patchcensus_error = conditionMessage)
"""


def write_with_table(codes):
    write_map("land.tif", np.array([0, *codes], "uint8")[CELLS], (5e5, 100, 0, 58e5, 0, -100), nodata=255)
    table = gdal.RasterAttributeTable()
    table.CreateColumn("Value", gdal.GFT_Integer, gdal.GFU_MinMax)
    table.CreateColumn("Cover", gdal.GFT_String, gdal.GFU_Name)
    for row, code in enumerate(codes):
        table.SetValueAsInt(row, 0, code)
        table.SetValueAsString(row, 1, f"c{code}")
    file = gdal.Open("land.tif", gdal.GA_Update)
    file.GetRasterBand(1).SetDefaultRAT(table)


def write_in_kilometres(epsg, x, y):
    array = xarray.DataArray(CELLS.astype("int16"), {"y": y - np.arange(10), "x": x + np.arange(20)}, ("y", "x"), "cover")
    for axis in "xy":
        array[axis].attrs.update(units="km", standard_name=f"projection_{axis}_coordinate", axis=axis.upper())
    array.to_dataset().rio.write_crs(epsg).to_netcdf("land.nc")


@pytest.mark.parametrize("codes", [(11, 21, 41, 82), (1, 2, 3, 4)])
def test_a_stars_map_with_an_attribute_table_keeps_its_classes(in_r, codes):
    write_with_table(codes)
    cropped, cut, computed, in_memory = in_r(AREAS + """
    p <- stars::read_stars("land.tif", proxy = TRUE, quiet = TRUE)
    box <- sf::st_as_sfc(sf::st_bbox(c(xmin = 501000, xmax = 502000, ymin = 5799000, ymax = 5800000), crs = sf::st_crs(p)))
    answer <- list(areas(p[, 11:20, 1:10]), areas(p[box]), areas(p == "c2"), areas(stars::st_as_stars(p)))
    """)
    assert cropped == cut == {str(code): [50] for code in codes[2:]}
    assert "misreads the attribute table" in computed[0] and "proxy = TRUE" in in_memory[0]


def test_a_stars_map_that_may_have_lost_classes_is_counted_once_they_are_confirmed(in_r):
    write_with_table((0, 1, 2, 3))
    refusal, confirmed = in_r(AREAS + """
    x <- stars::read_stars("land.tif", quiet = TRUE)
    x[[1]][1:5, ] <- NA
    answer <- list(areas(x), areas(x, as_is = TRUE))
    """)
    assert "with the classes 1, 2, 3, pass as_is = TRUE" in refusal[0] and confirmed == {"1": [50], "2": [50], "3": [50]}


def test_classes_that_a_warp_in_stars_has_numbered_afresh_are_refused(in_r):
    garbled, confirmed, of_proxy, of_numbers = in_r(AREAS + """
    read <- function(...) stars::read_stars(system.file("tif/lc.tif", package = "stars"), quiet = TRUE, ...)
    warp <- function(x) stars::st_warp(x, crs = sf::st_crs(32619), no_data_value = 255, use_gdal = TRUE)
    y <- warp(droplevels(read()))
    answer <- list(areas(y), areas(setNames(y, "cover")), areas(warp(read(proxy = TRUE)), fill = 0), areas(warp(read())))
    """)
    assert "proxy = TRUE" in garbled[0] and "1" in confirmed and "42" in of_proxy and "42" in of_numbers


def test_kilometres_that_stars_lost_are_converted_on_a_polar_grid(in_r):
    write_in_kilometres(6931, -500.5, -1000.5)
    assert in_r(AREAS + 'answer <- areas(stars::read_stars("land.nc", quiet = TRUE))')["1"] == [5000]


def test_kilometres_that_terra_or_stars_lost_are_converted(in_r):
    write_in_kilometres(3035, 4000.5, 2999.5)
    *found, warning, in_metres = in_r(AREAS + """
    x <- terra::crop(terra::rast("land.nc"), terra::ext(4000, 4005, 2990, 3000))
    answer <- list(areas(stars::read_stars("land.nc", quiet = TRUE)), areas(x), areas(terra::classify(x, cbind(2, 7))),
                   tryCatch(census(x), warning = conditionMessage))
    terra::crs(x) <- ""
    answer <- c(answer, list(areas(x)))
    """)
    assert [each["1"] for each in found] == [[5000]] * 3
    assert 'crs(x) <- ""' in warning[0] and in_metres == {"1": [0.005]}


def test_r_asks_about_kilometres_in_a_world_projection(in_r):
    write_in_kilometres(8857, 900.5, 1199.5)
    refusal, in_metres, in_kilometres = in_r(AREAS + """
    read <- function() terra::rast("land.nc") + 0
    answer <- list(areas(read()))
    for (remedy in sub(".*, set ", "", strsplit(answer[[1]], " ; ")[[1]])) {
      x <- read()
      eval(parse(text = remedy))
      answer <- c(answer, list(areas(x)))
    }
    """)
    assert "kilometres" in refusal[0] and in_metres["1"] == [0.005] and in_kilometres["1"] == [5000]


@pytest.mark.parametrize("part", ["", "[, 1:5, 1:10]"])
def test_a_proxy_has_the_kilometres_of_its_file(in_r, part):
    write_in_kilometres(6931, -500.5, -1000.5)
    assert in_r(AREAS + f'answer <- areas(stars::read_stars("land.nc", proxy = TRUE, quiet = TRUE){part})')["1"] == [5000]


def test_the_lsm_functions_take_map_units_and_a_census_does_not(in_r):
    write_map("land.tif", CELLS, AT_60_NORTH, "EPSG:3857")
    found = in_r("""
    x <- terra::rast("land.tif")
    answer <- c(suppressWarnings(lsm_l_ta(x))$value, lsm_l_ta(x, map_units = FALSE)$value, census(x, metrics = "ta")$value)
    """)
    assert found == pytest.approx([200, 50.17, 50.17], rel=1e-3)


def test_python_measures_an_array_on_the_ground():
    place = {"crs": "EPSG:3857", "cell_size": 100}
    with pytest.raises(patchcensus.BadInput, match="origin"):
        patchcensus.run(CELLS, **place)
    place["origin"] = AT_60_NORTH[0], AT_60_NORTH[3]
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        assert patchcensus.run(CELLS, **place).landscape["ta"].item() == pytest.approx(50.17, rel=1e-3)
    with pytest.warns(patchcensus.MapWarning, match="distorts areas"):
        assert patchcensus.run(CELLS, map_units=True, **place).landscape["ta"].item() == 200


def test_python_is_told_how_to_convert_kilometres():
    array = xarray.DataArray(CELLS, {"y": 2999.5 - np.arange(10), "x": 4000.5 + np.arange(20)}, ("y", "x")).rio.write_crs(3035)
    with pytest.raises(patchcensus.BadInput, match="kilometres") as refusal:
        patchcensus.run(array)
    converted = eval(str(refusal.value).split("convert them with: ")[1], {"array": array})
    assert patchcensus.run(converted).landscape["ta"].item() == 20_000


def test_r_declares_the_unit_of_a_map_without_a_crs(in_r):
    write_map("land.tif", CELLS, (0, 1, 0, 10, 0, -1), None)
    write_map("degrees.tif", CELLS, (0, 1, 0, 10, 0, -1), "EPSG:4326")
    unknown, in_degrees, *declared = in_r("""
    ta <- function(...) suppressWarnings(census(..., metrics = "ta")$value)
    answer <- list(is.na(ta("land.tif")), ta("degrees.tif"), ta("land.tif", crs = 4326), ta("land.tif", crs = sf::st_crs(4326)),
                   ta("land.tif", cell_size = 100), suppressWarnings(lsm_l_ta("land.tif"))$value)
    """)
    assert unknown == [True]
    assert declared == [in_degrees, in_degrees, [200], [0.02]]
