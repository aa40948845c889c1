"""A GeoTIFF that is uploaded in pieces, as the page sends it."""

import json
import subprocess
from pathlib import Path

import numpy as np
import pytest
from api_checks import accepted, problem
from sample_maps import disc, save, squares

PIECE = 4 << 20
NODATA_12 = b'<PAMDataset><PAMRasterBand band="1"><NoDataValue>12</NoDataValue></PAMRasterBand></PAMDataset>'


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    return new_module_cluster(workers=2)


def translate(source, out, *options):
    subprocess.run(["gdal_translate", "-q", *options, source, out], check=True)
    return out


def send(cluster, files, leave_out=None):
    upload = cluster.request("POST", "/v1/uploads").json()["id"]
    for name, content in files.items():
        for piece, at in enumerate(range(0, len(content), PIECE)):
            if piece != leave_out:
                path = f"/v1/uploads/{upload}/{name}/{piece}"
                assert cluster.request("PUT", path, data=content[at : at + PIECE]).status_code == 204
    return {"upload": upload, "files": [{"name": n, "bytes": len(c)} for n, c in files.items()]}


def ending_of(cluster, name, source):
    job = accepted(cluster.request("POST", "/v1/maps", json={"name": name, **source}))
    return cluster.request("GET", f"/v1/jobs/{job}?wait=100").json()


@pytest.mark.parametrize("tiled", ["YES", "NO"])
def test_pieces_and_a_side_file_give_what_run_gives(cluster, patchcensus_path, samples, tmp_path, tiled):
    tiff = translate(samples / "clc.tif", tmp_path / "a.tif", "-outsize", "4500", "3000", "-co", f"TILED={tiled}")
    (tmp_path / "a.tif.aux.xml").write_bytes(NODATA_12)
    source = send(cluster, {"a.tif": tiff.read_bytes(), "a.tif.aux.xml": NODATA_12})
    assert ending_of(cluster, tiled, source)["state"] == "done"

    job = accepted(cluster.request("POST", "/v1/jobs", json={"raster": tiled}))
    cluster.wait(job)
    result = cluster.request("GET", f"/v1/jobs/{job}/result").json()
    local = subprocess.check_output([patchcensus_path, "run", tiff, "--format", "json"])
    assert result["digest"] == json.loads(local)["digest"]
    assert 12 not in [each["class"] for each in result["classes"]]


@pytest.mark.parametrize("fill, classes", [(0, [1, 2, 3]), ("none", [0, 1, 2, 3])])
def test_an_import_asks_about_fill_and_the_map_keeps_the_answer(cluster, tmp_path, fill, classes):
    files = {"a.tif": Path(save(str(tmp_path / "a.tif"), squares([1, 2, 3]) * disc())).read_bytes()}
    name = f"clipped-{fill}"
    ending = ending_of(cluster, name, send(cluster, files))
    assert "give --fill 0 to leave it out" in ending["reason"] and ending["cause"] == "bad_input"
    assert cluster.request("GET", f"/v1/maps/{name}").status_code == 404
    assert ending_of(cluster, name, send(cluster, files) | {"fill": fill})["state"] == "done"
    result = json.loads(cluster.run("submit", name, "--wait", "--format=json").stdout)
    assert ([each["class"] for each in result["classes"]], result["warnings"]) == (classes, [])


def test_v807_an_import_asks_about_a_missing_tile_that_lies_in_two_packs(cluster, tmp_path):
    cells = np.random.default_rng(1).integers(2, size=(600, 9000), dtype=np.uint8)
    cells[100:200, 7700:8700] = 0
    files = {"a.tif": Path(save(str(tmp_path / "a.tif"), cells)).read_bytes()}
    ending = ending_of(cluster, "mosaic", send(cluster, files))
    assert "missing tile" in ending["reason"] and ending["cause"] == "bad_input"
    assert cluster.request("GET", "/v1/maps/mosaic").status_code == 404


@pytest.mark.parametrize("value", [-9999, 255])
def test_an_import_asks_about_one_cell_that_is_no_class(cluster, tmp_path, value):
    cells = squares([1, 2, 3], 1500, dtype=np.int16)
    cells[400, 400] = value
    source = send(cluster, {"a.tif": Path(save(str(tmp_path / "a.tif"), cells)).read_bytes()})
    assert '"fill" must be' in problem(cluster.request("POST", "/v1/maps", json={"name": "a", "fill": "x", **source}), 400)
    assert f"give --fill {value}" in ending_of(cluster, f"holed{value}", source)["reason"]


def test_a_missing_piece_is_an_error_and_not_no_data(cluster, samples, tmp_path):
    tiff = translate(samples / "clc.tif", tmp_path / "a.tif", "-outsize", "4500", "3000")
    ending = ending_of(cluster, "gappy", send(cluster, {"a.tif": tiff.read_bytes()}, leave_out=2))
    assert "piece 2 is missing" in ending["reason"] and ending["cause"] == "bad_input"
    assert cluster.request("GET", "/v1/maps/gappy").status_code == 404


@pytest.mark.parametrize("flipped, state", [(0, "done"), (1, "failed")])
def test_a_piece_that_is_sent_again_never_changes_the_map(cluster, samples, tmp_path, flipped, state):
    content = translate(samples / "clc.tif", tmp_path / "a.tif", "-outsize", "4500", "3000").read_bytes()
    source = send(cluster, {"a.tif": content})
    again = bytes([content[PIECE] ^ flipped]) + content[PIECE + 1 : 2 * PIECE]
    assert cluster.request("PUT", f"/v1/uploads/{source['upload']}/a.tif/1", data=again).status_code == 204
    ending = ending_of(cluster, state, source)
    assert ending["state"] == state
    assert not flipped or "a.tif.1 was sent twice" in ending["reason"]


def test_an_upload_leads_to_no_other_file(cluster, samples, tmp_path):
    secret = samples / "clc.tif"
    overviews = translate(secret, tmp_path / "b.tif")
    script = f"from osgeo import gdal; gdal.Open('{overviews}', 1).SetMetadataItem('OVERVIEW_FILE', '{secret}', 'OVERVIEWS')"
    subprocess.run(["/usr/bin/python3", "-c", script], check=True)
    for tiff in translate(secret, tmp_path / "a.vrt"), overviews:
        ending = ending_of(cluster, "sly", send(cluster, {"a.tif": tiff.read_bytes()}))
        assert "cannot be opened as a GeoTIFF" in ending["reason"]

    source = send(cluster, {}) | {"name": "sly", "files": [{"name": "../a.tif", "bytes": 9}]}
    assert "cannot name a file" in problem(cluster.request("POST", "/v1/maps", json=source), 400)


def test_an_operator_can_refuse_them(new_cluster):
    cluster = new_cluster("--set", "import_uploaded_geotiffs=false", workers=0)
    source = send(cluster, {}) | {"name": "a", "files": [{"name": "a.tif", "bytes": 9}]}
    piece = cluster.request("PUT", f"/v1/uploads/{source['upload']}/a.tif/0", data=b"II*")
    for answer in piece, cluster.request("POST", "/v1/maps", json=source):
        assert "import_uploaded_geotiffs" in problem(answer, 403)
