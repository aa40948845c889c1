"""A file from each driver that GDAL can write is read rightly, and once damaged, rightly or not at all."""

import json
import os
import shutil
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal
from sample_maps import land, save

CELLS = land(200, 300, codes=(1, 2, 3, 14))

# These write to a service, need a grid of their own, or are no files. FITS writes a CRS that GDAL cannot read.
# JPEG is refused even when it is whole.
NOT_TRIED = {"MEM", "VRT", "WMS", "WMTS", "PostGISRaster", "NGW", "KMLSUPEROVERLAY", "PDF", "MBTiles", "FITS", "JPEG"}
DRIVERS = sorted(
    driver.ShortName for driver in map(gdal.GetDriver, range(gdal.GetDriverCount()))
    if driver.GetMetadataItem("DCAP_RASTER") and driver.ShortName not in NOT_TRIED
    and (driver.GetMetadataItem("DCAP_CREATE") or driver.GetMetadataItem("DCAP_CREATECOPY"))
)  # fmt: skip
OPTIONS = {"GTiff": ["COMPRESS=DEFLATE"], "COG": ["COMPRESS=DEFLATE"], "Zarr": ["COMPRESS=ZLIB"],
           "netCDF": ["FORMAT=NC4", "COMPRESS=DEFLATE"], "PCRaster": ["PCRASTER_VALUESCALE=VS_NOMINAL"],
           "GPKG": ["TILE_FORMAT=PNG"], "JP2OpenJPEG": ["REVERSIBLE=YES", "QUALITY=100"]}  # fmt: skip
WITH_CHECKSUMS = {"GTiff", "COG", "PNG", "MRF", "Zarr", "netCDF", "GPKG"}
WITHOUT_LENGTH = {"XYZ"}
# Their files have bytes on which no cell depends, in places that differ with GDAL's version or, in netCDF, with the
# file's path. Damage there does no harm.
WITH_SPARE_BYTES = {"ELAS", "GPKG", "ISIS3", "PCIDSK", "USGSDEM", "Zarr", "netCDF"}


def write_with(driver):
    """The file's name, or None if the driver takes no such map."""
    extension = (gdal.GetDriverByName(driver).GetMetadataItem("DMD_EXTENSIONS") or "dat").split()[0]
    name, source = os.path.abspath(f"map/a.{extension}"), save(os.path.abspath("source.tif"), CELLS)
    for kind in gdal.GDT_Byte, gdal.GDT_Int16, gdal.GDT_Float32:
        shutil.rmtree("map", ignore_errors=True)
        os.mkdir("map")
        try:
            if gdal.Translate(name, source, format=driver, outputType=kind, creationOptions=OPTIONS.get(driver, [])):
                return name if gdal.Open(name) else None
        except RuntimeError:
            pass
    return None


def answer_for(name):
    """GDAL writes a USGSDEM of this map without any data."""
    return ["--fill=none"] if name.endswith(".dem") else []


def cells_or_none(cli, name, band=("--band=1",)):
    done = cli.attempt("run", name, *band, *answer_for(name), "--metrics=np", "--threads=1", "--format=json")
    assert done.returncode in (0, 2), done.stderr
    if done.returncode != 0:
        return None
    return {each["class"]: (each["cells"], each["metrics"]["np"]) for each in json.loads(done.stdout)["classes"]}


def cells_of_import_or_none(cli, name):
    shutil.rmtree("imported", ignore_errors=True)
    done = cli.attempt("import", name, "--band=1", *answer_for(name), "--threads=1", "--to", "imported")
    assert done.returncode in (0, 2), done.stderr
    return cells_or_none(cli, "imported", band=()) if done.returncode == 0 else None


def counts_by_gdal(name):
    file = gdal.Open(name)
    band = file.GetRasterBand(1)
    codes, counts = np.unique(band.ReadAsArray()[band.GetMaskBand().ReadAsArray() > 0], return_counts=True)
    return dict(zip(codes.tolist(), counts.tolist()))


@pytest.mark.parametrize("driver", DRIVERS)
def test_a_damaged_file_gives_the_right_cells_or_an_error(cli, driver):
    if not (name := write_with(driver)):
        pytest.skip("the driver takes no such map")
    right = cells_or_none(cli, name)
    assert {code: cells for code, (cells, _) in right.items()} == counts_by_gdal(name)
    assert cells_of_import_or_none(cli, name) == right
    holder = max((each for each in Path("map").rglob("*") if each.is_file()), key=lambda each: each.stat().st_size)
    whole = holder.read_bytes()
    damaged = {}
    if driver not in WITHOUT_LENGTH:
        damaged |= {f"cut at {share}": whole[: int(len(whole) * share)] for share in (0.3, 0.6, 0.9, 0.999)}
    if driver in WITH_CHECKSUMS:
        for at in (int(len(whole) * share) for share in (0.5, 0.6, 0.7, 0.8, 0.9, 0.95)):
            if b"TREE" in whole[max(0, at - 3000) : at]:  # HDF5's index of chunks has no checksum.
                continue
            damaged[f"flipped at {at}"] = whole[:at] + bytes([whole[at] ^ 16]) + whole[at + 1 :]
    outcomes = [None, right] if driver in WITH_SPARE_BYTES else [None]
    for how, content in damaged.items():
        holder.write_bytes(content)
        assert cells_or_none(cli, name) in outcomes, f"{holder} {how}"
    if damaged:  # An import reads as a census does, so one case is enough.
        assert cells_of_import_or_none(cli, name) in outcomes, f"{holder} {how}"
