"""A census on this machine."""

from __future__ import annotations

import functools
import json
import os
import re
import shutil
import tempfile
import weakref
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from .arrays import ArrayMap, CellSize, crs_text
from .changes import Change
from .dataset_files import file_behind
from .declared import DEFAULT_OUTPUTS, OUTPUTS
from .edits import as_file, shapes_in
from .errors import BadInput
from .from_rasterio import is_rasterio_dataset, read_dataset
from .from_xarray import is_data_array, read_data_array
from .layers import Layers, document_of_layers
from .options import FilePath, ImportOptions, JobOptions, flags_of, flags_of_import, request_of
from .patch_table import has_pyarrow
from .program import call_program
from .region_tables import join_region_tables
from .regions import Regions
from .result import Result, add_warnings, parse_result, warn_of
from .saving import paths_in
from .series import Member, bands_of, is_path, members_of

if TYPE_CHECKING:
    from typing_extensions import Unpack

    _Place = tuple[CellSize | None, tuple[float, float] | None, Any]  # cell_size, origin and crs.


class Scratch:
    """A temporary folder that lasts as long as the result whose files it holds."""

    def __init__(self, files: dict[str, bytes] | None = None, inputs: Sequence[str] = ()) -> None:
        self.inputs = list(inputs)
        self.folder = Path(tempfile.mkdtemp(prefix="patchcensus-"))
        weakref.finalize(self, _remove, self.folder, os.getpid())
        for name, contents in (files or {}).items():
            (self.folder / name).write_bytes(contents)

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy or a pickle may outlive this folder, so it takes the files along."""
        return Scratch, ({each.name: each.read_bytes() for each in self.folder.iterdir()}, self.inputs)

    def read(self, name: str) -> Iterator[bytes]:
        kind = Path(name).stem
        if name.endswith(".qml"):
            yield from (each.read_bytes() for each in self.folder.glob(name))
            return
        kept = (each for each in self.folder.glob(f"{kind}.*") if each.suffix != ".qml")
        if not (path := next(kept, None)):
            raise BadInput(f"That job kept no {kind}; run it with {kind}=True.")
        if name.endswith(".parquet") and path.name != name:
            raise BadInput("That job kept its table as CSV; install pyarrow and run it again.")
        with open(path, "rb") as file:
            yield from iter(lambda: file.read(1 << 20), b"")


def _remove(folder: Path, owner: int) -> None:
    if os.getpid() == owner:  # A forked process shares its parent's folder.
        shutil.rmtree(folder, ignore_errors=True)


def run(
    raster: Any,
    *,
    band: int | str | None = None,
    nodata: float | str | None = None,
    fill: float | str | list[float] | None = None,
    cell_size: CellSize | None = None,
    origin: tuple[float, float] | None = None,
    crs: Any = None,
    threads: int | None = None,
    progress: bool | None = None,
    **options: Unpack[JobOptions],
) -> Result:
    """Takes a census of a file that GDAL reads, a folder of tiles, an imported folder, a rasterio
    dataset, an xarray DataArray or a plain array.

    `nodata` replaces the map's own value, or is "none". An array's masked cells and NaNs are
    no-data too. `fill` is padding that is left out as well, or "none" if there is none. A plain
    array's cells are `cell_size` wide and high (a number or a pair), in metres or else in the
    units of `crs`, and `origin` is its upper left corner. A file that does not state its unit takes
    `crs`, or `cell_size` in metres. For the rest, see `JobOptions`.

    Several maps give `Layers`: a list, a dict by name, a pattern such as "cover_*.tif", or a DataArray
    with a third dimension and no `band`. So does a file with `band="all"`.
    """
    if members := members_of(raster, band):
        is_named = isinstance(raster, Mapping)
        return _run_layers(members, is_named, nodata, fill, (cell_size, origin, crs), threads, progress, options)
    maps = [_Map(raster, band, nodata, fill)]
    document, kept, regions = _run(maps, (cell_size, origin, crs), threads, progress, options)
    return (Layers if "layers" in document else Result)(document, kept, regions)


def change(
    before: Any,
    after: Any,
    *,
    band: int | tuple[int, int] | None = None,
    nodata: float | str | None = None,
    fill: float | str | list[float] | None = None,
    cell_size: CellSize | None = None,
    origin: tuple[float, float] | None = None,
    crs: Any = None,
    threads: int | None = None,
    progress: bool | None = None,
    **options: Unpack[JobOptions],
) -> Change:
    """Compares two maps on one grid. Each is anything that `run` takes, and so are the options.

    `band` may be a pair, with one band for each map. `fates=True` also follows every patch.
    """
    bands = band if isinstance(band, (tuple, list)) else (band, band)
    maps = [_Map(before, bands[0], nodata, fill, "before_"), _Map(after, bands[1], nodata, fill, "after_")]
    options["kind"] = "change"
    return Change(*_run(maps, (cell_size, origin, crs), threads, progress, options))


def rank(raster: Any, candidates: Any, *, to_class: int, **more: Any) -> Result:
    """The census that the map would have if one polygon were given that class, for each polygon.

    The result's regions are the candidates. The map and the other keywords are those of `run`.
    """
    return run(raster, kind="rank", regions=candidates, to_class=to_class, **more)


def import_map(
    raster: Any,
    folder: FilePath,
    *,
    band: int | str | None = None,
    nodata: float | str | None = None,
    fill: float | str | list[float] | None = None,
    reclass: Mapping[Any, int | None] | FilePath | None = None,
    group: Mapping[str, Any] | FilePath | None = None,
    legend: Mapping[int, Any] | FilePath | None = None,
    cell_size: CellSize | None = None,
    origin: tuple[float, float] | None = None,
    crs: Any = None,
    progress: bool | None = None,
    **more: Unpack[ImportOptions],
) -> None:
    """As `Client.import_map`, into a new folder that `run` can then read."""
    flags = flags_of_import({"reclass": reclass, "group": group, "legend": legend, **more}) | {"to": folder}
    import_by_program(raster, band, nodata, fill, (cell_size, origin, crs), flags, progress, {})


def import_by_program(
    raster: Any,
    band: int | str | None,
    nodata: float | str | None,
    fill: float | str | list[float] | None,
    place: _Place,
    flags: dict[str, Any],
    progress: bool | None,
    environment: Mapping[str, str],
) -> None:
    """Has the program import anything that `run` takes as one map."""
    with tempfile.TemporaryDirectory(prefix="patchcensus-") as inputs:
        path, its_flags, warnings = _Map(raster, band, nodata, fill).as_file(Path(inputs, "0"), place)
        warn_of(warnings)
        try:
            call_program(["import", *flags_of(flags | its_flags), "--", path], progress, environment)
        except BadInput as error:
            raise (_about_the_array(error, path) if path.startswith(inputs) else error) from None


def update_map(
    old: FilePath,
    new: FilePath,
    tiles: Any = (),
    *,
    edits: Any = None,
    reclass: Mapping[Any, int | None] | str | None = None,
    nodata: float | str | None = None,
    fill: float | str | list[float] | None = None,
    tile_nodata: str | None = None,
    progress: bool | None = None,
    **more: Unpack[ImportOptions],
) -> None:
    """Imports `old` into the folder `new`, with some cells replaced by `tiles`, and then by `edits`.

    A tile is a path, a rasterio dataset or a DataArray on the old map's grid. `reclass` and `fill` are for the tiles,
    and `nodata` is for those that are arrays. `tile_nodata` says whether to "keep" or "erase" the old cells beneath a tile's no-data.
    """
    flags = flags_of_import({"reclass": reclass, **more}) | {"from": old, "to": new, "tile_nodata": tile_nodata}
    import_corrections(flags, tiles, edits, nodata, fill, progress, {})


def import_corrections(
    flags: dict[str, Any],
    tiles: Any,
    edits: Any,
    nodata: float | str | None,
    fill: float | str | list[float] | None,
    progress: bool | None,
    environment: Mapping[str, str],
) -> None:
    with tempfile.TemporaryDirectory(prefix="patchcensus-") as inputs:
        paths = []
        for number, tile in enumerate(tiles if isinstance(tiles, (list, tuple)) else [tiles]):
            if nodata is not None and not is_data_array(tile):
                raise BadInput("nodata is for tiles that are arrays; for a file, use fill.")
            path, _, warnings = _Map(tile, None, nodata, None).as_file(Path(inputs, str(number)), (None, None, None))
            paths.append(path)
            warn_of(warnings)
        more: dict[str, Any] = {"fill": fill}
        more["edits"] = None if edits is None else as_file("edits", edits, Path(inputs))
        call_program(["import", *flags_of(flags | more), *(["--", *paths] if paths else [])], progress, environment)


def _run_layers(
    members: list[Member],
    is_named: bool,
    nodata: float | str | None,
    fill: float | str | list[float] | None,
    place: _Place,
    threads: int | None,
    progress: bool | None,
    options: JobOptions,
) -> Layers:
    """Files go to the program together. Arrays go one by one, so that only one is ever copied to the disk."""
    if options.get("kind") == "change":
        raise BadInput("Compare two maps with patchcensus.change(before, after).")
    if len(members) == 1 and members[0].band == "all" and is_rasterio_dataset(members[0].raster):
        members = bands_of(members[0].raster)
    outputs = [name for name in OUTPUTS if options.get(name)]
    if single := [name for name in outputs if name != "region_table"]:
        raise BadInput(f"An output is made for one map at a time; leave out {single[0]}, or give one map.")
    maps = [_Map(each.raster, each.band, nodata, fill) for each in members]
    takes_all_bands = members[0].band == "all"
    if takes_all_bands and len(maps) > 1:
        raise BadInput('band="all" takes the bands of one stack; give one.')
    # In a table, the program would name the maps after their files.
    go_together = takes_all_bands or (len(maps) > 1 and not (is_named and outputs))
    if go_together and all(is_path(each.raster) for each in maps):
        document, kept, regions = _run(maps, place, threads, progress, options, has_outputs=bool(outputs))
        if is_named and not takes_all_bands:
            for member, layer, facts in zip(members, document["layers"], document["run"]["maps"], strict=True):
                layer["layer"] = facts["name"] = member.name
        return Layers(document, kept, regions)
    results, files = {}, {}
    with tempfile.NamedTemporaryFile(prefix="patchcensus-") as series:
        for member, each in zip(members, maps, strict=True):
            try:
                document, kept, regions = _run([each], place, threads, progress, options, bool(outputs), series.name)
            except BadInput as error:
                raise BadInput(f"The map {member.name}: {error}") from None
            results[member.name], files[member.name] = document, kept
    if outputs:
        (table,) = (each.name for each in kept.folder.iterdir())
        kept = Scratch(inputs=[path for each in files.values() for path in each.inputs])
        join_region_tables({name: each.folder / table for name, each in files.items()}, kept.folder / table)
    return Layers(document_of_layers(results), kept, regions)


@dataclass
class _Map:
    raster: Any
    band: int | str | None
    nodata: float | str | None
    fill: float | str | list[float] | None
    flag_prefix: str = ""

    def files_behind(self) -> list[str]:
        """Of a dataset or an array, which may reach the program as a copy."""
        if is_rasterio_dataset(self.raster):
            return [self.raster.name, *([] if self.raster.closed else self.raster.files)]
        return [str(getattr(self.raster, "encoding", {}).get("source", ""))]

    def as_file(self, folder: Path, place: _Place) -> tuple[str, dict[str, Any], list[str]]:
        """Its path, its flags and its warnings. An array is written into a new `folder`."""
        raster, prefix = self.raster, self.flag_prefix
        if is_rasterio_dataset(raster):
            raster = file_behind(raster) or raster
        if isinstance(raster, (str, os.PathLike)):
            cell_size, origin, crs = place
            if origin is not None:
                raise BadInput("A file says where it lies; leave out origin.")
            flags: dict[str, Any] = {f"{prefix}band": self.band, f"{prefix}nodata": whole_if_possible(self.nodata)}
            flags |= {"crs": crs_text(crs) or None, "cell_size": cell_size}
            return os.fspath(raster), flags | {f"{prefix}fill": self.fill}, []
        if isinstance(self.band, str):
            raise BadInput("Only a file's band can be chosen by its name; give band a number.")
        in_memory = _array_map(raster, self.band, self.nodata)
        in_memory.place(*place)
        folder.mkdir()
        path = str(in_memory.write(folder))
        # So that the program does not ask what its zeros mean.
        has_none = self.nodata == "none" and not np.ma.is_masked(in_memory.cells)
        fill = "none" if self.fill is None and self.nodata == "none" else self.fill
        return path, {f"{prefix}nodata": "none" if has_none else None, f"{prefix}fill": fill}, in_memory.warnings


def _run(
    maps: list[_Map],
    place: _Place,
    threads: int | None,
    progress: bool | None,
    options: JobOptions,
    has_outputs: bool = True,
    series: str | None = None,
) -> tuple[dict[str, Any], Scratch, Regions | None]:
    """`series` is the file in which the program notes each map, to compare the next one with it."""
    request = request_of(options)
    defaults = DEFAULT_OUTPUTS.get(request.get("kind", "census"), [])
    if not has_outputs:
        request |= dict.fromkeys(defaults, False)
    flags: dict[str, Any] = {"job": json.dumps(request, default=str), "threads": threads, "series": series}
    kept = Scratch()
    paths: list[str] = []
    warnings: list[str] = []
    outputs = {*request, *defaults} if has_outputs else set()
    for name in OUTPUTS.keys() & outputs:
        extension = "tif" if OUTPUTS[name] == "raster" else "parquet" if has_pyarrow() else "csv"
        flags[name] = kept.folder / f"{name}.{extension}"
    with tempfile.TemporaryDirectory(prefix="patchcensus-") as inputs:
        for number, each in enumerate(maps):
            path, its_flags, its_warnings = each.as_file(Path(inputs, str(number)), place)
            paths.append(path)
            flags |= its_flags
            warnings += [sentence for sentence in its_warnings if sentence not in warnings]
        if regions := Regions.of_job(options):
            flags["regions"] = Path(inputs, "regions.shapes")
            flags["regions"].write_bytes(regions.geojson())
            warnings += regions.warnings
        shapes = {name: as_file(name, value, Path(inputs)) for name, value in shapes_in(options).items()}
        flags |= shapes
        behind = [*shapes.values(), *(file for each in maps for file in each.files_behind())]
        names = [str(each) for each in [*paths, *behind, regions and regions.path] if each]
        kept.inputs = [path for name in names for path in paths_in(name)]
        # Only the program knows every file of a map, such as the tiles of an index.
        (listed := Path(inputs, "files")).touch()
        try:
            words = ["run", "--format=json", *flags_of(flags), "--", *paths]
            output = call_program(words, progress, {"PATCHCENSUS_LIST_OF_INPUTS": str(listed)})
        except BadInput as error:
            arrays = [path for path in paths if path.startswith(inputs)]
            raise functools.reduce(_about_the_array, arrays, error) from None
        kept.inputs += {os.path.abspath(os.fsdecode(each)) for each in listed.read_bytes().split(b"\0")[:-1]}
    document = parse_result(output)
    add_warnings(document, warnings)
    return document, kept, None if "radii" in request else regions


def whole_if_possible(nodata: float | str | None) -> float | str | None:
    """rasterio gives a no-data value as a float, even for a band of integers."""
    return int(nodata) if isinstance(nodata, float) and nodata.is_integer() else nodata


def _array_map(raster: Any, band: int | None, nodata: float | str | None) -> ArrayMap:
    if is_rasterio_dataset(raster):
        found = read_dataset(raster, band, nodata)
    elif is_data_array(raster):
        found = read_data_array(raster, band, nodata)
    elif band in (None, 1):
        found = ArrayMap(raster)
    else:
        raise BadInput("An array has one band; leave out band.")
    if nodata is not None:
        found.replace_nodata(nodata)
    return found


def _about_the_array(error: BadInput, path: str) -> BadInput:
    """The program's message names our temporary file, which the caller has never seen."""
    sentence = re.sub(r"with: gdal_translate -a_nodata (\S+) .*", r"with nodata=\1.", str(error))
    cells = path.removesuffix("vrt") + "tif"
    return BadInput(sentence.replace(path, "The array").replace(cells, "The array"))
