"""An array as a raster that GDAL reads: its bare cells, and a VRT file that describes them."""

from pathlib import Path
from typing import Any
from xml.sax.saxutils import escape

import numpy as np

from .errors import BadInput

LEAST_CLASS, GREATEST_CLASS = -32_768, 65_535
MASKED = GREATEST_CLASS + 1

CellSize = float | tuple[float, float]


def write_array(
    array: Any,
    nodata: int | str | None,
    folder: Path,
    cell_size: CellSize,
    origin: tuple[float, float],
    crs: Any,
) -> Path:
    cells, hidden = _classes_of(array, _code_of(nodata))
    cells.tofile(folder / "cells.raw")
    rows, cols = cells.shape
    width, height = np.broadcast_to(cell_size, 2)
    srs = crs.to_wkt() if hasattr(crs, "to_wkt") else str(crs or "")
    is_bytes = cells.dtype == np.uint8
    (folder / "cells.vrt").write_text(
        f"""<VRTDataset rasterXSize="{cols}" rasterYSize="{rows}">
  {f"<SRS>{escape(srs)}</SRS>" if srs else ""}
  <GeoTransform>{origin[0]}, {width}, 0, {origin[1]}, 0, {-height}</GeoTransform>
  <VRTRasterBand band="1" dataType="{"Byte" if is_bytes else "Int32"}" subClass="VRTRawRasterBand">
    {"" if hidden is None else f"<NoDataValue>{hidden}</NoDataValue>"}
    <SourceFilename relativeToVRT="1">cells.raw</SourceFilename>
    <ByteOrder>LSB</ByteOrder>
  </VRTRasterBand>
</VRTDataset>
"""
    )
    return folder / "cells.vrt"


def _code_of(nodata: int | str | None) -> int | None:
    if nodata is None or nodata == "none":
        return None
    try:
        return int(str(nodata))
    except ValueError as error:
        raise BadInput(f'nodata must be a whole number or "none", not {nodata!r}.') from error


def _classes_of(array: Any, nodata: int | None) -> tuple[Any, int | None]:
    """The cells, and the one value that means no-data among them."""
    cells = np.ma.asarray(array)
    if cells.ndim != 2 or cells.size == 0 or cells.dtype.kind not in "buif":
        raise BadInput(
            f"A map needs rows and columns of numbers, not {cells.dtype} in the shape {cells.shape}."
        )
    if cells.dtype.kind == "f":
        cells = np.ma.masked_where(np.isnan(cells.data), cells)
    values = cells.filled(0)
    least, greatest = values.min(), values.max()
    has_fractions = cells.dtype.kind == "f" and bool((values != np.trunc(values)).any())
    if has_fractions or least < LEAST_CLASS or greatest > GREATEST_CLASS:
        raise BadInput(
            f"Classes are whole numbers from {LEAST_CLASS} to {GREATEST_CLASS}; classify the "
            "array, and mask what is no-data."
        )
    if least >= 0 and greatest <= 255 and not np.any(cells.mask):
        return values.astype(np.uint8, copy=False), nodata if nodata in range(256) else None
    wide = values.astype("<i4")  # Beside a narrower type, NumPy 2 would wrap MASKED round to 0.
    hidden = cells.mask if nodata is None else cells.mask | (wide == nodata)
    return np.where(hidden, MASKED, wide).astype("<i4", copy=False), MASKED
