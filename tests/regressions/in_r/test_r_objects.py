"""R counts the classes, the cells and the units of the stars or terra object that it was given."""

import numpy as np
import pytest
from osgeo import gdal

from ..small_maps import write_map
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

control = pytest.mark.control
CLASSES = [11, 21, 41, 82]
CELLS = np.array([CLASSES], "uint8").repeat(10, 0).repeat(5, 1)
READ = 's <- stars::read_stars("land.tif", quiet = TRUE)\n'


def write_land(names=True, colours=False):
    write_map("land.tif", CELLS, nodata=255)
    file = gdal.Open("land.tif", gdal.GA_Update)
    if names:
        file.GetRasterBand(1).SetCategoryNames([f"c{code}" if code in CLASSES else "" for code in range(83)])
    if colours:
        table = gdal.ColorTable()
        for code in CLASSES:
            table.SetColorEntry(code, (code, 0, 0, 255))
        file.GetRasterBand(1).SetColorTable(table)


def classes_of(expression):
    return f'answer <- tryCatch(sort(unique(census({expression}, metrics = "np")$class)), patchcensus_error = conditionMessage)\n'


@pytest.mark.parametrize("names, colours, step", [
    pytest.param(True, False, "s", marks=control), (True, True, "s"), (False, True, "s"), (False, True, "droplevels(s)"),
    (False, True, "stars::st_warp(s, s)")])
def test_t80_a_stars_factor_keeps_its_classes(in_r, names, colours, step):  # noqa: F811
    write_land(names, colours)
    assert in_r(READ + classes_of(step)) == CLASSES


def test_t80_names_that_are_years_do_not_become_the_classes(in_r):  # noqa: F811
    write_map("land.tif", CELLS // 21, nodata=255)
    file = gdal.Open("land.tif", gdal.GA_Update)
    file.GetRasterBand(1).SetCategoryNames(["1990", "2000", "2010", "2020"])
    table = gdal.ColorTable()
    table.SetColorEntry(3, (9, 0, 0, 255))
    file.GetRasterBand(1).SetColorTable(table)
    del file
    assert in_r(READ + classes_of("s")) == [0, 1, 3]


def test_t80_names_without_numbers_are_refused_until_they_are_numbered(in_r):  # noqa: F811
    write_land()
    lose_numbers = READ + 'attr(s[[1]], "exclude") <- NULL  # As droplevels() and st_warp() do.\n'
    assert "levels(x[[1]]) <-" in in_r(lose_numbers + classes_of("s"))[0]
    assert in_r(lose_numbers + "levels(s[[1]]) <- c(11, 21, 41, 82)\n" + classes_of("s")) == CLASSES


@pytest.mark.parametrize("unit, step, hectares", [
    pytest.param("km", "", 200, marks=control), pytest.param("m", "terra::NAflag(x) <- 9", 200, marks=control),
    ("km", "terra::NAflag(x) <- 9", 200), ("km", "terra::window(x) <- terra::ext(500, 501, 5799.5, 5800)", 50),
    ("km", 'terra::crs(x) <- "EPSG:25832"', 200),
    pytest.param("km", 'terra::crs(x) <- "+proj=utm +zone=32 +datum=WGS84 +units=km"', 200, marks=control),
    pytest.param("km", "terra::ext(x) <- as.vector(terra::ext(x)) * 1000", 200, marks=control)])
def test_t81_a_changed_map_in_kilometres_keeps_its_area(in_python, in_r, unit, step, hectares):  # noqa: F811
    in_python(f"""
        import rioxarray, xarray
        def axis(name, metres):
            return name, metres / {1000 if unit == "km" else 1}, dict(units={unit!r}, standard_name=f"projection_{{name}}_coordinate")
        places = dict(y=axis("y", 5_799_950 - 100 * np.arange(10.0)), x=axis("x", 500_050 + 100 * np.arange(20.0)))
        xarray.DataArray(np.ones((10, 20), "int16"), places, ("y", "x"), name="land").rio.write_crs(32632).to_netcdf("land.nc")
        answer = None
    """)
    assert in_r(f"""
        x <- terra::rast("land.nc")
        {step}
        answer <- subset(census(x, metrics = "ta"), level == "landscape")$value
    """) == pytest.approx([hectares])


def test_t83_a_cropped_stars_map_of_four_dimensions_keeps_its_cells(in_r):  # noqa: F811
    found = in_r("""
        s <- stars::st_as_stars(array(rep(1:6, each = 24), c(x = 6, y = 4, z = 2, year = 3)))
        s <- stars::st_set_dimensions(s, "x", offset = 5e5, delta = 100)
        s <- sf::st_set_crs(stars::st_set_dimensions(s, "y", offset = 58e5, delta = -100), 32632)
        answer <- subset(census(s[, 2:4, 2:3], metrics = "ca"), level == "class")[c("layer", "class", "value")]
    """)
    assert found == [{"layer": number, "class": number, "value": 6} for number in range(1, 7)]
