"""Maps and features whose true answers are known."""

import csv
import json

from osgeo import gdal, osr


def write_tiled_map(path, cells, transform, epsg, nodata=None, size=None, at=(0, 0)):
    """With `size`, the cells lie at `at` in a sparse file of that many columns and rows."""
    cols, rows = size or cells.shape[::-1]
    options = ["TILED=YES", "COMPRESS=DEFLATE", "ZLEVEL=1"] + (["SPARSE_OK=YES"] if size else [])
    dataset = gdal.GetDriverByName("GTiff").Create(str(path), cols, rows, 1, gdal.GDT_Byte, options)
    crs = osr.SpatialReference()
    crs.ImportFromEPSG(epsg)
    dataset.SetProjection(crs.ExportToWkt())
    dataset.SetGeoTransform(transform)
    if nodata is not None:
        dataset.GetRasterBand(1).SetNoDataValue(nodata)
    dataset.GetRasterBand(1).WriteArray(cells, *at)
    dataset.FlushCache()
    return path


def write_features(path, geometries, epsg=4326):
    features = [{"type": "Feature", "properties": {"name": name}, "geometry": geometry}
                for name, geometry in geometries.items()]
    crs = {} if epsg == 4326 else {"crs": {"type": "name", "properties": {"name": f"EPSG:{epsg}"}}}
    path.write_text(json.dumps({"type": "FeatureCollection", **crs, "features": features}))
    return path


def point(x, y):
    return {"type": "Point", "coordinates": [x, y]}


def rectangle(west, south, east, north):
    ring = [[west, south], [east, south], [east, north], [west, north], [west, south]]
    return {"type": "Polygon", "coordinates": [ring]}


def printed_result(done):
    assert done.returncode == 0, done.stderr
    result = json.loads(done.stdout)
    del result["run"]
    return result


def rows_of(path):
    with open(path) as table:
        return {(int(row["row"]), int(row["col"])): row for row in csv.DictReader(table)}


def cells_by_region(result):
    return {each["region"]: each["landscape"]["cells"] for each in result["regions"]}
