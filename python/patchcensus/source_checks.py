"""What the program can tell about the file behind cells that rasterio has read.

GDAL gives zeros for the missing part of some files that are cut short, and for the gaps of a mosaic
or a warp. In an array those would count as class 0.
"""

import json
import os
from typing import Any

import numpy as np

from .arrays import ArrayMap
from .errors import BadInput
from .program import call_program

MOSAIC_DRIVERS = "VRT", "GTI", "STACIT", "STACTA"

# The program reads this many in a few seconds.
MOST_CELLS_CHECKED = 1 << 30


def check_not_cut_short(name: str, variable: Any = None) -> None:
    """`variable` is one of a netCDF file."""
    if not os.path.isfile(name):
        return
    try:
        _census_of(f'NETCDF:"{name}":{variable}' if variable else name, "--band=1", "--window=0,0,1,1")
    except BadInput as error:
        # Its other objections are to what the caller may have changed, or to a format that it lacks.
        if "cut short" in str(error):
            raise


def check_mosaic(found: ArrayMap, file: Any, band: int, bounds: Any = None) -> None:
    """For cells that came from that dataset, if it is a mosaic or a warp. `bounds` is where they lie."""
    if file.driver not in MOSAIC_DRIVERS:
        return
    may_have_gaps = True
    if os.path.isfile(file.name) and (bounds or file.width * file.height <= MOST_CELLS_CHECKED):
        part = ["--bbox=" + ",".join(str(float(each)) for each in bounds)] if bounds else []
        may_have_gaps = _census_of(file.name, f"--band={band}", *part)["left_out"] != 0
    is_all_valid = [flag.name for flag in file.mask_flag_enums[band - 1]] == ["all_valid"]
    if may_have_gaps and is_all_valid and file.colorinterp[-1].name != "alpha":
        check_no_zeros(found)


def check_no_zeros(found: ArrayMap) -> None:
    if 0 not in found.nodata and np.any(np.ma.filled(found.cells == 0, False)):
        raise BadInput(
            "The cells come from a mosaic or a warp that has no no-data value, so its gaps would count as "
            'class 0; give its file\'s path, or say what the zeros mean with nodata=0 or nodata="none".'
        )


def _census_of(name: str, *flags: str) -> Any:
    words = ["run", "--format=json", "--metrics=np", "--reclass=*=1", *flags, "--", name]
    return json.loads(call_program(words, False))
