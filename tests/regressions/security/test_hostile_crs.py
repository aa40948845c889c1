"""A CRS is a stranger's text: it must open nothing, and crash or hang no node."""

import contextlib
import errno
import json
import os
import subprocess
from pathlib import Path
from xml.sax.saxutils import escape

import pytest
import requests
from local_cluster import eventually

from ..attacker import TRIANGLE, WGS84, add_land, analyst, end_of, import_geotiff, named_features, placed_at, tiff
from ..servers import web_server
from ..small_maps import UTM, census_or_none, collection, start_import, write_map


def with_authority(name, code):
    return WGS84[:-1] + f',AUTHORITY["{name}","{code}"]]'


def test_s1_the_crs_of_polygons_cannot_make_a_node_send_out_its_own_file(small):
    cluster = small()
    add_land(cluster)
    eve = analyst(cluster)

    def submit(crs):
        job = {"raster": "land", "regions": named_features([("a", TRIANGLE)], crs)}
        return end_of(cluster, cluster.request("POST", "/v1/jobs", headers=eve, json=job))

    assert submit(WGS84) == "done"
    with web_server() as (port, heads):
        submit(with_authority(f"/vsicurl?header_fil%65={cluster.config_file('control-0')}&url=http", f"//127.0.0.1:{port}/a"))
        has_leaked = any(cluster.roster["token"].encode() in head for head in heads)
        assert not has_leaked, "The control node has sent the admin's token to a server that an analyst chose."
        submit(with_authority("http", f"//127.0.0.1:{port}/b"))
        assert [head.split(b"\r\n")[0] for head in heads] == []


@pytest.mark.parametrize("place", ["citation", "side_file"])
def test_s1_the_crs_of_an_uploaded_geotiff_cannot_make_a_node_contact_a_host(small, place):
    cluster = small()
    with web_server() as (port, heads):
        crs = (f'PROJCS["x",{WGS84},PROJECTION["Mercator_1SP"],PARAMETER["central_meridian",0],PARAMETER["scale_factor",1],'
               f'UNIT["metre",1],AUTHORITY["http","//127.0.0.1:{port}/a"]]')  # fmt: skip
        cited = f"ESRI PE String = {crs}|\0".encode()
        keys = {34735: (3, [1, 1, 0, 3, 1024, 0, 1, 32767, 1025, 0, 1, 1, 3073, 34737, len(cited) - 1, 0]), 34737: (2, cited)}
        notes = f"<PAMDataset><SRS>{escape(crs)}</SRS></PAMDataset>".encode()
        files = {"citation": {"m.tif": tiff(tags=placed_at(0) | keys)},
                 "side_file": {"m.tif": tiff(tags=placed_at(0)), "m.tif.aux.xml": notes}}[place]  # fmt: skip
        end_of(cluster, import_geotiff(cluster, analyst(cluster), "m", files))
        assert [head.split(b"\r\n")[0] for head in heads] == []


@pytest.mark.parametrize("owner", ["polygons", "map"])
def test_s2_the_area_of_use_in_a_crs_does_not_crash_a_control_node(small, owner):
    """With PROJ 9.1, as in Debian 12. The wheel's PROJ survives it."""
    cluster = small()
    eve = analyst(cluster)

    def submit(west):
        crs = ('GEOGCRS["x",DATUM["Istituto Geografico Militaire 1995",ELLIPSOID["GRS 1980",6378137,298.257222101]],'
               'CS[ellipsoidal,2],AXIS["lat",north],AXIS["lon",east],ANGLEUNIT["degree",0.0174532925199433],'
               f'USAGE[SCOPE["s"],BBOX[34,{west},47,19]]]')  # fmt: skip
        notes = f"<SRS>{escape(crs if owner == 'map' else WGS84)}</SRS><GeoTransform>0,0.1,0,1,0,-0.1</GeoTransform>"
        files = {"m.tif": tiff(), "m.tif.aux.xml": f"<PAMDataset>{notes}</PAMDataset>".encode()}
        end_of(cluster, import_geotiff(cluster, eve, f"m{west}", files))
        job = {"raster": f"m{west}", "regions": named_features([("a", TRIANGLE)], crs if owner == "polygons" else None)}
        with contextlib.suppress(requests.ConnectionError):
            return end_of(cluster, cluster.request("POST", "/v1/jobs", headers=eve, json=job))
        return "the node has died"

    assert submit(west=6) == "done"
    assert submit(west=180) in ("done", "failed", "refused")


def triangle_in_web_mercator(x):
    ring = [[1e6, 6.8e6], [x, 6.8e6], [1e6, 6.9e6], [1e6, 6.8e6]]
    return collection([("plot", {"type": "Polygon", "coordinates": [ring]})], "EPSG:3857")


@pytest.mark.parametrize("holder", ["regions", "map"])
def test_i2_a_huge_x_in_web_mercator_does_not_hang_run(holder):
    def run_with(x):
        if holder == "map":
            return census_or_none(write_map("land.tif", transform=(x, *UTM[1:]), crs="EPSG:3857"), seconds=20)
        Path("plot.geojson").write_text(json.dumps(triangle_in_web_mercator(x)))
        return census_or_none(write_map("land.tif"), "--regions=plot.geojson", seconds=20)

    assert run_with(1.1e6)
    try:
        run_with(3.4e38)
    except subprocess.TimeoutExpired:
        pytest.fail("the program does not end")


def test_i2_a_huge_x_in_web_mercator_does_not_hang_a_control_node(cluster):
    cluster.run("import", write_map("land.tif"), "--name", "land")
    cluster.submit({"raster": "land", "regions": triangle_in_web_mercator(1.1e6)})
    try:  # The manual allows 15 s of processor time, and this waits for 30.
        answer = cluster.request("POST", "/v1/jobs", json={"raster": "land", "regions": triangle_in_web_mercator(3.4e38)})
    except requests.Timeout:
        pytest.fail("the control node never answers")
    assert answer.status_code in (202, 400)


def test_i2_an_upload_with_a_huge_x_in_web_mercator_ends(cluster):
    for name, x in (("near", 1.1e6), ("far", 3.4e38)):
        write_map("land.tif", transform=(x, *UTM[1:]), crs="EPSG:3857")
        eventually(start_import(cluster, name, Path("land.tif").read_bytes()), seconds=30)


@pytest.mark.parametrize("grids", ['"{}@null+,{}"', '"{}@null +,{}"', '\u201c{}@null"],{}\u201d'], ids=["plus", "blank", "curly"])
def test_x1_no_file_may_follow_the_null_grid(small, tmp_path, grids):
    cluster = small()
    add_land(cluster)
    eve, pipe = analyst(cluster), tmp_path / "pipe"
    os.mkfifo(pipe)  # Whoever opens it waits, as on /dev/ptmx.

    def submit(text):
        crs = WGS84[:-1] + f',EXTENSION["PROJ4",{text}]]'
        job = {"raster": "land", "regions": named_features([("a", TRIANGLE)], crs)}
        with contextlib.suppress(requests.Timeout):
            return requests.post(cluster.roster["servers"][0] + "/v1/jobs", headers=eve, json=job, timeout=20).status_code

    before = "+proj=longlat +ellps=GRS80 +nadgrids="
    assert submit(f'"{before}@null +no_defs"') == 202
    status = submit(grids.format(before, pipe))
    with pytest.raises(OSError) as nobody_reads:
        os.close(os.open(pipe, os.O_WRONLY | os.O_NONBLOCK))
    assert nobody_reads.value.errno == errno.ENXIO and status == 400
