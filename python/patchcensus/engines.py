"""The GDAL with which geopandas reads, which is pyogrio's own or fiona's.

Both engines pass over the features that GDAL cannot read, and neither gives a file's bytes. GDAL
itself tells both, whether the file is on the disk, in an archive or on a server.
"""

import contextlib
import ctypes
import functools
import importlib
import logging
import os
import re
import threading
from collections.abc import Callable, Iterator
from typing import Any

from .shapes import import_geopandas

_CE_FAILURE = 3
_GDAL_OF_VECTOR = 4
_ErrorHandler = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.c_int, ctypes.c_char_p)


def read_every_feature(path: str, **options: str) -> Any:
    """Raises OSError if GDAL reports an error."""
    engine = _engine()
    # They stop at the number of features that the file states, which may be too low.
    # With a filter, GDAL has to count them.
    if engine == "pyogrio" or not importlib.import_module("fiona").__version__.startswith("1.8."):
        options["where"] = "1=1"
    with (_errors_of_gdal if engine == "pyogrio" else _errors_that_fiona_logs)() as errors:
        table = import_geopandas().read_file(path, engine=engine, **options)
    if errors := [each for each in errors if "PROJ" not in each]:
        raise OSError(errors[0])
    if _may_be_misread(getattr(table, "crs", None)) and (own := _crs_of_layer(path, options["layer"])):
        if not table.crs.equals(own, ignore_axis_order=True):
            table = table.set_crs(own, allow_override=True)
    return table


def _may_be_misread(crs: Any) -> bool:
    """If a CRS has no code, pyogrio guesses one for a UTM zone or a polar projection, whatever its unit.

    Any other comes in old WKT, which has only the Krovak that runs south and west.
    """
    return bool(crs and crs.is_projected and (crs.srs.startswith("EPSG:") or 'PROJECTION["Krovak"]' in crs.srs))


def _crs_of_layer(path: str, layer: str) -> str:
    gdal, wkt = _library(_engine()), ctypes.c_char_p()
    for function in gdal.GDALOpenEx, gdal.GDALDatasetGetLayerByName, gdal.OGR_L_GetSpatialRef:
        function.restype = ctypes.c_void_p
    with _errors_of_gdal():
        file = ctypes.c_void_p(gdal.GDALOpenEx(os.fsencode(gdal_name(path)), _GDAL_OF_VECTOR, None, None, None))
        rows = file and ctypes.c_void_p(gdal.GDALDatasetGetLayerByName(file, layer.encode()))
        if crs := rows and ctypes.c_void_p(gdal.OGR_L_GetSpatialRef(rows)):
            gdal.OSRExportToWktEx(crs, ctypes.byref(wkt), (ctypes.c_char_p * 2)(b"FORMAT=WKT2_2019", None))
        text = (wkt.value or b"").decode(errors="replace")
        gdal.VSIFree(wkt)
        gdal.GDALClose(file)
    return text


@contextlib.contextmanager
def opened_by_gdal(path: str) -> Iterator[Callable[[int], bytes]]:
    """A function that reads so many bytes. It gives none if the name is not that of one file."""
    gdal = _library(_engine())
    # Not every server gives ranges.
    name = os.fsencode(re.sub("^/vsicurl/", "/vsicurl_streaming/", gdal_name(path)))
    with _errors_of_gdal():
        file = ctypes.c_void_p(gdal.VSIFOpenL(name, b"rb"))

    def read(size: int) -> bytes:
        piece = ctypes.create_string_buffer(size)
        return ctypes.string_at(piece, gdal.VSIFReadL(piece, 1, size, file)) if file else b""

    try:
        yield read
    finally:
        if file:
            gdal.VSIFCloseL(file)


def gdal_name(path: str) -> str:
    """Of the file itself. The engines have names of their own, such as zip://plots.zip!plots.json."""
    if not os.path.exists(path):
        path = re.sub(r"(?i)^\w*JSON\w*:", "", os.path.expanduser(path))  # A driver's name.
    if _engine() == "pyogrio":
        return str(importlib.import_module("pyogrio.util").vsi_path(path))
    fiona = importlib.import_module("fiona.path")
    name = str(fiona.vsi_path(fiona.parse_path(path)))
    return f"/vsizip/{name}" if name.lower().endswith(".zip") and not name.startswith("/vsizip/") else name


def _engine() -> str:
    geopandas = import_geopandas()
    if chosen := getattr(geopandas.options, "io_engine", None):
        return str(chosen)
    first, second = ("pyogrio", "fiona") if hasattr(geopandas, "list_layers") else ("fiona", "pyogrio")
    try:
        importlib.import_module(first)
    except ImportError:
        return second
    return first


@functools.cache
def _library(engine: str) -> ctypes.CDLL:
    """An extension module leads to the functions of the GDAL that it is linked to."""
    module = importlib.import_module("pyogrio._io" if engine == "pyogrio" else "fiona.ogrext")
    gdal = ctypes.CDLL(module.__file__)
    gdal.VSIFOpenL.restype = ctypes.c_void_p
    gdal.VSIFReadL.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_size_t, ctypes.c_void_p
    gdal.VSIFReadL.restype = ctypes.c_size_t
    return gdal


@contextlib.contextmanager
def _errors_of_gdal() -> Iterator[list[str]]:
    """Those of this thread."""
    gdal = _library(_engine())
    errors: list[str] = []

    def note(level: int, number: int, message: bytes) -> None:
        if level >= _CE_FAILURE:
            errors.append(message.decode(errors="replace"))
        elif hasattr(gdal, "CPLCallPreviousHandler"):  # The caller still gets the warnings.
            gdal.CPLCallPreviousHandler(level, number, message)

    handler = _ErrorHandler(note)
    gdal.CPLPushErrorHandler(handler)
    try:
        yield errors
    finally:
        gdal.CPLPopErrorHandler()


@contextlib.contextmanager
def _errors_that_fiona_logs() -> Iterator[list[str]]:
    """fiona puts a handler of its own before any other."""
    errors: list[str] = []
    thread = threading.get_ident()

    def note(record: logging.LogRecord) -> bool:
        if record.levelno >= logging.ERROR and record.thread == thread:
            errors.append(record.getMessage())
        return record.levelno >= levels[record.name]

    # Its errors must reach us even if the caller has silenced them.
    loggers = {logger: logger.level for logger in map(logging.getLogger, ("fiona._env", "fiona._err"))}
    levels = {logger.name: logger.getEffectiveLevel() for logger in loggers}
    for logger in loggers:
        logger.setLevel(min(levels[logger.name], logging.ERROR))
        logger.addFilter(note)
    try:
        yield errors
    finally:
        for logger, level in loggers.items():
            logger.removeFilter(note)
            logger.setLevel(level)
