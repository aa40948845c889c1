"""A mosaic that serves as its own zones has one class in each, and all of it."""

import numpy as np
from osgeo import gdal

from ..described_maps import ask, land, tif
from ..small_maps import cells_by_class, counts_of, here


def zones_are_right_or_refused(name, tiles, cells):
    gdal.BuildVRT(mosaic := here(f"{name}.vrt"), [here(tile) for tile in tiles])
    assert cells_by_class(ask("run", mosaic)) == counts_of(cells)
    result = ask("run", mosaic, "--regions", mosaic, "--metrics", "np")
    right = [{code: count} for code, count in counts_of(cells).items()]
    return result is None or [cells_by_class(zone) for zone in result["regions"]] == right


def test_i301_a_zone_shows_through_the_nan_of_a_later_tile():
    cells = land([1, 2, 3], kind="float32")
    upper = cells.copy()
    upper[:100] = np.nan

    def is_right(name, nodata):
        tiles = tif(f"{name}-lower.tif", cells, nodata), tif(f"{name}-upper.tif", upper, nodata)
        return zones_are_right_or_refused(name, tiles, cells)

    assert is_right("declared", np.nan)

    assert is_right("undeclared", None)


def test_i301_zones_with_a_rounded_cell_size_stay_in_place():
    def is_right(kind):
        cells = land([1, 2, 3], side=120, kind=kind)
        tiles = [tif(f"{kind}-{west}.tif", cells, 0, (west, 0.00833, 0, 50, 0, -0.00833), "EPSG:4326")
                 for west in range(20)]
        return zones_are_right_or_refused(kind, tiles, np.tile(cells, 20))

    assert is_right("uint8")

    assert is_right("uint16")
