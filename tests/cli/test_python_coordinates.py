"""An array, and the netCDF file that xarray writes for it, lie in the same true place."""

import os
import warnings

import geopandas
import numpy as np
import patchcensus
import pytest
import rasterio
import rioxarray
import xarray
from shapely.geometry import box

pytestmark = pytest.mark.filterwarnings("ignore::patchcensus.MapWarning")

CELLS = np.random.default_rng(2).integers(0, 4, (40, 60)).astype("uint8")
LAT, LON = 59.875 - 0.25 * np.arange(40), 10.125 + 0.25 * np.arange(60)
NORTH_WEST = geopandas.GeoSeries([box(4e6, 3e6 - 600, 4e6 + 1200, 3e6)], crs=3035)


@pytest.fixture(autouse=True)
def program(cli, patchcensus_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))


@pytest.fixture
def land(program):
    where = {"crs": "EPSG:3035", "transform": rasterio.Affine(30, 0, 4e6, 0, -30, 3e6)}
    with rasterio.open("map.tif", "w", "GTiff", 60, 40, 1, dtype="uint8", nodata=0, **where) as file:
        file.write(CELLS, 1)
    return rioxarray.open_rasterio("map.tif")[0].load()


def both_ways(array):
    array.to_netcdf("map.nc")
    return array, "map.nc"


def area(raster, **options):
    return patchcensus.run(raster, **options).landscape["ta"].item()


def warnings_about(raster, **options):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        patchcensus.run(raster, **options)
    return " ".join(str(each.message) for each in caught if each.category is patchcensus.MapWarning)


def with_units(array, units):
    return array.assign_coords({axis: array[axis].assign_attrs(units=units) for axis in "xy"})


@pytest.mark.parametrize("has_attributes", [False, True])
@pytest.mark.parametrize(
    "change, kept, cell_ha",
    [
        (lambda a: a, CELLS[:20, :40], 0.09),
        (lambda a: a[:, 10:], CELLS[:20, 10:40], 0.09),
        (lambda a: a[::2, ::2], CELLS[:20:2, :40:2], 0.36),
        (lambda a: a.sortby("y"), CELLS[:20, :40], 0.09),
        (lambda a: a[:, ::-1], CELLS[:20, :40], 0.09),
        (lambda a: a.T, CELLS[:20, :40], 0.09),
        (lambda a: a.sortby("y").T.expand_dims(time=[0]), CELLS[:20, :40], 0.09),
    ],
)
def test_coordinates_outrank_a_stale_geotransform(land, has_attributes, change, kept, cell_ha):
    land = land.rio.write_coordinate_system() if has_attributes else land
    for raster in both_ways(change(land)):
        found = patchcensus.run(raster, regions=NORTH_WEST).classes["ca"]
        assert list(found) == pytest.approx([cell_ha * (kept == code).sum() for code in (1, 2, 3)])


def test_a_stale_range_is_ignored_and_missing_rows_are_refused(land):
    land = land.rio.write_coordinate_system()
    land["x"].attrs["actual_range"] = land["x"].values[[0, -1]]
    for raster in both_ways(land[:, :30]):
        assert area(raster) == pytest.approx(0.09 * np.count_nonzero(CELLS[:, :30]))
    for raster in both_ways(land.drop_isel(y=[7])):
        with pytest.raises(patchcensus.BadInput, match="not evenly spaced"):
            patchcensus.run(raster)


def test_a_file_whose_layers_come_last_is_refused(land):
    years = land.expand_dims(time=[2000, 2001], axis=2)
    array, path = both_ways(years)
    assert area(array, band=2) == area(land)
    with pytest.raises(patchcensus.BadInput, match="not among its last two"):
        patchcensus.run(path, band=2)


def test_kilometres_are_converted_unless_they_leave_the_earth(land):
    in_km = with_units(land.assign_coords(x=land.x / 1000, y=land.y / 1000), "km")
    for raster in both_ways(in_km):
        assert area(raster, regions=NORTH_WEST) == pytest.approx(area(land, regions=NORTH_WEST))
    bare = xarray.DataArray(CELLS, {"y": in_km.y.variable, "x": in_km.x.variable})
    assert area(bare, crs="EPSG:3035") == pytest.approx(0.09 * CELLS.size)
    for units in "km", "ft", "degrees":
        for raster in both_ways(with_units(land, units)):
            with pytest.raises(patchcensus.BadInput, match=f"said to be in '{units}'"):
                patchcensus.run(raster)


def test_longitude_may_come_before_latitude():
    array = xarray.DataArray(CELLS, {"lat": LAT, "lon": LON}, name="cover").rio.write_crs(4326)
    array["lat"].attrs["units"], array["lon"].attrs["units"] = "degrees_north", "degrees_east"
    expected = area(array)
    for raster in *both_ways(array.T), rasterio.open("map.nc"):
        assert area(raster) == pytest.approx(expected)
    array.to_netcdf("upright.nc")
    assert area(rioxarray.open_rasterio("upright.nc")) == pytest.approx(expected)


@pytest.mark.parametrize("change", [lambda a: a.T, lambda a: a[::2], lambda a: a.sortby("y")])
def test_an_array_that_rasterio_has_misplaced_is_refused(land, change):
    change(land).rename("cover").to_netcdf("map.nc")
    opened = rioxarray.open_rasterio("map.nc")  # Older versions give a Dataset.
    with pytest.raises(patchcensus.BadInput, match="xarray.open_dataarray"):
        patchcensus.run(array := getattr(opened, "cover", opened).load())
    os.remove("map.nc")
    assert "cannot be opened" in warnings_about(array)


def test_a_geotransform_that_nothing_confirms_gets_a_warning(land):
    bare = rioxarray.open_rasterio("map.tif", parse_coordinates=False)[0, ::2, ::2]
    _, file = both_ways(bare)
    assert "nothing confirms" in warnings_about(file)
    with pytest.raises(patchcensus.BadInput, match="cell_size="):
        patchcensus.run(bare)
    place = {"cell_size": 60, "origin": (4e6, 3e6)}
    assert warnings_about(bare, **place) == ""
    assert area(bare, **place) == pytest.approx(area(land[::2, ::2]))


def test_a_plain_array_is_placed_in_full_or_not_at_all():
    array = xarray.DataArray(CELLS, {"y": LAT, "x": LON}).rio.write_crs(4326)
    size = array.rio.resolution()
    assert area(CELLS, cell_size=size, origin=(10, 60), crs=4326) == pytest.approx(area(array))
    for place, missing in ({"cell_size": size}, "origin="), ({"origin": (10, 60)}, "cell_size"):
        with pytest.raises(patchcensus.BadInput, match=missing):
            patchcensus.run(CELLS, crs=4326, **place)
    assert "origin=" in warnings_about(CELLS, cell_size=30, crs=3035)
    assert "cell_size=" in warnings_about(CELLS)


def test_a_computed_array_does_not_inherit_no_data_in_silence(land):
    with xarray.set_options(keep_attrs=True):
        forest = (land == 1).assign_attrs(land.attrs)
        for array in forest.astype("uint8"), forest.where(land != 0):
            with pytest.raises(patchcensus.BadInput, match='nodata="none"'):
                patchcensus.run(array)
        share = patchcensus.run(forest.where(land != 0), nodata="none").classes.loc[1, "pland"]
        assert share == pytest.approx(patchcensus.run(land).classes.loc[1, "pland"])
        with pytest.raises(patchcensus.BadInput, match="2,400 cells would be counted, in the classes 0, 1, and 0 left out"):
            patchcensus.run(forest)
        assert "cells of 0 are left out" in warnings_about(land % 3)
        assert "0 counts as a class" in warnings_about(land, nodata=1)
        assert warnings_about(land % 3, nodata=0) == warnings_about(land[:9]) == ""


def test_a_file_of_regions_with_two_layers_needs_a_choice(land):
    for layer in "first", "second":
        NORTH_WEST.to_frame("geometry").assign(name=layer).to_file("two.gpkg", layer=layer)
    cluster = patchcensus.Client("http://127.0.0.1:9", "unused")
    for run in lambda **job: patchcensus.run(land, **job), lambda **job: cluster.run("map", **job):
        with pytest.raises(patchcensus.BadInput, match="region_layer, among: first, second"):
            run(regions="two.gpkg")
    result = patchcensus.run(land, regions="two.gpkg", region_layer="second")
    assert list(result.landscape.index) == ["second"]
