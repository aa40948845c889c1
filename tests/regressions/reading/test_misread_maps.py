"""Sound maps whose classes, rows or units are easy to misread."""

import shutil
from pathlib import Path

import netCDF4
import numpy as np
import pyproj
import pytest
from osgeo import gdal
from sample_maps import land, save

from ..small_maps import BLOBS, LAND, cells_by_class, census_or_none, counts_of, here, result_or_none, write_map


@pytest.fixture
def netcdf_in_kilometres(in_python):
    """100 x 100 cells of 1 km, in Daymet's projection."""
    in_python("""
        import xarray
        mapping = dict(grid_mapping_name="lambert_conformal_conic", standard_parallel=[25.0, 60.0],
                       longitude_of_central_meridian=-100.0, latitude_of_projection_origin=42.5,
                       false_easting=0.0, false_northing=0.0,
                       semi_major_axis=6378137.0, inverse_flattening=298.257223563)
        axis = lambda name, values: (name, values, {"units": "km", "standard_name": f"projection_{name}_coordinate"})
        cells = np.random.default_rng(1).integers(1, 4, (100, 100), np.int16)
        xarray.Dataset({"cover": (("y", "x"), cells, {"grid_mapping": "crs"}), "crs": ((), 0, mapping)},
                       {"x": axis("x", 1270.5 + np.arange(100)), "y": axis("y", -350.5 - np.arange(100))}
                       ).to_netcdf("cover.nc")
        answer = None
    """)
    assert census_or_none("cover.nc")["landscape"]["metrics"]["ta"] == pytest.approx(1e6)
    return "cover.nc"


def test_i4_a_map_that_was_reprojected_from_kilometres_keeps_its_area(netcdf_in_kilometres):
    # This is the projection that the program's own warning advises for that file.
    advised = "+proj=laea +lon_0=-84.3 +lat_0=37.6 +datum=WGS84"
    gdal.Warp("equal-area.tif", netcdf_in_kilometres, dstSRS=advised, dstAlpha=True)
    result = census_or_none("equal-area.tif")
    assert result is None


def test_i4_a_tile_has_the_same_area_alone_and_in_its_folder():
    Path("tiles").mkdir()
    # As GDAL 3.6 converts a netCDF file that has coordinates in kilometres and a CRS in metres.
    write_map("tiles/a.tif", transform=(4270, 1, 0, 3350, 0, -1), crs="EPSG:3035")
    tile = gdal.Open("tiles/a.tif", gdal.GA_Update)
    tile.SetMetadata({"x#units": "km", "y#units": "km"})
    del tile
    assert (census_or_none("tiles/a.tif"), census_or_none("tiles")) == (None, None)


@pytest.fixture
def as_in_the_wheel(patchcensus_path, venv_bin, tmp_path, monkeypatch):
    """Lays the program out with rasterio's GDAL, as deploy/wheel/build_wheel.py does."""
    (packages,) = venv_bin.parent.glob("lib/python3*/site-packages")
    bundle, program = tmp_path / "prefix/lib/patchcensus", tmp_path / "prefix/bin/patchcensus"
    bundle.mkdir(parents=True)
    program.parent.mkdir()
    shutil.copy(patchcensus_path, program)
    (bundle / "libgdal.so").symlink_to(*packages.glob("rasterio.libs/libgdal-*"))
    for data in ("gdal_data", "proj_data"):
        (bundle / data).symlink_to(packages / "rasterio" / data)
    monkeypatch.setenv("PATCHCENSUS", str(program))
    monkeypatch.setenv("LD_LIBRARY_PATH", str(packages / "rasterio.libs"))
    yield
    program.unlink()


def test_i5_a_vrt_of_signed_bytes_has_the_classes_of_its_file(as_in_the_wheel):
    cells = LAND.astype(np.int8) - 3
    cells[:100] = -128
    write_map("land.tif", cells.view(np.uint8), nodata=-128, options=["PIXELTYPE=SIGNEDBYTE"])
    # As gdal_translate writes it before GDAL 3.7, and so the plug-in in QGIS 3.22.
    Path("land.vrt").write_text("""<VRTDataset rasterXSize="400" rasterYSize="300">
      <SRS>EPSG:32632</SRS><GeoTransform>500000, 30, 0, 5800000, 0, -30</GeoTransform>
      <VRTRasterBand dataType="Byte" band="1">
        <Metadata domain="IMAGE_STRUCTURE"><MDI key="PIXELTYPE">SIGNEDBYTE</MDI></Metadata>
        <NoDataValue>-128</NoDataValue>
        <SimpleSource>
          <SourceFilename relativeToVRT="1">land.tif</SourceFilename><SourceBand>1</SourceBand>
          <SourceProperties RasterXSize="400" RasterYSize="300" DataType="Byte" BlockXSize="400" BlockYSize="20"/>
          <SrcRect xOff="0" yOff="0" xSize="400" ySize="300"/><DstRect xOff="0" yOff="0" xSize="400" ySize="300"/>
        </SimpleSource>
      </VRTRasterBand></VRTDataset>""")
    expected = cells_by_class(census_or_none("land.tif"))
    assert sorted(expected) == [-2, -1, 0, 1, 2]
    result = census_or_none("land.vrt")
    assert result and cells_by_class(result) == expected


def test_k9_a_vrt_keeps_the_classes_of_members_with_other_no_data_values(cli):
    west, east = land(60, 90, codes=(1, 2)), land(60, 90, codes=(0, 1, 2))
    members = [save(here("west.tif"), west, nodata=0), save(here("east.tif"), east, nodata=255, at=(4e6 + 2700, 3e6))]
    gdal.BuildVRT(here("both.vrt"), members)
    result = result_or_none(cli, "both.vrt")
    assert result and cells_by_class(result) == counts_of(west, east)


def netcdf(name, cells, kind="NETCDF4", placed=True):
    """As rioxarray writes it, or as xarray writes an array without coordinates."""
    with netCDF4.Dataset(name, "w", format=kind) as file:
        for axis, size in zip("yx", cells.shape):
            file.createDimension(axis, size)
        cover = file.createVariable("cover", cells.dtype, ("y", "x"))
        cover[:] = cells
        if placed:
            file.createVariable("x", "f8", "x")[:] = 4e6 + 15 + 30 * np.arange(cells.shape[1])
            file.createVariable("y", "f8", "y")[:] = 3e6 - 15 - 30 * np.arange(cells.shape[0])
            place = file.createVariable("spatial_ref", "i4")
            place.spatial_ref = pyproj.CRS(3035).to_wkt("WKT1_GDAL")
            place.GeoTransform = "4000000 30 0 3000000 0 -30"
            cover.grid_mapping = "spatial_ref"
    return name


def test_k17_a_netcdf_file_without_coordinates_has_the_rows_of_its_array(cli):
    cells = np.repeat(np.uint8([1, 2]), 30)[:, None].repeat(90, axis=1)  # Class 1 lies in the first rows.
    result = result_or_none(cli, netcdf("map.nc", cells, placed=False), "--window", "0,0,90,30")
    assert result and cells_by_class(result) == {1: 2700}


def test_k18_negative_netcdf_bytes_keep_their_sign_beneath_a_vrt(cli):
    cells = land(60, 90, codes=(-2, -1, 0, 1), dtype=np.int8)
    gdal.Translate(here("map.vrt"), netcdf(here("map.nc"), cells, "NETCDF3_CLASSIC"), format="VRT")
    assert cells_by_class(cli.census("map.nc")) == counts_of(cells)
    result = result_or_none(cli, "map.vrt")
    assert result and cells_by_class(result) == counts_of(cells)


@pytest.mark.parametrize("driver, name", [("ENVI", "map.bin"), ("GPKG", "map.gpkg")])
def test_k19_one_degree_cells_without_a_crs_get_the_warning_in_every_format(cli, driver, name):
    source = save(here("map.tif"), land(60, 90, codes=(1, 2)), cell=(1, 1), epsg=None, at=(0, 60))
    assert "no CRS" in " ".join(cli.census(source)["warnings"])
    gdal.Translate(here(name), source, format=driver)
    result = result_or_none(cli, name)
    assert result and result["warnings"], f"silently {result['landscape']['metrics']['ta']} ha"


@pytest.mark.parametrize("job", [("--reclass", "2=1"), ("--window", "0,0,900,600"), ("--grid", "900")])
def test_k20_undeclared_zeros_round_a_clipped_map_are_asked_about_in_every_job(cli, job):
    row, col = np.indices(BLOBS.shape)
    clipped = save("map.tif", np.where(np.hypot(row - 300, col - 450) < 280, BLOBS, 0).astype(np.uint8))
    assert "give --fill 0" in cli.refusal("run", clipped, *job)


@pytest.mark.parametrize("name", [pytest.param("Land.tfw", marks=pytest.mark.control), "land.tfw", "LAND.Tfw"])
def test_l19_a_world_file_whose_name_differs_in_case(name):
    write_map("Land.tif", options=("PROFILE=BASELINE", "TFW=YES"))
    Path("Land.tif.aux.xml").unlink()
    Path("Land.tfw").rename(name)
    assert census_or_none("Land.tif")["landscape"]["metrics"]["ta"] == 10_800
