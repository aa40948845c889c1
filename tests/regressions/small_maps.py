"""Small maps and polygons, and a census that may be refused."""

import json
import os
import subprocess
from pathlib import Path

import numpy as np
from osgeo import gdal, gdal_array, osr
from sample_maps import land

BLOBS = land(600, 900, codes=(1, 2, 3, 4))
PLAIN = ("TILED=YES", "BLOCKXSIZE=128", "BLOCKYSIZE=128")
ROOT = Path(__file__).resolve().parents[2]
UTM = (500_000, 30, 0, 5_800_000, 0, -30)
LAND = np.random.default_rng(1).integers(1, 6, (30, 40), np.uint8).repeat(10, 0).repeat(10, 1)
REFUSED = 2


def result_or_none(cli, *words, **options):
    """The result, or None after an orderly refusal."""
    outcome = cli.attempt("run", *words, "--format", "json", **options)
    assert outcome.returncode in (0, 2), outcome.stderr
    return json.loads(outcome.stdout) if outcome.returncode == 0 else None


def counts_of(*arrays):
    codes, counts = np.unique(np.concatenate([each.ravel() for each in arrays]), return_counts=True)
    return dict(zip(codes.tolist(), counts.tolist()))


def here(name):
    """GDAL knows open files by name, so the tests give it absolute ones."""
    return os.path.abspath(name)


def crs_named(name):
    crs = osr.SpatialReference()
    crs.SetFromUserInput(name)
    return crs


def write_map(path, cells=LAND, transform=UTM, crs="EPSG:32632", nodata=None, driver="GTiff", options=()):
    memory = gdal.GetDriverByName("MEM").CreateCopy("", gdal_array.OpenArray(cells))
    memory.SetGeoTransform(transform)
    if crs:
        memory.SetSpatialRef(crs_named(crs))
    if nodata is not None:
        memory.GetRasterBand(1).SetNoDataValue(nodata)
    gdal.GetDriverByName(driver).CreateCopy(str(path), memory, options=list(options))
    return path


def plot(number, width=3000):
    """Side by side on LAND, each 100 cells high."""
    west, east = 500_000 + 3000 * number, 500_000 + 3000 * number + width
    ring = [[west, 5_797_000], [east, 5_797_000], [east, 5_794_000], [west, 5_794_000]]
    return {"type": "Polygon", "coordinates": [ring + ring[:1]]}


def collection(named_shapes, crs="EPSG:32632", **each):
    features = [{"type": "Feature", **each, "properties": {"name": name}, "geometry": shape}
                for name, shape in named_shapes]
    return {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": crs}}, "features": features}


def run_program(*words, seconds=60, **options):
    command = [os.environ["PATCHCENSUS"], *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True, timeout=seconds, **options)


def census_or_none(*words, **options):
    """The result, or None after a refusal."""
    done = run_program("run", "--format=json", *words, **options)
    assert done.returncode in (0, REFUSED), done.stderr
    return json.loads(done.stdout) if done.returncode == 0 else None


def cells_by_class(result):
    return {each["class"]: each["cells"] for each in result["classes"]}


def last_line_as_json(command, **environment):
    done = subprocess.run(command, capture_output=True, text=True, timeout=100, env=os.environ | environment)
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout.splitlines()[-1])


def start_import(cluster, name, content):
    """As the page does. Gives a function that says whether the import has ended."""
    upload = cluster.request("POST", "/v1/uploads").json()["id"]
    assert cluster.request("PUT", f"/v1/uploads/{upload}/map.tif/0", data=content).ok
    files = [{"name": "map.tif", "bytes": len(content)}]
    answer = cluster.request("POST", "/v1/maps", json={"name": name, "upload": upload, "files": files, "band": 1})
    path = f"/v1/jobs/{answer.json().get('id')}?wait=1"
    return lambda: not answer.ok or cluster.request("GET", path).json()["state"] != "pending"
