"""Writes an array as an uncompressed BigTIFF, without needing GDAL in Python.

The layout is: header, cells, the offsets of the strips, their sizes, and the directory of tags.
"""

import struct
from pathlib import Path
from typing import Any

import numpy as np

HEADER_BYTES = 16
STRIP_BYTES = 1 << 16
SHORT, LONG, LONG8 = 3, 4, 16  # TIFF's numbers for the types of tags.
SAMPLE_FORMATS = {"u": 1, "i": 2, "f": 3}


def write_tiff(path: Path, values: Any) -> None:
    """`values` has two dimensions, and is contiguous and little-endian."""
    rows, cols = values.shape
    row_bytes = cols * values.itemsize
    strip_rows = min(rows, max(1, STRIP_BYTES // row_bytes))
    offsets = np.arange(0, rows, strip_rows, dtype="<i8") * row_bytes + HEADER_BYTES
    sizes = np.diff(offsets, append=HEADER_BYTES + values.nbytes).astype("<i8")
    padding = bytes(-values.nbytes % 8)
    offsets_at = HEADER_BYTES + values.nbytes + len(padding)
    sizes_at = offsets_at + offsets.nbytes
    strips = len(offsets)
    # A tag holds a single value itself, and otherwise says where its values are.
    tags = [
        (256, LONG, 1, cols),  # ImageWidth
        (257, LONG, 1, rows),  # ImageLength
        (258, SHORT, 1, 8 * values.itemsize),  # BitsPerSample
        (262, SHORT, 1, 1),  # PhotometricInterpretation: grey
        (273, LONG8, strips, offsets_at if strips > 1 else offsets[0]),  # StripOffsets
        (278, LONG, 1, strip_rows),  # RowsPerStrip
        (279, LONG8, strips, sizes_at if strips > 1 else sizes[0]),  # StripByteCounts
        (339, SHORT, 1, SAMPLE_FORMATS[values.dtype.kind]),  # SampleFormat
    ]
    with open(path, "wb") as file:
        file.write(struct.pack("<2sHHHQ", b"II", 43, 8, 0, sizes_at + sizes.nbytes))
        values.tofile(file)
        file.write(padding + offsets.tobytes() + sizes.tobytes() + struct.pack("<Q", len(tags)))
        file.writelines(struct.pack("<HHQQ", *tag) for tag in tags)
        file.write(struct.pack("<Q", 0))  # No further directory.
