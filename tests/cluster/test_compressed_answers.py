"""A query's answer is the same text, whether or not its client accepts zstd."""

import ctypes
import json

import pytest
from ground_truth import Sheet
from local_cluster import eventually
from sample_regions import geojson_of
from shapely.geometry import box

PLOTS = geojson_of({"west": box(10.1, 50.1, 10.5, 50.5), "east": box(11.1, 51.1, 11.5, 51.5)})


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    cluster = new_module_cluster("--control-nodes", 1, workers=1)
    file = Sheet("EPSG:4326", (10, 50, 12, 52), 200, 200).save(cluster.dir.parent / "land.tif")
    for name in "a", "b":
        cluster.run("import", file, "--name", name)
    return cluster


def ask(cluster, body, codings):
    """The coding that was used, and the text up to its `run`."""
    def answered():
        response = cluster.request("POST", "/v1/query", headers={"Accept-Encoding": codings}, json=body, stream=True)
        return response.status_code not in (429, 503) and (response.headers, response.raw.read())

    headers, text = eventually(answered)
    if coding := headers.get("Content-Encoding"):
        room = ctypes.create_string_buffer(int(headers["File-Bytes"]))
        size = ctypes.CDLL("libzstd.so.1").ZSTD_decompress(room, ctypes.c_size_t(len(room)), text, ctypes.c_size_t(len(text)))
        assert size == len(room) > len(text)
        text = room.raw
    assert "run" in json.loads(text)
    return coding, text.rpartition(b'"run":')[0]


@pytest.mark.parametrize("raster", ["a", ["a", "b"]], ids=["one", "layers"])
@pytest.mark.parametrize("place", [{"window": [0, 0, 90, 90]}, {"regions": PLOTS}], ids=["window", "regions"])
def test_frames_hold_the_plain_answer(cluster, raster, place):
    answers = [ask(cluster, {"raster": raster, **place}, codings) for codings in ("gzip, zstd", "gzip", "zstd;q=0", "zstd")]
    assert [coding for coding, _ in answers] == ["zstd", None, None, "zstd"]
    assert len({text for _, text in answers}) == 1


def test_a_short_answer_stays_plain(cluster):
    assert ask(cluster, {"raster": "a", "window": [0, 0, 1, 1], "metrics": ["ta"]}, "zstd")[0] is None
