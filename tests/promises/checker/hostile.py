"""An analyst who sends CRSs, coordinates and TIFF headers that are meant to do harm.

Each request may be refused, and each job may fail. But all must end, no node may die, and none may contact the listener.
"""

import contextlib
import json
import secrets
import socket
import struct
import threading
import zlib
from xml.sax.saxutils import escape

from checker.owners import SERIALS
from checker.truth import SMALL

HOSTILE_USER = "hostile"
WGS84 = ('GEOGCS["x",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],'
         'PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433]%s]')
AREA_FROM_180 = ('GEOGCRS["x",DATUM["Istituto Geografico Militaire 1995",ELLIPSOID["GRS 1980",6378137,298.257222101]],'
                 'CS[ellipsoidal,2],AXIS["lat",north],AXIS["lon",east],ANGLEUNIT["degree",0.0174532925199433],'
                 'USAGE[SCOPE["s"],BBOX[34,180,47,19]]]')
SHORT, LONG, DOUBLE = (3, "H"), (4, "I"), (12, "d")


def tiff(west=0.0, cell=30.0, side=8, samples=1):
    """Web Mercator, in one deflated strip."""
    strip = zlib.compress(b"\1\2" * (side * side // 2))
    strip += bytes(len(strip) % 2)
    tags = {256: (LONG, [side]), 257: (LONG, [side]), 258: (SHORT, [8]), 259: (SHORT, [8]), 262: (SHORT, [1]),
            273: (LONG, [8]), 277: (SHORT, [samples]), 278: (LONG, [side]), 279: (LONG, [len(strip)]),
            33550: (DOUBLE, [cell, cell, 0]), 33922: (DOUBLE, [0, 0, 0, west, 1000, 0]),
            34735: (SHORT, [1, 1, 0, 2, 1024, 0, 1, 1, 3072, 0, 1, 3857])}
    start = 8 + len(strip)
    directory, values = struct.pack("<H", len(tags)), b""
    for tag, ((kind, letter), items) in tags.items():
        packed = struct.pack(f"<{len(items)}{letter}", *items)
        if len(packed) > 4:
            packed, values = struct.pack("<I", start + 6 + 12 * len(tags) + len(values)), values + packed
        directory += struct.pack("<HHI4s", tag, kind, len(items), packed)
    return b"II*\0" + struct.pack("<I", start) + strip + directory + bytes(4) + values


def triangle(crs, east=1):
    shape = {"type": "Polygon", "coordinates": [[[0, 0], [east, 0], [1, 1], [0, 0]]]}
    return {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": crs}},
            "features": [{"type": "Feature", "properties": {"name": "a"}, "geometry": shape}]}


def _with_crs(crs):
    notes = f"<PAMDataset><SRS>{escape(crs)}</SRS><GeoTransform>0,0.1,0,1,0,-0.1</GeoTransform></PAMDataset>"
    return {"m.tif": tiff(), "m.tif.aux.xml": notes.encode()}


class Hostile:
    def __init__(self, load):
        self.client, self._due = load.user(HOSTILE_USER), []
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self._listen, args=(listener,), daemon=True).start()
        host, secret = f"//127.0.0.1:{listener.getsockname()[1]}/a", load.rig.config / "control-0.json"
        crss = [WGS84 % f',AUTHORITY["http","{host}"]', WGS84 % f',AUTHORITY["/vsicurl?header_fil%65={secret}&url=http","{host}"]',
                f"http:{host}", AREA_FROM_180]
        polygons = [*map(triangle, crss), triangle("EPSG:3857", 3.4e38), triangle("EPSG:3857", -1e19), triangle("EPSG:4326", 1e300)]
        headers = [{}, {"west": float("nan")}, {"west": float("inf")}, {"west": 3.4e38}, {"cell": float("nan")},
                   {"cell": 1e300}, {"cell": 1e-300}, {"side": 4000, "samples": 65281}]
        uploads = [*map(_with_crs, crss), *({"m.tif": tiff(**header)} for header in headers)]
        self._attacks = [(act, each) for act in (self._count_within, self._keep_regions) for each in polygons]
        self._attacks += [(self._import, files) for files in uploads]

    def step(self):
        """Every attack comes once before any comes twice."""
        self._due = self._due or self.client.random.sample(self._attacks, len(self._attacks))
        act, payload = self._due.pop()
        act(payload)

    def _listen(self, listener):
        while True:
            with listener.accept()[0] as caller, contextlib.suppress(OSError):
                self.client.write("surprise", promise="24", what="a node contacted a host that a CRS named")
                caller.sendall(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")

    def _is_done(self, path, request):
        client, key = self.client, secrets.token_hex(8)
        call = client.insist("POST", path, request, key)
        if call["status"] != 202:
            return False
        client.write("ack", job=call["answer"]["id"], user=client.user, key=key, ask={}, sent=call["sent"], received=call["received"])
        return (client.wait(call["answer"]) or {}).get("state") == "done"

    def _new_name(self, kind):
        serial = next(SERIALS)
        self.client.write("change", serial=serial, kind=kind, name=f"hostile-{serial}", user=None, state="unknown")
        return f"hostile-{serial}"

    def _count_within(self, regions, raster=SMALL[0]):
        self._is_done("/v1/jobs", {"raster": raster, "regions": regions})

    def _keep_regions(self, polygons):
        name = self._new_name("regions")
        if self.client.insist("PUT", f"/v1/regions/{name}", json.dumps(polygons).encode(), secrets.token_hex(8))["status"] < 300:
            self._count_within(name)

    def _import(self, files):
        client, name = self.client, self._new_name("map")
        upload = client.insist("POST", "/v1/uploads")["answer"]["id"]
        for file, content in files.items():
            client.insist("PUT", f"/v1/uploads/{upload}/{file}/0", content)
        listed = [{"name": file, "bytes": len(content)} for file, content in files.items()]
        if not self._is_done("/v1/maps", {"name": name, "upload": upload, "files": listed, "band": 1}):
            client.insist("DELETE", f"/v1/uploads/{upload}")
        elif client.insist("GET", f"/v1/maps/{name}")["status"] != 200:
            client.write("surprise", promise="13", what=f"the import of {name} is done, but there is no such map")
        else:
            self._is_done("/v1/jobs", {"raster": name})
            self._count_within(triangle("EPSG:4326"), name)
