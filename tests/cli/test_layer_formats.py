"""A layer keeps its values and its place in every format, or is refused."""

import json
import os
import random
import resource
import subprocess
import time
import zipfile
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal, ogr, osr
from sample_maps import land, save

ALBERS = "+proj=aea +lat_0=23 +lon_0=-96 +lat_1=29.5 +lat_2=45.5 +datum=WGS84"


def map_in(crs, cells, at=(1_258_665, 1_251_015), cell=(30, 30)):
    dataset = gdal.Open(save("map.tif", cells, at=at, cell=cell), gdal.GA_Update)
    reference = osr.SpatialReference()
    reference.SetFromUserInput(crs)
    dataset.SetSpatialRef(reference)
    return "map.tif"


def rows_of(path):
    dataset = ogr.Open(path)
    return [(each.items(), each.GetGeometryRef().Clone()) for each in dataset.GetLayer(0)]


@pytest.mark.parametrize("extension", ["geojson", "geojsonl"])
def test_outlines_in_degrees_follow_their_long_edges(cli, extension):
    """Each stripe is 600 km long and 300 m wide, so a straight edge would stray by many stripes."""
    stripes = np.repeat(np.array([[1], [2], [3]], np.uint8), 2000, axis=1)
    cli("run", map_in(ALBERS, stripes, cell=(300, 300)), "--polygons", f"out.{extension}")
    albers = osr.SpatialReference()
    albers.SetFromUserInput(ALBERS)
    for fields, outline in rows_of(f"out.{extension}"):
        middle = ogr.CreateGeometryFromWkt(f"POINT ({1_258_665 + 300_000} {1_251_015 - 300 * fields['row'] - 150})")
        middle.AssignSpatialReference(albers)
        middle.TransformTo(outline.GetSpatialReference())
        assert outline.GetSpatialReference().IsGeographic() and outline.IsValid() and outline.Contains(middle)


@pytest.mark.parametrize("extension", ["gml", "jml", "sql"])
def test_a_format_that_cannot_name_the_crs_is_refused(cli, extension):
    assert "CRS" in cli.refusal("run", map_in(ALBERS, land(9, 9)), "--patches", f"out.{extension}")
    cli("run", map_in("EPSG:5070", land(9, 9)), "--patches", f"out.{extension}")


def test_geojson_of_cells_that_have_no_longitude_is_refused(cli):
    off_the_earth = map_in("+proj=ortho +datum=WGS84", land(9, 9), at=(9e6, 9e6))
    assert ".gpkg" in cli.refusal("run", off_the_earth, "--patches", "out.geojson")


@pytest.mark.parametrize("extension", ["shp", "shz", "gpkg", "fgb", "gml", "geojson"])
def test_a_regions_longest_name_is_kept(cli, extension):
    ring = [[10, 49], [11, 49], [11, 50], [10, 50], [10, 49]]
    region = {"type": "Feature", "properties": {"name": "東" * 66}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
    Path("wards.geojson").write_text(json.dumps(region))
    job = "run", map_in("EPSG:4326", land(9, 9), at=(10, 50), cell=(0.01, 0.01)), "--regions", "wards.geojson", "--patches"
    cli(*job, f"out.{extension}")
    assert rows_of(f"out.{extension}")[0][0]["region"] == "東" * 66


@pytest.mark.parametrize("extension", ["gpkg", "shp", "geojson", "fgb", "gml", "sqlite"])
def test_a_layer_without_rows_opens_and_has_its_crs(cli, extension):
    cli("run", save("map.tif", land(9, 9)), "--min-cells", 100, "--polygons", f"out.{extension}")
    dataset = ogr.Open(f"out.{extension}")
    assert len(dataset.GetLayer(0)) == 0 and dataset.GetLayer(0).GetSpatialRef().IsProjected()


FORMATS = "csv parquet tif gpkg sqlite shp shz geojson geojsonl fgb gml gmt kml sql jml xlsx".split()


def job_for(extension, folder):
    flag = "--labels" if extension == "tif" else "--polygons"
    return "run", "map.tif", flag, f"{folder}/out.{extension}", "--threads", 1, "--overwrite"


def sizes_in(folder):
    return {each.name: each.stat().st_size for each in Path(folder).iterdir()}


@pytest.mark.parametrize("extension", FORMATS)
def test_a_file_that_lacks_even_its_last_bytes_replaces_nothing(cli, extension):
    save("map.tif", land(60, 60))
    cli(*job_for(extension, "."))
    whole = sizes_in(".")[f"out.{extension}"]
    for limit in whole - 20, whole // 2:
        cli.refusal(*job_for(extension, "."), preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (limit, limit)))


@pytest.mark.parametrize("extension", FORMATS)
def test_on_a_real_full_disk_an_output_is_whole_or_absent(cli, extension):
    def on_disk_of(pages):
        """The exit status, and the size of each file that is left."""
        script = f'mount -t tmpfs -o size={4 * pages}k none disk && {{ "$@" >/dev/null; echo $?; find disk -mindepth 1 -printf "%f %s\\n"; }}'
        words = ["unshare", "--mount", "sh", "-c", script, "sh", *cli.command(*job_for(extension, "disk"))]
        lines = subprocess.run(words, capture_output=True, text=True).stdout.splitlines()
        if not lines:
            pytest.skip("a disk cannot be mounted here")
        return int(lines[0]), {name: int(size) for name, size in map(str.split, lines[1:]) if name != "out.qml"}

    save("map.tif", land(60, 60))
    os.mkdir("disk")
    status, whole = on_disk_of(10_000)
    assert status == 0
    pages = sum(-(-size // 4096) for size in whole.values())
    for fewer in {max(each, 1) for each in (pages // 2, pages - 2, pages - 1)}:
        status, found = on_disk_of(fewer)
        assert (status, found.keys()) in [(2, {}.keys()), (0, whole.keys())]
        assert status == 2 or fewer >= pages, "it cannot have fitted"


def published_in(folder):
    """The size of each visible file. A zip file holds the time, so its members' sizes stand for it."""

    def size_of(file):
        if file.suffix not in (".shz", ".xlsx"):
            return file.stat().st_size
        with zipfile.ZipFile(file) as archive:
            return [len(archive.read(name)) for name in archive.namelist()]

    return {each.name: size_of(each) for each in Path(folder).glob("out.*") if each.suffix != ".qml"}


@pytest.mark.parametrize("extension", FORMATS)
def test_a_kill_at_any_moment_leaves_the_old_or_the_new_and_follows_no_link(cli, extension):
    for folder, side in ("old", 30), ("new", 90):
        os.mkdir(folder)
        save("map.tif", land(side, side))
        start = time.monotonic()
        cli(*job_for(extension, folder))
    seconds, old, new = time.monotonic() - start, published_in("old"), published_in("new")
    dice = random.Random(extension)
    for attempt, share in enumerate([dice.uniform(0.3, 1.1) for _ in range(4)] + [None]):
        os.mkdir(folder := f"try{attempt}")
        for name in old:
            os.symlink(f"../old/{name}", f"{folder}/{name}")
        with subprocess.Popen(cli.command(*job_for(extension, folder)), stdout=subprocess.DEVNULL) as job:
            if share:
                time.sleep(share * seconds)
                job.kill()
        found = published_in(folder)
        is_between_renames = len(new) > 1 and f"out.{extension}" not in found
        assert found == new or (share and (found == old or is_between_renames))
        assert published_in("old") == old
