"""What an earlier job gives back, so that it can be run again: its regions and its whole request."""

import json

import pytest
from api_checks import accepted
from osgeo import gdal, osr

POINT = {"type": "Feature", "properties": {"name": "A"}, "geometry": {"type": "Point", "coordinates": [9.5, 52.25]}}
DISCS = {"regions": {"type": "FeatureCollection", "features": [POINT]}, "radii": ["9km"]}


@pytest.fixture(scope="module")
def cluster(new_module_cluster, samples):
    cluster = new_module_cluster(workers=1)
    for name in "land", "twin":
        cluster.run("import", samples / "clc.tif", "--name", name)
    cluster.run("synth", "--name", "other", "--size", "90x70")
    return cluster


def post(cluster, raster="land", **options):
    return cluster.request("POST", "/v1/jobs", json={"raster": raster, **options})


def regions_found(cluster, **options):
    job = accepted(post(cluster, **options))
    assert cluster.wait(job)["state"] == "done"
    return cluster.request("GET", f"/v1/jobs/{job}/result").json()["regions"]


def test_a_job_takes_the_very_regions_of_another_on_the_same_grid(cluster):
    first = accepted(post(cluster, **DISCS, window=[0, 0, 5, 5]))
    cluster.wait(first)
    expected = regions_found(cluster, **DISCS)
    assert expected[0]["landscape"]["cells"] > 0
    for raster in "land", "twin":
        assert regions_found(cluster, raster=raster, regions=f"job:{first}") == expected
    for wrong, status, words in [
        ({"raster": "other", "regions": f"job:{first}"}, 400, "another map"),
        ({"regions": f"job:{first}", "radii": ["1km"]}, 400, "no longer points"),
        ({"regions": f"job:{accepted(post(cluster))}"}, 400, "had no polygons"),
        ({"regions": "job:"}, 404, "There is no job"),
    ]:
        answer = post(cluster, **wrong)
        assert answer.status_code == status and words in answer.text


def test_x71_the_same_crs_in_other_words_is_the_same_grid(cluster, samples, tmp_path):
    laea = "+proj=laea +lat_0=52 +lon_0={} +x_0=4321000 +y_0=3210000 +ellps=GRS80"
    for name, longitude in ("worded", 10), ("reworded", 10), ("shifted", 10.01):
        crs = osr.SpatialReference()
        crs.ImportFromProj4(laea.format(longitude))
        crs.SetProjCS(name)
        gdal.Translate(str(tmp_path / f"{name}.tif"), str(samples / "clc.tif"), outputSRS=crs.ExportToWkt())
        cluster.run("import", tmp_path / f"{name}.tif", "--name", name)
    first = accepted(post(cluster, "worded", **DISCS))
    cluster.wait(first)
    expected = regions_found(cluster, raster="worded", **DISCS)
    assert regions_found(cluster, raster="reworded", regions=f"job:{first}") == expected
    refused = post(cluster, "shifted", regions=f"job:{first}")
    assert refused.status_code == 400 and "another map" in refused.text


def test_a_long_request_comes_back_whole_with_its_groups_in_order(cluster):
    group = {"2020": list(range(1000)), "1990": "*"}
    job = accepted(post(cluster, group=group))
    assert cluster.wait(job)["request_omits"] == ["group"]
    listed = [{"name": name, "classes": classes} for name, classes in group.items()]
    assert cluster.request("GET", f"/v1/jobs/{job}/request").json()["group"] == listed
    assert json.loads(cluster.run("result", job, "--format", "json").stdout)["run"]["job"]["group"] == listed
