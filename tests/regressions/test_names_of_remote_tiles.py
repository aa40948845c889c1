"""Of a VRT's tiles on a server, only the first gives it names."""

from pathlib import Path

import pytest
from osgeo import gdal
from program import Program
from test_names_beneath_a_vrt import NAMES, save_tile

from regressions.servers import Site, serving


@pytest.mark.parametrize("order", [pytest.param("10", marks=pytest.mark.control), "01"])
def test_i505_a_class_that_a_remote_tile_calls_no_data_is_asked_about(
    patchcensus_path: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, order: str
) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    save_tile(0, {1: "Forest", 2: "Crop"}, by_arcgis=False)
    save_tile(1, NAMES, by_arcgis=False)
    gdal.BuildVRT("it.vrt", [f"tiles/{number}.tif" for number in order])
    with serving(Site()) as site:
        site.files.update({file.name: file.read_bytes() for file in Path("tiles").iterdir()})
        Path("it.vrt").write_text(Path("it.vrt").read_text().replace('"1">tiles', f'"0">/vsicurl/{site.url}'))
        assert "no-data by its name" in Program(patchcensus_path).refusal("run", "it.vrt")
