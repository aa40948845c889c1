"""Study areas and sites as people save them, on a map of 30 m cells in UTM. Places are in cells."""

import json
import zipfile
from pathlib import Path

from osgeo import gdal
from pyproj import Transformer

CORNER, EPSG = (500_000, 5_800_000), 32632
TO_DEGREES = Transformer.from_crs(EPSG, 4326, always_xy=True)
TOUCHING = [(10, 10), (30, 10), (30, 25), (25, 25), (25, 20), (20, 20), (20, 25), (25, 25), (25, 30), (10, 30), (10, 10)]


def metres(col, row):
    return CORNER[0] + 30 * col, CORNER[1] - 30 * row


def degrees(col, row):
    return TO_DEGREES.transform(*metres(col, row))


def square(col, row, side=20):
    return [(col, row), (col + side, row), (col + side, row + side), (col, row + side), (col, row)]


def write(name, text, encoding="utf-8"):
    Path(name).write_bytes(text.encode(encoding))
    return name


def wkt(corners):
    return "POLYGON ((" + ",".join("{} {}".format(*metres(*corner)) for corner in corners) + "))"


def shapefile(name, rings, field="name"):
    rows = "".join(f'{label},"{wkt(ring)}"\n' for label, ring in rings.items())
    gdal.VectorTranslate(name, write("draft.csv", f"{field},WKT\n{rows}"), options=f"-a_srs EPSG:{EPSG} -select {field}")
    return name


def zipped(name, *stems, folder=""):
    with zipfile.ZipFile(name, "w") as archive:
        for file in (f"{stem}.{ending}" for stem in stems for ending in ("shp", "shx", "dbf", "prj")):
            archive.write(file, folder + file)
            archive.writestr(f"__MACOSX/{folder}._{file}", "")
    return name


def geojson(name, *geometries, properties=None):
    features = [{"type": "Feature", "properties": properties or {}, "geometry": each} for each in geometries]
    return write(name, json.dumps({"type": "FeatureCollection", "features": features}))


def polygon(*rings):
    return {"type": "Polygon", "coordinates": [[degrees(*corner) for corner in ring] for ring in rings]}


def placemark(name, corners):
    text = " ".join("{},{},0".format(*degrees(*corner)) for corner in corners)
    ring = f"<outerBoundaryIs><LinearRing><coordinates>{text}</coordinates></LinearRing></outerBoundaryIs>"
    return f"<Placemark><name>{name}</name><Polygon>{ring}</Polygon></Placemark>"


def kml(name, body):
    return write(name, f'<?xml version="1.0"?><kml xmlns="http://www.opengis.net/kml/2.2"><Document>{body}</Document></kml>')


def nested_kml(name):
    """The folder Reserves has A, and B in its subfolder. C is elsewhere."""
    upland = f"<Folder><name>Upland</name>{placemark('B', square(50, 10, 10))}</Folder>"
    reserves = f"<Folder><name>Reserves</name>{placemark('A', square(10, 10))}{upland}</Folder>"
    return kml(name, f"{reserves}<Folder><name>Farms</name>{placemark('C', square(10, 50, 5))}</Folder>")


def sites(header, pattern, end="\n"):
    """The text of a table of A and B. 316 cells lie within 300 m of each."""
    lines = list(header)
    for name, col in ("A", 30), ("B", 60):
        (lon, lat), (x, y) = degrees(col, 40), metres(col, 40)
        lines.append(pattern.format(name=name, lon=lon, lat=lat, x=x, y=y))
    return end.join([*lines, ""])
