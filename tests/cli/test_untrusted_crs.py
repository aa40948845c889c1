"""A CRS in someone else's file makes the program contact no host, and neither crashes nor hangs it."""

import json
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
