"""Files of regions that break off. geopandas passes over the features that it cannot read."""

import contextlib
import zipfile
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
