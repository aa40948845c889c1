"""Sources that GDAL reads without an error, although it makes up cells or puts them elsewhere."""

import json
import os
import subprocess
import zipfile
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from osgeo import gdal
from sample_maps import land, save

CELLS = land(60, 90, codes=(0, 1, 2, 3))
X, Y = 4e6 + 15 + 30 * np.arange(90), 3e6 - 15 - 30 * np.arange(60)


def netcdf(cells=CELLS, x=X, y=Y, order="yx", kind="NETCDF4", records=0, stored_as=None, **attributes):
    """As rioxarray writes it, with the geotransform of the array before it was sliced or sorted."""
    with netCDF4.Dataset("map.nc", "w", format=kind) as file:
        place = file.createVariable("spatial_ref", "i4")
        place.spatial_ref = gdal.Open(save("map.tif", CELLS)).GetProjection()
        place.GeoTransform = "4000000 30 0 3000000 0 -30"
        for name, size, values in zip("yx", cells.shape, (y, x)):
            file.createDimension(name, size)
            if values is not None:
                file.createVariable(name, "f8", name)[:] = values
        if records:
            file.createDimension("time", None)
        dimensions = ("time", *order) if records else tuple(order)
        stored_as = stored_as or ("u1" if kind == "NETCDF4" else "i2")
        cover = file.createVariable("cover", stored_as, dimensions, fill_value=attributes.pop("_FillValue", None))
        stored = cells if order == "yx" else cells.T
        cover[:] = np.stack([stored] * records) if records else stored
        cover.setncatts({"grid_mapping": "spatial_ref", **attributes})
    return "map.nc"


def vrts_of(name):
    # GDAL knows open files by name, and an earlier test may have left another of this name open.
    name, plain, halved, warped = map(os.path.abspath, (name, "plain.vrt", "halved.vrt", "warped.vrt"))
    gdal.Translate(plain, name, format="VRT")
    nodata = gdal.Info(plain, format="json")["bands"][0].get("noDataValue", 99)
    gdal.Translate(halved, name, format="VRT", widthPct=50, heightPct=50, noData=nodata)
    gdal.Warp(warped, name, format="VRT", dstNodata=99)
    return "plain.vrt", "halved.vrt", "warped.vrt"


def cut(name, count):
    os.truncate(name, os.path.getsize(name) - count)


@pytest.mark.parametrize("records", [0, 3])
@pytest.mark.parametrize("kind", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET"])
def test_a_netcdf_file_that_is_cut_short(cli, kind, records):
    name = netcdf(kind=kind, records=records)
    rasters = name, *vrts_of(name)
    assert cli.census(name, "--band", 1)["digest"] == cli.census("map.tif")["digest"]
    cut(name, 2)
    for raster in rasters:
        assert "map.nc is cut short" in cli.refusal("run", raster, "--band", 1)


def test_an_envi_file_that_is_cut_short(cli):
    gdal.Translate("map.bin", save("map.tif", CELLS), format="ENVI", outputType=gdal.GDT_Int16)
    rasters = "map.bin", *vrts_of("map.bin")
    cut("map.bin", 2)
    for raster in rasters:
        assert "map.bin is cut short" in cli.refusal("run", raster)


@pytest.mark.parametrize("driver, name", [("GTiff", "map.tif"), ("EHdr", "map.bil")])
def test_a_flipped_bit_in_a_zip_archive(cli, driver, name):
    gdal.Translate(name, save("source.tif", land(600, 900)), format=driver)
    with zipfile.ZipFile("map.zip", "w", zipfile.ZIP_DEFLATED, compresslevel=0) as archive:  # The bit is then a cell's.
        for path in sorted(Path().glob("map.*")):
            if path.suffix != ".zip":
                archive.write(path)
    member = f"/vsizip/map.zip/{name}"
    rasters = member, *vrts_of(member), *(["/vsizip/map.zip/"] if driver == "GTiff" else [])
    assert cli.census(member)["digest"] == cli.census("source.tif")["digest"]
    damaged = bytearray(Path("map.zip").read_bytes())
    damaged[100_000] ^= 1
    Path("map.zip").write_bytes(damaged)
    for raster in rasters:
        assert "does not match the checksum" in cli.refusal("run", raster, "--window", "0,0,100,100")


@pytest.mark.parametrize(
    "attributes, codes",
    [({}, [-2, -1, 0, 1]), ({"_FillValue": -1}, [-2, 0, 1]), ({"_Unsigned": "true"}, [0, 1, 254, 255])],
)
@pytest.mark.parametrize("kind", ["NETCDF3_CLASSIC", "NETCDF4_CLASSIC"])
def test_bytes_in_a_classic_netcdf_file_are_signed_unless_it_says_otherwise(cli, kind, attributes, codes):
    name = netcdf(CELLS.astype("int8") - 2, kind=kind, stored_as="i1", **attributes)
    answer = ["--fill", "none"] if 255 in codes else []
    assert [each["class"] for each in cli.census(name, *answer)["classes"]] == codes


def test_a_window_of_a_wide_raw_file_that_is_cut_short(cli):
    gdal.Translate("map.bil", save("map.tif", np.ones((20, 60_000), "uint8")), format="EHdr")
    cut("map.bil", 120_000)
    assert "truncated" in cli.refusal("run", "map.bil", "--window", "0,0,100,20")


@pytest.mark.parametrize(
    "stored",
    [
        {"cells": CELLS[::2, ::2], "x": X[::2], "y": Y[::2]},
        {"cells": CELLS[::-1], "y": Y[::-1]},
        {"order": "xy"},
    ],
)
def test_a_vrt_repeats_gdals_mistakes_about_a_netcdf_file(cli, stored):
    for vrt in vrts_of(netcdf(**stored)):
        assert "elsewhere than the coordinates" in cli.refusal("run", vrt)


def test_a_vrt_of_a_sound_netcdf_file_is_read(cli):
    assert cli.census(vrts_of(netcdf())[0]) == cli.census("map.nc")


def test_nothing_confirms_a_vrt_of_an_array_without_coordinates(cli):
    for vrt in vrts_of(netcdf(CELLS[::2, ::2], x=None, y=None)):
        assert "no coordinates" in " ".join(cli.census(vrt)["warnings"])


@pytest.mark.parametrize("low, high", [(0, 2), (1, 255)])
@pytest.mark.parametrize("as_pair", [True, False])
def test_cells_outside_the_valid_range_are_no_data(cli, low, high, as_pair):
    ends = np.uint8([low, high])
    declared = {"valid_range": ends} if as_pair else {"valid_min": ends[0], "valid_max": ends[1]}
    found = {each["class"]: each["cells"] for each in cli.census(netcdf(**declared))["classes"]}
    assert found == {code: np.sum(CELLS == code) for code in range(4) if low <= code <= high}
    plain, *computed = vrts_of("map.nc")
    assert cli.census(plain)["classes"] == cli.census("map.nc")["classes"]
    for vrt in computed:
        assert "outside its valid range" in cli.refusal("run", vrt)


def test_a_derived_subdataset_makes_no_class_of_invalid_cells(cli):
    name = f"DERIVED_SUBDATASET:AMPLITUDE:{netcdf(valid_range=np.uint8([1, 2]))}"
    assert "outside the valid range" in cli.refusal("run", name)
    assert {each["class"] for each in cli.census(name, "--nodata", 0)["classes"]} == {1, 2}


def test_a_vrt_is_counted_unless_it_would_make_a_class_of_invalid_cells(cli):
    def counts(*words):
        return {each["class"]: each["cells"] for each in cli.census(*words)["classes"]}

    plain = vrts_of(netcdf(valid_range=np.uint8([0, 3])))[0]
    assert counts(plain) == {code: np.sum(CELLS == code) for code in range(4)}
    plain = vrts_of(netcdf(valid_range=np.uint8([1, 2])))[0]
    assert counts(plain, "--nodata", 0) == {code: np.sum(CELLS == code) for code in (1, 2)}
    plain = vrts_of(netcdf(valid_range=np.uint8([0, 2]), _FillValue=np.uint8(255)))[0]
    assert counts(plain) == {code: np.sum(CELLS == code) for code in range(3)}


@pytest.mark.parametrize("nodata", [None, 255])
@pytest.mark.parametrize("new", [np.kron(CELLS, np.ones((2, 2), "uint8")), CELLS[:20], CELLS.astype("uint16") * 300])
def test_a_member_that_was_replaced_after_its_vrt_was_built(cli, new, nodata):
    members = save("west.tif", CELLS, nodata), save("east.tif", CELLS, nodata, at=(4e6 + 2700, 3e6))
    gdal.BuildVRT("both.vrt", list(members))
    save("east.tif", new, nodata)
    assert "build the VRT again" in cli.refusal("run", "both.vrt")


def test_the_other_pages_of_a_tiff_are_named_as_skipped(cli):
    gdal.Translate("pages.tif", save("map.tif", CELLS))
    gdal.Translate("pages.tif", "map.tif", creationOptions=["APPEND_SUBDATASET=YES"])
    assert "only the first" in " ".join(cli.census("pages.tif")["warnings"])
    assert cli.census("GTIFF_DIR:2:pages.tif") == cli.census("map.tif")


def test_jpeg_makes_up_classes(cli):
    lossy = save("lossy.tif", CELLS, options=["COMPRESS=JPEG"])
    Path("tiles").mkdir()
    save("tiles/lossy.tif", CELLS, options=["COMPRESS=JPEG"])
    assert "JPEG" in cli.refusal("run", "tiles")
    refusal = cli.refusal("run", lossy)
    assert "JPEG" in refusal
    subprocess.run(refusal.rpartition(": ")[2].split(), check=True, capture_output=True)
    assert cli.census("amounts.tif", "--fill", "none")["landscape"]["cells"] == CELLS.size


def test_floats_with_an_allowed_error_are_counted_only_in_ranges(cli):
    heights = save("heights.tif", CELLS.astype("float32"), options=["COMPRESS=LERC", "MAX_Z_ERROR=1"])
    assert "LERC" in cli.refusal("run", heights)
    assert cli.census(heights, "--reclass", "..<2=1,2..=2", "--fill", "none")["landscape"]["cells"] == CELLS.size


@pytest.mark.parametrize("west, box", [(0, "-20,0,20,30"), (0, "-180,0,180,30"), (-180, "160,0,200,30")])
def test_a_bbox_across_the_edge_of_a_world_map_is_not_halved(cli, west, box):
    world = save("world.tif", CELLS, cell=(4, 3), epsg=4326, at=(west, 90))
    assert "--regions" in cli.refusal("run", world, f"--bbox={box}")
    whole = json.loads(cli("run", world, "--bbox=-400,-90,400,90", "--format", "json"))
    assert whole["landscape"]["cells"] == CELLS.size


@pytest.mark.parametrize("columns, names", [(["OBJECTID", "CODE"], ["wood", "crop"]), (["Count", "CODE", "YEAR"], [None] * 2)])
def test_the_first_column_of_an_attribute_table_need_not_hold_the_classes(cli, columns, names):
    table = gdal.RasterAttributeTable()
    for title in columns:
        table.CreateColumn(title, gdal.GFT_Integer, gdal.GFU_Generic)
    table.CreateColumn("cover", gdal.GFT_String, gdal.GFU_Generic)
    for row, name in enumerate(["crop", "wood"]):
        table.SetValueAsInt(row, 0, 1 + row)
        table.SetValueAsInt(row, 1, 2 - row)
        table.SetValueAsString(row, len(columns), name)
    file = gdal.Open(save("map.tif", CELLS % 2 + 1))
    file.GetRasterBand(1).SetDefaultRAT(table)
    del file
    assert [each.get("name") or None for each in cli.census("map.tif")["classes"]] == names


def test_one_row_takes_no_height_from_a_geotransform_that_is_out_of_date(cli):
    assert cli.census(netcdf(CELLS[:1], y=Y[:1]))["landscape"]["metrics"]["ta"] == pytest.approx(8.1)
    assert "give no cell size" in cli.refusal("run", netcdf(CELLS[:1, ::2], x=X[::2], y=Y[:1]))
