"""The mesh size across borders, of regions as large as states, is SciPy's by every route."""

import json
import os
from pathlib import Path

import numpy as np
import pytest
from api_checks import census
from local_cluster import Cluster, eventually
from osgeo import gdal
from sample_maps import save
from sample_regions import polygon, save_regions
from scipy import ndimage

ROWS, COLS = 4352, 8448  # Two whole packs, and the rims of four more.
COUNT = int(os.environ.get("LARGE_REGIONS", "4"))


def outline(number):
    """The first two leave out a corner of a pack, which is then the smaller side. The others are stars."""
    if number < 2:
        notch = [(2048, 0), (2048, 2048), (0, 2048)] if number else [(2500.2, 0), (0, 2500.2)]
        return [*notch, (0, ROWS), (COLS, ROWS), (COLS, 0)]
    random = np.random.default_rng(number)
    angles = np.linspace(0, 2 * np.pi, random.integers(5, 14), endpoint=False) + random.random()
    reach = random.uniform(2200, 5000) * random.uniform(0.7, 1, len(angles))
    return (random.uniform((1500, 1000), (7000, 3400)) + (reach * [np.cos(angles), np.sin(angles)]).T).tolist()


@pytest.fixture(scope="module")
def states(tmp_path_factory):
    """A map's file, and for each of some files of one region, the mesh size of each class."""
    folder = tmp_path_factory.mktemp("states")
    blocks = np.random.default_rng(1).choice(np.uint8([1, 2, 3, 255]), (ROWS // 19 + 1, COLS // 19 + 1), p=[0.42, 0.33, 0.2, 0.05])
    cells = blocks.repeat(19, 0).repeat(19, 1)[:ROWS, :COLS]
    file = save(str(folder / "land.tif"), cells, nodata=255, cell=(10, 10))
    whole = np.zeros(cells.shape, np.int32)
    for code in 1, 2, 3:
        labels, _ = ndimage.label(cells == code, np.ones((3, 3)))
        whole += np.int32([0, *np.bincount(labels.ravel())[1:]])[labels]
    expected = {}
    for number in range(COUNT):
        path = save_regions(folder / f"{number}.gpkg", [("state", polygon(file, outline(number)))], file)
        burnt = gdal.Translate("", file, format="MEM")
        gdal.Rasterize(burnt, path, burnValues=[9])
        inside = burnt.ReadAsArray() == 9
        codes, sizes = cells[inside], whole[inside]
        expected[path] = [sizes[codes == code].sum(dtype=np.int64) / np.count_nonzero(codes != 255) / 100 for code in (1, 2, 3)]
    return file, expected


def mesh_sizes(cluster, regions, *words):
    (region,) = census(cluster, *words, "--regions", regions, "--metrics", "mesh_cbc")["regions"]
    return [each["metrics"]["mesh_cbc"] for each in region["classes"]]


def wait_for_the_index(cluster):
    eventually(lambda: json.loads(cluster.run("maps", "--format", "json").stdout)["maps"][0]["warm"] == 1, seconds=240)


def test_a_file_its_import_a_job_and_a_query_agree_with_scipy(states, new_cluster, tmp_path):
    file, expected = states
    cluster = new_cluster(workers=1)
    cluster.run("import", file, "--to", tmp_path / "land")
    cluster.run("import", file, "--name", "land")
    wait_for_the_index(cluster)
    for regions, sizes in expected.items():
        for words in ["run", file], ["run", tmp_path / "land"], ["submit", "land", "--wait"], ["query", "land"], ["query", "land", "--no-reuse"]:
            assert mesh_sizes(cluster, regions, *words) == pytest.approx(sizes, rel=1e-12), (regions, words)


def test_what_the_last_release_remembered_changes_no_answer(states, new_cluster, tmp_path):
    earlier = Path(__file__).parents[2] / "build-0.4.0" / "patchcensus"
    if not earlier.is_file():
        pytest.skip("it needs the program that `tools/build_release.sh 0.4.0` builds")
    file, expected = states
    regions, sizes = next(iter(expected.items()))
    new = new_cluster(up=False)
    old = Cluster(earlier, new.dir)
    old.up("--workers", 1)
    old.run("import", file, "--to", tmp_path / "land")
    old.run("import", file, "--name", "land")
    wait_for_the_index(old)
    routes = ["run", tmp_path / "land"], ["submit", "land", "--wait"], ["query", "land"]
    for words in routes * 10:  # A shape that keeps coming gets an index of its own.
        assert mesh_sizes(old, regions, *words) == pytest.approx(sizes, rel=1e-12)
    old.run("cluster", "down", "--dir", old.dir)
    new.up()
    for words in routes:
        assert mesh_sizes(new, regions, *words) == pytest.approx(sizes, rel=1e-12)
