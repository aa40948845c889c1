"""Objects of rasterio, xarray and geopandas give what their files give."""

import os

import geopandas
import numpy as np
import pandas as pd
import patchcensus
import pytest
import rasterio
import rioxarray
import xarray
from rasterio.vrt import WarpedVRT
from shapely.geometry import box

pytestmark = pytest.mark.filterwarnings("ignore::patchcensus.MapWarning")

CELLS = np.kron(np.random.default_rng(1).integers(1, 5, (20, 30)), np.ones((2, 2))).astype("int16")
PLACES = {
    "metres": ("EPSG:3035", (30, 0, 4e6, 0, -20, 3e6)),
    "feet": ("EPSG:2263", (100, 0, 1e6, 0, -100, 2e5)),
    "rotated": ("EPSG:3035", (6, 16, 4e6, 8, -12, 3e6)),
    "degrees": ("EPSG:4326", (0.25, 0, 6, 0, -0.25, 50)),
}
LAT, LON = 49.875 - 0.25 * np.arange(40), 6.125 + 0.25 * np.arange(60)


@pytest.fixture(autouse=True)
def program(cli, patchcensus_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))


def save(place="metres", name="map.tif", nodata=4):
    crs, transform = PLACES[place]
    where = {"crs": crs, "transform": rasterio.Affine(*transform), "nodata": nodata}
    with rasterio.open(name, "w", "GTiff", 60, 40, 1, dtype="int16", **where) as file:
        file.write(CELLS, 1)
    return name


def assert_same(found, expected):
    assert found.digest == expected.digest
    pd.testing.assert_frame_equal(found.classes, expected.classes, rtol=1e-9)
    for ours, theirs in zip(*(r.document["landscape"]["largest_patches"] for r in (found, expected))):
        assert (ours["x"], ours["y"]) == pytest.approx((theirs["x"], theirs["y"]), abs=1e-6)


@pytest.mark.parametrize("place", PLACES)
def test_the_transform_the_crs_and_no_data_are_kept(place):
    expected = patchcensus.run(save(place))
    with open("map.tif", "rb") as file, rasterio.MemoryFile(file.read()) as memory:
        for dataset in rasterio.open("map.tif"), memory.open():
            assert_same(patchcensus.run(dataset), expected)
    for masked in False, True:
        assert_same(patchcensus.run(rioxarray.open_rasterio("map.tif", masked=masked)), expected)


def test_a_dataset_is_read_as_it_is_and_not_as_its_file_is():
    with rasterio.open(save(), "r+") as dataset:
        dataset.nodata = 1
        dataset.write_mask(CELLS != 2)
        assert list(patchcensus.run(dataset).classes.index) == [3, 4]
        dataset.build_overviews([2])
    overview = rasterio.open("map.tif", overview_level=0)
    assert patchcensus.run(overview, nodata=1.0).landscape["cells"].item() <= CELLS.size / 4
    bare = rasterio.open(save(name="bare.tif", nodata=None))
    with pytest.raises(patchcensus.BadInput, match="add_alpha=True"):
        patchcensus.run(WarpedVRT(bare, crs="EPSG:4326"))
    warped = patchcensus.run(WarpedVRT(bare, crs="EPSG:4326", add_alpha=True))
    assert list(warped.classes.index) == [1, 2, 3, 4]


def test_a_sliced_array_lies_where_its_coordinates_say():
    array = rioxarray.open_rasterio(save())
    for part, cells in (array[0, ::2, ::2], CELLS.size), (array[0, :1, :], 60):
        found = patchcensus.run(part, nodata="none")
        assert found.landscape["ta"].item() == pytest.approx(0.06 * cells)


def test_plain_xarray_in_degrees():
    expected = patchcensus.run(save("degrees"))
    named = xarray.DataArray(CELLS, {"lat": LAT, "lon": LON}, attrs={"_FillValue": 4})
    by_units = named.rename(lat="j", lon="i")
    by_units["j"].attrs["units"], by_units["i"].attrs["units"] = "degrees_north", "degrees_east"
    named.to_netcdf("map.nc")
    layers = xarray.concat([named * 0, named], "time").assign_attrs(named.attrs)
    for array in named, named.T, by_units.T, xarray.open_dataarray("map.nc"):
        assert_same(patchcensus.run(array), expected)
    assert_same(patchcensus.run(layers, band=2), expected)
    for array in named[::-1], named.assign_coords(lat=LAT.astype("float32")):
        found = patchcensus.run(array).classes["ca"]
        pd.testing.assert_series_equal(found, expected.classes["ca"])
    unnamed = xarray.DataArray(CELLS, {"y": LAT, "x": LON})
    assert patchcensus.run(unnamed).landscape["ta"].isna().all()
    assert_same(patchcensus.run(unnamed, crs="EPSG:4326", nodata=4), expected)
    for wrong, words in [
        (layers, "one layer"),
        (named.assign_coords(lat=LAT**2 / 50), "evenly"),
        (named.to_dataset(name="cover"), "cover"),
    ]:
        with pytest.raises(patchcensus.BadInput, match=words):
            patchcensus.run(wrong)


@pytest.mark.parametrize("crs", [None, "EPSG:3035"])
def test_plain_xarray_in_kilometres(crs):
    array = xarray.DataArray(CELLS, {"y": 3000.0 - np.arange(40), "x": 4000.0 + np.arange(60)})
    array["x"].attrs["units"] = array["y"].attrs["units"] = "km"
    found = patchcensus.run(array.assign_attrs(crs=crs) if crs else array)
    assert found.landscape["ta"].item() == 100 * CELLS.size


def test_plain_arrays_of_every_type():
    expected = patchcensus.run(CELLS, cell_size=0.5, nodata=4)
    assert expected.landscape["ta"].item() == 0.25 * (CELLS != 4).sum() / 1e4
    for dtype in "i1", "u2", ">i4", "u8", "f2", ">f8":
        assert patchcensus.run(CELLS.astype(dtype), nodata=4).digest == expected.digest
    far_out = np.where(CELLS == 4, np.int64(-(2**63)), CELLS.astype("i8"))
    with pytest.raises(patchcensus.BadInput, match="^The array holds .* nodata=") as raised:
        patchcensus.run(far_out)
    advised = float(str(raised.value).rpartition("=")[2].rstrip("."))
    assert patchcensus.run(far_out, nodata=advised).digest == expected.digest


def test_results_join_back_onto_numbered_polygons():
    shapes = [box(4e6 + x, 3e6 - 800, 4e6 + x + 900, 3e6) for x in (0, 900)]
    parks = geopandas.GeoDataFrame({"name": [7, -3]}, geometry=shapes, crs="EPSG:3035")
    parks.to_file("parks.gpkg")
    for regions in parks, "parks.gpkg", parks.set_index("name").geometry:
        result = patchcensus.run(save(), regions=regions, patches=True)
        joined = parks.join(result.classes.xs(1, level="class")["cells"], on="name")
        assert list(joined["cells"]) == [(half == 1).sum() for half in np.hsplit(CELLS, 2)]
        assert set(result.patches()["region"]) == {7, -3}


@pytest.mark.parametrize("how", ["replaced", "left behind"])
def test_an_open_dataset_is_not_confused_with_the_file_that_now_has_its_name(how, monkeypatch):
    expected = patchcensus.run(save())
    with rasterio.open("map.tif") as dataset:
        if how == "replaced":
            os.remove("map.tif")
        else:
            os.mkdir("other")
            monkeypatch.chdir("other")
        with rasterio.open("map.tif", "w", **dataset.profile) as other:
            other.write(CELLS[::-1], 1)
        assert_same(patchcensus.run(dataset), expected)


def test_an_array_is_not_measured_in_silence_without_the_mask_of_its_file():
    with rasterio.open(save(nodata=None), "r+") as file:
        file.write_mask(CELLS != 4)
    assert "has a mask" in " ".join(patchcensus.run(rioxarray.open_rasterio("map.tif")).warnings)
    masked = patchcensus.run(rioxarray.open_rasterio("map.tif", masked=True))
    assert (masked.digest, masked.warnings) == (patchcensus.run("map.tif").digest, [])


@pytest.mark.parametrize("declared", [{"valid_range": [1, 3]}, {"valid_max": 3}, {"valid_min": 2}])
def test_cells_outside_the_valid_range_of_an_array_get_a_warning(declared):
    array = rioxarray.open_rasterio(save(nodata=None))
    assert "valid range" in " ".join(patchcensus.run(array.assign_attrs(declared)).warnings)
    assert patchcensus.run(array.assign_attrs(valid_range=[1, 4])).warnings == []
