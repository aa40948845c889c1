"""Objects of rasterio, xarray and geopandas give what their files give."""

import os
import pickle
import subprocess
from pathlib import Path

import geopandas
import numpy as np
import pandas as pd
import patchcensus
import pytest
import rasterio
import rioxarray
import xarray
from patchcensus import dataset_files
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
        (layers.expand_dims(band=2), "one layer"),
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


@pytest.mark.parametrize("few_cells", [0, dataset_files.FEW_CELLS], ids=["large", "small"])
@pytest.mark.parametrize("how", ["replaced", "renamed", "left behind"])
@pytest.mark.parametrize("name", ["map.tif", "map.vrt"])
def test_two_open_datasets_of_one_name_stay_apart(name, how, few_cells, monkeypatch):
    monkeypatch.setattr(dataset_files, "FEW_CELLS", few_cells)

    def opened(cells, source):
        with rasterio.open(save(name=source), "r+") as file:
            file.write(cells, 1)
        subprocess.run(["gdal_translate", "-q", source, "map.vrt"], check=True)
        Path(source).rename("map.tif" if name == "map.tif" else source)
        dataset = rasterio.open(name if how == "left behind" else os.path.abspath(name))
        assert dataset.read(1).any() and dataset_files.file_behind(dataset)
        return dataset

    with opened(CELLS, "first.tif") as earlier:
        expected = patchcensus.run(name)
        if how == "left behind":
            os.mkdir("other")
            monkeypatch.chdir("other")
        else:
            os.remove(name) if how == "replaced" else os.rename(name, "old")
        with opened(np.ones_like(CELLS), "second.tif") as later:
            assert_same(patchcensus.run(earlier), expected)
            assert list(patchcensus.run(later).classes.index) == [1]


@pytest.mark.parametrize("bands, dtype, nodata", [(2, "uint8", None), (2, "uint8", 3), (4, "uint16", None)])
def test_an_alpha_band_hides_cells_however_the_map_comes(bands, dtype, nodata):
    crs, transform = PLACES["metres"]
    profile = {"crs": crs, "transform": rasterio.Affine(*transform), "nodata": nodata, "alpha": "YES"}
    profile |= {"photometric": "RGB"} if bands == 4 else {}
    with rasterio.open("map.tif", "w", "GTiff", 60, 40, bands, dtype=dtype, **profile) as file:
        file.write(np.stack([CELLS] * (bands - 1) + [255 * (CELLS != 4)]).astype(dtype))
    expected = patchcensus.run("map.tif", band=1)
    assert 4 not in expected.classes.index
    with rasterio.MemoryFile(Path("map.tif").read_bytes()) as memory:
        assert_same(patchcensus.run(memory.open(), band=1), expected)
    for masked in False, True:
        assert_same(patchcensus.run(rioxarray.open_rasterio("map.tif", masked=masked), band=1), expected)
    with pytest.raises(patchcensus.BadInput, match="keep its alpha band"):
        patchcensus.run(rioxarray.open_rasterio("map.tif")[0])


def test_a_crs_is_used_or_refused():
    def area(crs):
        return patchcensus.run(CELLS, cell_size=100, origin=(1e6, 2e5), crs=crs).landscape["ta"].item()

    assert area(("EPSG", 2263)) == area({"init": "epsg:2263"}) == pytest.approx(area("EPSG:2263"))
    for wrong in "UTM 32N", {"proj": "none"}:
        with pytest.raises(patchcensus.BadInput, match="EPSG:"):
            area(wrong)


def two_plots(names):
    shapes = [box(4e6, 3e6 - 800, 4e6 + width, 3e6) for width in (300, 900)]
    return geopandas.GeoDataFrame({"name": names}, geometry=shapes, crs="EPSG:3035")


@pytest.mark.parametrize("file", [None, "plots.geojson", "plots.gpkg"])
@pytest.mark.parametrize("names", [
    [True, False],
    pd.to_datetime(["2020-01-01", "2021-01-01"]),
    ["1-2-3", "01-02-03"],
    [617700169958293503, 617700169958293504],
    np.array([0.1, 2], "float32"),
], ids=["booleans", "dates", "like dates", "64 bits", "floats"])
def test_metrics_are_joined_to_their_own_polygons(names, file):
    plots = two_plots(names)
    if file:
        plots.to_file(file)
    for regions in [file] if file else [plots, plots.astype({"name": "category"})]:
        found = patchcensus.run(save(nodata=None), regions=regions).regions
        assert list(found["ta"]) == pytest.approx(list(found.area / 1e4)) == [24, 72]


def test_a_file_of_regions_may_be_replaced_once_the_census_is_taken():
    two_plots(["a", "b"]).to_file("plots.gpkg")
    result = patchcensus.run(save(nodata=None), regions="plots.gpkg")
    os.remove("plots.gpkg")
    two_plots(["b", "a"]).to_file("plots.gpkg")
    assert list(result.regions["ta"]) == pytest.approx(list(result.regions.area / 1e4))


def test_a_pickled_result_keeps_its_files():
    result = patchcensus.run(save(), patches=True, labels="id")
    expected, pickled = result.patches(), pickle.dumps(result)
    del result
    restored = pickle.loads(pickled)
    pd.testing.assert_frame_equal(restored.patches(), expected)
    restored.save("labels", "ids.tif")


def test_an_array_is_not_measured_in_silence_without_the_mask_of_its_file():
    with rasterio.open(save(nodata=None), "r+") as file:
        file.write_mask(CELLS != 4)
    with pytest.raises(patchcensus.BadInput, match="has a mask"):
        patchcensus.run(rioxarray.open_rasterio("map.tif"))
    masked = patchcensus.run(rioxarray.open_rasterio("map.tif", masked=True))
    assert (masked.digest, masked.warnings) == (patchcensus.run("map.tif").digest, [])


@pytest.mark.parametrize("declared", [{"valid_range": [1, 3]}, {"valid_max": 3}, {"valid_min": 2}])
def test_cells_outside_the_valid_range_of_an_array_get_a_warning(declared):
    array = rioxarray.open_rasterio(save(nodata=None))
    assert "valid range" in " ".join(patchcensus.run(array.assign_attrs(declared)).warnings)
    assert patchcensus.run(array.assign_attrs(valid_range=[1, 4])).warnings == []
