"""Python counts the rasters that it holds in memory one by one, and refuses what the program refuses of files."""

from pathlib import Path

import patchcensus
import pytest
import rasterio
from sample_maps import land, save


@pytest.fixture
def years(cli, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(cli.path))
    cells = land(40, 40, codes=(1, 2, 3))
    fine = Path(save("fine.tif", cells, 255, (15, 15))).read_bytes()
    with rasterio.open(save("coarse.tif", cells, 255)) as coarse, rasterio.MemoryFile(fine) as file:
        yield {"coarse": coarse, "fine": file.open()}


@pytest.mark.parametrize("options", [
    {"edge_depth": 2}, {"metrics": ["tca"]}, {"mmu": "6cells"}, {"kind": "density", "forest": [1], "side": 5}])
def test_a_size_in_cells_is_refused(years, options):
    with pytest.raises(patchcensus.BadInput, match="whose cells differ"):
        patchcensus.run(years, **options)


def test_sizes_on_the_ground_are_taken(years):
    result = patchcensus.run(years, edge_depth="60m", mmu="0.5ha", convention="landscapemetrics")
    assert [each["layer"] for each in result.document["layers"]] == ["coarse", "fine"]


def test_moving_windows_give_each_map_s_range(years):
    result = patchcensus.run(years, kind="focal", metric="pr", radius="90m")
    assert [each["values"]["most"] for each in result.document["layers"]] == [3, 3]


def test_a_grid_is_taken_only_if_its_squares_agree(years):
    assert len(patchcensus.run(years, grid="300m").document["layers"]) == 2
    for side in 10, "315m":
        with pytest.raises(patchcensus.BadInput, match="squares would be other places"):
            patchcensus.run(years, grid=side)
