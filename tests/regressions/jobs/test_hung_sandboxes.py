"""A read that hangs under a large sandbox must not keep the worker's memory from later imports."""

import os
import struct
import time
import zlib

import pytest
from api_checks import stored_files
from local_cluster import eventually

PIECE = 4 << 20


def years_in_two_pieces(bands, across):
    """Tiles of 2,048 cells with interleaved bands, whose bytes lie in an upload's two pieces by turns."""
    packer, count = zlib.compressobj(6), across * across
    tile = b"".join(packer.compress(b"\1" * 2048 * 2048) for _ in range(bands)) + packer.flush()
    tags = {256: [2048 * across], 257: [2048 * across], 258: [8], 259: [8], 262: [1], 277: [bands], 284: [1], 322: [2048], 323: [2048],
            324: [PIECE if number % 2 else 1 << 16 for number in range(count)], 325: [len(tile)] * count}
    entries, lists = b"", b""
    for tag, values in tags.items():
        entries += struct.pack("<HHII", tag, 4, len(values), values[0] if len(values) == 1 else 1024 + len(lists))
        lists += struct.pack(f"<{len(values)}I", *values)
    head = (b"II*\0" + struct.pack("<IH", 8, len(tags)) + entries).ljust(1024, b"\0") + lists
    return [(head.ljust(1 << 16, b"\0") + tile).ljust(PIECE, b"\0"), tile]


def begin_import(cluster, name, pieces):
    upload = cluster.request("POST", "/v1/uploads").json()["id"]
    for number, piece in enumerate(pieces):
        assert cluster.request("PUT", f"/v1/uploads/{upload}/a.tif/{number}", data=piece).ok
    return cluster.submit({"name": name, "upload": upload, "band": 1, "files": [{"name": "a.tif", "bytes": sum(map(len, pieces))}]}, "/v1/maps")


@pytest.mark.parametrize("hangs", [pytest.param(False, marks=pytest.mark.control), True])
def test_x20_a_later_import_gets_room_after_a_read_hung_under_a_large_sandbox(small, hangs):
    cluster = small()
    long = begin_import(cluster, "long", years_in_two_pieces(94, 40))
    eventually(lambda: cluster.request("GET", f"/v1/jobs/{long}").json()["progress"] > 0)
    if hangs:
        file = min((file for file in stored_files(cluster, "uploads") if "a.tif" in str(file)), key=lambda file: file.stat().st_size)
        os.link(file, kept := cluster.dir / "kept")
        os.mkfifo(pipe := cluster.dir / "pipe")
        pipe.rename(file)
        time.sleep(3)
        kept.rename(file)
    cluster.request("POST", f"/v1/jobs/{long}/cancel")
    short = begin_import(cluster, "short", years_in_two_pieces(94, 2))
    assert cluster.wait(short, seconds=200)["state"] == "done"
    assert "starts anew" not in cluster.log("worker-0")  # The hang has cost only its thread.
