"""Puts an output in place by the program's rules, which src/raster/publishing explains."""

from __future__ import annotations

import contextlib
import os
import re
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path
from xml.etree import ElementTree

from .errors import BadInput

# What a GIS keeps beside a map, and would lay over a new one of that name.
SIDE_ENDINGS = [".aux.xml", ".aux", ".ovr", ".ovr.aux.xml", ".msk", ".msk.ovr", ".vat.dbf", ".vat.cpg"]
PYRAMID_SUFFIXES = [".aux", ".AUX", ".rrd", ".RRD"]
MOST_NESTED_VRTS = 8
MOST_SIGNS_IN_A_PATH = 16


def save_output(
    target: Path, pieces: Callable[[], Iterable[bytes]], style: Callable[[], bytes] | None, overwrite: bool
) -> None:
    """Only a map has a `style`. Nothing changes until all has been fetched and is on the disk."""

    def files_to_replace() -> list[Path]:
        found = [each for each in [target, *(_side_files(target) if style else [])] if os.path.lexists(each)]
        for each in found:
            if each.exists() and not each.is_file():
                raise BadInput(f"{each} exists and is not a plain file; choose another name.")
            if not overwrite:
                raise _exists(each)
        return found

    files_to_replace()
    try:
        hidden = tempfile.TemporaryDirectory(prefix=".patchcensus-partial-", dir=target.parent)
    except OSError as error:
        raise BadInput(f"Cannot write in {target.parent} ({error.strerror}); choose another folder.") from error
    with hidden as folder:
        staged, staged_style = Path(folder, "output"), Path(folder, "style")
        _write(staged, pieces())
        if style:
            _write(staged_style, [style()])
        sides = [each for each in files_to_replace() if each != target]
        moved = []
        try:
            for side in filter(os.path.lexists, sides):
                moved.append((side.rename(Path(folder, side.name)), side))
            if overwrite:
                os.replace(staged, target)
            elif not _move_unless_taken(staged, target):
                raise _exists(target)
        except BaseException:
            for aside, side in moved:
                aside.rename(side)
            raise
        if style:
            _replace_style(staged_style, target.with_suffix(".qml"))
    with contextlib.suppress(OSError):  # Not every system can flush a folder.
        descriptor = os.open(target.parent, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def paths_in(name: str, folder: str = "") -> list[str]:
    """Of the files that a map's name leads to. It may be a path, or have one within it, as
    WarpedVRT(land.tif), GTIFF_DIR:1:land.tif and vrt://land.tif?bands=1 do."""
    if os.path.exists(whole := os.path.join(folder, name)):
        return [os.path.abspath(whole)]
    # A path may have these signs too.
    pieces = re.split(r'(://|[:()<>"?,])', name)
    starts = range(0, len(pieces), 2)
    parts = {"".join(pieces[at : at + 2 * signs + 1]) for at in starts for signs in range(MOST_SIGNS_IN_A_PATH)}
    return [os.path.abspath(each) for part in parts if os.path.isfile(each := os.path.join(folder, part))]


def is_part_of(file: Path, source: Path, depth: int = 0) -> bool:
    """Whether it is that file, a tile in that folder, or a member of that VRT."""
    if not (file.exists() and source.exists()) or depth > MOST_NESTED_VRTS:
        return False
    if source.is_dir():
        return any(each.exists() and file.samefile(each) for each in source.rglob("*"))
    if file.samefile(source):
        return True
    with contextlib.suppress(OSError, ElementTree.ParseError):
        for tag in ElementTree.parse(source).iter():
            if tag.tag in ("SourceFilename", "SourceDataset") and tag.text:
                folder = str(source.parent) if tag.get("relativeToVRT") == "1" else ""
                if any(is_part_of(file, Path(each), depth + 1) for each in paths_in(tag.text, folder)):
                    return True
    return False


def _exists(path: Path) -> BadInput:
    return BadInput(f"{path} exists; choose another name, or pass overwrite=True.")


def _write(path: Path, pieces: Iterable[bytes]) -> None:
    with open(path, "wb") as file:
        file.writelines(pieces)
        file.flush()
        os.fsync(file.fileno())


def _move_unless_taken(staged: Path, target: Path) -> bool:
    try:
        os.link(staged, target)
    except OSError:  # The name is taken, or the file system has no hard links.
        if os.path.lexists(target):
            return False
        os.rename(staged, target)
    return True


def _side_files(target: Path) -> list[Path]:
    named = [Path(f"{target}{each}") for ending in SIDE_ENDINGS for each in (ending, ending.upper())]
    pyramids = [target.with_suffix(suffix) for suffix in PYRAMID_SUFFIXES]
    return named + [each for each in pyramids if _holds_pyramids_of(each, target)]


def _holds_pyramids_of(path: Path, target: Path) -> bool:
    """Those of land.tif and of land.img have the same name, and say inside whose they are."""
    if not path.is_file():
        return False
    with open(path, "rb") as file:
        start = file.read(1 << 20)
    named = re.findall(re.escape(os.fsencode(target.stem)) + rb"\.\w+", start)
    others = {target.with_name(os.fsdecode(name)) for name in named} - {target}
    is_anothers = any(each.suffix not in PYRAMID_SUFFIXES and each.exists() for each in others)
    return start.startswith(b"EHFA_HEADER_TAG") and not is_anothers


def _replace_style(staged: Path, path: Path) -> None:
    """A style that the user has written or edited stays, and an empty style removes ours."""
    if _is_unchanged_style_of_ours(path):
        path.unlink()
    if staged.stat().st_size > 0:
        _move_unless_taken(staged, path)


def _is_unchanged_style_of_ours(path: Path) -> bool:
    if path.is_symlink() or not path.is_file() or not os.access(path, os.R_OK):
        return False
    first_line, _, rest = path.read_bytes().partition(b"\n")
    checksum = 0
    for byte in rest:
        checksum = (checksum * 257 + byte) % (2**44 - 17)
    return first_line == b"<!-- Written by patchcensus, with the checksum %d. -->" % checksum
