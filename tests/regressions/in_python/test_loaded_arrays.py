"""Arrays as the readers of cloud formats give them: their no-data and their place are in their attributes."""

import numpy as np
import patchcensus
import pytest
import rioxarray
import xarray

from .test_what_objects_know import X, Y, total_area, write_map

CELLS = np.random.default_rng(1).choice([11, 21, 41], (30, 30)).repeat(4, 0).repeat(4, 1).astype("uint8")
GEOZARR = {"proj:code": "EPSG:32632", "spatial:transform": [10, 0, X, 0, -10, Y]}

pytestmark = pytest.mark.filterwarnings("ignore")


def cells_by_class(array):
    return dict(patchcensus.run(array).classes["cells"])


def counts(array):
    return dict(zip(*np.unique(array, return_counts=True), strict=True))


@pytest.mark.parametrize("attributes", [
    GEOZARR,
    {"proj:epsg": 32632, "proj:transform": [10, 0, X, 0, -10, Y, 0, 0, 1]},
    GEOZARR | {"spatial:transform": [10, 0, X + 5, 0, -10, Y - 5], "spatial:registration": "node"},
])
def test_u207_the_geozarr_attributes_place_an_array(attributes):
    result = patchcensus.run(xarray.DataArray(CELLS, dims=("y", "x"), attrs=attributes))
    assert result.landscape["ta"].item() == pytest.approx(144)
    assert result.document["run"]["map"]["transform"] == [X, 10, 0, Y, 0, -10]
    assert "UTM zone 32N" in result.document["run"]["map"]["crs"]


def test_u207_those_attributes_do_not_place_a_part_of_it():
    with_shape = xarray.DataArray(CELLS, dims=("y", "x"), attrs=GEOZARR | {"spatial:shape": [120, 120]})
    xarray.DataArray(CELLS.astype("int16"), dims=("y", "x"), attrs=GEOZARR, name="cover").to_netcdf("land.nc")
    for array in with_shape, xarray.open_dataarray("land.nc"):
        assert total_area(array) == pytest.approx(144)
        with pytest.raises(patchcensus.BadInput, match="cell_size= and origin="):
            total_area(array[::2, ::2])
        assert total_area(array[::2, ::2], cell_size=20, origin=(X, Y)) == pytest.approx(144)


def test_a_transform_that_is_not_six_numbers_is_refused():
    with pytest.raises(patchcensus.BadInput, match="six numbers"):
        total_area(xarray.DataArray(CELLS, dims=("y", "x"), attrs={"spatial:transform": [10, 0]}))


def test_u211_a_coarser_copy_of_a_map_without_gaps_is_counted():
    write_map("land.tif", CELLS)
    opened = rioxarray.open_rasterio("land.tif").squeeze()
    for coarser in opened.coarsen(x=4, y=4).max(keep_attrs=True), opened.rio.reproject(32632, resolution=90):
        assert coarser.rio.nodata == 255
        assert cells_by_class(coarser) == {code: count for code, count in counts(coarser).items() if code != 255}


def test_u211_so_is_a_map_without_gaps_from_odc_stac():
    """The array has the coordinates, attributes and encoding that `odc.stac.load` gives."""
    centres = 5 + 10 * np.arange(120.0)
    array = xarray.DataArray(CELLS, {"y": Y - centres, "x": X + centres}, ("y", "x")).rio.write_crs(32632).rio.write_transform()
    array.attrs, array.encoding = {"nodata": 0}, {"grid_mapping": "spatial_ref"}
    assert cells_by_class(array) == counts(CELLS)
    with xarray.set_options(keep_attrs=True), pytest.raises(patchcensus.BadInput, match="in the classes 12, 22, 42,"):
        cells_by_class(array + 1)
