"""The questions that R and Python ask about an object's file refuse no good map, and miss no bad one."""

import zipfile

import numpy as np
import pytest
from osgeo import gdal

from ..small_maps import LAND, cells_by_class, census_or_none, here, write_map
from .test_changed_objects import CLASSES, R_CLASSES, write_cut, write_mosaic
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

control = pytest.mark.control


def write_undeclared(value):
    write_map("map.tif", np.where(np.arange(400) < 50, value, LAND.astype("int16")).astype("int16"))
    gdal.BuildVRT(here("map.vrt"), [here("map.tif")]).FlushCache()


@pytest.mark.parametrize("value", [pytest.param(77, marks=control), -9999])
@pytest.mark.parametrize("name, change", [
    ("map.tif", "terra::NAflag(x) <- {}"), ("map.vrt", "terra::NAflag(x) <- {}"),
    ("map.tif", "terra::window(x) <- terra::ext(503000, 509000, 5793000, 5799000)"),
])
def test_t20_r_counts_a_map_whose_no_data_the_user_has_dealt_with(in_r, value, name, change):  # noqa: F811
    write_undeclared(value)
    assert in_r(f'x <- terra::rast("{name}")\n{change.format(value)}\n{R_CLASSES}') == CLASSES


@pytest.mark.parametrize("value", [pytest.param(77, marks=control), -9999])
def test_t20_python_counts_a_mosaic_whose_no_data_the_user_has_declared(in_python, value):
    write_undeclared(value)
    assert in_python(f"""
        import rioxarray
        array = rioxarray.open_rasterio("map.vrt").rio.write_nodata({value})
        answer = unless_refused(lambda: patchcensus.run(array).classes.index.tolist())
    """) == CLASSES


@pytest.mark.parametrize("nodata", [pytest.param(0, marks=control), 255])
@pytest.mark.parametrize("raster", [
    'rioxarray.open_rasterio("map.vrt")',
    'WarpedVRT(rasterio.open("map.vrt"), add_alpha=True)',
    'rioxarray.open_rasterio(WarpedVRT(rasterio.open("west.tif"), crs=3035))',
])
def test_t21_gaps_are_not_class_0_when_another_value_is_no_data(in_python, raster, nodata):
    assert sorted(cells_by_class(census_or_none(write_mosaic(), f"--nodata={nodata}"))) == CLASSES
    assert in_python(f"""
        import rasterio, rioxarray
        from rasterio.vrt import WarpedVRT
        answer = unless_refused(lambda: patchcensus.run({raster}, nodata={nodata}).classes.index.tolist())
    """) == (CLASSES if nodata == 0 else None)


@pytest.mark.parametrize("is_cut", [pytest.param(False, marks=control), True])
@pytest.mark.parametrize("raster", [
    'xarray.open_dataset("map.nc", decode_coords="all")["Band1"].rename("cover")',
    'rioxarray.open_rasterio("map.nc").rename("cover")',
    'rioxarray.open_rasterio("NETCDF:map.nc:Band1")',
    'WarpedVRT(rasterio.open("NETCDF:map.nc:Band1"), nodata=-1)',
    'rioxarray.open_rasterio("/vsizip/map.zip/map.dat")',
    'rasterio.open("file://" + os.path.abspath("map.dat"))',
    'rasterio.open("map.dat", "r+")',
])
def test_t22_a_cut_file_is_refused_under_any_name(in_python, raster, is_cut):
    write_cut("map.dat", is_cut)
    with zipfile.ZipFile("map.zip", "w") as archive:
        archive.write("map.dat")
        archive.write("map.hdr")
    write_map("map.nc", LAND.astype("int16"), driver="netCDF", options=["FORMAT=NC2"])
    with open("map.nc", "r+b") as file:
        file.truncate(file.seek(0, 2) * (2 if is_cut else 3) // 3)
    assert in_python(f"""
        import rasterio, rioxarray, xarray
        from rasterio.vrt import WarpedVRT
        answer = unless_refused(lambda: patchcensus.run({raster}).classes.index.tolist())
    """) == (None if is_cut else CLASSES)


def test_t21_nor_are_they_a_class_when_the_mosaics_own_no_data_is_overruled(in_python):
    write_mosaic()
    gdal.BuildVRT(here("map.vrt"), [here("west.tif"), here("east.tif")], VRTNodata=200).FlushCache()
    assert sorted(cells_by_class(census_or_none("map.vrt", "--nodata=255"))) == CLASSES
    assert in_python("""
        import rioxarray
        array = rioxarray.open_rasterio("map.vrt")
        answer = [unless_refused(lambda: patchcensus.run(array, nodata=each).classes.index.tolist()) for each in (255, 200)]
    """) == [None, CLASSES]


def test_t21_true_zeros_are_counted_when_another_value_is_no_data(in_python):
    gdal.BuildVRT(here("map.vrt"), [write_map(here("map.tif"), LAND - 1)]).FlushCache()
    assert in_python("""
        import rioxarray
        answer = patchcensus.run(rioxarray.open_rasterio("map.vrt"), nodata=4).classes.index.tolist()
    """) == [0, 1, 2, 3]


@pytest.mark.parametrize("is_cut", [pytest.param(False, marks=control), True])
def test_t22_so_is_one_of_several_variables(in_python, is_cut):
    write_map("map.nc", np.stack([LAND, LAND]).astype("int16"), driver="netCDF", options=["FORMAT=NC2"])
    with open("map.nc", "r+b") as file:
        file.truncate(file.seek(0, 2) * (2 if is_cut else 3) // 3)
    assert in_python("""
        import xarray
        array = xarray.open_dataset("map.nc", decode_coords="all")["Band2"].rename("cover")
        answer = unless_refused(lambda: patchcensus.run(array).classes.index.tolist())
    """) == (None if is_cut else CLASSES)
