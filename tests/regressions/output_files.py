"""A map of noise, and ways to read what a command wrote of it."""

import os

import numpy as np
from osgeo import ogr

from .small_maps import write_map

ogr.UseExceptions()

NOISE_UTM = (500_000, 30, 0, 5_000_000, 0, -30)
FAILED_OR_REFUSED = (1, 2)


def write_bytes_map(path, cells, transform=NOISE_UTM, crs="EPSG:32632", nodata=None):
    write_map(path, np.ascontiguousarray(cells, "uint8"), transform, crs, nodata)


def noise(rows, cols, seed=1):
    return np.random.RandomState(seed).randint(1, 4, (rows, cols))


def features(path, box=None):
    """The fields and the geometry of each feature of the first layer."""
    dataset = ogr.Open(path)
    assert dataset is not None, f"GDAL cannot open {path}, which has {os.path.getsize(path)} bytes"
    layer = dataset.GetLayer(0)
    if box:
        layer.SetSpatialFilterRect(*box)
    return [(each.items(), each.GetGeometryRef().ExportToWkt()) for each in layer]


def crs_of_layer(path):
    dataset = ogr.Open(path)
    reference = dataset.GetLayer(0).GetSpatialRef()
    return reference and reference.Clone()


def read(path):
    with open(path, "rb") as file:
        return file.read()


def write(path, text):
    with open(path, "w") as file:
        file.write(text)
