"""Workers import a folder of tiles, from a shared folder and from a real S3 server."""

import json
import os
import shutil
import subprocess
import threading

import pytest
from api_checks import census, problem
from osgeo import gdal

SIZE = "9000x4500"


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    """The folder `allowed` in it is the one that the operator allows."""
    folder = tmp_path_factory.mktemp("shared")
    (folder / "allowed").mkdir()
    return folder


@pytest.fixture(scope="module")
def cluster(new_module_cluster, shared):
    return new_module_cluster("--set", f'import_url_prefixes=["file://{shared}/allowed/"]')


@pytest.fixture(scope="module")
def originals(cluster, shared):
    """44 tiles in strips, with a gap where the 45th would be."""
    cluster.run("synth", shared / "whole.tif", "--size", SIZE, "--preset", "typical")
    folder = shared / "originals"
    folder.mkdir()
    subprocess.run(["/usr/bin/python3", "/usr/bin/gdal_retile.py", "-q", "-ps", "1000", "1000", "-co",
                    "COMPRESS=DEFLATE", "-targetDir", folder, shared / "whole.tif"], check=True)
    (folder / "whole_3_5.tif").unlink()
    (folder / "README.md").write_text("Not a raster.")
    return folder


@pytest.fixture
def tiles(originals, shared, request):
    return shutil.copytree(originals, shared / "allowed" / request.node.originalname / str(id(request)))


def refusal(cluster, url):
    outcome = cluster.run("import", url, "--name", "refused", check=False)
    assert outcome.returncode == 2, outcome.stderr
    problem(cluster.request("GET", "/v1/maps/refused"), 404)
    return outcome.stderr


def test_a_shared_folder_is_read_by_the_workers_and_any_other_is_uploaded(cluster, tiles, originals):
    cluster.run("import", f"file://{tiles}/", "--name", "shared", "--nodata", 10)
    cluster.run("import", originals, "--name", "uploaded", "--nodata", 10)
    expected = census(cluster, "run", tiles, "--nodata", 10)
    assert census(cluster, "submit", "shared", "--wait") == expected
    assert census(cluster, "submit", "uploaded", "--wait") == expected


def test_a_bad_tile_is_named_and_leaves_no_map(cluster, tiles):
    victim = tiles / "whole_2_4.tif"
    whole = victim.read_bytes()
    for content in whole[:20], whole[:-3000]:
        victim.write_bytes(content)
        assert str(victim) in refusal(cluster, f"file://{tiles}/")
    victim.write_bytes(whole)
    again = gdal.Open(str(shutil.copy(victim, tiles / "again.tif")), gdal.GA_Update)
    again.WriteArray(again.ReadAsArray()[::-1].copy())
    del again
    assert "whole_2_4.tif overlaps again.tif" in refusal(cluster, f"file://{tiles}/")
    (tiles / "again.tif").rename(tiles / "whole_2_4.tif.msk")
    assert "whole_2_4.tif.msk could not be read" in refusal(cluster, f"file://{tiles}/")


def test_nothing_leads_out_of_the_allowed_folder(cluster, shared, originals, tiles):
    for url in f"{originals}/", f"{shared}/allowed/../originals/", f"{shared}/allowed2/":
        problem(cluster.request("POST", "/v1/maps", json={"name": "x", "url": f"file://{url}"}), 403)
    for field in {"within": "file:///"}, {"tiles": "maps/x"}:
        body = {"name": "x", "url": f"file://{tiles}/", **field}
        problem(cluster.request("POST", "/v1/maps", json=body), 400)

    link = tiles / "link"
    link.symlink_to(originals)
    for url in f"{tiles}/", f"{link}/", f"{link}/whole_1_1.tif":
        assert "symbolic link" in refusal(cluster, f"file://{url}")
    link.unlink()
    link = tiles / "whole_3_5.tif"
    link.symlink_to(shared / "whole.tif")
    for url in f"{tiles}/", link:
        assert "symbolic link" in refusal(cluster, f"file://{url}")
    link.unlink()
    subprocess.run(["gdal_translate", "-q", "-of", "VRT", shared / "whole.tif", link], check=True)
    assert f"{link} cannot be opened as a GeoTIFF" in refusal(cluster, f"file://{tiles}/")


def test_the_planets_open_ocean_is_no_data(cluster, tmp_path):
    planet = "--preset", "planet", "--size", "30000x4800"
    cluster.run("synth", "--name", "planet", *planet)
    cluster.run("synth", "--to", tmp_path / "planet", *planet)
    assert census(cluster, "submit", "planet", "--wait") == census(cluster, "run", tmp_path / "planet")


def test_a_tile_that_changes_during_the_import_is_named(cluster, tiles):
    done = threading.Event()

    def keep_writing():
        while not done.wait(0.001):
            (tiles / "whole_1_2.tif").touch()

    writer = threading.Thread(target=keep_writing)
    writer.start()
    try:
        assert "whole_1_2.tif changed" in refusal(cluster, f"file://{tiles}/")
    finally:
        done.set()
        writer.join()


def test_tiles_in_a_bucket(new_cluster, s3_server, originals):
    def put(key, file):
        assert s3_server.status_of("PUT", f"/{key}", body=f"@{file}") == 200

    for file in originals.iterdir():
        put(f"tiles/land/{file.name}", file)
    put("tiles/landing/other.tif", originals / "whole_1_1.tif")
    url, store = f"s3://{s3_server.bucket}/tiles/land/", s3_server.store_settings("tile-store")
    cluster = new_cluster("--store", store["location"], "--s3-endpoint", store["endpoint"], "--control-nodes", 1,
                          "--s3-access-key", store["access_key"], "--s3-secret-key", store["secret_key"],
                          "--set", f'import_url_prefixes=["{url}"]')  # fmt: skip
    expected = census(cluster, "run", originals)
    cluster.run("import", url, "--name", "land")
    assert census(cluster, "submit", "land", "--wait") == expected
    here = subprocess.run([cluster.program, "run", url, "--format=json"], check=True, capture_output=True,
                          env=os.environ | s3_server.gdal_settings())  # fmt: skip
    assert json.loads(here.stdout)["digest"] == expected["digest"]

    assert "holds no .tif files" in refusal(cluster, url + "nowhere/")
    put("tiles/land/whole_2_2.tif", originals / "README.md")
    assert url + "whole_2_2.tif" in refusal(cluster, url)
