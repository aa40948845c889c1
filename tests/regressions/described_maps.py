"""Maps with names, scales and other facts of their own, and what the program makes of them."""

import json
import os
import subprocess

import numpy as np
from osgeo import gdal, gdal_array, osr

from .small_maps import UTM

X0, Y0 = 500_000, 5_800_000
CELL_HA = 0.09


def land(classes, side=200, kind="uint8"):
    return np.kron(np.random.default_rng(1).choice(classes, (side // 5, side // 5)), np.ones((5, 5))).astype(kind)


LAND = land([1, 2, 3])


def from_column(col):
    return X0 + 30 * col, 30, 0, Y0, 0, -30


def tif(path, cells, nodata=None, place=UTM, crs="EPSG:32632", names=None, scale=None, options=()):
    kind = gdal_array.NumericTypeCodeToGDALTypeCode(cells.dtype)
    file = gdal.GetDriverByName("GTiff").Create(path, cells.shape[1], cells.shape[0], 1, kind, list(options))
    file.SetGeoTransform(place)
    if crs:
        (system := osr.SpatialReference()).SetFromUserInput(crs)
        file.SetProjection(system.ExportToWkt())
    band = file.GetRasterBand(1)
    band.WriteArray(cells)
    if nodata is not None:
        band.SetNoDataValue(nodata)
    if scale:
        band.SetScale(scale)
    if names:
        table = gdal.RasterAttributeTable()
        table.CreateColumn("Value", gdal.GFT_Integer, gdal.GFU_MinMax)
        table.CreateColumn("Class_Name", gdal.GFT_String, gdal.GFU_Name)
        for row, (code, name) in enumerate(names.items()):
            table.SetValueAsInt(row, 0, code)
            table.SetValueAsString(row, 1, name)
        band.SetDefaultRAT(table)
    return path


def ring(col, row, side):
    west, north = X0 + 30 * col, Y0 - 30 * row
    east, south = west + 30 * side, north - 30 * side
    return [[west, south], [east, south], [east, north], [west, north], [west, south]]


def call(*words, program=None):
    command = [str(word) for word in (program or os.environ["PATCHCENSUS"], *words)]
    done = subprocess.run(command, text=True, capture_output=True, timeout=60)
    assert done.returncode in (0, 2), done.stderr
    return done


def ask(*words):
    """The result, or None if the program refuses."""
    done = call(*words, "--format", "json")
    return json.loads(done.stdout) if done.returncode == 0 else None


def total_area(result):
    return result and result["landscape"]["metrics"]["ta"]


def in_r(script):
    """What the script prints, or "refused"."""
    whole = f'library(patchcensus); tryCatch({{ {script} }}, patchcensus_error = function(...) cat("refused"))'
    done = subprocess.run(["Rscript", "-e", whole], text=True, capture_output=True, timeout=100)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip(), done.stderr
