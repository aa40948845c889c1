"""A map in memory as a raster that GDAL reads: a TIFF of its cells, and a VRT that describes them.

Several threads may read a TIFF at once, which is not so for a VRT's raw band. The program checks
that the values are classes, and interprets where they lie, as it does for any file.
"""

import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from xml.sax.saxutils import escape

import numpy as np

from .class_names import ClassNames
from .errors import BadInput
from .tiff import write_tiff

CellSize = float | tuple[float, float]

# GDAL's names for NumPy's types.
CELL_TYPES = {
    "uint8": "Byte",
    "int16": "Int16",
    "uint16": "UInt16",
    "int32": "Int32",
    "uint32": "UInt32",
    "float32": "Float32",
    "float64": "Float64",
}


@dataclass
class ArrayMap:
    """An array, which may be masked, and all that a raster file would say about it."""

    cells: Any
    transform: tuple[float, ...] | None = None  # In GDAL's order.
    crs: Any = None
    coordinates: list[dict[str, Any]] = field(default_factory=list)
    read_by_gdal_from: str = ""  # A netCDF file, whose coordinates GDAL may have misread.
    lacks_origin: bool = False
    has_stated_unit: bool = False  # The caller gave its cell size, in metres or in the units of its CRS.
    nodata: list[float] = field(default_factory=list)
    scale: float = 1
    offset: float = 0
    names: ClassNames | None = None
    warnings: list[str] = field(default_factory=list)
    has_lost_crs: bool = False
    has_stale_transform: bool = False
    may_have_corners: bool = False  # As its coordinates, in place of centres.

    def place(
        self, cell_size: CellSize | None, origin: tuple[float, float] | None, crs: Any
    ) -> None:
        """By the caller's keywords, which may each be None."""
        self.crs = self.crs if crs is None else crs
        if self.has_lost_crs and crs is None:
            raise BadInput(
                "The array has lost its CRS, as it does in xarray.where; pass that of the map it came from, "
                'as in crs=land.rio.crs, or crs="" if that has none.'
            )
        has_coordinates = any("across" in each for each in self.coordinates)
        if cell_size is None and origin is None:
            if self.has_stale_transform:
                raise BadInput(
                    "The array has no coordinates, and may no longer be the whole of its file, whose geotransform it "
                    "still has; open it with its coordinates, or pass cell_size= and origin=."
                )
            if self.may_have_corners:
                raise BadInput(
                    "This cube from stackstac no longer shows whether its coordinates are its cells' corners or their "
                    "centres; pass cell_size=, and its upper left corner as origin=."
                )
            return
        if self.may_have_corners:
            self._turn_north_up()
        elif has_coordinates or (self.transform is not None and not self.coordinates):
            raise BadInput("This map says where it lies; leave out cell_size and origin.")
        if cell_size is None:
            raise BadInput("An origin does not place an array by itself; give cell_size too.")
        width, height = np.broadcast_to(cell_size, 2)
        if not (width > 0 and abs(height) > 0):
            raise BadInput(f"cell_size must be a positive width and height, not {cell_size}.")
        x, y = (0, 0) if origin is None else origin
        # rioxarray's resolution() gives a negative height for a map whose first row is its top.
        self.transform = (x, width, 0, y, 0, -abs(height))
        self.coordinates = []
        self.lacks_origin = origin is None
        self.has_stated_unit = True

    def _turn_north_up(self) -> None:
        cols, rows = self.coordinates[:2]
        for axis, name, values in (1, cols["name"], cols["across"]), (0, rows["name"], rows["down"]):
            if (values[0] < values[-1]) == (name == "y"):
                self.cells = np.flip(self.cells, axis)
        self.cells = self.cells.T if rows["name"] == "x" else self.cells

    def replace_nodata(self, nodata: float | str) -> None:
        try:
            values = [] if nodata == "none" else [float(nodata)]
        except ValueError as error:
            raise BadInput(f'nodata must be a number or "none", not {nodata!r}.') from error
        for own in self.nodata if values else []:
            if own not in values and np.any(self.cells == own):
                self.warnings.append(
                    f"nodata={values[0]:g} takes the place of the map's own no-data value, so "
                    f"{own:g} counts as a class; to leave out both, use fill."
                )
        self.nodata = values

    def write(self, folder: Path) -> Path:
        try:
            cells = np.ma.asarray(self.cells)
        except ValueError as error:
            raise BadInput(f"A map needs rows and columns of numbers ({error}).") from error
        if cells.ndim != 2 or cells.size == 0 or cells.dtype.kind not in "buif":
            raise BadInput(
                "A map needs rows and columns of numbers, "
                f"not {cells.dtype} in the shape {cells.shape}."
            )
        properties = f"<Scale>{self.scale}</Scale><Offset>{self.offset}</Offset>"
        properties += self.names.xml if self.names else ""
        if self.nodata:
            properties += f"<NoDataValue>{float(self.nodata[0])}</NoDataValue>"
        if self.nodata[1:]:  # A band has only one such value.
            cells = np.ma.masked_where(np.isin(cells.data, self.nodata[1:]), cells)
        bands = _write_band(folder / "cells.tif", _storable(cells.data), properties)
        if np.any(cells.mask):
            shown = np.where(cells.mask, np.uint8(0), np.uint8(255))
            bands += f"<MaskBand>{_write_band(folder / 'mask.tif', shown)}</MaskBand>"
        rows, cols = cells.shape
        (folder / "cells.vrt").write_text(
            f'<VRTDataset rasterXSize="{cols}" rasterYSize="{rows}">'
            f"{self._georeference()}{bands}</VRTDataset>",
            encoding="utf-8",
        )
        if self.names:
            self.names.copy_side_files(folder / "cells.vrt")
        return folder / "cells.vrt"

    def _georeference(self) -> str:
        crs = crs_text(self.crs)
        facts = {
            "coordinates": self.coordinates,
            "read_by_gdal_from": self.read_by_gdal_from,
            "lacks_origin": self.lacks_origin,
            "has_stated_unit": self.has_stated_unit,
        }
        terms = ", ".join(str(float(term)) for term in self.transform or ())
        return (
            (f"<SRS>{escape(crs)}</SRS>" if crs else "")
            + (f"<GeoTransform>{terms}</GeoTransform>" if terms else "")
            + '<Metadata domain="patchcensus">'
            + f'<MDI key="array">{escape(json.dumps(facts))}</MDI></Metadata>'
        )


def crs_text(crs: Any) -> str:
    """The program refuses a text that GDAL cannot read."""
    if isinstance(crs, (dict, tuple, list)) and crs:
        try:
            import pyproj

            crs = pyproj.CRS.from_user_input(crs)
        except (ImportError, RuntimeError) as error:
            raise BadInput(f'Give the crs as text, such as "EPSG:3035" ({error}).') from error
    text = crs.to_wkt() if hasattr(crs, "to_wkt") else str(crs or "")
    return f"EPSG:{text}" if text.isdigit() else text


def _storable(values: Any) -> Any:
    """The same values in one of CELL_TYPES, without a copy if they already are."""
    kind = values.dtype
    if kind.kind == "b":
        kind = np.dtype(np.uint8)
    elif kind.kind in "iu" and kind.name not in CELL_TYPES:
        least, greatest = np.min_scalar_type(values.min()), np.min_scalar_type(values.max())
        kind = np.result_type(np.uint8, least, greatest)
    if kind.name not in CELL_TYPES:
        kind = np.dtype(np.float64)
    return np.ascontiguousarray(values, kind.newbyteorder("<"))


def _write_band(path: Path, values: Any, properties: str = "") -> str:
    """Writes a TIFF, and returns the VRT's band that shows it."""
    write_tiff(path, values)
    rows, cols = values.shape
    whole = f'xOff="0" yOff="0" xSize="{cols}" ySize="{rows}"'
    return f"""<VRTRasterBand dataType="{CELL_TYPES[values.dtype.name]}">{properties}
      <SimpleSource>
        <SourceFilename relativeToVRT="1">{path.name}</SourceFilename>
        <SrcRect {whole}/><DstRect {whole}/>
      </SimpleSource>
    </VRTRasterBand>"""
