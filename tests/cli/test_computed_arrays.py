"""An array that has lost its no-data, its CRS or its place is asked about. One that has not is counted."""

import os
import subprocess
from pathlib import Path

import numpy as np
import patchcensus
import pytest
import rasterio
import rioxarray
import xarray
from shapely.geometry import Point, box

pytestmark = pytest.mark.filterwarnings("ignore")
X, Y = 480000, 5800000
GRID = rasterio.Affine(10, 0, X, 0, -10, Y)


@pytest.fixture(autouse=True)
def program(cli, patchcensus_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))


def halves(gap=255):
    """30 ha each of the classes 21 and 41, south of 40 ha of no-data."""
    cells = np.full((100, 100), 21, "uint8")
    cells[:, 50:] = 41
    cells[:40] = gap
    return cells


def opened(crs=32632, gap=255, nodata=255, **how):
    with rasterio.open("land.tif", "w", "GTiff", 100, 100, 1, f"EPSG:{crs}", GRID, "uint8", nodata) as file:
        file.write(halves(gap), 1)
    return rioxarray.open_rasterio(os.path.abspath("land.tif"), **how).squeeze("band", drop=True)


def hectares(raster, **options):
    return patchcensus.run(raster, metrics=["ta"], **options).landscape["ta"].iloc[0]


def in_place(land):
    land = land.copy()
    land //= 10
    return land


@pytest.mark.parametrize("compute", [
    lambda land: land == 41,
    lambda land: (land == 41) * 5,
    lambda land: land.isin([21, 41]).astype("uint8"),
    lambda land: land.where(land == 41, 2),
    lambda land: land.fillna(255) // 10,
    lambda land: xarray.where(land == 41, 1, 2).rio.write_crs(land.rio.crs),
    lambda land: land.copy(data=land.values == 41),
    lambda land: land.copy(data=np.where(land.values == 41, 1, 2).astype(land.dtype)),
    lambda land: in_place(land.copy(data=np.nan_to_num(land.values)))[::-1],
])
@pytest.mark.parametrize("masked", [False, True])
def test_lost_no_data_is_asked_about_until_it_is_put_back_and_confirmed(compute, masked):
    land = opened(masked=masked)
    with pytest.raises(patchcensus.BadInput, match="nodata="):
        hectares(compute(land))
    assert hectares(compute(land).where((land < 255).sel(y=compute(land).y)), nodata="none") == 60


def test_the_same_holds_for_an_array_from_netcdf():
    opened().rename("cover").drop_vars("spatial_ref").to_netcdf("land.nc")
    land = xarray.open_dataset("land.nc")["cover"]
    assert (hectares(land), hectares(land[50:])) == (60, 50)
    assert hectares(land.fillna(3), crs=32632) == hectares(land.copy(data=np.nan_to_num(land.values, nan=3))) == 100
    for computed in land.where(land == 41, 3), land.copy(data=np.where(land.values == 41, 1.0, 2.0)):
        with pytest.raises(patchcensus.BadInput, match="nodata="):
            hectares(computed, crs=32632)


def test_nodata_answers_the_question():
    land = opened()
    assert hectares(land // 10, nodata=25) == 60
    assert hectares(land[50:] == 41, nodata="none") == 50
    patchcensus.update_map("land.tif", "new", land[50:60, :10] + 1, nodata="none")
    assert patchcensus.run("new").classes.loc[22, "ca"] == 1


@pytest.mark.parametrize("masked", [False, True])
def test_an_array_that_was_opened_sliced_or_masked_needs_no_answer(masked):
    land = opened(masked=masked)
    assert hectares(land) == hectares(land.T) == hectares(land.astype("float64")) == 60
    assert hectares(land[50:]) == hectares(land[50::2, ::2].sortby("y")) == 50
    assert hectares(land.rio.clip([box(X, Y - 1000, X + 1000, Y - 500)])) == 50
    assert hectares(land.where(land == 41)) == 30


def test_a_stack_of_years_may_have_other_gaps_than_the_file_that_it_names():
    land = opened()
    later = land.copy(data=land.values[::-1])
    years = xarray.concat([land, later, land.copy(data=halves(gap=11))], "time")
    assert patchcensus.run(years).landscape["ta"].tolist() == [60, 60, 100]


def test_a_map_without_gaps_is_asked_about_if_it_may_have_lost_those_of_a_clip_or_another_map():
    holed = opened().load()
    land, masked = opened(gap=11), opened(gap=11, masked=True)
    assert hectares(land.where(land != 255)) == hectares(masked.where(masked != 21, 22)) == 100
    park = [box(X, Y - 1000, X + 1000, Y - 500)]
    inside, clipped = masked.rio.clip(park, drop=False), land.rio.clip(park, drop=False)
    warped = land.rio.reproject(3035)
    refilled = [each.copy(data=(each.values == 41).astype("uint8") + 1) for each in (clipped, warped)]
    assert hectares(inside.fillna(2), fill="none") == hectares(masked.where(masked == holed.values[::-1], 2), fill="none") == 100
    for lost in land * 1000.0 + holed, masked == holed, inside.where(inside == 41, 2), *refilled:
        with pytest.raises(patchcensus.BadInput, match="nodata="):
            hectares(lost)


def test_the_newest_xarray_is_asked_too(venv_bin):
    opened()
    script = """if True:
        import patchcensus, rioxarray
        land = rioxarray.open_rasterio("land.tif")[0]
        for each in land // 10, land == 41, land * 100.0 + land, land[50:], land.where(land != 255):
            try:
                print(patchcensus.run(each).landscape["ta"].iloc[0])
            except patchcensus.BadInput:
                print("asked")
    """
    ours = {"PYTHONPATH": str(Path(patchcensus.__file__).parents[1])}
    said = subprocess.check_output([venv_bin / "python", "-c", script], env=os.environ | ours, text=True)
    assert said.split() == ["asked", "asked", "asked", "50.0", "60.0"]


def test_an_emptied_crs_is_asked_for():
    land = opened(crs=3857, masked=True)
    merged = xarray.where(land == 21, 22, land)
    with pytest.raises(patchcensus.BadInput, match="crs="):
        hectares(merged)
    assert hectares(merged, crs=land.rio.crs) == pytest.approx(hectares("land.tif"))
    assert hectares(merged, crs="") == 60


def test_a_crs_that_xarray_left_in_the_dataset_is_found():
    opened(crs=2263)
    subprocess.run(["gdal_translate", "-q", "-ot", "Int16", "land.tif", "land.nc"], check=True)
    found = patchcensus.run(xarray.open_dataset("land.nc")["Band1"], metrics=["np"])
    assert "Long Island" in found.document["run"]["map"]["crs"]
    with pytest.raises(patchcensus.BadInput, match="crs="):
        hectares(xarray.open_dataset("land.nc")["Band1"].where(lambda land: land == 41))


def test_other_cells_on_another_grid_are_asked_about():
    warped = opened().rio.reproject(3035)
    with pytest.raises(patchcensus.BadInput, match="nodata="):
        hectares(warped.copy(data=np.where(warped.values == 41, 1, 2)))


@pytest.mark.parametrize("part", [np.s_[::2, ::2], np.s_[50:, 50:], np.s_[:, ::-1]])
def test_a_geotransform_that_no_longer_fits_is_asked_about(part):
    land = opened(parse_coordinates=False)
    assert hectares(land) == 60
    with pytest.raises(patchcensus.BadInput, match="cell_size= and origin="):
        hectares(land[part])
    assert hectares(land[::2, ::2], cell_size=20, origin=(X, Y)) == 60


@pytest.mark.parametrize("offset", [0, 5], ids=["corners", "centres"])
@pytest.mark.parametrize("part", [np.s_[:], np.s_[30:, 20:], np.s_[::-1]])
def test_a_cube_of_stackstac_lies_on_its_own_grid(offset, part):
    steps = 10.0 * np.arange(100) + offset
    facts = {"crs": "epsg:32632", "transform": GRID, "resolution": 10.0}
    land = xarray.DataArray(halves(gap=11), {"y": Y - steps, "x": X + steps}, ("y", "x"), attrs=facts)[part]
    for east, south, code in (499, 401, 21), (501, 401, 41), (501, 399, 11):
        assert patchcensus.run(land, at=Point(X + east, Y - south), patches=True).patches()["class"].item() == code
    grids = [patchcensus.run(each, nodata="none").document["run"]["map"]["transform"] for each in (land, land.rio.write_crs(32632))]
    assert grids[0] == grids[1]


def test_an_array_has_the_names_of_its_files_classes_while_it_has_their_codes():
    opened(gap=9, nodata=None)
    names = {9: "No data", 21: "Town & <port>", 41: "Forêt"}
    listed = "".join(f"<Category><![CDATA[{names.get(code, '')}]]></Category>" for code in range(42))
    Path("land.tif.aux.xml").write_text(
        f'<PAMDataset><PAMRasterBand band="1"><CategoryNames>{listed}</CategoryNames></PAMRasterBand></PAMDataset>')
    land = rioxarray.open_rasterio("land.tif")[0]
    with rasterio.open("land.tif", "r+") as in_memory:
        for raster in land, land[20:], land.rio.clip([box(X, Y - 1000, X + 1000, Y - 100)]), in_memory:
            with pytest.raises(patchcensus.BadInput, match="fill"):
                hectares(raster)
            assert patchcensus.run(raster, fill=9).classes["name"].tolist() == [names[21], names[41]]
    swapped = land.copy(data=land.values[:, ::-1])
    assert patchcensus.run(swapped, nodata=9).classes["name"].isna().all()


def test_a_window_is_refused_on_arrays_with_different_grids():
    land = opened()
    assert patchcensus.run([land, land[:90]], window=(40, 50, 20, 20)).landscape["ta"].tolist() == [4, 4]
    with pytest.raises(patchcensus.BadInput, match="whose grid differs"):
        patchcensus.run([land, land[:, 10:]], window=(40, 50, 20, 20))
