"""A dataset, an array or a SpatRaster gives the numbers of its file, or is refused."""

import os

import numpy as np
import pytest
from osgeo import gdal

from ..small_maps import LAND, cells_by_class, census_or_none, here, write_map
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

control = pytest.mark.control
CLASSES = [1, 2, 3, 4, 5]
R_CLASSES = "answer <- tryCatch(sort(unique(patch_table(x)$class)), patchcensus_error = function(...) NULL)"


def write_mosaic():
    """Two tiles without a no-data value, and two gaps."""
    write_map("west.tif", LAND[:100, :100])
    write_map("east.tif", LAND[100:200, 100:200], (503_000, 30, 0, 5_797_000, 0, -30))
    gdal.BuildVRT(here("map.vrt"), [here("west.tif"), here("east.tif")]).FlushCache()
    return "map.vrt"


def write_masked():
    file = gdal.Open(write_map(here("map.tif"), np.where(np.arange(400) < 50, 0, LAND).astype("uint8")), gdal.GA_Update)
    file.CreateMaskBand(gdal.GMF_PER_DATASET)
    file.GetRasterBand(1).GetMaskBand().WriteArray(255 * (file.ReadAsArray() > 0))
    return "map.tif"


def write_cut(name, is_cut):
    is_erdas = name.endswith(".img")
    write_map(name, driver="HFA" if is_erdas else "ENVI", options=["USE_SPILL=YES"] * is_erdas)
    cells = "map.ige" if is_erdas else name
    if is_cut:
        os.truncate(cells, os.path.getsize(cells) * 2 // 3)
        assert census_or_none(name) is None


@pytest.mark.parametrize("change", [pytest.param("", marks=control), "terra::window(x) <- terra::ext(x) - 30",
                                    'terra::crs(x) <- "EPSG:25832"', "terra::NAflag(x) <- 200"])
@pytest.mark.parametrize("write", [write_masked, write_mosaic])
def test_u1_a_changed_spatraster_keeps_its_files_mask_and_gaps(in_r, write, change):  # noqa: F811
    name = write()
    assert sorted(cells_by_class(census_or_none(name))) == CLASSES
    assert in_r(f'x <- terra::rast("{name}")\n{change}\n{R_CLASSES}') == CLASSES


@pytest.mark.parametrize("is_cut", [pytest.param(False, marks=control), True])
def test_u1_a_changed_spatraster_of_a_cut_file_is_refused(in_r, is_cut):  # noqa: F811
    write_cut("map.img", is_cut)
    script = f'x <- terra::rast("map.img")\nterra::window(x) <- terra::ext(x) - 30\n{R_CLASSES}'
    assert in_r(script) == (None if is_cut else CLASSES)


@pytest.mark.parametrize("is_cut", [pytest.param(False, marks=control), True])
@pytest.mark.parametrize("opener", ["rasterio.open", "rioxarray.open_rasterio"])
@pytest.mark.parametrize("name", ["map.img", "map.dat"])
def test_u2_python_refuses_a_dataset_whose_file_is_cut_short(in_python, name, opener, is_cut):
    write_cut(name, is_cut)
    assert in_python(f"""
        import rasterio, rioxarray
        answer = unless_refused(lambda: patchcensus.run({opener}("{name}")).classes.index.tolist())
    """) == (None if is_cut else CLASSES)


@pytest.mark.parametrize("raster", [
    pytest.param('rasterio.open("map.vrt")', marks=control),
    pytest.param('WarpedVRT(rasterio.open("west.tif"), crs=3035)', marks=control),
    'rioxarray.open_rasterio("map.vrt", masked=True)',
    'rasterio.open(open("map.vrt").read())',
    'rasterio.open("map.vrt", "r+")',
    'WarpedVRT(rasterio.open("map.vrt"), add_alpha=True)',
    'rioxarray.open_rasterio(WarpedVRT(rasterio.open("map.vrt"), nodata=255))',
    'rioxarray.open_rasterio(WarpedVRT(rasterio.open("west.tif"), crs=3035))',
])
def test_u3_gaps_do_not_become_class_0_in_python(in_python, raster):
    write_mosaic()
    assert in_python(f"""
        import rasterio, rioxarray
        from rasterio.vrt import WarpedVRT
        answer = unless_refused(lambda: patchcensus.run({raster}).classes.index.tolist())
    """) == (CLASSES if raster == 'rasterio.open("map.vrt")' else None)


@pytest.mark.parametrize("change", [pytest.param("", marks=control), "x <- x + 0", "terra::NAflag(x) <- 200"])
def test_u4_terras_guess_does_not_make_degrees_of_a_simulated_landscape(in_r, change):  # noqa: F811
    write_map("map.tif", LAND[:50, :50], (0, 1, 0, 50, 0, -1), crs=None)
    assert census_or_none("map.tif", "--metrics=ta", "--cell-size=1m")["landscape"]["metrics"]["ta"] == 0.25
    assert in_r(f"""
        x <- terra::rast("map.tif")
        {change}
        answer <- tryCatch(census(x, metrics = "ta", cell_size = 1)$value, patchcensus_error = function(...) NULL)
    """) == (None if change == "x <- x + 0" else [0.25])


@pytest.mark.parametrize("write", [write_masked, write_mosaic])
def test_u1_a_window_of_a_spatraster_has_the_patches_of_that_window_of_its_file(in_r, write):  # noqa: F811
    name = write()
    expected = cells_by_class(census_or_none(name, "--window=30,60,150,70"))
    assert in_r(f"""
        x <- terra::rast("{name}")
        terra::window(x) <- terra::ext(500900, 505400, 5796100, 5798200)
        patches <- patch_table(x)
        stopifnot(terra::window(x))
        answer <- as.vector(tapply(patches$cells, patches$class, sum))
    """) == [expected[code] for code in CLASSES]


def test_u3_true_zeros_of_a_mosaic_are_counted(in_python):
    write_map("west.tif", LAND[:100, :100] - 1)
    write_map("east.tif", LAND[:100, :100], (503_000, 30, 0, 5_797_000, 0, -30))
    gdal.BuildVRT(here("map.vrt"), [here("west.tif"), here("east.tif")]).FlushCache()
    assert in_python("""
        import rioxarray
        array = rioxarray.open_rasterio("map.vrt")
        answer = [patchcensus.run(array[:, :100, :100]).classes.index.tolist(),
                  patchcensus.run(array, nodata=0).classes.index.tolist()]
    """) == [[0, 1, 2, 3, 4], CLASSES]


@pytest.mark.parametrize("is_cut", [pytest.param(False, marks=control), True])
def test_u2_python_refuses_an_array_whose_netcdf_file_is_cut_short(in_python, is_cut):
    write_map("map.nc", LAND.astype("int16"), driver="netCDF", options=["FORMAT=NC2"])
    if is_cut:
        os.truncate("map.nc", os.path.getsize("map.nc") * 2 // 3)
    assert in_python("""
        import rioxarray, xarray
        arrays = xarray.open_dataset("map.nc", decode_coords="all")["Band1"], rioxarray.open_rasterio("map.nc")
        answer = [unless_refused(lambda: patchcensus.run(each).classes.index.tolist()) for each in arrays]
    """) == 2 * [None if is_cut else CLASSES]


@pytest.mark.parametrize("is_masked", [False, True])
def test_e37_a_window_of_a_map_whose_rows_run_north_has_its_own_cells(in_r, is_masked):  # noqa: F811
    cells = np.where(np.arange(300)[:, None] < 50, 0, LAND).astype("uint8")
    file = gdal.Open(write_map(here("map.tif"), cells, (500_000, 30, 0, 5_791_000, 0, 30)), gdal.GA_Update)
    if is_masked:
        file.CreateMaskBand(gdal.GMF_PER_DATASET)
        file.GetRasterBand(1).GetMaskBand().WriteArray(255 * (cells > 0))
    del file
    expected = cells_by_class(census_or_none("map.tif", "--window=30,20,100,80", "--fill=none"))
    assert in_r("""
        x <- terra::rast("map.tif")
        terra::window(x) <- terra::ext(500900, 503900, 5791600, 5794000)
        patches <- patch_table(x, fill = "none")
        answer <- as.list(tapply(patches$cells, patches$class, sum))
    """) == {str(code): [count] for code, count in expected.items()}


def test_x70_a_changed_map_whose_rows_run_north_is_not_turned_upside_down(in_r):  # noqa: F811
    write_map("map.tif", LAND, (500_000, 30, 0, 5_791_000, 0, 30))
    expected = cells_by_class(census_or_none("map.tif", "--window=30,20,100,80"))
    assert in_r("""
        x <- terra::rast("map.tif")
        terra::NAflag(x) <- 200
        patches <- patch_table(x, bbox = c(500900, 5791600, 503900, 5794000))
        answer <- as.list(tapply(patches$cells, patches$class, sum))
    """) == {str(code): [count] for code, count in expected.items()}


def test_z78_a_window_counts_the_rows_of_a_changed_map_as_those_of_its_file(in_r):  # noqa: F811
    write_map("south.tif", LAND, (500_000, 30, 0, 5_791_000, 0, 30))
    write_map("north.tif")
    expected = cells_by_class(census_or_none("south.tif", "--window=30,20,100,80"))
    assert in_r("""
        answer <- lapply(c("south.tif", "north.tif"), function(file) {
          x <- terra::rast(file)
          terra::NAflag(x) <- 200
          stopifnot(is.null(tryCatch(census(x, window = c(0, 250, 100, 80)), patchcensus_error = function(...) NULL)))
          patches <- patch_table(x, window = c(row = 20, col = 30, rows = 80, cols = 100))
          as.list(tapply(patches$cells, patches$class, sum))
        })
    """) == [{str(code): [count] for code, count in expected.items()}] * 2
