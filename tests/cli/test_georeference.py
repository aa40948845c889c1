"""Degrees are never measured as metres, and what a census ignores in a file is reported."""

import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from osgeo import gdal
from sample_maps import land, save

CELLS = land(40, 60, codes=(1, 2, 3))
LAT, LON = 49.875 - 0.25 * np.arange(40), 6.125 + 0.25 * np.arange(60)
IN_DEGREES = {"cell": (0.25, 0.25), "at": (6, 50)}


def area(result):
    return result["landscape"]["metrics"]["ta"]


def netcdf(axes, cells=CELLS, name="map.nc"):
    """`axes` has the values and the attributes of each dimension, in order."""
    with netCDF4.Dataset(name, "w") as file:
        for axis, (values, attributes) in axes.items():
            file.createDimension(axis, len(values))
            file.createVariable(axis, "f8", [axis])[:] = values
            file[axis].setncatts(attributes)
        file.createVariable("cover", "i2", list(axes))[:] = cells
    return name


NORTH, EAST = (LAT, {"units": "degrees_north"}), (LON, {"units": "degrees_east"})


@pytest.mark.parametrize(
    "axes",
    [
        {"lat": NORTH, "lon": EAST},
        {"row": NORTH, "col": EAST},
        {"lat": (LAT, {}), "lon": (LON, {})},
        {"lon": EAST, "lat": NORTH},
        {"time": ([0], {}), "latitude": (LAT[::-1], {"units": "degree_N"}), "longitude": EAST},
    ],
)
def test_cf_longitudes_and_latitudes_are_measured_on_the_ellipsoid(cli, axes):
    result = cli.census(netcdf(axes, CELLS.T if next(iter(axes)) == "lon" else CELLS))
    assert area(result) == area(cli.census(save("right.tif", CELLS, epsg=4326, **IN_DEGREES)))
    assert "WGS 84" in result["warnings"][0]


def test_cf_kilometres_are_not_metres(cli):
    axes = {
        axis: (500 + 2.0 * np.arange(n), {"units": "km", "standard_name": f"projection_{axis}_coordinate"})
        for axis, n in zip("yx", CELLS.shape)
    }  # fmt: skip
    assert area(cli.census(netcdf(axes))) == CELLS.size * 400


def without_crs(name, options=""):
    gdal.Translate(name, save("bare.tif", CELLS, epsg=None, **IN_DEGREES), options=options)
    return name


def mosaic_of(path):
    gdal.BuildVRT("map.vrt", [path]).FlushCache()
    return "map.vrt"


UNMEASURABLE = {
    "GeoTIFF": lambda: without_crs("map.tif"),
    "ASCII grid": lambda: without_crs("map.asc"),
    "world file": lambda: without_crs("map.png", "-co WORLDFILE=YES"),
    "ENVI": lambda: without_crs("map.dat", "-of ENVI"),
    "GeoPackage": lambda: without_crs("map.gpkg", "-ot Int16"),
    "whole degrees": lambda: save("map.tif", CELLS, epsg=None, cell=(1, 1), at=(-20, 35)),
    "from 0, 0": lambda: save("map.tif", CELLS, epsg=None, cell=(0.25, 0.25), at=(0, 10)),
    "two degrees from 0, 0": lambda: save("map.tif", CELLS, epsg=None, cell=(2, 2), at=(0, 80)),
    "the globe": lambda: save("map.tif", CELLS[:18, :36], epsg=None, cell=(10, 10), at=(0, 90)),
    "a wrong CRS": lambda: save("map.tif", CELLS, epsg=32632, **IN_DEGREES),
    "control points": lambda: without_crs("map.tif", "-gcp 0 0 6 50 -gcp 9 0 7 50 -gcp 0 9 6 49"),
    "no units": lambda: netcdf({"y": (LAT, {}), "x": (LON, {})}),
    "rotated pole": lambda: netcdf({"rlat": (LAT, {"units": "degrees"}), "rlon": (LON, {})}),
    "netCDF as HDF5": lambda: f'HDF5:"{netcdf({"lat": NORTH, "lon": EAST})}"://cover',
    "netCDF in a VRT": lambda: mosaic_of(netcdf({"lat": NORTH, "lon": EAST})),
}


@pytest.mark.parametrize("kind", UNMEASURABLE)
def test_what_may_be_degrees_gets_no_areas(cli, kind):
    result = cli.census(UNMEASURABLE[kind]())
    assert area(result) is None and result["landscape"]["metrics"]["np"] > 0
    assert "degrees" in result["warnings"][0]


@pytest.mark.parametrize("cell, at, words", [(1, (0, 40), ["--map-units"]), (1, (0, 0), ["--map-units"]),
                                             (30, (10, 80), ["--map-units"]), (1, (100, 100), []), (0.5, (5e5, 4e6), [])])
def test_a_small_map_without_a_crs_is_in_metres_if_it_cannot_be_in_degrees_or_that_is_declared(cli, cell, at, words):
    cells = CELLS[:3, :3] if cell == 30 else CELLS
    result = cli.census(save("map.tif", cells, epsg=None, cell=(cell, cell), at=at), *words)
    assert area(result) == pytest.approx(cells.size * cell**2 / 1e4)


@pytest.mark.parametrize("copy", ["map.zarr", "map.nc"])
@pytest.mark.parametrize(
    "epsg, place",
    [(3857, {"at": (1e6, 8e6)}), (32632, {"at": (5e5, 5e6)}), (3035, {}), (2263, {"at": (1e6, 2e5)}), (4326, IN_DEGREES)],
)  # fmt: skip
def test_a_converted_map_is_measured_as_its_geotiff_is(cli, copy, epsg, place):
    expected = cli.census(save("map.tif", CELLS.astype("int16"), epsg=epsg, **place))
    gdal.Translate(copy, "map.tif", format="Zarr" if copy.endswith("zarr") else "netCDF")
    found = cli.census(copy)
    assert (found["digest"], found["warnings"]) == (expected["digest"], expected["warnings"])
    assert area(found) == pytest.approx(area(expected))


def test_a_unit_from_before_a_reprojection_is_ignored(cli):
    gdal.Translate("stale.tif", save("map.tif", CELLS), options="-mo x#units=km")
    assert cli.census("stale.tif") == cli.census("map.tif")


def test_files_that_terra_writes(cli):
    script = """library(terra)
        r <- rast(matrix(c(1, 1, 2, NA, 3, 3), 2, byrow=TRUE), crs="EPSG:3035",
                  extent=ext(4e6, 4e6 + 300, 3e6 - 200, 3e6))
        for (name in c("r.tif", "r.grd", "r.img", "r.nc")) writeRaster(r, name, datatype="INT2S")
        writeRaster(r, "float.tif")
        levels(r) <- data.frame(ID=1:3, cover=c("forest", "crop", "water"), kind=letters[1:3])
        writeRaster(r, "named.tif")
        writeVector(cbind(as.polygons(ext(4e6, 4e6 + 300, 3e6 - 100, 3e6), crs(r)),
                          data.frame(name="north")), "north.gpkg")"""
    subprocess.run(["Rscript", "-e", script], check=True, capture_output=True)
    for name in "r.tif", "r.grd", "r.img", "r.nc", "float.tif", "named.tif":
        result = cli.census(name)
        assert (area(result), result["left_out"], result["warnings"]) == (5, 1 / 6, []), name
        (north,) = cli.census(name, "--regions", "north.gpkg")["regions"]
        assert [(each["class"], each["cells"]) for each in north["classes"]] == [(1, 2), (2, 1)]
    assert [each["name"] for each in result["classes"]] == ["forest", "crop", "water"]


def test_grads_are_not_degrees(cli):
    grads = save("grads.tif", CELLS, epsg=4807, cell=(0.25, 0.25), at=(6, 50))
    degrees = save("degrees.tif", CELLS, epsg=4275, cell=(0.225, 0.225), at=(6, 45))
    assert area(cli.census(grads)) == pytest.approx(area(cli.census(degrees)))


def test_rounding_errors_in_a_geotransform_do_not_matter(cli):
    expected = cli.census(save("degrees.tif", CELLS, epsg=4326, **IN_DEGREES))
    gdal.Open("degrees.tif", gdal.GA_Update).SetGeoTransform((6, 0.25, 1e-15, 50, -1e-15, -0.25))
    assert cli.census("degrees.tif") == expected
    path = save("metres.tif", CELLS, cell=(30.000000000000004, 30))
    assert len(cli.census(path, "--grid", "300m")["regions"]) == 24


def test_a_vrt_finds_its_pieces_however_it_is_named(cli, monkeypatch):
    Path("maps").mkdir()
    monkeypatch.chdir("maps")
    expected = cli.census(save("map.tif", CELLS))["digest"]
    gdal.Translate("map.nc", "map.tif")
    gdal.BuildVRT("tif.vrt", ["map.tif"]).FlushCache()
    gdal.BuildVRT("nc.vrt", ['NETCDF:"map.nc":Band1']).FlushCache()
    monkeypatch.chdir("..")
    save("map.tif", CELLS[::-1])  # Beside the link, but not the piece that is meant.
    Path("link.vrt").symlink_to("maps/tif.vrt")
    in_memory = ["vrt://maps/map.tif", "vrt://maps/tif.vrt?bands=1", f"vrt://{Path.cwd()}/link.vrt"]
    for name in *in_memory, "maps/nc.vrt", "link.vrt":
        assert cli.census(name)["digest"] == expected, name


def test_a_scale_and_a_dropped_mask_are_reported(cli):
    gdal.Translate("scaled.tif", save("map.tif", CELLS), options="-a_scale 0.5 -a_offset 3")
    gdal.Translate("masked.tif", "map.tif", options="-mask 1")
    assert cli.census("map.tif", "--nodata", "none")["warnings"] == []
    for words, *source in ("scale of 0.5", "scaled.tif"), ("mask", "masked.tif", "--nodata=none"):
        assert words in cli.census(*source)["warnings"][0]
        assert words in cli.attempt("run", *source).stderr
        cli("import", *source, "--to", words)
        assert words in cli.census(words)["warnings"][0]
