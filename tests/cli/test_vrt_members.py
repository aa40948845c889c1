"""A VRT shows its members' values as they are, or it is refused."""

import os
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from osgeo import gdal
from sample_maps import land, save

here = os.path.abspath  # GDAL knows open files by name, and other tests use the same names.
WEST, EAST = land(60, 90, codes=(1, 2)), land(60, 90, codes=(0, 1, 2))
SIGNED = land(60, 90, codes=(-128, -2, 0, 1), dtype=np.int8)


def cells_of(result):
    return {each["class"]: each["cells"] for each in result["classes"]}


def counts_of(*arrays, but=None):
    codes, counts = np.unique(np.concatenate([each.ravel() for each in arrays]), return_counts=True)
    return {code: count for code, count in zip(codes.tolist(), counts.tolist()) if code != but}


def mosaic(east, nodata, **options):
    members = [save(here("west.tif"), WEST, 0), save(here("east.tif"), east, nodata, at=(4e6 + 2700, 3e6))]
    gdal.BuildVRT(here("both.vrt"), members, **options)
    gdal.BuildVRT(here("outer.vrt"), [here("both.vrt")])
    Path("warped.vrt").unlink(missing_ok=True)
    gdal.Warp(here("warped.vrt"), here("outer.vrt"), format="VRT")
    return "both.vrt", "outer.vrt", "warped.vrt"


@pytest.mark.parametrize("nodata", [255, None])
def test_one_members_no_data_value_is_a_class_of_another(cli, nodata):
    for vrt in mosaic(EAST, nodata):
        if nodata is None or vrt == "warped.vrt":
            assert "-vrtnodata VALUE" in cli.refusal("run", vrt)
        else:
            assert cells_of(cli.census(vrt)) == counts_of(WEST, EAST)
        assert cells_of(cli.census(vrt, "--nodata", 0)) == counts_of(WEST, EAST, but=0)
    for vrt in mosaic(EAST, nodata, VRTNodata=99):
        assert cells_of(cli.census(vrt)) == counts_of(WEST, EAST)


def test_members_may_differ_in_their_no_data_values_if_no_class_is_lost(cli):
    east = np.where(EAST == 0, 255, EAST).astype(np.uint8)
    for vrt in mosaic(east, 255):
        assert cells_of(cli.census(vrt)) == counts_of(WEST, east, but=255)


@pytest.mark.parametrize("make", [gdal.Translate, gdal.Warp])
def test_a_value_that_does_not_fit_the_type_of_a_computed_vrt(cli, make):
    options = {"format": "VRT", "outputType": gdal.GDT_Byte, "xRes": 15, "yRes": 15}
    make(here("fits.vrt"), save(here("fits.tif"), WEST.astype("int16"), 99), **options)
    assert cells_of(cli.census("fits.vrt")) == counts_of(*[WEST] * 4)
    make(here("clamps.vrt"), save(here("clamps.tif"), WEST.astype("int16") * 200, 99), **options)
    assert "the value 400, which GDAL turns into 255" in cli.refusal("run", "clamps.vrt")
    make(here("advised.vrt"), here("clamps.tif"), **options | {"outputType": gdal.GDT_Unknown})
    assert cells_of(cli.census("advised.vrt")) == counts_of(*[WEST.astype("int16") * 200] * 4)


def test_a_list_clamps_nothing(cli):
    wide = WEST.astype("int16") * 200
    gdal.Translate(here("map.vrt"), save(here("map.tif"), wide, 99), outputType=gdal.GDT_Byte)
    assert cells_of(cli.census("map.vrt")) == counts_of(wide)


def test_negative_bytes_of_a_classic_netcdf_file(cli):
    with netCDF4.Dataset("map.nc", "w", format="NETCDF3_CLASSIC") as file:
        for axis, size in zip("yx", SIGNED.shape):
            file.createDimension(axis, size)
        file.createVariable("cover", "i1", ("y", "x"))[:] = SIGNED
        file.createVariable("place", "i4").setncatts(
            {"spatial_ref": gdal.Open(save(here("map.tif"), WEST)).GetProjection(), "GeoTransform": "4e6 30 0 3e6 0 -30"})
        file["cover"].grid_mapping = "place"
    gdal.Translate(here("map.vrt"), here("map.nc"))
    gdal.Warp(here("warped.vrt"), here("map.nc"), dstNodata=99)
    assert "name that file" in cli.refusal("run", "warped.vrt")
    assert cells_of(cli.census("map.nc", "--fill", "none")) == cells_of(cli.census("map.vrt", "--fill", "none")) == counts_of(SIGNED)


def signed_vrt(name, width):
    """As gdal_translate writes it before GDAL 3.7."""
    save("signed.tif", SIGNED.view(np.uint8), -128, options=["PIXELTYPE=SIGNEDBYTE"])
    Path(name).write_text(f"""<VRTDataset rasterXSize="{width}" rasterYSize="60">
      <VRTRasterBand dataType="Byte" band="1">
        <Metadata domain="IMAGE_STRUCTURE"><MDI key="PIXELTYPE">SIGNEDBYTE</MDI></Metadata>
        <NoDataValue>-128</NoDataValue>
        <SimpleSource><SourceFilename relativeToVRT="1">signed.tif</SourceFilename><SourceBand>1</SourceBand>
          <SrcRect xOff="0" yOff="0" xSize="90" ySize="60"/><DstRect xOff="0" yOff="0" xSize="{width}" ySize="60"/>
        </SimpleSource></VRTRasterBand></VRTDataset>""")
    return name


def test_the_wheels_gdal_has_a_type_for_signed_bytes_that_older_vrts_lack(cli_of_wheel):
    assert cells_of(cli_of_wheel.census(signed_vrt("same.vrt", 90))) == counts_of(SIGNED, but=-128)
    assert "which GDAL turns into 0" in cli_of_wheel.refusal("run", signed_vrt("doubled.vrt", 180), "--nodata", "none")


def test_a_vrt_that_forgets_that_bytes_are_signed(cli):
    for vrt in Path(signed_vrt("same.vrt", 90)), Path(signed_vrt("doubled.vrt", 180)):
        vrt.write_text(vrt.read_text().replace("SIGNEDBYTE", ""))
    assert cells_of(cli.census("same.vrt")) == counts_of(SIGNED, but=-128)
    assert "which GDAL turns into" in cli.refusal("run", "doubled.vrt", "--nodata", "none")


def test_a_value_that_does_not_fit_the_type_that_a_warp_works_in(cli):
    options = {"format": "VRT", "workingType": gdal.GDT_Byte}
    gdal.Warp(here("fits.vrt"), save(here("fits.tif"), WEST.astype("int16"), 99), **options)
    assert cells_of(cli.census("fits.vrt")) == counts_of(WEST)
    wide = WEST.astype("int16") * 200
    gdal.Warp(here("clamps.vrt"), save(here("wide.tif"), wide, 99), **options)
    assert "without -wt" in cli.refusal("run", "clamps.vrt")
    gdal.Warp(here("advised.vrt"), here("wide.tif"), format="VRT")
    assert cells_of(cli.census("advised.vrt")) == counts_of(wide)


def test_a_class_that_a_warp_moves_off_its_no_data_value(cli):
    """GDAL would make a class -1 of it."""
    source = save(here("map.tif"), EAST.astype("int32"), None)
    gdal.Warp(here("moves.vrt"), source, format="VRT", dstNodata=0)
    assert "-srcnodata 0" in cli.refusal("run", "moves.vrt")
    gdal.Warp(here("other.vrt"), source, format="VRT", dstNodata=99)
    assert cells_of(cli.census("other.vrt")) == counts_of(EAST)
    gdal.Warp(here("hides.vrt"), source, format="VRT", srcNodata=0, dstNodata=0)
    assert cells_of(cli.census("hides.vrt")) == counts_of(EAST, but=0)
