"""A layer is not ignored if the regions are a raster (I502)."""

import socket

import pytest
from program import Program
from sample_maps import save, squares
from test_stored_values import shell


@pytest.mark.parametrize("zones", ["imported", "land.tif", "zones.gpkg"])
def test_a_layer_that_zones_lack_is_refused(cli: Program, zones: str) -> None:
    cli("import", save("land.tif", squares([1, 2], 60)), "--to", "imported")
    shell("gdal_translate -ot Int16 land.tif zones.gpkg")
    job = "land.tif", "--regions", zones
    assert len(cli.census(*job)["regions"]) == 2
    assert "zones has none" in cli.refusal("run", *job, "--region-layer", "parks")


def test_a_layer_of_a_clusters_zones_is_refused(cli: Program, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PATCHCENSUS_TOKEN", "unused")
    with socket.socket() as unanswered:
        unanswered.bind(("127.0.0.1", 0))
        monkeypatch.setenv("PATCHCENSUS_SERVER", f"http://127.0.0.1:{unanswered.getsockname()[1]}")
        assert "zones has none" in cli.refusal("submit", "land", "--regions", "zones", "--region-layer", "parks")


def test_the_only_raster_of_a_geopackage_may_be_named(cli: Program) -> None:
    save("land.tif", squares([1, 2], 60))
    shell("gdal_translate -ot Int16 land.tif zones.gpkg")
    assert len(cli.census("land.tif", "--regions", "zones.gpkg", "--region-layer", "zones")["regions"]) == 2


def test_b506_a_raster_with_a_title_keeps_the_name_of_its_table(cli: Program) -> None:
    save("land.tif", squares([1, 2], 60))
    shell("gdal_translate -ot Int16 land.tif z.gpkg -co RASTER_TABLE=zones -co RASTER_IDENTIFIER=Title")
    job = "land.tif", "--regions", "z.gpkg", "--region-layer"
    assert [len(cli.census(*job, name)["regions"]) for name in ("zones", "Title")] == [2, 2]
    assert "zones has none" in cli.refusal("run", *job, "z")
