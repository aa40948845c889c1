"""A cell size that is off in its last digits changes no answer."""

import numpy as np
import pytest
from osgeo import gdal
from program import metrics_of, read_csv
from sample_maps import land, save

CELLS = land(60, 70, codes=(1, 2, 3))
LESS, MORE = 30 * (1 - 1e-10), 30 * (1 + 1e-10)

pytestmark = pytest.mark.parametrize("cell", [(30, 30.000000000001), (LESS, LESS), (MORE, MORE), (LESS, MORE), (MORE, 30)])


def clean_and_rounded(cell):
    return save("clean.tif", CELLS, 255), save("rounded.tif", CELLS, 255, cell)


@pytest.mark.parametrize("job", [
    "focal --metric ta --radius 100m", "focal --metric ta --radius 75m", "morphology --forest 1 --edge-width 45m"])
def test_a_length_gives_the_same_window(cli, cell, job):
    kind, *options = job.split()
    for name in clean_and_rounded(cell):
        cli(kind, name, f"of-{name}", *options)
    np.testing.assert_allclose(gdal.Open("of-rounded.tif").ReadAsArray(), gdal.Open("of-clean.tif").ReadAsArray(), rtol=1e-6)


@pytest.mark.parametrize("job", [
    "--min-area 0.09 --edge-depth 60m", "--min-area 0.27 --mmu 0.18ha --edge-depth 45m --convention landscapemetrics"])
def test_metrics_and_tables_are_the_same(cli, cell, job):
    def answer(name):
        result = cli.census(name, *job.split(), "--metrics", "everything", "--radius", "90m", "--overwrite",
                            "--patches", "patches.csv", "--patch-metrics", "all", "--links", "links.csv")
        rows = read_csv("patches.csv") + read_csv("links.csv")
        return metrics_of(result) | {(i, key): float(value or -1) for i, row in enumerate(rows, 1000) for key, value in row.items()}

    clean, rounded = clean_and_rounded(cell)
    cli("import", rounded, "--to", "imported")
    expected = pytest.approx(answer(clean), rel=1e-6, abs=1e-6)
    assert answer(rounded) == expected
    assert answer("imported") == expected
