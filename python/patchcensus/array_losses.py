"""Whether an xarray DataArray can show that the no-data of its map survived.

An array is counted as it stands, and whatever the user filled in is data. But a comparison makes False
of no-data, and arithmetic changes a no-data value like any other. Only the array itself and the file
that it names are asked, so nothing else in the process can change a verdict.
"""

from functools import cached_property
from typing import Any

import numpy as np

from .array_sources import (
    follows_from_band,
    gaps_in,
    has_files_classes,
    has_values_of_its_own,
    overlap_with_gaps,
    places_in_file,
)
from .errors import BadInput

MOST_CLASSES_LISTED = 12


class Contents:
    """What would be counted in an array of numbers."""

    def __init__(self, cells: Any, nodata: list[float]) -> None:
        self._values = np.ma.getdata(cells)[~gaps_in(cells, nodata)]
        self.nodata = nodata
        self.cell_count = self._values.size
        self.gap_count = cells.size - self.cell_count

    @cached_property
    def classes(self) -> Any:
        return np.unique(self._values).astype(float)

    @cached_property
    def has_two_values(self) -> bool:
        """At most. Unlike `classes`, this sorts nothing."""
        return bool(np.all((self._values == self._values.min()) | (self._values == self._values.max())))

    @cached_property
    def is_binary(self) -> bool:
        """As a comparison is. Class 1 alone among gaps is what `land.where(land == 1)` gives."""
        zeros = self._values == 0
        return bool(np.all(zeros | (self._values == 1)) and (zeros.any() or not self.gap_count))

    def question(self) -> BadInput:
        listed = ", ".join(f"{each:.10g}" for each in self.classes[:MOST_CLASSES_LISTED])
        if len(self.classes) > MOST_CLASSES_LISTED:
            listed += f" and {len(self.classes) - MOST_CLASSES_LISTED} more up to {self.classes[-1]:.10g}"
        answer = f"{self.nodata[0]:.17g}" if self.nodata else '"none"'
        return BadInput(
            f"The array cannot show whether its map's no-data survived. As it stands, {self.cell_count:,} cells would be "
            f"counted, in the classes {listed}, and {self.gap_count:,} left out; to confirm that, pass nodata={answer}. "
            "If no-data is among them, pass the value that it has now as nodata=, or hide it with .where() and confirm."
        )


def was_once_read(layer: Any) -> bool:
    """These signs of a reader outlast computing."""
    return "band" in layer.coords or "AREA_OR_POINT" in layer.attrs or any("dtype" in layer[dim].encoding for dim in layer.dims)


def is_in_doubt_alone(layer: Any, contents: Contents, mapping: dict[str, Any] | None) -> bool:
    """For a layer that names no file. `mapping` has the attributes of its CRS coordinate, if there is one."""
    if "dtype" in layer.encoding:  # Every reader of files notes that, and any computing drops it.
        return False
    is_from_a_map = was_once_read(layer) or mapping == {} or "GeoTransform" in (mapping or {})
    if contents.is_binary:
        return is_from_a_map or not contents.gap_count
    if _has_outgrown_its_nodata(layer) and (contents.has_two_values or (layer.dtype.kind != "f" and not contents.gap_count)):
        return True
    if _has_two_values_in_64_bits(layer, contents):
        return True
    # xarray.where drops the attributes and the CRS, and gives two values in 64 bits.
    is_wide = layer.dtype.itemsize == 8
    if contents.gap_count:
        return is_wide and not layer.attrs and (is_from_a_map or (mapping is not None and contents.has_two_values))
    is_resampled = _is_resampled(layer, mapping or {})
    if contents.nodata:
        is_computed = was_once_read(layer) or not layer.encoding
        return is_computed and is_resampled is False and not _has_type_of_a_masked_map(layer)
    if is_from_a_map:  # NaN is its no-data, if it can still hold that. `land.where(land == 41, 2)` is a comparison too.
        return layer.dtype.kind != "f" or not layer.attrs or (contents.has_two_values and not is_resampled)
    return mapping is not None and (is_wide or contents.has_two_values)


def _is_resampled(layer: Any, mapping: dict[str, Any]) -> bool | None:
    """Whether it has other steps than the geotransform that it inherited. None if it has no geotransform."""
    terms = str(mapping.get("GeoTransform", "")).split()
    if len(terms) != 6:
        return None
    steps = [np.diff(layer[dim].values[:2]) for dim in layer.dims if dim in layer.indexes and layer[dim].dtype.kind in "uif"]
    sides = np.abs([float(terms[1]), float(terms[5])])
    return not all(np.isclose(abs(step), sides, rtol=0.01, atol=0).any() for each in steps for step in each)


def _has_type_of_a_masked_map(layer: Any) -> bool:
    """The declared no-data value keeps the type of the map's cells."""
    declared = np.asarray(layer.attrs.get("_FillValue", layer.dtype.type(0)))
    return bool(layer.dtype == type(layer)(declared).where(False).dtype)


def _has_outgrown_its_nodata(layer: Any) -> bool:
    """Arithmetic on a comparison gives cells of 64 bits, which no mask makes of a narrower map."""
    declared = np.asarray(layer.attrs.get("_FillValue", layer.dtype.type(0)))
    return declared.dtype.itemsize < layer.dtype.itemsize == 8 and not _has_type_of_a_masked_map(layer)


def _has_two_values_in_64_bits(layer: Any, contents: Contents) -> bool:
    """So has a comparison after arithmetic, even if a clip has widened its no-data value, or a mask has made NaN."""
    if layer.dtype.itemsize != 8 or not was_once_read(layer) or not contents.has_two_values:
        return False
    # A mask widens a map of 32 bits that far, and in an old xarray any map.
    declared = np.asarray(layer.attrs.get("_FillValue", np.uint8(0)))
    if declared.dtype.itemsize < 8 and layer.dtype == type(layer)(declared).where(False).dtype:
        return False
    return len(contents.classes) == 2 or bool(np.isin(layer.values, contents.nodata).any())


def is_in_doubt_beside_file(layer: Any, contents: Contents, file: Any, band: int) -> bool:
    """For a layer that still names its file, as it does even after `copy(data=...)`."""
    if places_in_file(layer, file) is not None:
        bands = dict.fromkeys([band, *file.indexes])
        if any(has_files_classes(layer, file, each, contents.nodata, may_fill_gaps=True) for each in bands):
            return False
        covers_gaps = overlap_with_gaps(layer, file, band, contents.nodata)
        if follows_from_band(layer, file, band, contents.nodata):
            return covers_gaps
        # A later year of a stack names the first year's file, and has gaps of its own.
        if covers_gaps and not contents.gap_count:
            return True
    return has_new_values(contents, file)


def has_new_values(contents: Contents, file: Any) -> bool:
    """Values that the file lacks show new cells on any grid. They may cover the gaps of a clip or a warp."""
    is_scaled = (file.scales[0], file.offsets[0]) != (1, 0)
    return not is_scaled and (contents.is_binary or not contents.gap_count) and has_values_of_its_own(contents.classes, file)
