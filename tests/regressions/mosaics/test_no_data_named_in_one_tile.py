"""One tile calls a code "No data", and another tile has a different name for it."""

from pathlib import Path

import numpy as np
import pytest
import rasterio
from osgeo import gdal
from program import Program

from ..in_python.test_what_objects_know import X, Y, write_map


@pytest.mark.parametrize(("other_name", "words"), [
    pytest.param("No data", ["it.vrt", "--window=0,0,100,100"], id="alike", marks=pytest.mark.control),
    pytest.param("Wetland", ["it.vrt", "--window=0,0,100,100"], id="window"),
    pytest.param("Unclassified", ["it.vrt"], id="vague_in_a_vrt"),
    pytest.param("Unclassified", ["tiles"], id="vague_in_a_folder"),
])
def test_c607_a_tiles_no_data_is_not_counted_unasked(
    patchcensus_path: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, other_name: str, words: list[str]
) -> None:
    monkeypatch.chdir(tmp_path)
    Path("tiles").mkdir()
    cells = np.tile(np.repeat(np.uint8([1, 2, 3, 2, 1]), 20), (100, 1))
    tiles = {"tiles/near.tif": (0, "No data"), "tiles/far.tif": (200_000, other_name)}
    for path, (east, name) in tiles.items():
        write_map(path, cells, corner=(X + east, Y))
        with rasterio.open(path, "r+") as file:
            file.update_tags(1, CLASS_1="Forest", CLASS_2="Town", CLASS_3=name)
    gdal.BuildVRT("it.vrt", list(tiles))
    said = Program(patchcensus_path).refusal("run", *words)
    assert "no-data by its name" in said or "name their classes differently" in said


def test_c607_only_a_name_of_the_vrts_own_overrules_a_tile(
    patchcensus_path: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    cells = np.tile(np.repeat(np.uint8([1, 2, 3, 2, 1]), 20), (100, 1))
    for path, east, name in ("far.tif", 200_000, "Wetland"), ("near.tif", 0, "No data"):
        write_map(path, cells, corner=(X + east, Y))
        tile = gdal.Open(path, gdal.GA_Update)
        tile.GetRasterBand(1).SetCategoryNames(["", "Forest", "Town", name])
        del tile
    gdal.BuildVRT("it.vrt", ["far.tif", "near.tif"])
    gdal.Translate("crop.vrt", "it.vrt", srcWin=[0, 0, 100, 100])
    cli = Program(patchcensus_path)
    for vrt in Path("crop.vrt"), Path("it.vrt"):
        assert "no-data by its name" in cli.refusal("run", vrt, "--window=0,0,100,100")
        file = gdal.Open(str(vrt), gdal.GA_Update)
        file.GetRasterBand(1).SetCategoryNames(["", "Forest", "Town", "Lake"])
        del file
        assert cli.census(vrt, "--window=0,0,100,100")["classes"][-1]["name"] == "Lake"
