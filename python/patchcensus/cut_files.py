"""Files of regions that break off. geopandas passes over the features that it cannot read."""

import contextlib
import logging
import threading
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import IO


def is_cut_short(name: str) -> bool:
    """False too for a file that cannot be looked at. Reading it will then say why."""
    path = Path(name)
    ending = path.suffix.lower()
    with contextlib.suppress(OSError, zipfile.BadZipFile):
        if path.is_dir():
            return any(is_cut_short(str(each)) for each in path.glob("*.[sS][hH][pP]"))
        if ending in (".zip", ".shz"):
            with zipfile.ZipFile(path) as archive:
                shapes = [each for each in archive.infolist() if each.filename.lower().endswith(".shp")]
                own = [each for each in shapes if not each.filename.startswith("__MACOSX")]
                return any(each.file_size < _stated_bytes(archive.open(each)) for each in own)
        if ending in (".shp", ".shx", ".dbf"):
            path = path.with_suffix(".SHP" if path.suffix.isupper() else ".shp")
            return path.stat().st_size < _stated_bytes(path.open("rb"))
    return False


def _stated_bytes(shapefile: IO[bytes]) -> int:
    with shapefile:
        return 2 * int.from_bytes(shapefile.read(28)[24:], "big")


@contextlib.contextmanager
def raising_gdal_errors() -> Iterator[None]:
    """fiona only logs an error of GDAL's, and takes it for the end of the layer."""
    errors: list[str] = []
    thread = threading.get_ident()

    def note(record: logging.LogRecord) -> bool:
        if record.levelno >= logging.ERROR and record.thread == thread and "PROJ" not in record.getMessage():
            errors.append(record.getMessage())
        return record.levelno >= levels[record.name]

    # Its errors must reach us even if the caller has silenced them.
    loggers = {logger: logger.level for logger in map(logging.getLogger, ("fiona._env", "fiona._err"))}
    levels = {logger.name: logger.getEffectiveLevel() for logger in loggers}
    for logger in loggers:
        logger.setLevel(min(levels[logger.name], logging.ERROR))
        logger.addFilter(note)
    try:
        yield
    finally:
        for logger, level in loggers.items():
            logger.removeFilter(note)
            logger.setLevel(level)
    if errors:
        raise OSError(errors[0])
