"""A census on this machine."""

from __future__ import annotations

import json
import os
import shutil
import tempfile
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

from .arrays import CellSize, write_array
from .errors import BadInput
from .options import FilePath, JobOptions, flags_of, request_of
from .program import call_program
from .regions import named_polygons
from .result import Result

if TYPE_CHECKING:
    from numpy.typing import ArrayLike
    from typing_extensions import Unpack


class Scratch:
    """A temporary folder that lasts as long as the result whose files it holds."""

    def __init__(self) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="patchcensus-"))
        weakref.finalize(self, shutil.rmtree, self.folder, ignore_errors=True)

    def read(self, name: str) -> Iterator[bytes]:
        if not (path := next(self.folder.glob(f"{name}.???"), None)):
            raise BadInput(f"That census kept no {name}; run it with {name}=True.")
        with open(path, "rb") as file:
            yield from iter(lambda: file.read(1 << 20), b"")


def run(
    raster: FilePath | ArrayLike,
    *,
    band: int | None = None,
    nodata: int | str | None = None,
    cell_size: CellSize | None = None,
    origin: tuple[float, float] | None = None,
    crs: Any = None,
    threads: int | None = None,
    progress: bool | None = None,
    **options: Unpack[JobOptions],
) -> Result:
    """Takes a census of anything that GDAL reads, of an imported folder, or of an array.

    `nodata` replaces the file's own value, or is "none". An array's masked cells and NaNs are
    no-data too. Its cells are `cell_size` metres (1, or a width and a height), and `origin`, its
    upper left corner, and `crs` place it under regions. For the rest, see `JobOptions`.
    """
    request = request_of(options) | {"band": band, "threads": threads}
    kept = Scratch()
    if request.get("patches"):
        request["patches"] = kept.folder / "patches.csv"
    if labels := request.get("labels"):
        request["labels"] = kept.folder / "labels.tif"
        request["label_with"] = "id" if labels is True else labels
    with tempfile.TemporaryDirectory(prefix="patchcensus-") as inputs:
        if isinstance(raster, (str, os.PathLike)):
            if any(value is not None for value in (cell_size, origin, crs)):
                raise BadInput("A file says where it lies; leave out cell_size, origin and crs.")
            path, request["nodata"] = os.fspath(raster), nodata
        else:
            size = 1 if cell_size is None else cell_size
            path = str(write_array(raster, nodata, Path(inputs), size, origin or (0, 0), crs))
        if (regions := options.get("regions")) is not None:
            request["regions"] = _regions_file(regions, options.get("region_field"), Path(inputs))
        output = call_program(["run", "--format=json", *flags_of(request), "--", path], progress)
    return Result(json.loads(output), kept)


def _regions_file(regions: Any, field: str | None, folder: Path) -> FilePath:
    if isinstance(regions, (str, os.PathLike)):
        return regions
    path = folder / "regions.gpkg"
    if (polygons := named_polygons(regions, field)).empty:
        raise BadInput("The regions have no rows; give at least one polygon.")
    polygons.to_file(path, driver="GPKG")
    return path
