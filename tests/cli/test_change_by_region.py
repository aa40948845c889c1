"""Transitions by region, against NumPy and against `verify`."""

import csv
import io
from collections import Counter

import patchcensus
import pytest
from sample_maps import land, save
from sample_regions import awkward_polygons, box, polygon, save_regions

BOTH = ("before.tif", "after.tif")


@pytest.fixture
def maps(cli):
    maps = land(300, 1500, seed=1), land(300, 1500, seed=2)
    for name, cells in zip(BOTH, maps, strict=True):
        save(name, cells, nodata=255)
    plots = {"a, b": box(10, 20, 1200, 200), "off": box(-50, 0, 10, 9)}
    save_regions("plots.gpkg", [(name, polygon(BOTH[0], ring)) for name, ring in plots.items()], BOTH[0])
    return maps


def test_a_region_has_the_transitions_of_its_own_cells(cli, maps):
    plot, off = cli.census(*BOTH, "--regions", "plots.gpkg", verb="change")["regions"]
    pairs = zip(*(cells[20:220, 10:1210].ravel().tolist() for cells in maps), strict=True)
    expected = Counter(tuple(None if code == 255 else code for code in pair) for pair in pairs)
    assert {(each["from"], each["to"]): each["cells"] for each in plot["transitions"]} == expected
    assert all(each["area_ha"] == pytest.approx(each["cells"] * 0.09) for each in plot["transitions"])
    assert off == {"region": "off", "transitions": []}


@pytest.mark.parametrize("place", [{}, {"epsg": 4326, "at": (10, 70), "cell": (0.01, 0.01)}], ids=["metres", "degrees"])
@pytest.mark.parametrize("job", [["--regions", "odd.gpkg"], ["--grid", "130", "--window", "7,9,1400,250"]], ids=" ".join)
def test_any_regions_give_what_verify_gives(cli, maps, place, job):
    for name, cells in zip(BOTH, maps, strict=True):
        save(name, cells, nodata=255, **place)
    save_regions("odd.gpkg", [(f"n{i % 9}", shape) for i, shape in enumerate(awkward_polygons(BOTH[0], 20, 1))], BOTH[0])
    words = (*BOTH, *job, "--reclass", "7=20,90=nodata", "--kind", "change")
    assert cli.census(*words, "--threads", 3) == cli.census(*words, verb="verify")


def test_csv_and_python_have_a_column_for_the_region(cli, maps, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(cli.path))
    rows = list(csv.DictReader(io.StringIO(cli("change", *BOTH, "--regions", "plots.gpkg", "--format", "csv"))))
    with pytest.warns(patchcensus.MapWarning, match="off"):
        table = patchcensus.change(*BOTH, regions="plots.gpkg").transitions
    assert list(table) == list(rows[0]) == ["region", "from", "to", "cells", "area_ha"]
    assert [(row["region"], int(row["cells"])) for row in rows] == list(zip(table["region"], table["cells"], strict=True))
    assert "a, b" in cli("change", *BOTH, "--regions", "plots.gpkg")
