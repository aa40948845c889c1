"""Small maps for tests, as arrays and as files."""

import numpy as np
from osgeo import gdal, gdal_array, osr
from scipy import ndimage

gdal.UseExceptions()

TILED = ("TILED=YES", "BLOCKXSIZE=64", "BLOCKYSIZE=64", "COMPRESS=DEFLATE")


def land(rows, cols, codes=(0, 7, 20, 90, 255), seed=1, dtype=np.uint8):
    """Blobs of every size with some speckle. The first code is the commonest."""
    random = np.random.default_rng(seed)
    fields = ndimage.gaussian_filter(random.normal(size=(len(codes), rows, cols)), (0, 3, 3))
    fields[0] += 0.03
    fields += random.normal(scale=0.02, size=fields.shape)
    return np.array(codes, dtype)[fields.argmax(axis=0)]


def squares(codes, size=100, seed=1, dtype=np.uint8):
    """Random squares of 4 x 4 cells."""
    coarse = np.random.default_rng(seed).choice(codes, (size // 4 + 1, size // 4 + 1))
    return np.kron(coarse, np.ones((4, 4), int))[:size, :size].astype(dtype)


def disc(size=100):
    rows, cols = np.indices((size, size)) - (size - 1) / 2
    return np.hypot(rows, cols) < size / 2


def counts(cells):
    return {int(code): int(count) for code, count in zip(*np.unique(cells, return_counts=True), strict=True)}


def save(name, cells, nodata=None, cell=(30, 30), epsg=3035, at=(4e6, 3e6), options=TILED):
    """Writes a GeoTIFF with one band, or with one for each layer of `cells`. Returns its name."""
    draft = gdal_array.OpenArray(np.ascontiguousarray(cells))
    draft.SetGeoTransform((at[0], cell[0], 0, at[1], 0, -cell[1]))
    if epsg:
        crs = osr.SpatialReference()
        crs.ImportFromEPSG(epsg)
        draft.SetSpatialRef(crs)
    if nodata is not None:
        draft.GetRasterBand(1).SetNoDataValue(nodata)
    gdal.GetDriverByName("GTiff").CreateCopy(name, draft, options=list(options))
    return name
