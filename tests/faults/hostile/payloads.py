"""Maps, polygons and CRSs that are made to cost a node as much as they can."""

import ctypes
import itertools
import json
import math
import re
from random import Random

NOISE_SIDE = 4200  # Over a pack, so that regions cross a seam.
BLANK_SIDE = 300_000
_TRIANGLE = [[[-96, 23], [-95.99, 23], [-96, 22.99], [-96, 23]]]  # At the origin of EPSG:5070.
_VRT = """<VRTDataset rasterXSize="{side}" rasterYSize="{side}">
  <SRS>EPSG:5070</SRS><GeoTransform>0, 30, 0, 0, 0, -30</GeoTransform>
  <VRTRasterBand dataType="Byte" band="1" {band}</VRTRasterBand></VRTDataset>"""


def vrt_of(path, side=8):
    band = f'subClass="VRTRawRasterBand"><SourceFilename>{path}</SourceFilename>'
    return _VRT.format(side=side, band=band)


def noise_vrt(folder):
    """Each cell is of any of 250 classes."""
    cells = Random(1).randbytes(NOISE_SIDE ** 2).translate(bytes(n % 250 for n in range(256)))
    (folder / "noise.raw").write_bytes(cells)
    return vrt_of(folder / "noise.raw", NOISE_SIDE)


def blank_vrt():
    return _VRT.format(side=BLANK_SIDE, band="><NoDataValue>0</NoDataValue>")


def _collection(polygons, crs):
    features = [{"type": "Feature", "properties": {"name": name},
                 "geometry": {"type": "Polygon", "coordinates": rings}} for name, rings in polygons]
    named = {"crs": {"type": "name", "properties": {"name": crs}}} if crs else {}
    return {"type": "FeatureCollection", "features": features, **named}


def one_polygon(rings=None, name="a", crs=None):
    return _collection([(name, rings or _TRIANGLE)], crs)


def bands(count, rows):
    """Overlapping regions that are as wide as the noise, so that all are open at every seam."""
    east, south = 30 * NOISE_SIDE, -30 * rows
    ring = [[0, 0], [east, 0], [east, south], [0, south], [0, 0]]
    return _collection([(f"band {number}", [ring]) for number in range(count)], "map")


def slow_rings():
    """A diagonal comb, and a disc with many holes. Checking either takes quadratic time."""
    teeth = [point for n in range(20_000) for point in ([n / 1e4, 0], [n / 1e4 + 50, 50])]
    angles = [math.tau * (n % 50_000) / 50_000 for n in range(50_001)]
    disc = [[round(80 * math.cos(angle), 6), round(80 * math.sin(angle), 6)] for angle in angles]
    holes = [[[x, y], [x + 0.5, y], [x, y + 0.5], [x, y]]
             for x, y in itertools.product(range(-50, 50), repeat=2)]
    return [[*teeth, [60, -1], [0, -1], [0, 0]]], [disc, *holes]


def padded_regions(size_bytes):
    text = json.dumps({**one_polygon(), "padding": []}).encode()
    return text.replace(b"[]", b"[" + b"{}," * (size_bytes // 3) + b"{}]")


def crss_that_name(place):
    texts = [f"+init={place}:k", f"+proj=tinshift +file={place}", f"+proj=merc +nadgrids={place}"]
    wkts = ['PROJCS["x",GEOGCS["g",DATUM["d",SPHEROID["s",6378137,298.25]],PRIMEM["p",0],'
            'UNIT["degree",0.0174532925199433]],PROJECTION["custom_proj4"],UNIT["metre",1],'
            f'EXTENSION["PROJ4","{text}"]]' for text in texts]
    return [*wkts, *texts, place]


def manifest_with_crs(manifest, wkt):
    """The program would not write it, so the text is swapped in place and the checksum renewed."""
    old = re.search(rb"PROJCS\[[ -~]*\]\]", manifest)[0]
    assert len(wkt) <= len(old), "The trial's folder has too long a path."
    body = manifest[:-8].replace(old, wkt.encode().ljust(len(old)))
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.argtypes, xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64
    return body + xxh3(body, len(body)).to_bytes(8, "little")
