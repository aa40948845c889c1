"""Files of regions in JSON, which GDAL must read as the program has it read them.

Left alone, it keeps the last of two equal keys. In a sequence of features it takes a name such as
12-03-01 for a date, and may stop after the first feature. In a collection it passes over a member
that is no Feature, or else over the last one. It drops a ring that has a null in it.
"""

import contextlib
import itertools
import json
import os
import re
import tempfile
from collections.abc import Iterator
from typing import Any

from .engines import gdal_name, opened_by_gdal
from .errors import BadInput

_PADDING = b" \t\r\n\x1e\xef\xbb\xbf"  # With the record separator and the byte order mark.
_TYPE = re.compile(rb'\s*"(\w+)"')
_NULL_VERTEX = re.compile(rb'"coordinates"\s*:\s*\[\s*\[[^"}n]*null')
_TOKEN = re.compile(rb'("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]')


@contextlib.contextmanager
def safe_to_read(path: str, text_field: str | None = None) -> Iterator[str]:
    """That path, or that of a copy. A sequence of features is a collection there, and in TopoJSON
    `text_field` is kept as text."""
    text = _json_in(path)
    if _NULL_VERTEX.search(text):
        raise BadInput(f"{path} has a vertex that is not a pair of numbers; correct or remove it.")
    starts = _starts_of_objects(text, path)
    if text_field:
        text = _with_field_as_text(text, text_field)
    elif len(starts) > 1 or text.startswith(b"\x1e"):
        records = (text[start:end].rstrip(_PADDING) for start, end in itertools.pairwise([*starts, len(text)]))
        text = b'{"type":"FeatureCollection","features":[%b]}' % b",".join(records)
    else:
        yield path
        return
    with tempfile.TemporaryDirectory() as folder:
        name = os.path.basename(gdal_name(path).partition("?")[0]).replace("!", "_")  # ! ends an archive's name.
        copy = os.path.join(folder, os.path.splitext(name)[0] + ".geojson")
        with open(copy, "wb") as file:
            file.write(text)
        yield copy


def may_be_rewritten(path: str, names: Any) -> bool:
    """In TopoJSON, no setting keeps GDAL from taking text for dates."""
    are_dates = names.dropna().astype(str).str.match(r"\d{4}-\d\d-\d\d|\d\d:\d\d:\d\d").all()
    return bool(are_dates and re.search(rb'"type"\s*:\s*"Topology"', _json_in(path)))


def _with_field_as_text(topology: bytes, field: str) -> bytes:
    """GDAL leaves a field as text if any of its values is no date. So each collection gets a first
    member with such a value. It has no type, and so becomes no feature."""
    member = json.dumps({"properties": {field: "text"}}).encode() + b","
    return re.sub(rb'"geometries"\s*:\s*\[', lambda start: start[0] + member, topology)


def _json_in(path: str) -> bytes:
    """Empty for any other file. An archive of one file stands for that file."""
    with opened_by_gdal(path) as read:
        head = read(4096)
        if re.match(rb'\{\s*"', head.lstrip(_PADDING)):
            return b"".join([head, *iter(lambda: read(1 << 20), b"")])
    return b""


def _starts_of_objects(text: bytes, path: str) -> list[int]:
    """Of the outermost ones. It refuses a key that any object has twice, and a member of a sequence
    or of a collection that is no Feature."""
    starts = []
    objects, features = [0, 0], [0, 0]  # How many are outermost, and how many under "features".
    outer_key, is_collection = "", False
    keys: list[set[str]] = []  # For each object that is open.
    for token in _TOKEN.finditer(text):
        if token[0] == b"{":
            if not keys:
                starts.append(token.start())
            if not keys or (len(keys) == 1 and outer_key == "features"):
                objects[len(keys)] += 1
            keys.append(set())
        elif token[0] == b"}":
            del keys[-1:]
        elif token[2] and keys:
            key = json.loads(token[1].decode(errors="surrogateescape"), strict=False)
            if key in keys[-1]:
                raise BadInput(f"{path} has the key {key!r} twice in one object; give it once.")
            keys[-1].add(key)
            outer_key = key if len(keys) == 1 else outer_key
            if key == "type" and (len(keys) == 1 or (len(keys) == 2 and outer_key == "features")):
                kind = (found := _TYPE.match(text, token.end())) and found[1]
                features[len(keys) - 1] += kind == b"Feature"
                is_collection |= kind == b"FeatureCollection"
    if (len(starts) > 1 and features[0] < objects[0]) or (is_collection and features[1] < objects[1]):
        raise BadInput(f'{path} has a member that is no feature; give each "type": "Feature".')
    return starts
