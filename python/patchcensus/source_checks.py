"""What the program can tell about the file behind cells that rasterio has read.

GDAL gives zeros for the missing part of some files that are cut short, and for the gaps of a mosaic
or a warp. In an array those would count as class 0.
"""

import json
import os
import sys
from typing import Any

import numpy as np

from .arrays import ArrayMap
from .errors import BadInput, Error
from .program import call_program

MOSAIC_DRIVERS = "VRT", "GTI", "STACIT", "STACTA"

# The program reads this many in a few seconds.
MOST_CELLS_CHECKED = 1 << 30

# Makes one class of all values. Alone, * would refuse those that look like no-data, such as -9999.
ALL_AS_ONE = f"{-sys.float_info.max}..{sys.float_info.max}=1,*=1"


def check_not_cut_short(name: str, is_being_changed: bool = False) -> None:
    """`name` is a path, or any other name of GDAL's for a raster."""
    if not name or name.startswith("<") or "/vsimem/" in name:  # Only this process has those.
        return
    try:
        _census_of(name, "--band=1", "--window=0,0,1,1")
    except Error as error:
        # Its other objections are to what the caller may have changed, or to a format that it lacks.
        # A side file whose changes are not saved yet looks "damaged or cut short".
        if ("is cut short" if is_being_changed else "cut short") in str(error):
            raise


def gdal_name_of(dataset: Any) -> str:
    """rasterio has names of its own, such as zip://maps.zip!map.dat."""
    return str(dataset.files[0] if "://" in dataset.name and dataset.files else dataset.name)


def check_mosaic(found: ArrayMap, file: Any, band: int, nodata: float | str | None, bounds: Any = None) -> None:
    """For cells that came from that dataset, if it is a mosaic or a warp. `bounds` is where they lie."""
    if file.driver not in MOSAIC_DRIVERS:
        return
    fill = file.nodatavals[band - 1]
    is_all_valid = [flag.name for flag in file.mask_flag_enums[band - 1]] == ["all_valid"]
    is_unmarked = is_all_valid and file.colorinterp[-1].name != "alpha"
    # The caller's no-data value takes the place of the one that marks the gaps.
    is_overruled = nodata is not None and fill is not None
    is_doubtful = (is_unmarked or is_overruled) and _counts(found, fill or 0, nodata)
    if nodata is not None and not is_doubtful:
        return
    may_have_gaps = True
    if os.path.isfile(file.name) and (bounds or file.width * file.height <= MOST_CELLS_CHECKED):
        flags = ["--bbox=" + ",".join(str(float(each)) for each in bounds)] if bounds else []
        flags += [] if nodata is None else ["--nodata=none"]
        may_have_gaps = _census_of(file.name, f"--band={band}", *flags)["left_out"] != 0
    if may_have_gaps and is_doubtful:
        raise _gaps_would_count(fill or 0)


def check_no_zeros(found: ArrayMap, nodata: float | str | None) -> None:
    if _counts(found, 0, nodata):
        raise _gaps_would_count(0)


def _counts(found: ArrayMap, value: float, nodata: float | str | None) -> bool:
    """Whether some cells would become that class, although the caller has not said so."""
    is_settled = value in found.nodata if nodata is None else nodata in (value, "none")
    return not is_settled and bool(np.any(np.ma.filled(found.cells == value, False)))


def _gaps_would_count(fill: float) -> BadInput:
    return BadInput(
        f"The cells come from a mosaic or a warp whose gaps would count as class {fill:g}; give its "
        f'file\'s path, or say what that value means with nodata={fill:g} or nodata="none".'
    )


def _census_of(name: str, *flags: str) -> Any:
    words = ["run", "--format=json", "--metrics=np", "--fill=none", f"--reclass={ALL_AS_ONE}", *flags, "--", name]
    return json.loads(call_program(words, False))
