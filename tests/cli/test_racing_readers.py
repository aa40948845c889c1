"""Every kind of raster gives the same digest on any number of threads.

The map has dozens of chunks, since threads do not race on a small one, and each census is repeated.
"""

import os
import zipfile
from pathlib import Path

import numpy as np
import patchcensus
import pytest
from osgeo import gdal
from program import Program
from sample_maps import land, save

ROWS, COLS = 6000, 2100
REPEATS = int(os.environ.get("RACE_REPEATS", 3))
NO_DATA = "<NoDataValue>255</NoDataValue>"


@pytest.fixture(scope="module")
def original(tmp_path_factory, patchcensus_path):
    """The cells, a GeoTIFF of them, and its digest from one thread."""
    cells = np.tile(land(750, 700, codes=(1, 7, 20, 90)), (8, 3))
    path = save(str(tmp_path_factory.mktemp("race") / "map.tif"), cells)
    return cells, path, Program(patchcensus_path).census(path, "--threads", 1)["digest"]


def write_vrt(name, band, attributes=""):
    Path(name).write_text(
        f"""<VRTDataset rasterXSize="{COLS}" rasterYSize="{ROWS}">
        <GeoTransform>4e6, 30, 0, 3e6, 0, -30</GeoTransform><SRS>EPSG:3035</SRS>
        <VRTRasterBand band="1" dataType="Byte" {attributes}>{band}</VRTRasterBand></VRTDataset>"""
    )
    return name


def source(path):
    return f"<SimpleSource><SourceFilename>{path}</SourceFilename></SimpleSource>"


def raw(path):
    gdal.Open(path).ReadAsArray().tofile("cells.raw")
    file = "<SourceFilename>cells.raw</SourceFilename>"
    return write_vrt("raw.vrt", file, 'subClass="VRTRawRasterBand"')


def raw_mask(path):
    cells = gdal.Open(path).ReadAsArray()
    np.where(cells == 7, 0, 255).astype(np.uint8).tofile("mask.raw")
    mask = """<MaskBand><VRTRasterBand dataType="Byte" subClass="VRTRawRasterBand">
              <SourceFilename>mask.raw</SourceFilename></VRTRasterBand></MaskBand>"""
    return write_vrt("masked.vrt", source(path) + mask)


def derived(path):
    function = "<PixelFunctionType>real</PixelFunctionType>"
    return write_vrt("derived.vrt", NO_DATA + function + source(path), 'subClass="VRTDerivedRasterBand"')


def looked_up(path):
    file = f"<SourceFilename>{path}</SourceFilename>"
    return write_vrt("lut.vrt", f"{NO_DATA}<ComplexSource>{file}<LUT>0:0,255:255</LUT></ComplexSource>")


def warped(path):
    gdal.Warp("warped.vrt", path, options="-of VRT -dstnodata 255").FlushCache()
    return "warped.vrt"


def nested(path):
    gdal.BuildVRT("outer.vrt", [path], VRTNodata=255).FlushCache()
    return "outer.vrt"


FORMATS = {
    "tif": "-co TILED=YES",
    "nc": "-of netCDF",
    "nc4": "-of netCDF -co FORMAT=NC4 -co COMPRESS=DEFLATE",
    "envi": "-of ENVI",
    "bil": "-of EHdr",
    "img": "-of HFA -co COMPRESSED=YES",
    "png": "-of PNG -co ZLEVEL=1",
    "gpkg": "-of GPKG -ot Int16 -co TILE_FORMAT=PNG -co ZLEVEL=1",
    "jp2": "-of JP2OpenJPEG -co REVERSIBLE=YES -co QUALITY=100 -co RESOLUTIONS=1",
    "rst": "-of RST",
    "grd": "-of RRASTER -ot Float32",
    "zarr": "-of Zarr",
}


def convert(path, kind, name="copy", options=""):
    if kind == "zip":
        with zipfile.ZipFile(f"{name}.zip", "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
            archive.write(convert(path, "tif", name, options), "map.tif")
        return f"/vsizip/{name}.zip/map.tif"
    if kind == "hdf5":
        return f'HDF5:"{convert(path, "nc4", name, options + " -co WRITE_BOTTOMUP=NO")}"://Band1'
    gdal.Translate(f"{name}.{kind}", path, options=f"{FORMATS[kind]} {options}")
    return f"{name}.{kind}"


def mosaic(path, kind):
    """Three pieces, whose borders fall inside chunks."""
    sources = ""
    for row in range(0, ROWS, 2000):
        piece = convert(path, kind, f"piece{row}", f"-srcwin 0 {row} {COLS} 2000")
        sources += f"""<SimpleSource><SourceFilename>{piece}</SourceFilename>
            <SrcRect xOff="0" yOff="0" xSize="{COLS}" ySize="2000"/>
            <DstRect xOff="0" yOff="{row}" xSize="{COLS}" ySize="2000"/></SimpleSource>"""
    return write_vrt("mosaic.vrt", sources)


def check_repeatedly(cli, path, digest):
    for threads in (5, 16, 2) * (REPEATS // 3):
        assert cli.census(path, "--threads", threads, "--metrics", "np")["digest"] == digest
    cli("import", path, "--to", "imported", "--threads", 5)
    assert cli.census("imported")["digest"] == digest


@pytest.mark.parametrize("kind", [*FORMATS, "hdf5", "zip"])
def test_a_file(cli, original, kind):
    _, path, digest = original
    check_repeatedly(cli, convert(path, kind), digest)


@pytest.mark.parametrize("kind", ["tif", "nc4", "hdf5", "envi", "png", "jp2", "gpkg", "zip"])
def test_a_mosaic(cli, original, kind):
    _, path, digest = original
    check_repeatedly(cli, mosaic(path, kind), digest)


@pytest.mark.parametrize(
    "steps",
    [[raw], [raw, nested], [raw, warped], [raw, derived], [raw, looked_up, nested]]
    + [[derived], [warped], [looked_up, nested], [nested, warped]],
    ids=lambda steps: ", ".join(step.__name__ for step in steps),
)
def test_a_vrt(cli, original, steps):
    _, path, digest = original
    for step in steps:
        path = step(path)
    check_repeatedly(cli, path, digest)


def test_a_raw_mask_over_a_geotiff(cli, original):
    _, path, _ = original
    check_repeatedly(cli, raw_mask(path), cli.census(path, "--nodata", 7)["digest"])


def test_an_array(original, patchcensus_path, monkeypatch):
    cells, _, digest = original
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    for array in cells, cells.astype(np.float32), np.ma.masked_equal(cells, 0):
        for _ in range(REPEATS):
            assert patchcensus.run(array, crs="EPSG:3035", cell_size=30, threads=5).digest == digest
