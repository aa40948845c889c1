"""A VRT's later tiles on a server are opened only when they are read. Their names count all the same."""

from functools import partial
from pathlib import Path
from typing import Any

import pytest
from osgeo import gdal
from program import Program
from test_names_beneath_a_vrt import NAMES, save_tile

from regressions.servers import Site, serving


@pytest.mark.parametrize("join", [gdal.BuildVRT, partial(gdal.BuildVRT, xRes=15, yRes=15)], ids=["list", "resampled"])
@pytest.mark.parametrize("order", [pytest.param("10", marks=pytest.mark.control), "01"])
def test_i505_a_class_that_a_remote_tile_calls_no_data_is_asked_about(
    patchcensus_path: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, order: str, join: Any
) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    save_tile(0, {1: "Forest", 2: "Crop"}, by_arcgis=False)
    save_tile(1, NAMES, by_arcgis=False)
    join("it.vrt", [f"tiles/{number}.tif" for number in order])
    with serving(Site()) as site:
        site.files.update({file.name: file.read_bytes() for file in Path("tiles").iterdir()})
        Path("it.vrt").write_text(Path("it.vrt").read_text().replace('"1">tiles', f'"0">/vsicurl/{site.url}'))
        cli = Program(patchcensus_path)
        for words in ("run", "it.vrt"), ("import", "it.vrt", "--to", "new"), ("run", "tiles/0.tif", "--regions", "it.vrt"):
            assert "no-data by its name" in cli.refusal(*words)
        for fill, codes in ("3", [1, 2, 4]), ("none", [1, 2, 3, 4]):
            assert [each["class"] for each in cli.census("it.vrt", "--fill", fill)["classes"]] == codes
