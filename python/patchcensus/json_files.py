"""Files of regions in JSON, which GDAL must read as the program has it read them.

Left alone, it keeps the last of two equal keys. In a sequence of features it takes a name such as
12-03-01 for a date, and may stop after the first feature.
"""

import contextlib
import itertools
import json
import os
import re
import tempfile
import zipfile
from collections.abc import Iterator
from typing import Any

from .errors import BadInput

_PADDING = b" \t\r\n\x1e\xef\xbb\xbf"  # With the record separator and the byte order mark.
_TOKEN = re.compile(rb'("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]')


@contextlib.contextmanager
def safe_to_read(path: str) -> Iterator[str]:
    """That path, or for a sequence of features that of a copy which has them as a collection."""
    text = _json_in(path)
    starts = _starts_of_objects(text, path)
    if len(starts) < 2 and not text.startswith(b"\x1e"):
        yield path
        return
    records = (text[start:end].rstrip(_PADDING) for start, end in itertools.pairwise([*starts, len(text)]))
    with tempfile.TemporaryDirectory() as folder:
        copy = os.path.join(folder, os.path.splitext(os.path.basename(path))[0] + ".geojson")
        with open(copy, "wb") as file:
            file.write(b'{"type":"FeatureCollection","features":[%b]}' % b",".join(records))
        yield copy


def check_not_rewritten(path: str, names: Any) -> None:
    """In TopoJSON, nothing keeps GDAL from taking text for dates."""
    are_dates = names.dropna().astype(str).str.match(r"\d{4}-\d\d-\d\d|\d\d:\d\d:\d\d").all()
    if are_dates and re.search(rb'"type"\s*:\s*"Topology"', _json_in(path)):
        raise BadInput(
            f"GDAL takes the regions' names in {names.name!r} for dates, and would rewrite them; "
            "give the regions as a file of GeoJSON, or name them by another field."
        )


def _json_in(path: str) -> bytes:
    """Empty for any other file. An archive of one file stands for that file."""
    with contextlib.suppress(OSError, zipfile.BadZipFile), contextlib.ExitStack() as opened:
        if path.lower().endswith(".zip"):
            archive = opened.enter_context(zipfile.ZipFile(path))
            if len(names := archive.namelist()) != 1:
                return b""
            file = opened.enter_context(archive.open(names[0]))
        else:
            file = opened.enter_context(open(path, "rb"))
        head = file.read(4096)
        if re.match(rb'\{\s*"', head.lstrip(_PADDING)):
            return head + file.read()
    return b""


def _starts_of_objects(text: bytes, path: str) -> list[int]:
    """Of the outermost ones. It refuses a key that any object has twice."""
    starts = []
    keys: list[set[str]] = []  # For each object that is open.
    for token in _TOKEN.finditer(text):
        if token[0] == b"{":
            if not keys:
                starts.append(token.start())
            keys.append(set())
        elif token[0] == b"}":
            del keys[-1:]
        elif token[2] and keys:
            key = json.loads(token[1].decode(errors="surrogateescape"), strict=False)
            if key in keys[-1]:
                raise BadInput(f"{path} has the key {key!r} twice in one object; give it once.")
            keys[-1].add(key)
    return starts
