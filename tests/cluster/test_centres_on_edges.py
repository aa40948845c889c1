"""A centre that lies exactly on an edge falls where GDAL puts it, by every route."""

import json

import pytest
from osgeo import gdal
from sample_maps import land, save
from sample_regions import awkward_polygons, geojson_of, save_regions


def exact_geojson(shape):
    return {"type": "Polygon", "coordinates": [ring.GetPoints() for ring in shape]}


@pytest.mark.parametrize("cell", [0.01, 1 / 12000, 0.25, 1 / 360])
def test_a_centre_on_an_edge_of_geojson_in_degrees_lies_where_gdal_burns_it(new_cluster, tmp_path, cell):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    raster = str(tmp_path / "map.tif")
    save(raster, land(90, 120, codes=(1, 2, 3)), nodata=255, epsg=4326, at=(-10.3, 70.1), cell=(cell, cell))
    cluster.run("import", raster, "--name", "land")
    shapes = {f"n{i}": shape for i, shape in enumerate(awkward_polygons(raster, 300, 5))}
    package = save_regions(tmp_path / "regions.gpkg", shapes.items(), raster)
    sent = geojson_of({name: exact_geojson(shape) for name, shape in shapes.items()})
    (tmp_path / "regions.geojson").write_text(json.dumps(sent))

    def burned(name):
        inside = gdal.GetDriverByName("MEM").CreateCopy("", gdal.Open(raster))
        inside.GetRasterBand(1).Fill(0)
        gdal.Rasterize(inside, package, burnValues=[1], where=f"name = '{name}'")
        return int(inside.ReadAsArray().sum())

    def census(*words):
        return json.loads(cluster.run(*words, "--format", "json").stdout)

    expected = {name: burned(name) for name in shapes}
    results = {
        "package": census("run", raster, "--regions", package),
        "file": census("run", raster, "--regions", tmp_path / "regions.geojson"),
        "job": census("submit", "land", "--wait", "--regions", package),
        "query": cluster.request("POST", "/v1/query", json={"raster": "land", "regions": sent}).json(),
    }
    wrong = {route: [each["region"] for each in result["regions"] if sum(c["cells"] for c in each["classes"]) != expected[each["region"]]] for route, result in results.items()}
    assert wrong == {route: [] for route in results}
