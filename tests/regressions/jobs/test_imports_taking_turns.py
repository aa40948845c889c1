"""Y23: one user's long import must not keep another's from ever getting room for its sandbox."""

import struct
import zlib
from pathlib import Path

import pytest
from local_cluster import eventually

from ..attacker import analyst
from ..reading.test_legal_maps import deflated_years


def write_many_years(path, bands, across):
    """Tiles of 2,048 cells with interleaved bands. They share their bytes only to save the test's time."""
    packer, count = zlib.compressobj(6), across * across
    tile = b"".join(packer.compress(b"\1" * 2048 * 2048) for _ in range(bands)) + packer.flush()
    tags = {256: [2048 * across], 257: [2048 * across], 258: [8], 259: [8], 262: [1], 277: [bands], 284: [1],
            322: [2048], 323: [2048], 324: [1 << 16] * count, 325: [len(tile)] * count}
    entries, lists = b"", b""
    for tag, values in tags.items():
        entries += struct.pack("<HHII", tag, 4, len(values), values[0] if len(values) == 1 else 1024 + len(lists))
        lists += struct.pack(f"<{len(values)}I", *values)
    Path(path).write_bytes(((b"II*\0" + struct.pack("<IH", 8, len(tags)) + entries).ljust(1024, b"\0") + lists).ljust(1 << 16, b"\0") + tile)


@pytest.mark.parametrize("bands, cores", [pytest.param(20, 1, marks=pytest.mark.control), (85, 1), (85, 2)])
def test_y23_a_small_import_gets_its_turn_beside_a_long_one(small, bands, cores):
    write_many_years("long.tif", bands, 80)
    deflated_years()
    cluster = small("--set", f'import_url_prefixes=["file://{Path.cwd()}/"]', "--set", f"worker_cores={cores}")

    def begin(user, file):
        body = {"name": user, "url": f"file://{Path.cwd()}/{file}", "band": 1}
        return cluster.request("POST", "/v1/maps", headers=analyst(cluster, user), json=body).json()["id"]

    long = begin("eve", "long.tif")
    eventually(lambda: cluster.request("GET", f"/v1/jobs/{long}").json()["progress"] > 0)
    short = begin("ann", "m.tif")
    assert cluster.wait(short, seconds=60)["state"] == "done"  # Alone it takes 2 s.
