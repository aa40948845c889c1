"""What a labelled map must hold, from scikit-image. It shares nothing with the program."""

import csv

import numpy as np
from osgeo import gdal
from osgeo_utils.samples.validate_cloud_optimized_geotiff import validate
from skimage.measure import label

gdal.UseExceptions()


def expected_labels(cells, valid, connectivity=8, window=None):
    """The id of each cell's patch and its size in cells, both 0 on no-data."""
    map_cols = cells.shape[1]
    col, row, cols, rows = window or (0, 0, *cells.shape[::-1])
    part = np.s_[row : row + rows, col : col + cols]
    classes = np.where(valid[part], cells[part].astype(np.int32) + 2**16, 0)
    patches = label(classes, connectivity=1 if connectivity == 4 else 2)
    _, first, patch, sizes = np.unique(
        patches, return_index=True, return_inverse=True, return_counts=True
    )
    ids = (first // cols + row) * map_cols + first % cols + col + 1
    return [each[patch].reshape(rows, cols) * valid[part] for each in (ids, sizes)]


def read_cells(path):
    return gdal.Open(str(path)).ReadAsArray()


def assert_is_cloud_optimised(path):
    warnings, errors, _ = validate(str(path), full_check=True)
    assert warnings + errors == []


def assert_counts_give_table(ids, table_path, map_cols):
    with open(table_path, newline="") as file:
        rows = list(csv.DictReader(file))
    assert all(int(row["id"]) == int(row["row"]) * map_cols + int(row["col"]) + 1 for row in rows)
    table = sorted((int(row["id"]), int(row["cells"])) for row in rows)
    names, counts = np.unique(ids[ids != 0], return_counts=True)
    assert list(zip(names.tolist(), counts.tolist())) == table
