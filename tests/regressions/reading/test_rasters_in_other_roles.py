"""A raster is read in the same way as a map, a later date, a mask and zones."""

import json

import netCDF4
import numpy as np
import pytest
from osgeo import gdal

from ..described_maps import CELL_HA, LAND, ask, call, from_column, land, tif, total_area
from ..small_maps import cells_by_class, counts_of


@pytest.mark.parametrize("fill_value", [None, 0])
def test_u101_unsigned_bytes_with_a_valid_range_keep_their_cells(fill_value):
    cells = land([10, 50, 130, 190, 210])

    def census(**limits):
        with netCDF4.Dataset(path := f"{len(limits)}.nc", "w", format="NETCDF4_CLASSIC") as file:
            for name, unit, first, step in ("lat", "degrees_north", 52, -1 / 360), ("lon", "degrees_east", 9, 1 / 360):
                file.createDimension(name, 200)
                axis = file.createVariable(name, "f8", (name,))
                axis.units = unit
                axis[:] = first + step * (np.arange(200) + 0.5)
            cover = file.createVariable("lccs_class", "i1", ("lat", "lon"), fill_value=fill_value)
            cover.set_auto_maskandscale(False)
            cover.setncatts({"_Unsigned": "true", **limits})
            cover[:] = cells.view("int8")
        return ask("run", path, "--metrics", "np")

    assert cells_by_class(census()) == counts_of(cells)

    result = census(valid_min=np.int32(1), valid_max=np.int32(220))
    assert result is None or cells_by_class(result) == counts_of(cells)


def test_u104_a_masks_threshold_in_real_units_is_not_taken_for_a_stored_value():
    stored = (np.random.default_rng(1).random(LAND.shape) * 9000).astype("int16")
    right = pytest.approx(CELL_HA * (stored >= 5000).sum())
    tif("ndvi.tif", stored, -3000, scale=0.0001)
    tif("land.tif", LAND, 255)
    assert total_area(ask("run", "land.tif", "--mask", "ndvi.tif:5000..")) == right

    result = ask("run", "land.tif", "--mask", "ndvi.tif:0.5..")
    assert result is None or total_area(result) == right


def test_u105_a_masks_rule_that_names_its_no_data_value_is_not_passed_over_in_silence():
    year_of_loss = land([0] * 30 + [5, 12, 22])
    right = pytest.approx(CELL_HA * np.isin(year_of_loss, [0, 22]).sum())

    def standing_in_2020(nodata):
        return ask("run", tif("land.tif", LAND, 255), "--mask", tif(f"loss{nodata}.tif", year_of_loss, nodata) + ":0,21..")

    assert total_area(standing_in_2020(255)) == right

    result = standing_in_2020(0)
    assert result is None or total_area(result) == right


@pytest.mark.parametrize("copy, crs, place", [("copy.img", "EPSG:3035", (4e6, 100, 0, 3e6, 0, -100)),
                                              ("copy.asc", "EPSG:4326", (9, 0.001, 0, 52, 0, -0.001))])
def test_u107_a_map_and_its_copy_in_another_format_lie_on_one_grid(copy, crs, place):
    def compare(**where):
        gdal.Translate(copy, tif("land.tif", LAND, 255, **where))
        return call("change", "land.tif", copy, "--metrics", "np")

    assert compare().returncode == 0

    done = compare(crs=crs, place=place)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("form", ["zones.nc", "zones.gpkg", "nan.tif"])
def test_u108_a_raster_that_is_a_sound_map_serves_as_zones(form):
    zones = np.full(LAND.shape, 255, "uint8")
    zones[:60], zones[60:150] = 1, 2
    tif("zones.tif", zones, 255)
    if form == "nan.tif":
        tif(form, np.where(zones == 255, np.nan, zones).astype("float32"))
    else:
        gdal.Translate(form, "zones.tif", outputType=gdal.GDT_Int16)

    def sizes(file):
        done = call("run", tif("land.tif", LAND, 255), "--regions", file, "--format", "json")
        assert done.returncode == 0, done.stderr
        return {int(each["region"]): each["landscape"]["cells"] for each in json.loads(done.stdout)["regions"]}

    assert sizes("zones.tif") == cells_by_class(ask("run", form)) == {1: 12_000, 2: 18_000}

    assert sizes(form) == {1: 12_000, 2: 18_000}


def test_u109_the_gaps_of_a_mosaic_are_no_zone():
    tiles = [tif(f"{zone}.tif", np.full((200, 50), zone, "uint8"), place=from_column(col)) for zone, col in ((1, 0), (2, 150))]

    def zones_of(mosaic):
        result = ask("run", tif("land.tif", LAND, 255), "--regions", mosaic)
        return result and [each["region"] for each in result["regions"]]

    gdal.BuildVRT("declared.vrt", tiles, VRTNodata=0)
    gdal.BuildVRT("zones.vrt", tiles)
    assert zones_of("declared.vrt") == ["1", "2"] and set(cells_by_class(ask("run", "zones.vrt"))) == {1, 2}

    assert zones_of("zones.vrt") in (None, ["1", "2"])
