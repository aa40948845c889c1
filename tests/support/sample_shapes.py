"""Edits and barriers for the tests, drawn in a map's cells."""

import json
from pathlib import Path

import numpy as np
from osgeo import gdal, osr


def line(*points, **fields):
    return {"type": "LineString", "coordinates": [list(each) for each in points]}, fields


def polygon(*points, **fields):
    return {"type": "Polygon", "coordinates": [[list(each) for each in (*points, points[0])]]}, fields


def box(col, row, cols, rows, **fields):
    return polygon((col, row), (col + cols, row), (col + cols, row + rows), (col, row + rows), **fields)


def point(col, row, **fields):
    return {"type": "Point", "coordinates": [col, row]}, fields


def geojson_on(raster, shapes, epsg=None):
    """In the map's CRS, or in another. A field `code` becomes `class`, which Python keeps for itself."""
    dataset = gdal.Open(str(raster))
    own = dataset.GetSpatialRef()
    other = osr.SpatialReference()
    other.ImportFromEPSG(epsg or int(own.GetAuthorityCode(None)))
    other.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    way = osr.CoordinateTransformation(own, other)

    def moved(part):
        if isinstance(part[0], list):
            return [moved(each) for each in part]
        place = gdal.ApplyGeoTransform(dataset.GetGeoTransform(), *map(float, part))
        return list(way.TransformPoint(*place)[:2] if epsg else place)

    features = [
        {
            "type": "Feature",
            "properties": {"class" if name == "code" else name: value for name, value in fields.items()},
            "geometry": geometry | {"coordinates": moved(geometry["coordinates"])},
        }
        for geometry, fields in shapes
    ]
    crs = {"type": "name", "properties": {"name": f"EPSG:{other.GetAuthorityCode(None)}"}}
    return {"type": "FeatureCollection", "crs": crs, "features": features}


def save_shapes(path, raster, shapes, epsg=None):
    Path(path).write_text(json.dumps(geojson_on(raster, shapes, epsg)))
    return path


def random_shapes(seed, rows, cols, count=12, codes=(1, 2, 7, "nodata"), reach=40):
    """Half of them have their vertices on the corners, sides and centres of cells."""
    random = np.random.default_rng(seed)
    shapes = []
    while len(shapes) < count:
        points = random.uniform(0, (cols, rows)) + random.uniform(-reach, reach, (3, 2))
        if random.random() < 0.5:
            points = np.round(points / 4) * 4 + random.choice([0, 0.5])
        if abs(np.linalg.det(points[1:] - points[0])) < 1:
            continue
        make = line if random.random() < 0.6 else polygon
        width = (None, None, 10, 60, 133.3)[random.integers(5)]
        shapes.append(make(*points.tolist(), code=codes[random.integers(len(codes))], width=width))
    return shapes
