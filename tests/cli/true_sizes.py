"""Maps in many projections, and their sizes on the ground as PROJ measures them."""

import numpy as np
from osgeo import gdal, gdal_array, osr
from pyproj import CRS, Transformer
from sample_maps import TILED

MODIS = "+proj=sinu +R=6371007.181 +units=m"


class Placed:
    """A map whose middle lies at a longitude and a latitude. `step` is a cell's width and height in the CRS's unit."""

    def __init__(self, cells, crs, lon, lat, step, name="map.tif"):
        self.cells, self.crs, self.path = cells, CRS(crs), name
        self.step = (step, step) if np.isscalar(step) else step
        self.geod = self.crs.get_geod()
        self.project = Transformer.from_crs(self.crs.geodetic_crs, self.crs, always_xy=True)
        x, y = self.project.transform(lon, lat)
        self.corner = x - self.step[0] * cells.shape[1] / 2, y + self.step[1] * cells.shape[0] / 2
        draft = gdal_array.OpenArray(np.ascontiguousarray(cells))
        draft.SetGeoTransform((self.corner[0], self.step[0], 0, self.corner[1], 0, -self.step[1]))
        reference = osr.SpatialReference()
        reference.SetFromUserInput(crs)
        draft.SetSpatialRef(reference)
        draft.GetRasterBand(1).SetNoDataValue(0)
        gdal.GetDriverByName("GTiff").CreateCopy(str(name), draft, options=list(TILED))

    def place(self, cols, rows):
        """The longitudes and latitudes of corners of cells."""
        cols, rows = (np.array(each, float) for each in np.broadcast_arrays(cols, rows))
        x, y = self.corner[0] + self.step[0] * cols, self.corner[1] - self.step[1] * rows
        return self.project.transform(x, y, direction="INVERSE")

    def metres(self, start, end):
        """Between two (cols, rows)."""
        ends = np.broadcast_arrays(*start, *end)
        return self.geod.inv(*self.place(*ends[:2]), *self.place(*ends[2:]))[2]

    def hectares(self, code):
        """For cells that are small enough to be flat rectangles."""
        rows, cols = np.nonzero(self.cells == code)
        widths = self.metres((cols, rows + 0.5), (cols + 1, rows + 0.5))
        return (widths * self.metres((cols, rows), (cols, rows + 1))).sum() / 1e4

    def edge_m(self):
        rows, cols = np.nonzero(self.cells[:, 1:] != self.cells[:, :-1])
        upright = self.metres((cols + 1, rows), (cols + 1, rows + 1)).sum()
        rows, cols = np.nonzero(self.cells[1:] != self.cells[:-1])
        return upright + self.metres((cols, rows + 1), (cols + 1, rows + 1)).sum()

    def circle(self, row, radius_m, reach):
        """Which cells lie within the radius of one in this row, from `reach` above and west of it."""
        down, across = np.indices((2 * reach + 1, 2 * reach + 1)) - reach
        return self.metres((0.5, row + 0.5), (across + 0.5, row + down + 0.5)) <= radius_m

    def is_core(self, depth_m, reach):
        windows = np.lib.stride_tricks.sliding_window_view(np.pad(self.cells, reach), (2 * reach + 1, 2 * reach + 1))
        return np.array([
            (windows[row][:, self.circle(row, depth_m, reach)] == own[:, None]).all(axis=1)
            for row, own in enumerate(self.cells)
        ])
