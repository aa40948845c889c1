"""A map in each of the forms that a source can take, in two versions that differ everywhere."""

import os
import zipfile
from pathlib import Path

import numpy as np
from osgeo import gdal, gdal_array, osr

gdal.UseExceptions()

ROWS, COLS = 512, 4608  # Two packs, and several chunks.
TILES = "-co TILED=YES -co BLOCKXSIZE=256 -co BLOCKYSIZE=256"


def _land(version):
    """Uncompressed, both versions have the same size."""
    blobs = np.random.default_rng(version).integers(0, 6, (ROWS // 8, COLS // 8), np.uint8)
    land = gdal_array.OpenArray(np.kron(blobs, np.ones((8, 8), np.uint8)))
    land.SetGeoTransform((4e6, 10 * (1 + version), 0, 3e6, 0, -10 * (1 + version)))
    land.SetProjection(osr.GetUserInputAsWKT("EPSG:3035"))
    return land


def _declare_nodata(path, value):
    Path(f"{path}.aux.xml").write_text(
        f'<PAMDataset><PAMRasterBand band="1"><NoDataValue>{value}</NoDataValue></PAMRasterBand></PAMDataset>')


def _tiles(folder, version):
    """With a gap, and no-data in side files."""
    paths = []
    for col in 0, 1024, 3072, 4096:
        paths.append(f"{folder}/{col}.tif")
        gdal.Translate(paths[-1], _land(version), options=f"{TILES} -srcwin {col} 0 {min(1024, COLS - col)} {ROWS}")
        _declare_nodata(paths[-1], 1 + version)
    return paths


def geotiff(folder, version):
    """Its table of blocks is long enough to be read in several pieces."""
    gdal.Translate(f"{folder}/map.tif", _land(version),
                   options="-co TILED=YES -co BLOCKXSIZE=16 -co BLOCKYSIZE=16 -co BIGTIFF=YES")
    _declare_nodata(folder / "map.tif", 1 + version)
    return "map.tif"


def masked(folder, version):
    land = gdal.Translate(f"{folder}/map.tif", _land(version), options="-co COMPRESS=DEFLATE")
    land.CreateMaskBand(gdal.GMF_PER_DATASET)
    land.GetRasterBand(1).GetMaskBand().WriteArray(255 * (_land(version + 2).ReadAsArray() > 1))
    return "map.tif"


def tiles(folder, version):
    _tiles(folder, version)
    return ""


def mosaic(folder, version):
    """A VRT of a VRT, whose gap would be class 0 if the inner one were not recognised."""
    gdal.BuildVRT(f"{folder}/inner.vrt", _tiles(folder, version), options="-srcnodata None").FlushCache()
    gdal.BuildVRT(f"{folder}/map.vrt", [f"{folder}/inner.vrt"]).FlushCache()
    return "map.vrt"


def resampled(folder, version):
    """GDAL reads these members itself, and would fill what it cannot read of one with zeros."""
    gdal.Translate(f"{folder}/land.bin", _land(version), options="-of ENVI")
    gdal.Translate(f"{folder}/map.vrt", f"{folder}/land.bin", options="-outsize 50% 50% -a_nodata 255").FlushCache()
    return "map.vrt"


def png(folder, version):
    """It can only be read from the top, and its place is in a side file."""
    gdal.Translate(f"{folder}/map.png", _land(version))
    return "map.png"


def netcdf(folder, version):
    """Its library reads the file for itself."""
    gdal.Translate(f"{folder}/map.nc", _land(version), options="-co FORMAT=NC4 -co COMPRESS=DEFLATE")
    return "map.nc"


def archive(folder, version):
    with zipfile.ZipFile(folder / "map.zip", "w") as packed:
        for tile in _tiles(folder, version):
            for path in tile, f"{tile}.aux.xml":
                packed.write(path, f"deep/{os.path.basename(path)}")
                os.remove(path)
    return "map.zip/"


def write(form, scratch):
    """Returns the source's name within its folder, and the folders of the two versions."""
    versions = [scratch / f"{form.__name__}-{version}" for version in (0, 1)]
    for version, folder in enumerate(versions):
        folder.mkdir()
        name = form(folder, version)
        for path in folder.iterdir():
            os.utime(path, (1e9, 1e9))
    return name, versions
