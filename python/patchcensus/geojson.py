"""Shapes as the text that a job takes. It is joined from pieces, since a dict for each would take seconds."""

import json
from binascii import b2a_base64
from collections.abc import Mapping, Sequence
from typing import Any

POLYGONS = b"\1\3\0\0\0", b"\1\6\0\0\0"  # How their WKB begins.
LINES = b"\1\2\0\0\0", b"\1\5\0\0\0"


class Encoded(bytes):
    """A member of a request that is JSON already."""


def encode(request: Any) -> bytes:
    if isinstance(request, Encoded):
        return request
    if isinstance(request, dict) and any(isinstance(value, Encoded) for value in request.values()):
        return b"{%b}" % b",".join(encode(key) + b":" + encode(value) for key, value in request.items())
    return json.dumps(request, allow_nan=False).encode()


def crs_member(name: str) -> dict[str, Any]:
    return {"type": "name", "properties": {"name": name}}


def collection_of(shapes: Sequence[Any], columns: Mapping[str, list[Any]], crs: Any, as_wkb: tuple[bytes, ...]) -> Encoded:
    """The kinds in `as_wkb` travel so, since writing coordinates as text is slow. A column holds no lists."""
    # A value's own line breaks are escaped.
    values = [json.dumps(column, separators=("\n", ":"))[1:-1].encode().splitlines() for column in columns.values()]
    properties = b",".join(encode(name).replace(b"%", b"%%") + b":%b" for name in columns)
    feature = b'{"type":"Feature","properties":{' + properties + b'},"geometry":%b}'
    geometries = [
        b'{"type":"WKB","base64":"%b"}' % b2a_base64(wkb, newline=False)
        if wkb and wkb.startswith(as_wkb)
        else json.dumps(None if shape is None or shape.is_empty else shape.__geo_interface__).replace("NaN", "null").encode()
        for shape, wkb in zip(shapes, _wkb_of(shapes), strict=True)
    ]
    features = b",".join([feature % row for row in zip(*values, geometries, strict=True)])
    named = encode(crs_member("map" if crs is None else crs.to_wkt()))
    return Encoded(b'{"type":"FeatureCollection","crs":%b,"features":[%b]}' % (named, features))


def _wkb_of(shapes: Sequence[Any]) -> list[bytes | None]:
    import shapely

    if hasattr(shapely, "to_wkb"):
        return list(shapely.to_wkb(shapes))
    import shapely.geos

    write = shapely.geos.WKBWriter(shapely.geos.lgeos).write  # Version 1 would make one for each shape.
    return [None if shape is None else write(shape) for shape in shapes]
