"""Reads a labelled map just far enough to tell whether two have the same cells and place."""

import ctypes
import hashlib
import struct

# The outputs that are rasters. A job asks for one at most, and all are read as a labelled map is.
RASTERS = ("labels", "density", "focal", "morphology")

_FORMATS = {2: "B", 3: "H", 4: "I", 12: "d", 16: "Q"}
_WIDTH, _HEIGHT, _BITS, _TILE_SIDE, _OFFSETS, _SIZES = 256, 257, 258, 322, 324, 325
_SAMPLE_FORMAT, _NO_DATA, _FLOAT = 339, 42113, 3
_OF_TILING = (_TILE_SIDE, _TILE_SIDE + 1, _OFFSETS, _SIZES)

_decompress = ctypes.CDLL("libzstd.so.1").ZSTD_decompress
_decompress.argtypes = [ctypes.c_char_p, ctypes.c_size_t] * 2
_decompress.restype = ctypes.c_size_t


def fingerprint(file):
    """The same for any size and order of tiles."""
    try:
        tags = _first_directory(file)
        digest = hashlib.sha256(repr([tags[tag] for tag in tags if tag not in _OF_TILING]).encode())
        for row in _rows(file, tags):
            digest.update(row)
        return digest.hexdigest()
    except (struct.error, KeyError, IndexError, ValueError) as error:
        return f"not a whole labelled map: {error!r}"


def _first_directory(file):
    (start,) = struct.unpack_from("<Q", file, 8)
    tags = {}
    for number in range(struct.unpack_from("<Q", file, start)[0]):
        entry = start + 8 + 20 * number
        tag, kind, count, offset = struct.unpack_from("<HHQQ", file, entry)
        layout = struct.Struct(f"<{count}{_FORMATS[kind]}")
        tags[tag] = layout.unpack_from(file, offset if layout.size > 8 else entry + 12)
    return tags


def _rows(file, tags):
    cols, rows, bits, side = (tags[tag][0] for tag in (_WIDTH, _HEIGHT, _BITS, _TILE_SIDE))
    across, line = -(-cols // side), side * bits // 8
    blank = _no_data_cell(tags) * side * side
    for top in range(0, rows, side):
        numbers = range(top // side * across, (top // side + 1) * across)
        tiles = [_tile(file, tags[_OFFSETS][n], tags[_SIZES][n], blank) for n in numbers]
        for y in range(min(side, rows - top)):
            yield b"".join(tile[y * line:(y + 1) * line] for tile in tiles)[:cols * bits // 8]


def _no_data_cell(tags):
    text, bits = bytes(tags[_NO_DATA]).rstrip(b"\0"), tags[_BITS][0]
    if tags[_SAMPLE_FORMAT][0] == _FLOAT:
        return struct.pack("<f" if bits == 32 else "<d", float(text))
    return int(text).to_bytes(bits // 8, "little")


def _tile(file, offset, size, blank):
    """A tile that is left out is all no-data, as GDAL reads it."""
    if size == 0:
        return blank
    cells, packed = ctypes.create_string_buffer(len(blank)), file[offset:offset + size]
    if _decompress(cells, len(blank), packed, len(packed)) != len(blank):
        raise ValueError(f"the tile at {offset} is broken")
    return cells.raw
