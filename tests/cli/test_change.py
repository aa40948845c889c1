"""The change between two maps, against NumPy and scikit-image, and against `verify`."""

from collections import Counter, defaultdict

import numpy as np
import pytest
from label_oracle import expected_labels
from osgeo import gdal
from program import metrics_of, read_csv
from sample_maps import land, save

import patchcensus

BOTH = ("before.tif", "after.tif")
NO_DATA = 255
FATES = {"before": ("lost", "continued", "split"), "after": ("new", "continued", "merged")}


def two_dates(rows, cols):
    """A fifth of the cells change, in blobs."""
    before = land(rows, cols)
    return before, np.where(land(rows, cols, seed=2) == 7, land(rows, cols, seed=3), before)


def save_both(maps, **options):
    for name, cells in zip(BOTH, maps):
        save(name, cells, nodata=NO_DATA, **options)


def change(cli, *words, verb="change"):
    """The result and the sorted table of fates."""
    kind = ("--kind", "change") if verb == "verify" else ()
    result = cli.census(*words, *kind, "--fates", "fates.csv", "--overwrite", verb=verb)
    return result, sorted(tuple(row.items()) for row in read_csv("fates.csv"))


def fates_in(table):
    return {(row["date"], int(row["id"])):
            (row["fate"], int(row["cells"]), int(row["shared_cells"]), int(row["linked_id"]))
            for row in map(dict, table)}


def expected_fates(maps, connectivity):
    ids = [expected_labels(cells, cells != NO_DATA, connectivity)[0] for cells in maps]
    is_shared = (maps[0] == maps[1]) & (maps[0] != NO_DATA)
    fates = {}
    for date, own, other in (("before", *ids), ("after", *reversed(ids))):
        links = defaultdict(dict)
        pairs = np.unique(own[is_shared] << 32 | other[is_shared], return_counts=True)
        for pair, cells in zip(*(each.tolist() for each in pairs)):
            links[pair >> 32][pair & 0xffffffff] = cells
        for name, cells in zip(*(each.tolist() for each in np.unique(own[own > 0], return_counts=True))):
            linked = links[name]
            fates[date, name] = (FATES[date][min(len(linked), 2)], cells, sum(linked.values()),
                                 min(linked, default=0))
    return fates


def cells_by_pair(result):
    code = {None: NO_DATA}
    return {tuple(code.get(each[end], each[end]) for end in ("from", "to")): each["cells"]
            for each in result["transitions"]}


def test_the_example_of_the_manual(cli):
    save_both(np.array([[[1, 1, 1, 1, 1, 255, 1, 255, 255, 255, 1, 255, 1]],
                        [[1, 1, 255, 1, 1, 255, 255, 255, 1, 255, 1, 1, 1]]], np.uint8))
    result, table = change(cli, *BOTH)
    assert result["transitions"][1] == {"from": 1, "to": None, "cells": 2, "area_ha": 0.18}
    assert fates_in(table) == {
        ("before", 1): ("split", 5, 4, 1), ("before", 7): ("lost", 1, 0, 0),
        ("before", 11): ("continued", 1, 1, 11), ("before", 13): ("continued", 1, 1, 11),
        ("after", 1): ("continued", 2, 2, 1), ("after", 4): ("continued", 2, 2, 1),
        ("after", 9): ("new", 1, 0, 0), ("after", 11): ("merged", 3, 2, 11)}
    assert cli("change", *BOTH, "--format", "csv").splitlines()[:3] == [
        "from,to,cells,area_ha", "1,1,6,0.54", "1,NA,2,0.18"]


@pytest.mark.parametrize("connectivity", [4, 8])
def test_every_transition_and_every_fate_under_any_tiling(cli, connectivity):
    maps = two_dates(300, 1300)
    save_both(maps)
    save("strips.tif", maps[1], nodata=NO_DATA, options=())
    cli("import", BOTH[0], "--to", "imported")
    rule = ("--connectivity", connectivity)
    result, table = found = change(cli, *BOTH, *rule, "--threads", 1)
    assert cells_by_pair(result) == Counter(zip(*(cells.ravel().tolist() for cells in maps)))
    assert fates_in(table) == expected_fates(maps, connectivity) and len(fates_in(table)) == len(table)
    totals = Counter((int(row["class"]), row["date"], row["fate"]) for row in map(dict, table))
    assert totals == Counter({(each["class"], each["date"], each["fate"]): each["patches"]
                              for each in result["fates"]})

    assert change(cli, "imported", "strips.tif", *rule, "--threads", 3) == found
    assert change(cli, *BOTH, *rule, "--tile", 17, "--threads", 2) == found
    del result["fates"]
    assert cli.census("imported", "strips.tif", *rule, verb="change") == result


@pytest.mark.parametrize("words", [
    ("--reclass", "20=0,90=nodata", "--window", "7,9,1040,31"),
    ("--metrics", "everything", "--radius", 3, "--edge-depth", 2, "--connectivity", 4),
])
def test_the_differences_are_those_of_two_censuses_and_verify_agrees(cli, words):
    maps = two_dates(40, 1100)
    maps[1][maps[1] == 7] = 8
    save_both(maps)
    result, _ = found = change(cli, *BOTH, *words, "--threads", 2)
    assert found == change(cli, *BOTH, *words, verb="verify")
    for date, name in zip(FATES, BOTH):
        census = cli.census(name, *words)
        values = {(each["class"], each["metric"]): each[date] for each in result["differences"]}
        assert metrics_of(census).items() <= values.items()
        assert census["digest"] == result["digests"][date]
    for each in result["differences"]:
        is_defined = None not in (each["before"], each["after"])
        assert each["difference"] == (each["after"] - each["before"] if is_defined else None)
    gone = {each["metric"]: each["after"] for each in result["differences"] if each["class"] == 7}
    assert (gone["np"], gone["ca"], gone["area_mn"]) == (0, 0, None)


@pytest.mark.parametrize("shape, tile", [((1, 1), 9), ((40, 1), 1), ((30, 36), 1), ((80, 1200), 100)])
def test_patches_cross_the_antimeridian_and_have_true_areas(cli, shape, tile):
    save_both(two_dates(*shape), cell=(360 / shape[1], 1), epsg=4326, at=(-180, 85))
    empty = ["--fill", "none"] if shape == (1, 1) else []
    result, _ = found = change(cli, *BOTH, *empty, "--tile", tile, "--threads", 3)
    assert found == change(cli, *BOTH, *empty, verb="verify")
    hectares = sum(each["area_ha"] for each in result["transitions"] if each["to"] is not None)
    assert hectares == pytest.approx(cli.census(BOTH[1], *empty)["landscape"]["metrics"]["ta"], rel=1e-12)


@pytest.mark.parametrize("seas", [(0, 0), (0, 7), (255, 0), (255, 255)])
@pytest.mark.parametrize("window", [(), ("--window", "5,5,4000,9")], ids=["whole", "all sea"])
def test_packs_of_one_class(cli, seas, window):
    maps = [np.hstack([np.full((20, 4096), sea, np.uint8), cells])
            for sea, cells in zip(seas, two_dates(20, 104))]
    save_both(maps, cell=(0.01, 1), epsg=4326, at=(0, 60))
    for name in BOTH:
        cli("import", name, "--to", name + ".imported", "--fill", "none")
    imported = [name + ".imported" for name in BOTH]
    assert change(cli, *imported, *window, "--threads", 2) == change(cli, *BOTH, *window, "--fill", "none", verb="verify")


def test_each_map_may_have_its_own_band_and_no_data_value(cli):
    maps = two_dates(30, 30)
    save_both(maps)
    save("both.tif", np.stack([maps[0], np.where(maps[1] == NO_DATA, 3, maps[1]).astype(np.uint8)]))
    words = ("--band", 1, "--nodata", NO_DATA, "--after-band", 2, "--after-nodata", 3)
    assert change(cli, "both.tif", "both.tif", *words) == change(cli, *BOTH)


def test_only_a_class_that_both_maps_lack_is_warned_of(cli):
    save_both(np.array([[[1, 2]], [[1, 3]]], np.uint8))
    [warning] = cli.census(*BOTH, "--reclass", "2=1,3=1,4=1", verb="change")["warnings"]
    assert "absent from the map: 4;" in warning


def test_python_compares_files_or_arrays(cli, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(cli.path))
    maps = two_dates(30, 40)
    save_both(maps)
    expected, table = change(cli, *BOTH)
    found = patchcensus.change(*BOTH, fates=True)
    assert found.matrix("cells").loc[7, 0] == cells_by_pair(expected).get((7, 0), 0)
    assert found.matrix("cells").loc[0, 0] == cells_by_pair(expected)[0, 0]
    assert found.matrix("cells").to_numpy().sum() == found.transitions["cells"].sum() == 1200
    assert len(found.differences) == len(expected["differences"])
    assert len(found.fates()) == found.fate_totals["patches"].sum() == len(table)
    of_arrays = patchcensus.change(*maps, nodata=NO_DATA, cell_size=30)
    assert of_arrays.transitions.equals(found.transitions)


@pytest.mark.parametrize("other", [{"srcWin": (0, 0, 30, 29)}, {"outputSRS": "EPSG:3857"},
                                   {"outputBounds": (4e6 + 15, 3e6, 4e6 + 915, 3e6 - 900)}])
def test_maps_on_different_grids_are_refused(cli, other):
    gdal.Translate(BOTH[1], save(BOTH[0], land(30, 30)), **other)
    assert "gdalwarp" in cli.refusal("change", *BOTH, "--fates", "fates.csv")


def test_the_options_of_patches_are_refused_with_regions(cli):
    save_both(two_dates(9, 9))
    assert "leave out --metrics" in cli.refusal("change", *BOTH, "--grid", 5, "--metrics", "np")
