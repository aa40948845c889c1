"""Every metric and every patch, against the oracle."""

import numpy as np
import pytest
from oracle import Oracle
from program import disagreements, metrics_of, read_csv
from sample_maps import land, save


def assert_agree(result, oracle, **options):
    assert result["digest"] == oracle.digest
    found, expected = metrics_of(result), oracle.metrics(**options)
    assert found.keys() == expected.keys()
    assert disagreements(found, expected, rel=1e-8, abs=1e-9) == {}


@pytest.mark.parametrize("connectivity", [4, 8])
@pytest.mark.parametrize("nodata", [None, 20])
@pytest.mark.parametrize("cell", [(30, 30), (10, 25), (1, 1), (0.3, 0.3)])
def test_every_metric_follows_its_definition(cli, connectivity, nodata, cell):
    cells = land(150, 210)
    path = save("map.tif", cells, nodata, cell)
    result = cli.census(path, "--connectivity", connectivity, "--metrics", "all", "--tile", 37)
    assert_agree(result, Oracle(cells, cells != nodata, connectivity, cell))


@pytest.mark.parametrize("boundary", [False, True])
def test_boundary_contrast_and_richness_on_request(cli, boundary):
    cells = land(90, 80)
    path = save("map.tif", cells, 20, (10, 25))
    result = cli.census(
        *(path, "--medians", "--contrast", "7:0=0.25,90:255=0", "--max-classes", 16),
        *(["--count-boundary"] if boundary else []),
    )
    oracle = Oracle(cells, cells != 20, cell=(10, 25))
    weights = {(0, 7): 0.25, (90, 255): 0}
    assert_agree(result, oracle, boundary=boundary, contrast=weights, max_classes=16)


@pytest.mark.parametrize(
    "cells",
    [
        np.full((6, 7), 3),
        np.array([[1, 1, 1, 1], [1, 2, 1, 1], [1, 1, 1, 3]]),
        np.array([[1, 2, 2, 1, 3, 3, 3, 1]]),
        np.indices((8, 8)).sum(axis=0) % 2,
        land(40, 40, codes=(1, 2)),
    ],
    ids=["one class", "one-cell classes", "one row", "checkerboard", "a majority"],
)
def test_metrics_at_the_edge_of_their_definitions(cli, cells):
    result = cli.census(save("map.tif", cells.astype(np.uint8)), "--medians", "--connectivity", 4)
    assert_agree(result, Oracle(cells, cells >= 0, 4))


@pytest.mark.parametrize("verb", ["run", "verify"])
def test_window_and_reclass_make_a_landscape_of_their_own(cli, verb):
    cells = land(150, 210)
    job = "--window", "70,33,101,90", "--reclass", "0=7,7=300,90=nodata,255=20", "--medians"
    result = cli.census(save("map.tif", cells), *job, verb=verb)
    window = cells[33:123, 70:171].astype(int)
    regrouped = np.select([window == 0, window == 7, window == 255], [7, 300, 20], window)
    assert_agree(result, Oracle(regrouped, window != 90, corner=(70, 33)))


def test_the_documented_example_gives_its_digests(cli):
    path = save("map.tif", np.array([[1, 1, 2, 9], [2, 1, 9, 2], [1, 2, 2, 2]], np.uint8), 9)
    assert cli.census(path, "--connectivity", 4)["digest"] == "8b861c940d4022c0"
    assert cli.census(path)["digest"] == "9349b75036a8b85e"


def test_a_map_without_data_is_an_empty_landscape(cli):
    path = save("map.tif", np.zeros((70, 70), np.uint8), 0)
    result = cli.census(path, "--fill", "none", "--metrics", "all")
    assert (result["digest"], result["classes"]) == ("0" * 16, [])
    assert set(result["landscape"]["metrics"].values()) == {0, None}
    assert cli("run", path, "--fill", "none") and cli("run", path, "--fill", "none", "--format", "csv")


def test_each_class_has_its_sums_histogram_and_largest_patches(cli):
    cells = land(150, 210)
    patches = Oracle(cells, cells != 20).patches
    classes = cli.census(save("map.tif", cells, 20), "--tile", 16)["classes"]
    assert [level["class"] for level in classes] == [0, 7, 90, 255]
    for level in classes:
        own = patches[patches["class"] == level["class"]]
        sizes = own["cells"]
        sums = [len(own), sizes.sum(), own["faces"].sum(), sizes.max()]
        assert [level[key] for key in ("patches", "cells", "faces", "largest")] == sums
        assert sum(bar["patches"] for bar in level["histogram"]) == len(own)
        for bar in level["histogram"]:
            within = sizes[(bar["min_cells"] <= sizes) & (sizes <= bar["max_cells"])]
            assert (bar["patches"], bar["cells"]) == (len(within), within.sum())
        largest = sorted(own, key=lambda patch: (-patch["cells"], patch["row"], patch["col"]))[:10]
        assert [(p["cells"], p["x"], p["y"]) for p in level["largest_patches"]] == [
            (p["cells"], 4e6 + 30 * p["col"] + 15, 3e6 - 30 * p["row"] - 15) for p in largest
        ]


@pytest.mark.parametrize("verb", ["run", "verify"])
def test_the_patch_table_holds_every_patch_once(cli, verb):
    cells = land(150, 210)
    cli(verb, save("map.tif", cells, 20, (10, 25)), "--tile", 16, "--patches", "patches.csv")
    rows = read_csv("patches.csv")
    assert list(rows[0])[:7] == "class,row,col,cells,faces,area_ha,perimeter_m".split(",")
    expected = [
        (code, row, col, size, faces, size * 0.025, metres)
        for code, row, col, size, faces, metres in Oracle(cells, cells != 20, cell=(10, 25))
        .patches.tolist()
    ]
    found = [tuple(map(float, row.values()))[:7] for row in rows]
    np.testing.assert_allclose(sorted(found), sorted(expected), rtol=1e-12)


def test_a_table_has_the_units_and_titles_of_its_convention(cli, samples):
    job = "run", samples / "clc.tif", "--metrics=para_mn,para_cv,dcore_mn"
    for convention, title, heading in [
        ("fragstats", "mean disjunct core area", "para_mn (m/ha) para_cv (%) dcore_mn (ha)"),
        ("landscapemetrics", "mean cores in a patch", "para_mn (m/m²) para_cv (%) dcore_mn"),
    ]:
        titles, names = cli(*job, "--convention", convention).splitlines()[:2]
        assert title in titles and names.split() == heading.split()
