"""The Python package on one machine."""

import gc
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
import patchcensus
import pytest
from osgeo import gdal
from sample_maps import land, save

PACKAGE = Path(__file__).parents[2] / "python"

pytestmark = pytest.mark.filterwarnings("ignore::patchcensus.MapWarning")


@pytest.fixture(autouse=True)
def program(cli, patchcensus_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))


def test_an_array_gives_the_patches_that_one_sees():
    cells = [[1, 1, 2],
             [2, 2, 1],
             [0, 2, 1]]  # fmt: skip
    with pytest.warns(patchcensus.MapWarning, match="no CRS"):
        result = patchcensus.run(cells, cell_size=100, nodata=0, connectivity=4, patches=True)
    assert result.classes[["np", "ca", "largest"]].to_dict("index") == {
        1: {"np": 2, "ca": 4, "largest": 2},
        2: {"np": 2, "ca": 4, "largest": 3},
    }
    assert result.landscape["te"].item() == 600
    assert result.classes["pafrac"].isna().all() and result.classes["pafrac"].dtype == float
    assert sorted(result.patches()["area_ha"]) == [1, 2, 2, 3]
    assert patchcensus.run(cells, nodata=0).landscape["np"].item() == 2


def test_arrays_of_any_kind_equal_the_file():
    cells = land(90, 70, codes=(-5, 7, 20, 300, 9), dtype=np.int16)
    expected = patchcensus.run(Path(save("land.tif", cells, nodata=9, cell=(30, 20))))
    for array, nodata in [
        (np.asfortranarray(cells.astype(np.int64)), 9),
        (np.ma.masked_equal(cells, 9), None),
        (np.where(cells == 9, np.nan, cells), None),
    ]:
        found = patchcensus.run(
            array, nodata=nodata, cell_size=(30, 20), crs="EPSG:3035", origin=(4e6, 3e6)
        )
        assert found.digest == expected.digest
        pd.testing.assert_frame_equal(found.classes, expected.classes)
    assert patchcensus.run(cells == 7).classes.loc[1, "np"] == expected.classes.loc[7, "np"]
    assert patchcensus.run(np.full((2, 2), np.nan), fill="none").classes.empty


@pytest.mark.parametrize("nodata, classes", [(9, [1]), ("9", [1]), ("none", [1, 9])])
def test_masked_cells_stay_no_data_beside_a_nodata_value(nodata, classes):
    for array in np.ma.masked_equal([[1, 9, 3]], 3), np.array([[1, 9, np.nan]]):
        assert list(patchcensus.run(array, nodata=nodata).classes.index) == classes


def test_each_option_reaches_the_program_and_the_tidy_table_is_its_own(cli):
    save("land.tif", land(200, 150))
    flags = "--reclass 7=20,90=nodata --window 5,6,100,120 --connectivity 4 --count-boundary "
    flags += "--contrast 0:20=0.25 --max-classes 9 --metrics default,area_md --format csv"
    Path("tidy.csv").write_text(cli("run", "land.tif", *flags.split()))
    result = patchcensus.run(
        "land.tif",
        reclass={np.uint8(7): np.int64(20), 90: None},
        window=np.array([5, 6, 100, 120]),
        connectivity=4,
        count_boundary=True,
        contrast={(0, 20): 0.25},
        max_classes=9,
        metrics="default, area_md",
    )
    expected = pd.read_csv("tidy.csv", dtype={"class": "Int64", "id": "Int64"})
    pd.testing.assert_frame_equal(result.tidy(), expected)


def test_the_kept_files_come_whole_or_in_chunks_and_go_with_the_result(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    result = patchcensus.run(land(200, 150), patches=True, labels=True)
    table = result.patches()
    assert len(table) == result.landscape["np"].item() > 100
    pd.testing.assert_frame_equal(pd.concat(result.patches(chunksize=100)), table)
    result.save("labels", "ids.tif")
    ids, cells = np.unique(gdal.Open("ids.tif").ReadAsArray(), return_counts=True)
    assert dict(zip(ids, cells)) == dict(zip(table["row"] * 150 + table["col"] + 1, table["cells"]))
    with pytest.raises(patchcensus.BadInput, match="overwrite"):
        result.save("labels", "ids.tif")
    del result
    gc.collect()
    assert sorted(os.listdir(tmp_path)) == ["ids.qml", "ids.tif"]


def test_errors_carry_the_programs_sentence(cli, monkeypatch):
    with pytest.raises(patchcensus.BadInput) as raised:
        patchcensus.run("-absent.tif")
    assert "-absent.tif" in str(raised.value) and "patchcensus:" not in str(raised.value)
    with pytest.raises(patchcensus.BadInput, match="whole numbers"):
        patchcensus.run([[0.5]])
    with pytest.raises(patchcensus.BadInput, match="patches=True"):
        patchcensus.run([[1]]).patches()
    with pytest.raises(patchcensus.BadInput, match="no metric called ''"):
        patchcensus.run([[1]], metrics=[""])
    with pytest.raises(TypeError, match="conectivity"):
        patchcensus.run([[1]], conectivity=4)
    monkeypatch.setenv("PATCHCENSUS", "absent")
    with pytest.raises(patchcensus.Error, match="install it"):
        patchcensus.run([[1]])


def test_the_package_installs_with_pip(tmp_path):
    subprocess.run(["cp", "-r", PACKAGE, "source"], check=True)
    offline = "--no-index", "--no-deps", "--no-build-isolation"
    pip = sys.executable, "-m", "pip", "install", "--quiet"
    subprocess.run([*pip, *offline, "--target", "site", "./source"], check=True)
    assert Path("site/patchcensus/py.typed").exists()
    census = "import patchcensus; assert patchcensus.run([[1, 2]]).landscape.np[0] == 2"
    subprocess.run([sys.executable, "-c", census], cwd="site", check=True)
