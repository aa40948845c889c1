"""What a file says about its stored values: their sign, their valid range and their scale."""

import re
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from sample_maps import counts, save, squares
from test_fill import cells_by_class

CCI = squares([10, 50, 130, 190, 210, 230], 40)


@pytest.fixture(params=["cli", "cli_of_wheel"])
def any_cli(request):
    """With the system's GDAL, and with a newer one."""
    return request.getfixturevalue(request.param)


def shell(command):
    subprocess.run(command, shell=True, check=True, capture_output=True)


def netcdf(stored, fill=None, kind="NETCDF4_CLASSIC", **attributes):
    with netCDF4.Dataset("map.nc", "w", format=kind) as file:
        for name, unit, first, step in ("lat", "degrees_north", 52, -1 / 360), ("lon", "degrees_east", 9, 1 / 360):
            file.createDimension(name, len(stored))
            axis = file.createVariable(name, "f8", (name,))
            axis.units = unit
            axis[:] = first + step * (np.arange(len(stored)) + 0.5)
        cover = file.createVariable("cover", stored.dtype, ("lat", "lon"), fill_value=fill)
        cover.set_auto_maskandscale(False)
        cover.setncatts(attributes)
        cover[:] = stored
    return "map.nc"


@pytest.mark.parametrize("kind", ["NETCDF3_CLASSIC", "NETCDF4_CLASSIC"])
@pytest.mark.parametrize("fill", [None, 0, 130 - 256])
@pytest.mark.parametrize("limits", [
    {"valid_min": np.int32(1), "valid_max": np.int32(220)}, {"valid_range": np.int8([1, 220 - 256])}, {"valid_max": np.int32(220)},
], ids=["as in CCI", "signed limits", "one limit"])
def test_the_valid_range_of_unsigned_bytes_holds_for_their_unsigned_values(any_cli, limits, fill, kind):
    netcdf(CCI.view("int8"), fill, kind, _Unsigned="true", **limits)
    shell("gdalbuildvrt list.vrt map.nc")
    for name in "map.nc", "list.vrt":
        assert cells_by_class(any_cli, name) == counts(CCI[(CCI <= 220) & (CCI.view("int8") != fill)]), name


def test_unsigned_bytes_that_gdal_cannot_read_are_counted_in_a_list_too(any_cli):
    netcdf(CCI.view("int8"), 0, "NETCDF4", _Unsigned="true", valid_min=np.int32(1), valid_max=np.int32(220))
    assert cells_by_class(any_cli, "map.nc") == counts(CCI[CCI <= 220])
    shell("gdalbuildvrt list.vrt map.nc")
    assert cells_by_class(any_cli, "list.vrt") == counts(CCI[CCI <= 220])


@pytest.mark.parametrize("way", [1, -1], ids=["from the north", "from the south"])
@pytest.mark.parametrize("dtype, codes", [("uint8", [10, 50, 130, 210]), ("uint16", [10_000, 20_000, 40_000, 50_000])])
def test_unsigned_cells_of_netcdf_4_lie_in_their_places(any_cli, dtype, codes, way):
    cells = squares(codes, 1200, dtype=dtype)
    cells[:300] = squares(codes[:2], 1200, dtype=dtype)[:300]
    with netCDF4.Dataset("map.nc", "w", format="NETCDF4") as file:
        file.createDimension("time", 2)
        for name, unit, centres in ("lat", "degrees_north", (52 - np.arange(1200) / 360)[::way]), ("lon", "degrees_east", np.arange(1200) / 360):
            file.createDimension(name, 1200)
            file.createVariable(name, "f8", (name,))[:] = centres
            file[name].units = unit
        cover = file.createVariable("cover", dtype[1:], ("time", "lat", "lon"), zlib=True, chunksizes=(1, 250, 250), fill_value=0)
        cover[:] = np.stack([cells.T, cells[::way]]).view(dtype[1:])
        cover.setncattr("_Unsigned", "true")
    assert cells_by_class(any_cli, "map.nc", "--band", 2) == counts(cells)
    assert cells_by_class(any_cli, "map.nc", "--band", 2, "--window", "33,111,400,500") == counts(cells[111:611, 33:433])
    shell("gdal_translate -b 2 -srcwin 33 111 400 500 map.nc part.vrt")
    assert cells_by_class(any_cli, "part.vrt") == counts(cells[111:611, 33:433])


def test_a_warp_of_bytes_whose_sign_gdal_mistakes_is_refused_with_a_remedy(cli):
    netcdf(CCI.view("int8"), 0, _Unsigned="true", valid_min=np.int32(1), valid_max=np.int32(240))
    shell("gdalwarp -dstnodata 0 map.nc warp.vrt")
    shell(cli.refusal("run", "warp.vrt").partition("copy it with: ")[2])
    assert cells_by_class(cli, "fixed.tif") == counts(CCI)


def test_floats_at_the_ends_of_their_valid_range_are_valid(any_cli):
    cells = squares([0.1, 0.3, 0.7, 0.9], 40, dtype="float32")
    netcdf(cells, valid_range=np.float32([0.1, 0.7]))
    assert cells_by_class(any_cli, "map.nc", "--reclass", "*=1") == {1: (cells < 0.8).sum()}


def scaled(stored, scale, offset=0):
    shell(f"gdal_translate -a_scale {scale} -a_offset {offset} {save('plain.tif', stored)} scaled.tif")
    return "scaled.tif"


@pytest.mark.parametrize("dtype, top, scale, offset, end", [
    ("int16", 9000, 1e-4, 0, 0.45005), ("int16", 450, 0.125, 0, 30), ("uint8", 250, 0.004, -0.08, 0.501), ("uint8", 90, 1, -40, 0),
    ("float32", 90, 2, 0, 50),
])
def test_a_threshold_that_may_be_in_real_units_is_asked_about_in_every_role(any_cli, dtype, top, scale, offset, end):
    stored = np.random.default_rng(1).integers(0, top, (60, 60)).astype(dtype)
    rules = "--reclass", f"{end}..=1,*=0"
    scaled(stored, scale, offset)
    shell("gdalbuildvrt list.vrt scaled.tif && mkdir tiles && cp scaled.tif tiles")
    land = save("land.tif", squares([1, 2], 60))
    for words in [("run", "list.vrt", *rules), ("run", "tiles", *rules), ("change", "plain.tif", "scaled.tif", *rules),
                  ("import", "scaled.tif", "--to", "imported", *rules), ("run", land, "--mask", f"scaled.tif:{end}..")]:
        assert "has a scale of" in any_cli.refusal(*words), words
    for command in re.findall(r"gdal_translate .*? (?:real|stored)\.tif", any_cli.refusal("run", "scaled.tif", *rules)):
        shell(command)
    assert cells_by_class(any_cli, "real.tif", *rules) == counts(stored.astype(float) * scale + offset >= end)
    assert cells_by_class(any_cli, "stored.tif", *rules) == counts(stored >= end)


@pytest.mark.parametrize("end", [0, 4500])
def test_a_threshold_that_can_only_mean_a_stored_value_is_taken(cli, end):
    stored = np.random.default_rng(1).integers(-2000, 9000, (60, 60)).astype("int16")
    assert cells_by_class(cli, scaled(stored, 1e-4), "--reclass", f"{end}..=1,*=0") == counts(stored >= end)
    masked = cli.census(save("land.tif", squares([1, 2], 60)), "--mask", f"scaled.tif:{end}..")
    assert masked["landscape"]["cells"] == (stored >= end).sum()
    assert "The mask scaled.tif: The band has a scale of 0.0001" in str(masked["warnings"])


def test_an_imported_map_remembers_its_scale(cli):
    stored = np.random.default_rng(1).integers(0, 250, (60, 60)).astype("uint8")
    cli("import", scaled(stored, 0.004), "--to", "ndvi")
    Path("scaled.tif").unlink()
    assert "has a scale of 0.004" in cli.refusal("run", "ndvi", "--reclass", "0.5..=1,*=0")
    assert "has a scale of 0.004" in cli.refusal("run", "plain.tif", "--mask", "ndvi:0.5..")
    assert cells_by_class(cli, "ndvi", "--reclass", "125..=1,*=0") == counts(stored >= 125)
