"""A cluster reads groups, legends, coordinates and metres as `run` does."""

import json

from sample_maps import land, save

JOB = "--group forest=..20 --group other=* --legend worldcover --edge-depth 25m".split()
JOB += ["--bbox", "10.002,59.98,10.015,59.999"]


def test_the_result_is_that_of_run_on_a_map_in_degrees(new_cluster, tmp_path):
    cells = land(300, 200, (10, 20, 30, 80))
    path = save(str(tmp_path / "map.tif"), cells, cell=(1e-4, 1e-4), epsg=4326, at=(10, 60))
    square = [[[10, 59.99], [10.01, 59.99], [10.01, 60], [10, 60], [10, 59.99]]]
    feature = {"properties": {"name": "a"}, "geometry": {"type": "Polygon", "coordinates": square}}
    regions = tmp_path / "a.geojson"
    features = [{"type": "Feature", **feature}]
    regions.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    cluster = new_cluster(workers=2)
    cluster.run("import", path, "--name", "land")

    squares = ["--grid", "500m", "--regions-out", tmp_path / "squares.gpkg", "--overwrite"]
    for more in [], squares, ["--regions", regions]:
        here = json.loads(cluster.run("run", path, *JOB, *more, "--format", "json").stdout)
        there = json.loads(cluster.run("submit", "land", *JOB, *more, "--wait", "--format", "json").stdout)
        assert there.pop("run")["job"] == here.pop("run")["job"]
        assert there == here

    body = {"raster": "land", "bbox": [0, 0, 1, 1]}
    assert cluster.request("POST", "/v1/jobs", json=body).status_code == 400


def test_background_and_a_legends_no_data_are_those_of_verify(new_cluster, tmp_path):
    path = save(str(tmp_path / "map.tif"), land(200, 9000, (2, 9, 12, 23, 48)))
    (tmp_path / "classes.fcd").write_text("ID, Name, Enabled, IsBackground\n2, town, true, false\n9, road, true, true\n")
    cluster = new_cluster(workers=2)
    cluster.run("import", path, "--name", "land")
    corine = "--legend", "corine", "--reclass", "9=background"
    jobs = [corine, (*corine, "--metrics", "all,enn,tca"), (*corine, "--grid", "3000", "--metrics", "default,mesh_cbc")]
    for job in [*jobs, ("--legend", tmp_path / "classes.fcd")]:
        here = json.loads(cluster.run("verify", path, *job, "--format", "json").stdout)
        there = json.loads(cluster.run("submit", "land", *job, "--wait", "--format", "json").stdout)
        assert there | {"run": None} == here | {"run": None}
        assert there.get("regions", [there])[0]["landscape"]["background_cells"] > 0
