"""Each command that a message about a raster recommends is run as printed, and must help."""

import json
import re
import shlex
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from osgeo import gdal, gdal_array, osr
from pyproj import Geod, Proj
from sample_maps import land, save

CELLS = land(120, 150, codes=(1, 2, 3))


def follow(message, index=-1, **placeholders):
    """Runs a command of the message, and returns the name of the file that it wrote."""
    command = re.findall(r"gdal(?:warp|_translate) .*?(?:fixed|equal-area)\.(?:vrt|tif)", message)[index]
    for placeholder, value in placeholders.items():
        command = command.replace(placeholder, value)
    subprocess.run(command, shell=True, check=True, capture_output=True)
    return command.split()[-1]


def areas(result):
    return {each["class"]: each["metrics"]["ca"] for each in result["classes"]}


def with_gap(name="map.vrt", cell=(30, 30), at=(4e6, 3e6), **place):
    """A mosaic without a no-data value, which careless advice would fill with class 0."""
    east = at[0] + 200 * cell[0], at[1]
    pieces = [save(f"{name}{x}.tif", CELLS, None, cell, at=(x, y), **place) for x, y in (at, east)]
    gdal.BuildVRT(name, pieces).FlushCache()
    return name


@pytest.mark.parametrize(
    "dtype, filler", [(np.int32, -99999), (np.uint32, 2**32 - 1), (np.float32, -3.4e38)]
)
def test_declaring_a_no_data_value(cli, dtype, filler):
    path = save("Bob's map.tif", np.where(CELLS == 3, filler, CELLS.astype(float)).astype(dtype))
    assert cli.census(follow(cli.refusal("run", path))) == cli.census(save("right.tif", CELLS, 3))


def test_a_second_no_data_value_is_not_suggested(cli):
    assert "gdal" not in cli.refusal("run", save("map.tif", np.int32([[1, 2, 99999]]), 2))


def test_saying_whether_coordinates_under_a_projected_crs_are_degrees(cli):
    place = {"cell": (0.25, 0.25), "at": (6, 50)}
    path = with_gap(epsg=3035, **place)
    warning = cli.census(path)["warnings"][0]
    assert cli.census(follow(warning, INPUT=path)) == cli.census(with_gap("right.vrt", epsg=4326, **place))
    assert "--cell-size" in warning
    assert sum(areas(cli.census(path, "--cell-size", 0.25)).values()) == pytest.approx(2 * CELLS.size / 16 / 1e4)


def test_assigning_a_crs(cli):
    path = with_gap(epsg=None, at=(1e6, 2e5))
    assert "--crs" in cli.census(path)["warnings"][0]
    assert cli.census(path, "--crs", 2263) == cli.census(with_gap("right.vrt", epsg=2263, at=(1e6, 2e5)))


def test_assigning_corners(cli):
    gdal.Translate("map.png", save("right.tif", CELLS))
    Path("map.png.aux.xml").unlink()
    corners = {"WEST": "4000000", "NORTH": "3000000", "EAST": "4004500", "SOUTH": "2996400"}
    fixed = follow(cli.refusal("run", "map.png", "--crs", 3035, "--cell-size", 30), INPUT="map.png", **corners)
    assert cli.census(fixed, "--crs", 3035) == cli.census("right.tif")


def far_from_its_meridian(dtype, nodata):
    """Also returns the same map in degrees, whose areas are true."""
    cells = np.kron(CELLS, np.ones((5, 5))).astype(dtype)
    if nodata is not None:
        cells[:100] = nodata
    path = save("map.tif", cells, nodata, (100, 100), 32632, (3.5e6, 4e6))
    gdal.Warp("right.tif", path, options="-t_srs EPSG:4326 -ts 1500 1200 -dstalpha")
    return path


@pytest.mark.parametrize("dtype, nodata", [(np.uint8, None), (np.int16, -1), (np.float32, np.nan)])
def test_reprojecting_a_distorted_map(cli, dtype, nodata):
    path = far_from_its_meridian(dtype, nodata)
    found = cli.census(follow(cli.census(path)["warnings"][0], INPUT=path))
    assert found["warnings"] == []
    assert areas(found) == pytest.approx(areas(cli.census("right.tif")), rel=0.01)


def test_reprojecting_a_map_of_the_world(cli):
    side = 2e7 / 1000
    cells = np.ones((1000, 1000), np.uint8)
    path = save("map.tif", cells, None, (side, side), 3413, (-500 * side, 500 * side))
    found = cli.census(follow(cli.refusal("run", path, "--metrics", "ca"), INPUT=path))
    steps = np.linspace(-1e7, 1e7, 500)
    rim = np.concatenate([steps - 1e7j, 1e7 + 1j * steps, 1e7j - steps, -1e7 - 1j * steps])
    true_m2, _ = Geod(ellps="WGS84").polygon_area_perimeter(*Proj(3413)(rim.real, rim.imag, inverse=True))
    assert found["warnings"] == []
    assert areas(found) == pytest.approx({1: abs(true_m2) / 1e4}, rel=0.01)


@pytest.mark.parametrize(
    "epsg, transform, cell_ha",
    [(3035, (4e6, 30, 10, 3e6, 0, -30), 0.09), (4326, (6, 3e-4, 4e-4, 0, 4e-4, -3e-4), 0.30773)],
)
def test_reprojecting_a_slanted_or_rotated_map(cli, epsg, transform, cell_ha):
    path = save("map.tif", np.ones((600, 500), np.uint8), epsg=epsg)
    gdal.Open(path, gdal.GA_Update).SetGeoTransform(transform)
    found = cli.census(follow(cli.census(path)["warnings"][0], INPUT=path))
    assert areas(found) == pytest.approx({1: 300_000 * cell_ha}, rel=0.01)


@pytest.mark.parametrize("tool", ["gdalbuildvrt", "gdalwarp"])
def test_marking_gaps(cli, tool):
    def make(option):
        if tool == "gdalwarp":
            commands = f"gdalwarp {option} -overwrite -te 3999700 2996400 4004500 3e6 map.tif out.vrt"
        else:
            commands = f"gdalbuildvrt {option} -te 3999700 2996400 4004500 3e6 in.vrt map.tif"
            commands += " && gdal_translate -tr 15 15 in.vrt out.vrt"
        subprocess.run(commands, shell=True, check=True, capture_output=True)
        return "out.vrt"

    expected = areas(cli.census(save("map.tif", CELLS)))
    option = re.search(rf"{tool} (\S+) VALUE", cli.refusal("run", make("")))[1]
    assert areas(cli.census(make(f"{option} 255"))) == pytest.approx(expected)


def in_kilometres(crs):
    """A netCDF file of cells of 1 km in UTM zone 32, so far east that its areas are left empty."""
    with netCDF4.Dataset("map.nc", "w") as file:
        for axis, values in ("y", 2000.5 - np.arange(120)), ("x", 2800.5 + np.arange(150)):
            file.createDimension(axis, len(values))
            file.createVariable(axis, "f8", axis)[:] = values
            file[axis].setncatts({"units": "km", "standard_name": f"projection_{axis}_coordinate"})
        file.createVariable("cover", "i2", ("y", "x"))[:] = CELLS
        file["cover"].grid_mapping = "crs"
        file.createVariable("crs", "i4").setncatts(
            {"crs_wkt": osr.GetUserInputAsWKT("EPSG:32632")} if crs == "in metres" else
            {"grid_mapping_name": "transverse_mercator", "longitude_of_central_meridian": 9.0, "false_easting": 0.0,
             "scale_factor_at_central_meridian": 0.9996, "semi_major_axis": 6378137.0, "inverse_flattening": 298.25})
    return "map.nc"


@pytest.mark.parametrize("program", ["cli", "cli_of_wheel"])
@pytest.mark.parametrize("crs", ["in metres", "by its parameters"])
def test_reprojecting_a_map_in_kilometres(request, program, crs):
    cli = request.getfixturevalue(program)
    warning = cli.census(in_kilometres(crs))["warnings"][0]
    found = cli.census(follow(warning, INPUT="map.nc"))
    projection = Proj(32632) if crs == "in metres" else Proj(proj="tmerc", lon_0=9, k=0.9996, ellps="WGS84")
    scale = projection.get_factors(*projection(2875e3, 1941e3, inverse=True)).areal_scale
    assert sum(areas(found).values()) == pytest.approx(CELLS.size * 100 / scale, rel=0.02)


@pytest.mark.parametrize("epsg, crs_unit_m, stated, stated_m", [(3035, 1, "km", 1000), (2263, 0.3048006, "m", 1)])
def test_settling_a_unit_that_is_not_that_of_the_crs(cli, epsg, crs_unit_m, stated, stated_m):
    Path("tiles").mkdir()
    plain = save("plain.tif", CELLS, cell=(2, 2), epsg=epsg, at=(4270, 3350))
    gdal.Translate("tiles/a.tif", plain, options=f"-mo x#units={stated}")
    subprocess.run("gdalbuildvrt -q built.vrt tiles/a.tif && gdalwarp -q -nomd -dstnodata 9 tiles/a.tif warped.vrt",
                   shell=True, check=True)  # Neither of these keeps the unit.
    for raster in "tiles/a.tif", "tiles", "built.vrt", "warped.vrt":
        refusal = cli.refusal("run", raster)
        for index, unit_m in enumerate([crs_unit_m, stated_m]):
            found = cli.census(follow(refusal, index))
            assert sum(areas(found).values()) == pytest.approx(CELLS.size * (2 * unit_m) ** 2 / 1e4)


@pytest.mark.parametrize("is_numbered", [False, True])
def test_a_netcdf_file_without_coordinates_keeps_its_rows(cli, is_numbered):
    with netCDF4.Dataset("map.nc", "w") as file:
        for axis, size in zip("yx", CELLS.shape):
            file.createDimension(axis, size)
            if is_numbered:
                file.createVariable(axis, "i4", axis)[:] = np.arange(size)
        file.createVariable("cover", "i2", ("y", "x"))[:] = CELLS
    subprocess.run("gdal_translate -q map.nc map.vrt", shell=True, check=True)
    expected, found = cli.census(save("right.tif", CELLS))["digest"], cli.census("map.nc")
    assert found["digest"] == expected
    assert cli.census("map.nc", "--cell-size", 30)["digest"] == expected
    assert cli.census(follow(cli.refusal("run", "map.vrt")))["digest"] == expected


def test_a_netcdf_file_that_gdal_wrote_without_coordinates_keeps_its_rows_too(cli):
    gdal.Translate("map.nc", gdal_array.OpenArray(CELLS))
    assert cli.census("map.nc")["digest"] == cli.census(save("right.tif", CELLS))["digest"]


def test_naming_a_subdataset(cli):
    gdal.Translate("two.nc", save("two.tif", np.stack([CELLS, CELLS + 1])))
    name, command = re.search(r"such as (.*)\. To .*run: (.*)", cli.refusal("run", "two.nc")).groups()
    name = shlex.split(name)[0]
    assert name in subprocess.check_output(command, shell=True, text=True)
    assert cli.census(name)["digest"] == cli.census("two.tif", "--band", 1)["digest"]


def test_repairing_a_polygon(cli):
    def write(name, *rings):
        polygons = [[[[4e6 + x, 3e6 - y] for x, y in ring]] for ring in rings]
        shape = {"type": "MultiPolygon", "coordinates": polygons}
        feature = {"type": "Feature", "properties": {"name": "bow"}, "geometry": shape}
        crs = {"type": "name", "properties": {"name": "EPSG:3035"}}
        collection = {"type": "FeatureCollection", "crs": crs, "features": [feature]}
        Path(name).write_text(json.dumps(collection))
        return name

    a, b, c, d, middle = (1, 2), (4001, 3002), (4001, 2), (1, 3002), (2001, 1502)
    run = save("map.tif", CELLS), "--regions"
    said = cli.refusal("run", *run, write("bow.geojson", [a, b, c, d, a]))
    command = re.search("ogr2ogr .*", said)[0].replace("INPUT", "bow.geojson")
    subprocess.run(command, shell=True, check=True)
    triangles = write("right.geojson", [a, middle, d, a], [c, b, middle, c])
    assert cli.census(*run, "repaired.gpkg") == cli.census(*run, triangles)
