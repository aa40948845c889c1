"""Polygons for the benchmarks: districts that cover a map, with wiggly borders, and round plots."""

import json

import numpy as np
from osgeo import ogr


def districts(size, count, random):
    """A jittered lattice. Neighbours share each border, which has a vertex every 20 cells or so."""
    across = round((count * size[0] / size[1]) ** 0.5)
    down = round(count / across)
    step = size / (across, down)
    corners = np.stack(np.meshgrid(range(across + 1), range(down + 1), indexing="ij"), -1) * step
    corners[1:-1, 1:-1] += random.uniform(-0.25, 0.25, (across - 1, down - 1, 2)) * step
    along = np.linspace(0, 1, max(4, int(step[0] / 20)))[:, None]

    def border(a, b):
        if a > b:
            return border(b, a)[::-1]
        line = corners[a] + along * (corners[b] - corners[a])
        sway = np.sin(along * np.pi) ** 2 * np.sin(along * (9 + hash((a, b)) % 13))
        return line + 0.04 * sway * (corners[b] - corners[a])[::-1] * (1, -1)

    for i in range(across):
        for j in range(down):
            around = [(i, j), (i + 1, j), (i + 1, j + 1), (i, j + 1), (i, j)]
            yield np.concatenate([border(a, b)[:-1] for a, b in zip(around, around[1:])])


def plots(size, count, random):
    """Of 25 cells' radius."""
    angles = np.linspace(0, 2 * np.pi, 16, endpoint=False)
    for centre in random.uniform(0, size, (count, 2)):
        yield centre + 25 * np.c_[np.cos(angles), np.sin(angles)]


def save(path, outlines, size, like):
    """A synthetic map of any size is centred on the origin of its CRS."""
    dataset = ogr.GetDriverByName("FlatGeobuf").CreateDataSource(str(path))
    layer = dataset.CreateLayer("regions", like.GetSpatialRef(), ogr.wkbPolygon)
    layer.CreateField(ogr.FieldDefn("name", ogr.OFTInteger))
    _, width, _, _, _, height = like.GetGeoTransform()
    for number, outline in enumerate(outlines):
        ring = ((outline - size / 2) * (width, height)).tolist()
        feature = ogr.Feature(layer.GetLayerDefn())
        feature["name"] = number
        shape = {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
        feature.SetGeometry(ogr.CreateGeometryFromJson(json.dumps(shape)))
        layer.CreateFeature(feature)
    return path
