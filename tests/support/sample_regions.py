"""Polygons for tests, drawn in a map's cell coordinates."""

import math

import numpy as np
from osgeo import gdal, ogr

ogr.UseExceptions()


def box(col, row, cols, rows):
    return [(col, row), (col + cols, row), (col + cols, row + rows), (col, row + rows)]


def polygon(raster, *rings):
    """From an outline and its holes, in the raster's own coordinates."""
    transform = gdal.Open(str(raster)).GetGeoTransform()
    shape = ogr.Geometry(ogr.wkbPolygon)
    for vertices in rings:
        ring = ogr.Geometry(ogr.wkbLinearRing)
        for col, row in [*vertices, vertices[0]]:
            ring.AddPoint_2D(*gdal.ApplyGeoTransform(transform, col, row))
        shape.AddGeometry(ring)
    return shape


def awkward_polygons(raster, count, seed):
    """Valid stars and boxes that turn either way, some with holes and some partly off the map.
    Most have every vertex on a cell's centre, edge or corner."""
    random = np.random.default_rng(seed)
    dataset = gdal.Open(str(raster))
    size = np.array([dataset.RasterXSize, dataset.RasterYSize])
    while count > 0:
        centre, step = random.uniform(-0.05, 1.05, 2) * size, random.choice([0.5, 0.5, 2.5, 1e-9])
        reach = size.min() * random.choice([0.02, 0.1, 0.4])

        def ring(reach):
            angles = np.sort(random.uniform(0, 2 * math.pi, random.integers(3, 14)))
            star = np.c_[np.cos(angles), np.sin(angles)] * random.uniform(0.5, 1, (len(angles), 1))
            shape = np.array(box(-0.6, -0.5, 1.2, 1)) if random.random() < 0.3 else star
            return (np.round((centre + shape * reach) / step) * step).tolist()[
                :: random.choice([1, -1])
            ]

        shape = polygon(raster, *[ring(reach), ring(reach / 4)][: random.integers(1, 3)])
        gdal.PushErrorHandler("CPLQuietErrorHandler")
        is_valid = shape.IsValid()
        gdal.PopErrorHandler()
        if is_valid:
            count -= 1
            yield shape


def save_regions(path, features, raster="map.tif", field="name"):
    """Writes (name, geometry) pairs as a GeoPackage in the raster's CRS."""
    path = str(path)
    dataset = ogr.GetDriverByName("GPKG").CreateDataSource(path)
    layer = dataset.CreateLayer("regions", gdal.Open(str(raster)).GetSpatialRef())
    layer.CreateField(ogr.FieldDefn(field, ogr.OFTString))
    layer.StartTransaction()
    for name, shape in features:
        feature = ogr.Feature(layer.GetLayerDefn())
        feature[field] = name
        feature.SetGeometry(shape)
        layer.CreateFeature(feature)
    layer.CommitTransaction()
    return path


def cut_out(raster, regions, name, into):
    """A copy of the raster in which all outside one region is no-data, by gdal_rasterize."""
    copy = gdal.GetDriverByName("GTiff").CreateCopy(into, gdal.Open(raster))
    inside = gdal.GetDriverByName("MEM").CreateCopy("", copy)
    inside.GetRasterBand(1).Fill(0)
    gdal.Rasterize(inside, regions, burnValues=[1], where=f"name = '{name}'")
    nodata = copy.GetRasterBand(1).GetNoDataValue()
    copy.GetRasterBand(1).WriteArray(np.where(inside.ReadAsArray(), copy.ReadAsArray(), nodata))
    return into


def save_noise(path, side):
    """A map of 30 m cells from the origin of EPSG:5070, each of any of 250 classes."""
    raster = gdal.GetDriverByName("GTiff").Create(str(path), side, side)
    raster.SetGeoTransform((0, 30, 0, 0, 0, -30))
    raster.SetProjection("EPSG:5070")
    raster.WriteArray(np.random.default_rng(1).integers(0, 250, (side, side), np.uint8))
    return path


def geojson_of(shapes):
    """From a dictionary by name of shapely's shapes, or of GeoJSON's geometries."""
    features = [{"type": "Feature", "properties": {"name": name}, "geometry": getattr(shape, "__geo_interface__", shape)} for name, shape in shapes.items()]
    return {"type": "FeatureCollection", "features": features}


# In degrees. Each is found by another step: GEOS, the reader, and the placing.
FLAWED = {
    "bow tie": {"type": "Polygon", "coordinates": [[[10, 51], [11, 52], [11, 51], [10, 52], [10, 51]]]},
    "road": {"type": "LineString", "coordinates": [[10, 51], [11, 52]]},
    "metres": {"type": "Polygon", "coordinates": [[[5e5, 5e6], [6e5, 5e6], [6e5, 6e6], [5e5, 5e6]]]},
}
