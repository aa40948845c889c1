"""A side file counts as absent only if the server still says so at the end, in each usual spelling."""

import json
import subprocess
from pathlib import Path

import pytest
from osgeo import gdal
from sample_maps import save, squares

from ..servers import Site, serving

NO_DATA_IS_3 = b'<PAMDataset><PAMRasterBand band="1"><NoDataValue>3</NoDataValue></PAMRasterBand></PAMDataset>'


@pytest.fixture
def site(tmp_path):
    with serving(Site()) as site:
        site.files["Land.tif"] = Path(save(str(tmp_path / "land.tif"), squares([1, 2, 3]))).read_bytes()
        yield site


@pytest.fixture(params=["", "/vsicurl/"])
def attempt(request, patchcensus_path, site, tmp_path):
    def run(verb, *words):
        return subprocess.run([patchcensus_path, verb, f"{request.param}{site.url}/Land.tif", *words],
                              capture_output=True, text=True, cwd=tmp_path, timeout=300)
    return run


@pytest.mark.parametrize("words", [["run"], ["import", "--to", "imported"]])
def test_a_side_file_that_is_missing_for_one_request_is_not_left_out(site, attempt, words):
    asked = []

    def arrive_after_one_request(name, _first):
        if name == "Land.tif.aux.xml" and name in asked:
            site.files[name] = NO_DATA_IS_3
        asked.append(name)

    site.before = arrive_after_one_request
    done = attempt(*words)
    assert done.returncode == 2 and "Land.tif.aux.xml seemed absent" in done.stderr
    assert [each["class"] for each in json.loads(attempt("run", "--format=json").stdout)["classes"]] == [1, 2]


@pytest.mark.parametrize("spelling", ["Land.tif.AUX.XML", "LAND.TIF.AUX.XML", "land.tif.aux.xml"])
def test_a_side_file_in_another_usual_spelling_is_not_left_out(site, attempt, spelling):
    site.files[spelling] = NO_DATA_IS_3
    done = attempt("run")
    assert done.returncode == 2 and spelling in done.stderr and "rename it to Land.tif.aux.xml" in done.stderr


def test_workers_try_the_usual_spellings_too(site, small):
    cluster = small("--set", f"import_url_prefixes={json.dumps([site.url + '/'])}")
    world = b"30\n0\n0\n-30\n500015\n5799985\n"
    for spelling, content in ("LAND.TFW", world), ("land.tfw", world), ("LAND.TIF.AUX.XML", NO_DATA_IS_3):
        bare = gdal.GetDriverByName("GTiff").Create(str(cluster.dir / "bare.tif"), 100, 100)
        bare.GetRasterBand(1).WriteArray(squares([1, 2, 3]))
        del bare
        site.files.update({"Land.tif": (cluster.dir / "bare.tif").read_bytes(), spelling: content})
        done = cluster.run("import", f"{site.url}/Land.tif", "--name", "land", check=False)
        assert done.returncode == 2 and spelling in done.stderr, (spelling, done.stderr)
        del site.files[spelling]
    cluster.run("import", f"{site.url}/Land.tif", "--name", "land")
