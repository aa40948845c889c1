"""A tile's no-data erases cells of the old map only when the user says so."""

import numpy as np
import patchcensus
import pytest
from sample_maps import counts, save, squares

OLD = squares([10, 20, 30], 200)
OLD[:20] = 255
ALERTS = np.full(OLD.shape, 255, np.uint8)
ALERTS[50:53, 60:64] = ALERTS[10, 20:30] = 30


@pytest.fixture(scope="module")
def one_cluster(new_module_cluster):
    return new_module_cluster("--control-nodes", 1, workers=1)


@pytest.fixture(params=["here", "on a cluster"])
def place(request, patchcensus_path, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    save("old", OLD, nodata=255, options=())
    if request.param == "here":
        return patchcensus
    roster = request.getfixturevalue("one_cluster").roster
    client = patchcensus.Client(roster["servers"], roster["token"])
    client.import_map("old", "old", overwrite=True)
    return client


def cells_of(place, name):
    return place.run(name).classes["cells"].to_dict()


def test_sparse_alerts_do_not_erase_a_map(place):
    alerts = save("alerts.tif", ALERTS, nodata=255)
    with pytest.raises(patchcensus.Error, match=r"no-data where the old map has data.*keep.*erase"):
        place.update_map("old", "asked", alerts)
    place.update_map("old", "erased", alerts, tile_nodata="erase")
    assert cells_of(place, "erased") == {30: 22}

    more = np.where(np.eye(200, dtype=bool), 10, 255).astype(np.uint8)
    place.update_map("old", "kept", [alerts, save("more.tif", more, nodata=255)], tile_nodata="keep")
    expected = np.where(more != 255, more, np.where(ALERTS != 255, ALERTS, OLD))
    assert cells_of(place, "kept") == counts(expected[expected != 255])


def test_a_tile_with_the_old_maps_no_data_needs_no_word(place):
    tile = np.where(OLD == 10, 20, OLD)
    place.update_map("old", "coast", save("tile.tif", tile, nodata=255))
    assert cells_of(place, "coast") == counts(tile[tile != 255])
