"""A file that is cut short or fails its checksum gives no census, however deep it lies."""

import os
import shutil
import tarfile
import zipfile
import zlib
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal, gdal_array
from sample_maps import land, save

CELLS = land(200, 300, codes=(1, 2, 3, 14))
here = os.path.abspath  # GDAL knows open files by name, and other tests use the same names.


def zipped(name):
    shutil.make_archive("packed", "zip", "map")
    return f"/vsizip/{here('packed.zip')}/{name}"


def tarred(name):
    with tarfile.open("packed.tar", "w") as archive:
        archive.add("map")
    return f"/vsitar/{here('packed.tar')}/map/{name}"


def beneath_a_warp(path, name):
    gdal.BuildVRT(here(f"{name}-inner.vrt"), [path], VRTNodata=99)
    gdal.Warp(here(f"{name}.vrt"), here(f"{name}-inner.vrt"), format="VRT")
    return f"{name}.vrt"


def ways_to(name):
    """Of a file in the folder `map`. Pack that again after changing it."""
    path = here(f"map/{name}")
    return [path, beneath_a_warp(path, "warped"), zipped(name), beneath_a_warp(tarred(name), "packed")]


def write(name, driver, *options, cells=CELLS):
    Path("map").mkdir()
    gdal.Translate(here(f"map/{name}"), save(here("source.tif"), cells), format=driver, creationOptions=list(options))


@pytest.mark.parametrize(
    "driver, name, options, holder, kept",
    [
        ("HFA", "a.img", ["USE_SPILL=YES"], "a.ige", 0.9),
        ("PCRaster", "a.map", ["PCRASTER_VALUESCALE=VS_NOMINAL"], "a.map", 0.999),
        ("PCIDSK", "a.pix", [], "a.pix", 0.5),
        ("PCIDSK", "a.pix", ["INTERLEAVING=TILED"], "a.pix", 0.9),
        ("PCIDSK", "a.pix", ["INTERLEAVING=TILED"], "a.pix", 0.5),
        ("ILWIS", "a.mpr", [], "a.mp#", 0.9999),
        ("AAIGrid", "a.asc", [], "a.asc", None),
    ],
)
def test_a_file_that_is_cut_short(cli, driver, name, options, holder, kept):
    write(name, driver, *options)
    rasters = ways_to(name) if driver != "PCRaster" else [f"map/{name}"]  # GDAL reads that from no archive.
    assert len({cli.census(raster)["landscape"]["cells"] for raster in rasters}) == 1
    whole = Path("map", holder).read_bytes()
    os.truncate(Path("map", holder), int(len(whole) * kept) if kept else whole.rstrip().rindex(b" "))
    zipped(name), tarred(name)
    for raster in rasters:
        assert "fetch or export it again" in cli.refusal("run", raster)


def test_a_geopackage_that_lacks_the_end_of_its_last_page(cli):
    write("a.gpkg", "GPKG", cells=CELLS.astype("int16"))
    assert cli.census("map/a.gpkg")["digest"] == cli.census("source.tif")["digest"]
    os.truncate("map/a.gpkg", os.path.getsize("map/a.gpkg") - 100)
    assert "is cut short" in cli.refusal("run", "map/a.gpkg")


def zstd_of_one_value(cells):
    """A frame of runs, as RFC 8878 lays it out, with room for a checksum."""
    sizes = [min(1 << 17, len(cells) - start) for start in range(0, len(cells), 1 << 17)]
    runs = [(size << 3 | 2 | (i == len(sizes))).to_bytes(3, "little") + cells[:1] for i, size in enumerate(sizes, 1)]
    return b"\x28\xb5\x2f\xfd\x04\x38" + b"".join(runs) + bytes(4)


def lengthen_first_block(name, band=lambda file: file.GetRasterBand(1), compress=zlib.compress):
    """Now it inflates to more cells than it has room for, so libtiff stops before its checksum."""
    file = gdal.Open(name)
    offset, size = (int(band(file).GetMetadataItem(f"BLOCK_{key}_0_0", "TIFF")) for key in ("OFFSET", "SIZE"))
    cols, rows = band(file).GetBlockSize()
    cells = cols * (file.RasterYSize if rows == 1 else rows)
    del file
    block = compress(b"\7" * (cells + 100))[:-4] + b"bad!"
    with open(name, "r+b") as opened:
        opened.seek(offset)
        opened.write(block.ljust(size, b"\0"))


@pytest.mark.parametrize(
    "options, repeats",
    [(["TILED=YES"], 1), (["BLOCKYSIZE=2200"], 11), (["TILED=YES", "BLOCKXSIZE=4112", "BLOCKYSIZE=4112"], 1)],
)
def test_a_deflated_block_that_fails_its_checksum(cli, options, repeats):
    write("a.tif", "GTiff", "COMPRESS=DEFLATE", *options, cells=np.tile(CELLS, (repeats, 1)))
    rasters = ways_to("a.tif")
    assert {cli.census(raster)["digest"] for raster in rasters} == {cli.census("source.tif")["digest"]}
    lengthen_first_block(here("map/a.tif"))
    zipped("a.tif"), tarred("a.tif")
    for raster in rasters:
        assert "checksum" in cli.refusal("run", raster)


def test_an_overview_that_fails_its_checksum(cli):
    write("a.tif", "COG", "COMPRESS=DEFLATE", "BLOCKSIZE=128", "RESAMPLING=NEAREST")
    gdal.Translate(here("halved.vrt"), here("map/a.tif"), widthPct=50, heightPct=50, noData=99)
    cli.census("halved.vrt")
    lengthen_first_block(here("map/a.tif"), lambda file: file.GetRasterBand(1).GetOverview(0))
    assert "checksum" in cli.refusal("run", "halved.vrt")


def test_a_window_of_a_warp_checks_only_the_blocks_that_it_needs(cli):
    write("a.tif", "GTiff", "COMPRESS=DEFLATE", "TILED=YES", cells=np.tile(CELLS, (10, 10)))
    words = beneath_a_warp(here("map/a.tif"), "warped"), "--window", "2800,1800,100,100"
    expected = cli.census(*words)
    file = gdal.Open(here("map/a.tif"))
    offset = int(file.GetRasterBand(1).GetMetadataItem("BLOCK_OFFSET_3_1", "TIFF"))
    del file
    with open("map/a.tif", "r+b") as opened:
        opened.seek(offset)
        opened.write(b"bad!")
    assert cli.census(*words) == expected


@pytest.mark.parametrize("separator", [".", "/"])
def test_a_zarr_chunk_is_missing_and_there_is_no_fill_value(cli, separator):
    cells = CELLS.copy()
    cells[:100, :100] = 0  # GDAL leaves out such a chunk, which looks just like a loss.
    write("a.zarr", "Zarr", "BLOCKSIZE=100,100", f"DIM_SEPARATOR={separator}")
    rasters = ways_to("a.zarr")
    assert {cli.census(raster)["digest"] for raster in rasters} == {cli.census("source.tif")["digest"]}
    os.remove(f"map/a.zarr/a/0{separator}0")
    zipped("a.zarr"), tarred("a.zarr")
    for raster in rasters:
        assert "--nodata none" in cli.refusal("run", raster)
    for nodata in "0", "none":
        expected = cli.census(save("zeros.tif", cells), "--nodata", nodata)
        assert cli.census(rasters[0], "--nodata", nodata)["digest"] == expected["digest"]


def test_a_zarr_chunk_may_be_missing_if_there_is_a_fill_value(cli):
    cells = CELLS.copy()
    cells[:100, :100] = 9
    gdal.Translate(here("a.zarr"), save(here("a.tif"), cells, 9), format="Zarr", creationOptions=["BLOCKSIZE=100,100"])
    assert not Path("a.zarr/a/0.0").exists()
    assert cli.census("a.zarr")["digest"] == cli.census("a.tif")["digest"]


@pytest.mark.parametrize("zip64", [False, True])
@pytest.mark.parametrize("driver, name", [("GTiff", "a.tif"), ("Zarr", "a.zarr")])
def test_a_member_that_a_zip_archive_stores_as_it_is(cli, monkeypatch, driver, name, zip64):
    write(name, driver)
    if zip64:
        monkeypatch.setattr(zipfile, "ZIP_FILECOUNT_LIMIT", 0)
    with zipfile.ZipFile("v1.0.zip", "w", zipfile.ZIP_STORED) as archive:
        for path in sorted(Path("map").rglob("*")):
            archive.write(path)
    rasters = f"/vsizip/v1.0.zip/map/{name}", f"/vsizip/{{{here('v1.0.zip')}}}/map/{name}"
    assert {cli.census(raster)["digest"] for raster in rasters} == {cli.census("source.tif")["digest"]}
    packed = bytearray(Path("v1.0.zip").read_bytes())
    packed[packed.index(CELLS[100, :100].tobytes())] ^= 4
    Path("v1.0.zip").write_bytes(packed)
    for raster in rasters:
        assert "does not match the checksum" in cli.refusal("run", raster)


@pytest.mark.parametrize("name, world", [("a.tif", "a.tfw"), ("a.png", "a.pgw"), ("a.png", "a.wld")])
def test_a_world_file_needs_six_numbers(cli, name, world):
    gdal.Translate(here(name), gdal_array.OpenArray(CELLS))
    Path(world).write_bytes(b"30,0\r\n 0\r\n\r\n0\r\n-30\r\n500015\r\n5e6")
    assert cli.census(name)["landscape"]["metrics"]["ta"] == pytest.approx(CELLS.size * 0.09)
    for text in "", "30\n0\n0\n-30\n500015\n", "30\n0\n0\n-30\n500015\n\0\0\0", "0\n" * 6:
        Path(world).write_text(text)
        assert f"{world} could not be read (it is damaged" in cli.refusal("run", name)


@pytest.mark.parametrize(
    "options, repeats",
    [(["TILED=YES"], 1), (["BLOCKYSIZE=2200"], 11), (["TILED=YES", "BLOCKXSIZE=4112", "BLOCKYSIZE=4112"], 1)],
)
def test_a_block_of_zstd_that_fails_its_checksum(cli, options, repeats):
    write("a.tif", "GTiff", "COMPRESS=ZSTD", *options, cells=np.tile(CELLS, (repeats, 1)))
    rasters = ways_to("a.tif")
    assert {cli.census(raster)["digest"] for raster in rasters} == {cli.census("source.tif")["digest"]}
    lengthen_first_block(here("map/a.tif"), compress=zstd_of_one_value)
    zipped("a.tif"), tarred("a.tif")
    for raster in rasters:
        assert "checksum" in cli.refusal("run", raster)


def test_our_own_maps_pass_their_checksums(cli):
    cli("density", save("source.tif", CELLS), "a.tif", "--forest", 1, "--side", 3)
    gdal.Translate(here("copy.tif"), here("a.tif"))
    for raster in "a.tif", beneath_a_warp(here("a.tif"), "warped"):
        assert cli.census(raster)["digest"] == cli.census("copy.tif")["digest"]
