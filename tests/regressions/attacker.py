"""An attacker's tools: tokens, files made by hand, and the workers' password."""

import ctypes
import json
import re
import socket
import struct

import requests

from .busy_cluster import MIB

WGS84 = ('GEOGCS["x",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],'
         'PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433]]')  # fmt: skip
TRIANGLE = {"type": "Polygon", "coordinates": [[[0, 0], [1, 0], [1, 1], [0, 0]]]}


def new_token(cluster, user, role="analyst"):
    return cluster.request("POST", "/v1/tokens", json={"user": user, "role": role}).json()


def analyst(cluster, user="eve"):
    return {"Authorization": "Bearer " + new_token(cluster, user)["token"]}


def add_land(cluster):
    assert cluster.wait(cluster.submit_synth("land"))["state"] == "done"


def ask_slowly(cluster, method, path, headers, **more):
    return requests.request(method, cluster.roster["servers"][0] + path, headers=headers, timeout=100, **more)


def end_of(cluster, answer):
    """The state in which a submission ends: done, failed or refused."""
    return cluster.wait(answer.json()["id"], seconds=90)["state"] if answer.status_code == 202 else "refused"


def named_features(geometries, crs=None):
    listed = [{"type": "Feature", "properties": {"name": name}, "geometry": shape} for name, shape in geometries]
    named = {"crs": {"type": "name", "properties": {"name": crs}}} if crs else {}
    return {"type": "FeatureCollection", "features": listed, **named}


def number(value):
    out = bytearray()
    while value >= 128:
        out.append(value & 127 | 128)
        value >>= 7
    return bytes(out + bytes([value]))


def text(value):
    return number(len(value)) + value


def seal(tag, body):
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    checksum.restype, checksum.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    return tag + body + struct.pack("<Q", checksum(tag + body, len(tag + body)))


def tiff(cols=8, rows=8, cells=None, tags=()):
    """A TIFF of bytes in one strip. `tags` maps a tag to its type and its values."""
    cells = b"\1\2" * (cols * rows // 2) if cells is None else cells
    fields = {256: (4, [cols]), 257: (4, [rows]), 258: (3, [8]), 259: (3, [1]), 262: (3, [1]), 273: (4, [8]),
              277: (3, [1]), 278: (4, [rows]), 279: (4, [len(cells)]), **dict(tags)}  # fmt: skip
    start = 8 + len(cells)
    end, directory, values = start + 6 + 12 * len(fields), struct.pack("<H", len(fields)), b""
    for tag, (kind, items) in sorted(fields.items()):
        packed = items if kind == 2 else struct.pack(f"<{len(items)}" + {3: "H", 4: "I", 12: "d"}[kind], *items)
        place = packed.ljust(4, b"\0") if len(packed) <= 4 else struct.pack("<I", end + len(values))
        directory += struct.pack("<HHI", tag, kind, len(items)) + place
        values += packed + bytes(len(packed) % 2) if len(packed) > 4 else b""
    return b"II*\0" + struct.pack("<I", start) + cells + directory + bytes(4) + values


def placed_at(x):
    return {33550: (12, [30, 30, 0]), 33922: (12, [0, 0, 0, x, 1000, 0])}


def upload(cluster, who, name, files, sizes=()):
    """Sends a GeoTIFF and its side files as the page does. Returns the body of their import."""
    folder = cluster.request("POST", "/v1/uploads", headers=who).json()["id"]
    for file, content in files.items():
        for piece, at in enumerate(range(0, len(content), 4 * MIB)):
            sent = cluster.request("PUT", f"/v1/uploads/{folder}/{file}/{piece}", headers=who, data=content[at : at + 4 * MIB])
            assert sent.status_code == 204, sent.text
    listed = [{"name": file, "bytes": dict(sizes).get(file, len(content))} for file, content in files.items()]
    return {"name": name, "upload": folder, "files": listed}


def import_geotiff(cluster, who, name, files, sizes=()):
    return cluster.request("POST", "/v1/maps", headers=who, json=upload(cluster, who, name, files, sizes))


class Thief:
    """Talks to the first lane with nothing but worker.json."""

    def __init__(self, cluster):
        config = json.loads(cluster.config_file("worker").read_text())
        self.format = int(re.search(r'format="(\d+)"', cluster.request("GET", "/metrics").text)[1])
        self.lane = socket.create_connection(("127.0.0.1", config["control"][0]["engine_port"]), timeout=20)
        self.lines = self.lane.makefile("rb")
        login = {"user": "patchcensus", "pass": config["credentials"]["engine_password"], "verbose": False}
        self.lane.sendall(f"CONNECT {json.dumps(login)}\r\nSUB in.thief.> 1\r\n".encode())

    def publish(self, subject, payload=b"", reply=""):
        self.lane.sendall(f"PUB {subject} {reply} {len(payload)}\r\n".encode() + payload + b"\r\n")

    def message(self, kind, fields):
        """`kind` is a place in the variant Message of src/cluster/messages.h."""
        return seal(b"PCmsg", number(self.format) + number(kind) + fields)

    def close(self):
        self.lines.close()
        self.lane.close()
