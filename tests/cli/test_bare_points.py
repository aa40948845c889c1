"""Degrees under the titles x and y are not taken for the metres of a projected map."""

from pathlib import Path

import numpy as np
import pytest
from program import read_csv
from sample_maps import save

AT = "--at", "sites.csv", "--patches", "rows.csv", "--overwrite"
BUFFERS = "--points", "sites.csv", "--radii", "200km"


def write_sites(header, *places):
    Path("sites.csv").write_text(f"name,{header}\n" + "".join(f"p{i},{place}\n" for i, place in enumerate(places)))


def land_with_class_2_at_its_middle(cell, epsg, at):
    cells = np.ones((200, 200), "uint8")
    cells[95:105, 95:105] = 2
    return save("land.tif", cells, 255, (cell, cell), epsg, at)


@pytest.mark.parametrize("grid", [(100, 32632, (500_000, 5_800_000)), (100_000, 3857, (-1e7, 1e7))], ids=["local", "world"])
def test_degrees_are_refused_and_the_advice_works(cli, grid):
    name = land_with_class_2_at_its_middle(*grid)
    write_sites("x,y", "9.04,52.33", "9.05,52.32")
    for job in AT, BUFFERS:
        assert "'longitude' and 'latitude'" in cli.refusal("run", name, *job)
    write_sites("longitude,latitude", "9.04,52.33", "9.05,52.32")
    cli("run", name, *AT)
    assert [row["class"] for row in read_csv("rows.csv")] == ["1", "1"]


@pytest.mark.parametrize("cell, place", [(300, "45,-15"), (100_000, "0,0"), (100_000, "50000,50000")])
def test_metres_near_the_origin_stay(cli, cell, place):
    write_sites("x,y", place)
    cli("run", land_with_class_2_at_its_middle(cell, 3857, (-100 * cell, 100 * cell)), *AT)
    assert [row["class"] for row in read_csv("rows.csv")] == ["2"]
