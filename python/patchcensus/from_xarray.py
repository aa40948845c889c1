"""An xarray DataArray as a map. This only collects what it says: the program interprets that."""

import contextlib
from typing import Any

import numpy as np

from .array_losses import (
    Contents,
    has_new_values,
    is_in_doubt_alone,
    is_in_doubt_beside_file,
    was_once_read,
)
from .array_sources import (
    declared_nodata,
    follows_from_band,
    gaps_in,
    grid_mapping_in_file,
    has_files_classes,
    open_source,
    places_in_file,
    recodes_gaps_of_variable,
    shape_in_file,
)
from .arrays import ArrayMap
from .class_names import ClassNames
from .corner_coordinates import geozarr_grid, grid_in_attributes, with_centres
from .errors import BadInput
from .from_rasterio import alpha_band, hides_data
from .source_checks import check_mosaic, check_no_zeros, check_not_cut_short, gdal_name_of

# What `band=` may choose along. Any other dimension could be x or y.
LAYER_DIMENSIONS = "band", "layer", "time", "year"


def is_data_array(raster: Any) -> bool:
    if hasattr(raster, "data_vars"):
        names = ", ".join(map(str, raster.data_vars))
        raise BadInput(f"Choose the variable of this Dataset that holds the classes: {names}.")
    return hasattr(raster, "dims") and hasattr(raster, "coords")


def read_data_array(array: Any, band: int | None, nodata: float | str | None) -> ArrayMap:
    mapping = _grid_mapping(array)
    stored = _stored_transform(array, mapping)
    array, layer = _with_declared_sign(array, _one_layer(array, band), nodata)
    centred = with_centres(layer)
    layer = layer if centred is None else centred
    rows, cols = layer.dims
    others = [name for name in layer.coords if layer[name].ndim and name not in layer.dims]
    source = str(array.encoding.get("source", ""))
    # rioxarray names an array after its netCDF variable, and leaves that of a GeoTIFF unnamed.
    may_be_misplaced = "rasterio_dtype" in array.encoding and array.name is not None
    found = ArrayMap(
        layer.values,
        transform=stored,
        crs=_crs_of(array, mapping),
        coordinates=[_coordinate(layer, name, stored) for name in (cols, rows, *others)],
        read_by_gdal_from=source if may_be_misplaced else "",
        nodata=declared_nodata(array) + _encoded_nodata(array, layer, nodata),
        scale=float(array.attrs.get("scale_factor", 1)),
        offset=float(array.attrs.get("add_offset", 0)),
        may_have_corners=centred is None,
    )
    needs_its_mapping = not source and "grid_mapping" in array.attrs and not {"lon", "longitude"} & {rows, cols}
    found.has_lost_crs = not found.crs and not mapping and bool(needs_its_mapping or _names_of_grid_mappings(array))
    if nodata is None:
        _question_nodata(found, is_computed=not source)
        _warn_of_invalid_cells(found, array.attrs)
    with contextlib.suppress(OSError):  # The file may be gone.
        if source.startswith("WarpedVRT("):
            _heed_the_warp(found, array, source.removeprefix("WarpedVRT(").removesuffix(")"), nodata)
        elif source and "rasterio_dtype" in array.encoding:
            _heed_the_file(found, array, layer, source, nodata)
        elif source:
            check_not_cut_short(source)
    if "rasterio_dtype" not in array.encoding or not source:
        _heed_the_attributes(found, layer)
    if nodata is None and layer.dtype.kind in "buif" and layer.size:
        contents = Contents(found.cells, found.nodata)
        if _may_have_lost_nodata(array, layer, contents, mapping if mapping or _names_of_grid_mappings(array) else None):
            raise contents.question()
    return found


def _may_have_lost_nodata(array: Any, layer: Any, contents: Contents, mapping: dict[str, Any] | None) -> bool:
    source = str(array.encoding.get("source", ""))
    if layer.dtype.kind == "b" or not contents.cell_count:
        return bool(contents.cell_count)
    if not source:
        return is_in_doubt_alone(layer, contents, mapping)
    with contextlib.suppress(OSError):  # The file may be gone.
        if source.startswith("WarpedVRT("):
            with open_source(source.removeprefix("WarpedVRT(").removesuffix(")")) as file:
                return has_new_values(contents, file)
        if "rasterio_dtype" not in array.encoding:
            return not contents.gap_count and recodes_gaps_of_variable(layer, source)
        with open_source(source) as file:
            if (first := _layer_of_the_file(array, layer, file)) is not layer:
                contents = Contents(first.values, contents.nodata)
            return bool(contents.cell_count) and is_in_doubt_beside_file(first, contents, file, _band_in(file, layer))
    return False


def _heed_the_attributes(found: ArrayMap, layer: Any) -> None:
    """For a layer behind which there is no file that rioxarray has read."""
    if layer.dtype.kind in "uif" and any(str(key).startswith("CLASS_") for key in layer.attrs):
        found.names = ClassNames.in_attributes(layer.attrs, Contents(found.cells, found.nodata).classes)
    if not found.transform or any("across" in each for each in found.coordinates):
        return
    # It has no coordinates, and its geotransform is that of the whole.
    shape = getattr(layer.attrs.get("spec"), "shape", layer.attrs.get("spatial:shape"))
    if shape is not None:
        found.has_stale_transform = tuple(shape) != layer.shape
    elif "source" not in layer.encoding:
        found.has_stale_transform = was_once_read(layer)
    elif found.transform == geozarr_grid(layer):
        found.has_stale_transform = any(layer.sizes.get(dim, size) != size for dim, size in shape_in_file(layer).items())


def _with_declared_sign(array: Any, layer: Any, nodata: float | str | None) -> tuple[Any, Any]:
    """Classic netCDF stores 190 as the byte -66. The attribute that says so stays until xarray has heeded it."""
    kind = {"true": "u", "false": "i"}.get(str(array.attrs.get("_Unsigned")).lower())
    # GDAL has heeded it for rioxarray. A GeoTIFF may only have inherited it.
    if kind is None or layer.dtype.kind == kind or "rasterio_dtype" in array.encoding:
        return array, layer
    stored_type = array.encoding.get("dtype")
    if layer.dtype.kind not in "ui" or stored_type is None or layer.dtype != stored_type:
        if kind == "u" and not np.isin(layer.values[layer.values < 0], declared_nodata(array)).all():
            raise BadInput(
                "The array has negative cells, but says that they are unsigned; open its file with "
                'mask_and_scale=True. To count it as it is, delete its attrs["_Unsigned"].'
            )
        return array, layer
    meant = f"{kind}{layer.dtype.itemsize}"
    if nodata is not None and not isinstance(nodata, str) and (layer.values == nodata).any():
        if (value := np.asarray(nodata).astype(layer.dtype).astype(meant).item()) != nodata:
            raise BadInput(f"By the array's _Unsigned, its cells of {nodata} mean {value}; pass nodata={value}.")
    layer = layer.copy(data=layer.values.astype(meant))
    for key in {"_FillValue", "missing_value", "valid_min", "valid_max", "valid_range"} & array.attrs.keys():
        if (number := np.asarray(array.attrs[key])).dtype == array.dtype:
            layer.attrs[key] = number.astype(meant)[()]
    return layer, layer


def alpha_of(array: Any) -> int | None:
    """The number of the band of the array's file that only masks the others."""
    source = str(array.encoding.get("source", ""))
    if source and "rasterio_dtype" in array.encoding:
        with contextlib.suppress(OSError), open_source(source) as file:  # The file may be gone.
            return alpha_band(file, 1, nodata="none")
    return None


def _heed_the_warp(found: ArrayMap, array: Any, source: str, nodata: float | str | None) -> None:
    # With a no-data value, the warp's own gaps have that value or are NaN.
    if not found.nodata and np.isnan(array.encoding.get("_FillValue", np.nan)):
        check_no_zeros(found, nodata)
    with open_source(source) as file:
        check_not_cut_short(gdal_name_of(file))
        check_mosaic(found, file, 1, nodata)
        found.names = ClassNames(file, 1) if file.count == 1 else None


def _heed_the_file(found: ArrayMap, array: Any, layer: Any, source: str, nodata: float | str | None) -> None:
    """For a layer that rioxarray has read. It tells nothing of a file's mask, gaps or missing end."""
    with open_source(source) as file:
        check_not_cut_short(gdal_name_of(file))
        band = _band_in(file, layer)
        found.cells = _with_the_files_mask(array, layer, file, band, nodata)
        check_mosaic(found, file, band, nodata, _bounds_within(layer, file))
        if layer.dtype.kind in "buif":
            found.names = _names_in(file, layer, band, found.nodata)
            if not any("across" in each for each in found.coordinates):
                found.has_stale_transform = _has_stale_transform(found, _layer_of_the_file(array, layer, file), file, band)


def _band_in(file: Any, layer: Any) -> int:
    """The bands may have been renamed. A mask is nearly always the same for all of them."""
    label = layer["band"].item() if "band" in layer.coords and layer["band"].size == 1 else 1
    return int(label) if label in file.indexes else 1


def _layer_of_the_file(array: Any, layer: Any, file: Any) -> Any:
    """A stack of several files names that of its first layer."""
    is_a_stack = array.size > layer.size * file.count
    return array.isel({dim: 0 for dim in array.dims if dim not in layer.dims}) if is_a_stack else layer


def _has_stale_transform(found: ArrayMap, layer: Any, file: Any, band: int) -> bool:
    """Whether it has the file's geotransform, but another shape, or has been turned over."""
    if found.transform != file.transform.to_gdal():
        return False
    if places_in_file(layer, file) is None:
        return True

    def fits(part: Any) -> int:
        """2 if it has the file's classes, and 1 if it was computed from them."""
        if _own_band(part, file, band, found.nodata):
            return 2
        return int(any(follows_from_band(part, file, each, found.nodata, keeps_gaps=True) for each in file.indexes))

    return (own := fits(layer)) < 2 and any(fits(each) > own for each in (layer[::-1], layer[:, ::-1], layer[::-1, ::-1]))


def _own_band(layer: Any, file: Any, likely_band: int, nodata: list[float]) -> int | None:
    bands = dict.fromkeys([likely_band, *file.indexes])
    return next((band for band in bands if has_files_classes(layer, file, band, nodata)), None)


def _names_in(file: Any, layer: Any, likely_band: int, nodata: list[float]) -> ClassNames | None:
    band = ClassNames(file, likely_band).exist and _own_band(layer, file, likely_band, nodata)
    return ClassNames(file, band) if band else None


def _bounds_within(layer: Any, file: Any) -> Any:
    """None if the layer has been moved, or does not say where it lies."""
    if min(layer.shape) < 2 or not {"x", "y"} <= {*layer.coords} or layer.rio.crs != file.crs:
        return None
    west, south, east, north = file.bounds
    is_within = west <= layer.x.min() < layer.x.max() <= east and south <= layer.y.min() < layer.y.max() <= north
    return layer.rio.bounds() if is_within and layer.y[0] > layer.y[-1] and layer.x[0] < layer.x[-1] else None


def _with_the_files_mask(array: Any, layer: Any, file: Any, band: int, nodata: float | str | None) -> Any:
    """Unasked, rioxarray applies no mask and no alpha band."""
    alpha = alpha_band(file, band, nodata)
    if alpha and "band" in array.dims and alpha in array["band"].values:
        shown = _one_layer(array.sel(band=alpha), None).values
        return np.ma.masked_where(~(shown > 0), layer.values)
    # rioxarray notes these in the encoding when it applies the file's mask. But users set a
    # type there too, so that counts only beside a NaN.
    is_masked = "_FillValue" in array.encoding or layer.dtype != array.encoding["rasterio_dtype"]
    if not is_masked and "dtype" in array.encoding and layer.dtype.kind == "f":
        is_masked = bool(np.isnan(layer.values).any())
    is_decoded = layer.dtype.kind == "f" and "dtype" in array.encoding
    if is_masked and (not is_decoded or layer.dtype == array.encoding["rasterio_dtype"]):
        is_masked = not _shows_hidden_cells(layer, file, band, [])
    # GDAL's own mask overlooks an alpha band where there is a no-data value too.
    flags = {flag.name for flag in file.mask_flag_enums[band - 1]}
    if (is_masked and (not alpha or "alpha" in flags)) or not hides_data(file, band, alpha):
        # And it overlooks the no-data value where there is a mask band.
        fill = file.nodatavals[band - 1]
        if is_masked and nodata is None and fill is not None and "per_dataset" in flags:
            scale, offset = array.encoding.get("scale_factor", 1), array.encoding.get("add_offset", 0)
            return np.ma.masked_equal(layer.values, fill * scale + offset)
        return layer.values
    way_on = "keep its alpha band and choose with band=" if alpha else "open it with masked=True"
    raise BadInput(
        f"The array's file has a mask, which the array lacks; {way_on}, or give the file's path. "
        'To count the array as it is, delete its encoding["source"].'
    )


def _shows_hidden_cells(layer: Any, file: Any, band: int, nodata: list[float]) -> bool:
    """Whether it has a value where the file's mask hides one. It is believed if it has left that grid."""
    if "per_dataset" not in {flag.name for flag in file.mask_flag_enums[band - 1]}:
        return False
    if (places := places_in_file(layer, file)) is None:
        return False
    rows, cols = places
    for row, values in zip(rows, layer.transpose("y", "x").values, strict=True):
        shown = file.read_masks(band, window=((row, row + 1), (cols.min(), cols.max() + 1)))[0, cols - cols.min()]
        if not gaps_in(values[shown == 0], nodata).all():
            return True
    return False


def _one_layer(array: Any, band: int | None) -> Any:
    stacks = [dim for dim in array.dims if dim in LAYER_DIMENSIONS and array.sizes[dim] > 1]
    if len(stacks) == 1 and band in range(1, array.sizes[stacks[0]] + 1):
        array, band = array.isel({stacks[0]: (band or 1) - 1}), None
    elif len(stacks) == 1 and band is not None:
        raise BadInput(
            f"The array has no band {band}; give band a number from 1 to {array.sizes[stacks[0]]}, "
            f"or choose a layer by its label with .sel({stacks[0]}={band!r})."
        )
    singles = [dim for dim in array.dims if array.sizes[dim] == 1]
    singles.sort(key=lambda dim: dim not in LAYER_DIMENSIONS)
    array = array.squeeze(singles[: max(0, array.ndim - 2)])
    if array.ndim < 2:
        raise BadInput(f"A map needs rows and columns, not the dimensions {array.dims}.")
    if array.ndim > 2 or band not in (None, 1):
        raise BadInput(
            f"The array has the dimensions {dict(array.sizes)}; choose one layer with .isel()."
        )
    return array


def _coordinate(array: Any, name: Any, stored: tuple[float, ...] | None) -> dict[str, Any]:
    """As `Coordinate` in the program's src/raster/crs/coordinates.h."""
    if name not in array.coords or array[name].dtype.kind not in "uif" or array.size == 0:
        return {"name": str(name)}
    coordinate = array[name]
    shape = [array.sizes[dim] if dim in coordinate.dims else 1 for dim in array.dims]
    values = coordinate.transpose(*array.dims, missing_dims="ignore").values.reshape(shape)
    words = {key: str(coordinate.attrs.get(key, "")) for key in ("standard_name", "axis", "units")}
    return words | {
        "name": str(name),
        "across": values[0].tolist(),
        "down": values[:, 0].tolist(),
        "last": values[-1, -1].item(),
        "is_float32": values.dtype == np.float32,
        # rioxarray makes the coordinates from the geotransform, and any computing drops the encoding.
        "has_stored_cell_size": {"source", "rasterio_dtype"} <= array.encoding.keys()
        or (coordinate.size == 1 and _is_cut_from_the_stored_grid(array, coordinate, stored)),
    }


def _is_cut_from_the_stored_grid(array: Any, coordinate: Any, stored: tuple[float, ...] | None) -> bool:
    """Whether it is a plain slice of a netCDF file that the stored geotransform describes along this axis.
    A coordinate keeps its own encoding even through coarsen, so that shows nothing."""
    if not stored or "source" not in array.encoding:
        return False
    import xarray

    # The file may be gone, or have it in a group.
    with contextlib.suppress(OSError, KeyError, ValueError):
        with xarray.open_dataset(array.encoding["source"], decode_times=False) as file:
            whole = file[coordinate.name].values
        if whole.ndim == 1 and whole.size > 1 and coordinate.item() in whole:
            centres = np.arange(whole.size) + 0.5
            return any(
                np.allclose(np.sort(whole), np.sort(corner + step * centres), rtol=0, atol=abs(step) / 20)
                for corner, step in ((stored[0], stored[1]), (stored[3], stored[5]))
            )
    return False


def _names_of_grid_mappings(array: Any) -> list[str]:
    named = array.encoding.get("grid_mapping") or array.attrs.get("grid_mapping")
    return [name for name in (named, "spatial_ref", "crs") if name in array.coords]


def _grid_mapping(array: Any) -> dict[str, Any]:
    names = _names_of_grid_mappings(array)
    return dict(array.coords[names[0]].attrs) if names else grid_mapping_in_file(array)


def _stored_transform(array: Any, mapping: dict[str, Any]) -> tuple[float, ...] | None:
    if "GeoTransform" in mapping:
        return tuple(float(term) for term in str(mapping["GeoTransform"]).split())
    return grid_in_attributes(array) or geozarr_grid(array)


def _crs_of(array: Any, mapping: dict[str, Any]) -> Any:
    if hasattr(array, "rio") and array.rio.crs:
        return array.rio.crs
    if text := mapping.get("crs_wkt") or mapping.get("spatial_ref") or array.attrs.get("crs"):
        return text
    if text := next(filter(None, (array.attrs.get(f"proj:{key}") for key in ("code", "wkt2", "projjson", "epsg"))), None):
        return text
    if "grid_mapping_name" not in mapping:
        return None
    try:
        import pyproj
    except ImportError as error:
        raise BadInput("Reading this array's CRS needs pyproj; install it.") from error
    return pyproj.CRS.from_cf(mapping)


def _encoded_nodata(array: Any, layer: Any, nodata: float | str | None) -> list[float]:
    """xarray notes the fill value in the encoding when it makes NaN of it, and a cell that holds it later is a
    class. But rio.write_nodata(encoded=True) puts it there too, and replaces no cell."""
    encoding = array.encoding
    fill = encoding.get("_FillValue")
    is_scaled = encoding.get("scale_factor", 1) != 1 or encoding.get("add_offset", 0) != 0
    if nodata is not None or fill is None or is_scaled or not np.any(layer.values == fill):
        return []
    stored_type = encoding.get("rasterio_dtype", encoding.get("dtype"))
    if layer.dtype.kind not in "uif":
        return []
    if layer.dtype.kind != "f":
        if stored_type is None:  # No file's value was decoded, so the user has declared this one.
            return [float(fill)]
    elif stored_type is not None and np.dtype(stored_type).kind in "ui" and not _file_lacks_nodata(encoding, fill):
        return []
    raise BadInput(
        f"The array holds {fill:g}, which its encoding declares as no-data; pass nodata={fill:g} to leave "
        'that out, or nodata="none" to count it.'
    )


def _file_lacks_nodata(encoding: Any, fill: float) -> bool:
    if "rasterio_dtype" in encoding and "source" in encoding:
        with contextlib.suppress(OSError), open_source(str(encoding["source"])) as file:  # The file may be gone.
            return file.count > 0 and fill not in file.nodatavals
    return False


def _question_nodata(found: ArrayMap, is_computed: bool) -> None:
    """A computed array inherits the no-data value of its input, which may no longer fit its cells."""
    cells = found.cells
    if cells.dtype.kind not in "buif":
        return
    is_missing = np.isnan(cells) if cells.dtype.kind == "f" else np.False_
    is_binary = bool(np.all((cells == 0) | (cells == 1) | is_missing))
    hiding = [value for value in found.nodata if np.any(cells == value)]
    if is_binary and hiding:
        raise BadInput(
            f"The array holds only 0 and 1, and declares {hiding[0]:g} as no-data; pass "
            f'nodata="none" to count both, or nodata={hiding[0]:g} to leave it out.'
        )
    if is_computed and hiding:
        found.warnings.append(
            f"The array was computed, and its cells of {hiding[0]:g} are left out because its "
            f"attributes declare that as no-data; pass nodata={hiding[0]:g} to confirm that, or "
            'nodata="none".'
        )


def _warn_of_invalid_cells(found: ArrayMap, attributes: Any) -> None:
    """xarray does not apply a valid range, and keeps it when it scales or computes the cells."""
    limits = attributes.get("valid_min", -np.inf), attributes.get("valid_max", np.inf)
    ends = np.ravel(attributes.get("valid_range", limits))
    cells = found.cells
    if ends.size != 2 or ends.dtype.kind not in "uif" or cells.dtype.kind not in "uif":
        return
    if np.isinf(ends).all():
        return
    if not np.isin(cells[(cells < ends[0]) | (cells > ends[1])], found.nodata).all():
        found.warnings.append(
            f"Some cells lie outside the array's valid range of {ends[0]:g} to {ends[1]:g}, and are "
            "counted; if they are no-data, hide them with .where()."
        )
