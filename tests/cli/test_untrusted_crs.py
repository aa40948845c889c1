"""A CRS in someone else's file makes the program contact no host, and neither crashes nor hangs it."""

import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from xml.sax.saxutils import escape

import pytest
from sample_maps import land, save

LON_LAT = ('GEOGCS["g",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],'
           'PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433]%s]')  # fmt: skip
MERCATOR = 'PROJCS["m",%s,PROJECTION["Mercator_1SP"],UNIT["metre",1]%s]'


@pytest.fixture
def server():
    """Its `paths` are those that it was asked for."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.server.paths.append(self.path)
            self.send_error(404)

        do_HEAD = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as made:
        made.paths = []
        threading.Thread(target=made.serve_forever, daemon=True).start()
        yield made
        made.shutdown()


def save_map(crs):
    """600 m square, at about 9 degrees east and 40 north."""
    save("map.tif", land(20, 20), epsg=None, at=(1e6, 4.84e6))
    Path("map.tif.aux.xml").write_text(f"<PAMDataset><SRS>{escape(crs)}</SRS></PAMDataset>")
    return "map.tif"


def save_triangle(crs, corners=((0, 30), (30, 30), (0, 60))):
    triangle = {"type": "Polygon", "coordinates": [[*corners, corners[0]]]}
    feature = {"type": "Feature", "properties": {"name": "a"}, "geometry": triangle}
    named = {"type": "name", "properties": {"name": crs}}
    Path("plot.geojson").write_text(json.dumps({"type": "FeatureCollection", "crs": named, "features": [feature]}))
    return "plot.geojson"


@pytest.mark.parametrize("owner", ["map", "datum of the map", "regions"])
def test_the_authority_of_a_crs_is_not_taken_for_a_url(cli, server, owner, monkeypatch):
    monkeypatch.setenv("OGR_CT_PREFER_OFFICIAL_SRS_DEF", "YES")

    def regions_with(authority):
        def of(name):
            return authority if name == owner else ""

        raster = save_map(MERCATOR % (LON_LAT % of("datum of the map"), of("map")))
        cli("run", raster, "--patches", "patches.kml", "--overwrite")  # GDAL moves these to degrees by itself.
        return cli.census(raster, "--regions", save_triangle(LON_LAT % of("regions")))["regions"]

    assert regions_with(f',AUTHORITY["http","//127.0.0.1:{server.server_port}/a"]') == regions_with("")
    assert server.paths == []


def wkt2_with_area(box):
    return ('GEOGCRS["x",DATUM["Istituto Geografico Militaire 1995",ELLIPSOID["GRS 1980",6378137,298.257222101]],'
            'CS[ellipsoidal,2],AXIS["lat",north],AXIS["lon",east],ANGLEUNIT["degree",0.0174532925199433],'
            f'USAGE[SCOPE["s"],{box}]]')  # fmt: skip


def mercator_with_area(box):
    return ('PROJCRS["m",BASEGEOGCRS["x",DATUM["Istituto Geografico Militaire 1995",ELLIPSOID["GRS 1980",6378137,298.257222101]]],'
            'CONVERSION["c",METHOD["Mercator (variant A)"],PARAMETER["Scale factor at natural origin",1]],'
            f'CS[Cartesian,2],AXIS["e",east],AXIS["n",north],LENGTHUNIT["metre",1],USAGE[SCOPE["s"],{box}]]')  # fmt: skip


@pytest.mark.parametrize("box", ["BBOX[34,180,47,19]", "bbox ( 34, 200, 47, 19 )", "BBOX[34,6,47,-181]", "BBOX[34,0,47,360]"])
@pytest.mark.parametrize("owner", ["map", "regions"])
def test_an_area_of_use_that_is_off_the_globe_is_passed_over(cli, owner, box):
    def regions_with(box):
        crs = {"map": (mercator_with_area(box), LON_LAT % ""), "regions": (MERCATOR % (LON_LAT % "", ""), wkt2_with_area(box))}[owner]
        return cli.census(save_map(crs[0]), "--regions", save_triangle(crs[1]))["regions"]

    assert regions_with(box) == regions_with("BBOX[34,6,47,19]")


@pytest.mark.parametrize("far", [(3.4e38, 5e6), (-1e19, 5e6), (1e6, 3.4e38)])
def test_a_vertex_far_beyond_the_earth_hangs_nothing(cli, far):
    regions = save_triangle("EPSG:3857", [(1e6, 4e6), far, (2e6, 6e6)])
    save("map.tif", land(20, 20), epsg=4326, cell=(0.1, 0.1), at=(10, 45))
    assert subprocess.run(cli.command("run", "map.tif", "--regions", regions), timeout=60).returncode == 0


@pytest.mark.parametrize("x", [3.4e38, float("nan"), float("inf")])
def test_a_map_or_a_tile_whose_corner_is_no_place_is_refused(cli, x):
    Path("tiles").mkdir()
    save("tiles/a.tif", land(20, 20), epsg=3857, at=(x, 5e6))
    for source in ("tiles/a.tif", "tiles/"):
        assert "no place; assign its corners" in cli.refusal("run", source)
