"""A column of a table holds the same values whatever else its job asks for."""

import numpy as np
import pytest
from program import read_csv
from sample_maps import land, save
from sample_shapes import point, save_shapes
from scipy import ndimage
from shapely import wkt

CELLS = land(60, 80, codes=(3, 7, 20))
WEIGHTS = "--radius", 3, "--contrast", "3:7=0.5", "--similarity", "3:7=0.5"
ROWS = {
    "all": [],
    "largest": ["--largest", 3],
    "at": ["--at", "sites.geojson"],
    "grid": ["--grid", 30],
    "largest in a grid": ["--grid", 30, "--largest", 2],
}
COMPANY = {
    "enn": ["--metrics", "enn_mn"],
    "circle": ["--metrics", "circle_mn,np"],
    "everything": ["--metrics", "everything", *WEIGHTS],
    "labels": ["--labels", "labels.tif", "--label-with", "shape"],
}


@pytest.fixture
def table(cli):
    save("map.tif", CELLS)
    save_shapes("sites.geojson", "map.tif", [point(5.5 + 9 * i, 3.5 + 7 * i, name=f"site {i}") for i in range(8)])

    def rows_of(*job, output="--patches", verb="run"):
        cli(verb, "map.tif", output, "rows.csv", "--overwrite", "--tile", 16, *job)
        return sorted(read_csv("rows.csv"), key=lambda row: (row.get("region"), row["row"], row["col"], row.get("name")))

    return rows_of


def only(columns, rows):
    return [{name: row[name] for name in columns} for row in rows]


@pytest.mark.parametrize("verb", ["run", "verify"])
@pytest.mark.parametrize(("rows", "company"), [(a, b) for a in ROWS for b in COMPANY if "grid" not in a or b != "labels"])
def test_whole_areas_are_scipys(table, rows, company, verb):
    area_ha = np.zeros(CELLS.shape)
    for code in np.unique(CELLS):
        labels, _ = ndimage.label(CELLS == code, np.ones((3, 3)))
        area_ha += (labels > 0) * np.bincount(labels.ravel())[labels] * 0.09
    for output in ["--patches"] if rows == "at" else ["--patches", "--polygons"]:
        found = table("--patch-metrics", "gyrate,whole_area", *ROWS[rows], *COMPANY[company], output=output, verb=verb)
        assert len(found) >= 8
        expected = [area_ha[int(float(row["row"])), int(float(row["col"]))] for row in found]
        assert [float(row["whole_area_ha"]) for row in found] == pytest.approx(expected)


@pytest.mark.parametrize("rows", ROWS)
def test_each_column_is_what_a_job_for_it_alone_gives(table, rows):
    names = "whole_area perim para shape frac core ncore cai enn gyrate bbox circle contig centroid prox simi connect econ".split()
    needs = {"prox": WEIGHTS[:2], "connect": WEIGHTS[:2], "simi": WEIGHTS[:2] + WEIGHTS[4:], "econ": WEIGHTS[2:4]}
    together = table("--patch-metrics", ",".join(reversed(names)), *ROWS[rows], *COMPANY["everything"])
    assert together[0].keys() == table("--patch-metrics", "all,whole_area", *ROWS[rows], *WEIGHTS)[0].keys()
    for name in names:
        alone = table("--patch-metrics", name, *needs.get(name, ()), *ROWS[rows])
        assert only(alone[0], together) == alone, name
        assert only(alone[0], table("--patch-metrics", name, *ROWS[rows], *COMPANY["everything"])) == alone, name

def patches_of(cells):
    """Each patch's cells, and the columns that name it, in the order of their ids."""
    found = []
    for code in np.unique(cells):
        labels, count = ndimage.label(cells == code, np.ones((3, 3)))
        for inside in (labels == number + 1 for number in range(count)):
            row, col = np.argwhere(inside)[0]
            found.append((inside, {"class": code, "row": row, "col": col, "id": row * cells.shape[1] + col + 1,
                                   "cells": inside.sum(), "area_ha": inside.sum() * 0.09}))
    return sorted(found, key=lambda each: each[1]["id"])


def assert_rows_are(found, expected):
    """A column that is not expected fails too."""
    for row, right in zip(sorted(found, key=lambda row: int(row["id"])), expected, strict=True):
        assert {name: text if text.isalpha() else float(text) for name, text in row.items()} == pytest.approx(right)


@pytest.mark.parametrize("verb", ["run", "verify"])
@pytest.mark.parametrize("company", COMPANY)
def test_the_usual_columns_of_patches_and_polygons_are_scipys(table, company, verb):
    expected = []
    for inside, columns in patches_of(CELLS):
        faces = sum(np.diff(np.pad(inside, 1), axis=axis).sum() for axis in (0, 1))
        core = ndimage.binary_erosion(inside)
        expected.append(columns | {"faces": faces, "perimeter_m": 30 * faces, "core_ha": core.sum() * 0.09,
                                   "cores": ndimage.label(core, np.ones((3, 3)))[1]})
    assert_rows_are(table("--edge-depth", 1, "--polygons", "polygons.csv", *COMPANY[company], verb=verb), expected)
    polygons = read_csv("polygons.csv")
    for row in polygons:
        outline = wkt.loads(row.pop("geometry"))
        assert (outline.area, outline.length) == pytest.approx((900 * int(row["cells"]), 30 * int(row["faces"])))
    assert_rows_are(polygons, expected)


@pytest.mark.parametrize("verb", ["run", "verify"])
@pytest.mark.parametrize("company", ["enn", "everything"])
def test_each_column_of_the_fates_is_scipys(cli, company, verb):
    dates = {"before": CELLS, "after": np.roll(CELLS, 2, axis=1)}
    before, after = map(patches_of, dates.values())
    expected = {"before": [], "after": []}
    for date, own, others, fates in ("before", before, after, "lost continued split"), ("after", after, before, "new continued merged"):
        for inside, columns in own:
            shared = inside & (dates["before"] == dates["after"])
            linked = [other["id"] for cells, other in others if (cells & shared).any()]
            expected[date].append(columns | {"shared_cells": shared.sum(), "shared_ha": shared.sum() * 0.09, "date": date,
                                             "linked_id": min(linked, default=0), "fate": fates.split()[min(len(linked), 2)]})
    cli(verb, *(save(f"{date}.tif", cells) for date, cells in dates.items()), "--kind", "change", "--fates", "fates.csv",
        "--tile", 16, *COMPANY[company])
    for date, rows in expected.items():
        assert_rows_are([row for row in read_csv("fates.csv") if row["date"] == date], rows)
