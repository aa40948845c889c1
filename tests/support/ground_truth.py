"""Which cells a polygon holds, by the definition: each centre is moved into the polygon's CRS.

It shares nothing with the program's way of placing polygons, nor with GDAL's rasterizer.
"""

from dataclasses import dataclass

import numpy as np
import pyproj
import shapely.vectorized
from osgeo import gdal


@dataclass
class Sheet:
    """A map's CRS, its bounds as (west, south, east, north), and its size."""

    crs: str
    bounds: tuple
    cols: int = 240
    rows: int = 160

    def save(self, path):
        """Its classes make a chequerboard, so that a census shows more than a count of cells."""
        west, south, east, north = self.bounds
        file = gdal.GetDriverByName("GTiff").Create(str(path), self.cols, self.rows)
        across, down = (east - west) / self.cols, (south - north) / self.rows
        file.SetGeoTransform((west, across, 0, north, 0, down))
        file.SetProjection(pyproj.CRS(self.crs).to_wkt())
        file.WriteArray(self.classes())
        return path

    def classes(self):
        row, col = np.indices((self.rows, self.cols))
        return (1 + col % 4 + 4 * (row % 4)).astype(np.uint8)

    def centres_in(self, crs):
        """As x and y, which are NaN for a cell that is off the Earth or has no place in `crs`."""
        west, south, east, north = self.bounds
        row, col = np.indices((self.rows, self.cols)) + 0.5
        x, y = west + col * (east - west) / self.cols, north + row * (south - north) / self.rows
        move = pyproj.Transformer.from_crs(self.crs, crs, always_xy=True)
        there = move.transform(x, y)
        back_x, back_y = move.transform(*there, direction="INVERSE")
        # A centre on the very edge of a world map can round to just outside it.
        inner_x, inner_y = move.transform(there[0] * (1 - 1e-9), there[1], direction="INVERSE")
        back_x, back_y = np.where(np.isfinite(back_x), (back_x, back_y), (inner_x, inner_y))
        turn = period_of(self.crs)
        with np.errstate(invalid="ignore"):
            miss_x = (back_x - x + turn / 2) % turn - turn / 2 if turn else back_x - x
            is_real = np.hypot(miss_x, back_y - y) < (east - west) / self.cols / 20
        return [np.where(is_real, each, np.nan) for each in there]

    def cells_by_class(self, regions):
        """For each name of a GeoDataFrame, how many cells of each class lie inside."""
        x, y = self.centres_in(regions.crs)
        turn, classes = period_of(regions.crs), self.classes()
        x = x - 1e-12 * turn  # A centre on a meridian belongs to the polygon west of it.
        found = {}
        for name, shape in zip(regions["name"], regions.geometry):
            inside = np.zeros(x.shape, bool)
            west, south, east, north = shape.bounds
            for turned in [x - turn, x, x + turn] if turn else [x]:
                near = (west <= turned) & (turned <= east) & (south <= y) & (y <= north)
                inside[near] |= shapely.vectorized.contains(shape, turned[near], y[near])
            found[name] = dict(zip(*np.unique(classes[inside], return_counts=True)))
        return found


def period_of(crs):
    crs = pyproj.CRS(crs)
    if crs.is_geographic:
        return 400 if crs.axis_info[0].unit_name == "grad" else 360
    if crs.coordinate_operation.method_name.startswith(("Mercator", "Popular", "Lambert Cyl")):
        x, _ = pyproj.Proj(crs)([1, 2], [0, 0])
        return 360 * (x[1] - x[0])
    return 0


def cells_by_class(result):
    """The same, from a census."""
    return {
        region["region"]: {each["class"]: each["cells"] for each in region["classes"]}
        for region in result["regions"]
    }


def misplaced_cells(found, expected):
    """At least how many cells are wrong, for each region that has any."""
    wrong = {
        name: sum(abs(found[name].get(code, 0) - cells.get(code, 0)) for code in range(1, 17))
        for name, cells in expected.items()
    }
    return {name: count for name, count in wrong.items() if count}
