"""Grids in an array's attributes: GeoZarr's, and that of stackstac, which labels each cell by its upper left corner unless it is told otherwise."""

from typing import Any

import numpy as np

from .errors import BadInput


def grid_in_attributes(array: Any) -> tuple[float, ...] | None:
    """In GDAL's order. A clip in rioxarray deletes `transform`, and leaves stackstac's `spec`."""
    terms = array.attrs.get("transform", getattr(array.attrs.get("spec"), "transform", None))
    if terms is None:
        return None
    a, b, c, d, e, f = tuple(terms)[:6]  # In the order of Affine.
    return c, a, b, f, d, e


def geozarr_grid(array: Any) -> tuple[float, ...] | None:
    """In GDAL's order. With the registration "node", GeoZarr gives the centre of the first cell."""
    if (terms := array.attrs.get("spatial:transform", array.attrs.get("proj:transform"))) is None:
        return None
    try:
        a, b, c, d, e, f = map(float, tuple(terms)[:6])
    except (TypeError, ValueError) as error:
        raise BadInput(f"The transform in the array's attributes must be six numbers, not {terms!r}.") from error
    shift = 0.5 if array.attrs.get("spatial:registration") == "node" else 0
    return c - shift * (a + b), a, b, f - shift * (d + e), d, e


def with_centres(layer: Any) -> Any:
    """The layer with the coordinates of its cells' centres. None if they may be either corners or centres."""
    if not all(name in layer.indexes and layer[name].dtype.kind in "uif" for name in "xy"):
        return layer
    is_from_stackstac = "epsg" in layer.coords or hasattr(layer.attrs.get("spec"), "transform")
    x, y = layer.x.values.astype(float), layer.y.values.astype(float)
    if (grid := grid_in_attributes(layer)) is None:
        # Computing may drop the attributes. stackstac lays the grid's lines on multiples of the cell size.
        are_centres = all(_are_whole(axis / (axis[1] - axis[0]) + 0.5) for axis in (x, y) if np.any(np.diff(axis[:2])))
        return None if is_from_stackstac and not are_centres else layer
    if not (grid[1] and grid[5]):
        return layer
    axes = (x - grid[0]) / grid[1], (y - grid[3]) / grid[5]
    lines, steps = np.concatenate(axes), np.concatenate([np.diff(each) for each in axes])
    if not _are_whole((steps + 1) / 2):
        # Every second corner is also the centre of a cell that is twice as wide, and the other way round.
        return None if is_from_stackstac and _are_whole(2 * lines) else layer
    if not _are_whole(lines):
        return layer
    return layer.assign_coords(x=("x", x + grid[1] / 2, layer.x.attrs), y=("y", y + grid[5] / 2, layer.y.attrs))


def _are_whole(numbers: Any) -> bool:
    return bool(np.all(abs(numbers - numbers.round()) < 0.01))
