"""Forest area density and clustering by SciPy's filters."""

import numpy as np
from scipy import ndimage


def _in_windows(marks, rows, cols, wraps):
    """The sum of `marks` over each window, which has these weights along its rows and columns."""
    sums = ndimage.correlate1d(marks.astype(np.int64), rows, axis=0, mode="constant")
    return ndimage.correlate1d(sums, cols, axis=1, mode="wrap" if wraps else "constant")


def _cells_and_pairs(marks, side, wraps):
    east, south = marks & np.roll(marks, -1, axis=1), marks & np.roll(marks, -1, axis=0)
    east[:, -1] &= wraps
    south[-1] = False
    whole, but_last = [1] * side, [1] * (side - 1) + [0]
    return (_in_windows(marks, whole, whole, wraps),
            _in_windows(east, whole, but_last, wraps) + _in_windows(south, but_last, whole, wraps))


def density_maps(is_forest, has_data, side, wraps=False):
    """The maps of FAD and of FAC."""
    counts = zip(_cells_and_pairs(is_forest, side, wraps), _cells_and_pairs(has_data, side, wraps))
    otherwise = np.where(has_data, 101, 255)
    return [np.where(is_forest, (200 * part + whole) // np.maximum(2 * whole, 1), otherwise)
            for part, whole in counts]
