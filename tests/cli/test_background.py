"""Background is land that is in no patch: it is like no-data, but counts in the landscape's area."""

from pathlib import Path

import numpy as np
import patchcensus
import pytest
from osgeo import gdal
from program import metrics_of, read_csv
from sample_maps import counts, land, save, squares

BACKGROUND, NO_DATA = ("--reclass", "9=background"), ("--reclass", "9=nodata")
EVERYTHING = "--metrics", "everything", "--radius", "100m", "--contrast", "1:2=0.5", "--similarity", "1:2=0.5"
DEGREES = {"cell": (3e-4, 3e-4), "epsg": 4326, "at": (10, 60)}
DESCRIPTOR = "ID, Name, Enabled, IsBackground\n1, wood, true, false\n2, field, true, false\n9, unmapped, false, true\n"

# The power of the landscape's area that each metric holds.
POWERS = dict.fromkeys("pland pd lpi mesh mesh_cbc ed cwed cpland dcad prd".split(), -1) | {"ta": 1, "split": 2}


def some_land(rows=90, cols=110, dtype=np.uint8):
    return land(rows, cols, codes=(1, 2, 3, 9, 200), dtype=dtype)


@pytest.mark.parametrize("verb", ["run", "verify"])
@pytest.mark.parametrize("place", [{}, DEGREES], ids=["metres", "degrees"])
def test_background_differs_from_no_data_only_by_the_landscapes_area(cli, verb, place):
    cells = some_land()
    save("map.tif", cells, nodata=200, **place)
    found = cli.census("map.tif", *BACKGROUND, *EVERYTHING, verb=verb)
    without = cli.census("map.tif", *NO_DATA, *EVERYTHING, verb=verb)
    assert found["digest"] == without["digest"]
    assert (found["landscape"]["background_cells"], without["landscape"]["background_cells"]) == ((cells == 9).sum(), 0)
    assert found["left_out"] == pytest.approx((cells == 200).mean())

    growth = cli.census("map.tif")["landscape"]["metrics"]["ta"] / without["landscape"]["metrics"]["ta"]
    values, others = metrics_of(found), metrics_of(without)
    assert values.keys() == others.keys()
    for (code, name), value in values.items():
        if name == "division":
            assert 1 - value == pytest.approx(1 / values[code, "split"])
        elif name == "clumpy":
            like, share = values[code, "ai"] / 100, (cells == code).sum() / (cells != 200).sum()
            assert value == pytest.approx((like - share) / (1 - share))
        elif name in POWERS:
            assert value == pytest.approx(others[code, name] * growth ** POWERS[name]), (code, name)
        else:
            assert value == others[code, name], (code, name)


@pytest.mark.parametrize("place", [{}, DEGREES], ids=["metres", "degrees"])
@pytest.mark.parametrize(
    "job",
    [(), ("--medians", "--connectivity", 4), ("--grid", 1000, "--metrics", "default,mesh_cbc"), ("--window", "7,9,4100,70")],
)
def test_cells_folds_and_chips_agree_with_verify(cli, job, place):
    cells = np.pad(some_land(130, 4200), ((0, 0), (0, 8192 + 100 - 4200)), constant_values=9)
    cli("import", save("map.tif", cells, nodata=200, **place), "--to", "imported", "--for-regions", "--fill=none")
    job = *job, "--reclass", "9=background,3=background"
    expected = cli.census("map.tif", *job, verb="verify")
    for words in ("map.tif",), ("map.tif", "--tile", 37), ("imported",):
        assert cli.census(*words, *job) == expected, words


@pytest.mark.parametrize("how", [("run",), ("run", "--tile", 16), ("verify",)])
@pytest.mark.parametrize("label", ["id", "gyrate"])
def test_no_output_holds_background(cli, how, label):
    save("map.tif", some_land(), nodata=200)
    written = []
    for name, reclass in ("a", BACKGROUND), ("b", NO_DATA):
        files = [f"{name}.csv", f"{name}_links.csv", f"{name}.geojson", f"{name}.tif"]
        flags = [word for pair in zip(["--patches", "--links", "--polygons", "--labels"], files, strict=True) for word in pair]
        measures = "--radius", "100m", "--patch-metrics", "enn,econ,prox", "--contrast", "1:2=0.5"
        cli(*how, "map.tif", *reclass, *flags, *measures, "--label-with", label)
        tables = [sorted(map(str, read_csv(file))) for file in files[:2]]
        outlines = gdal.OpenEx(files[2])
        written.append((tables, outlines.GetLayer().GetFeatureCount(), gdal.Open(files[3]).ReadRaster()))
    assert written[0] == written[1]


def test_a_plain_patch_table_holds_no_background(cli):
    cli("import", save("map.tif", some_land(), nodata=200), "--to", "imported")
    for raster in "map.tif", "imported":
        cli("run", raster, *BACKGROUND, "--patches", "patches.csv", "--overwrite")
        assert {row["class"] for row in read_csv("patches.csv")} == {"1", "2", "3"}


@pytest.mark.parametrize("dtype", [np.uint8, np.float32])
def test_ranges_make_background(cli, dtype):
    cells = some_land(dtype=dtype)
    result = cli.census(save("map.tif", cells), "--reclass", "..3=1,*=background")
    assert (result["landscape"]["cells"], result["landscape"]["background_cells"]) == ((cells <= 3).sum(), (cells > 3).sum())


def test_a_landscape_may_be_all_background(cli):
    result = cli.census(save("map.tif", some_land(10, 10)), "--reclass", "*=background", "--medians")
    assert (result["classes"], result["landscape"]["background_cells"], result["left_out"]) == ([], 100, 0)
    assert result["landscape"]["metrics"]["ta"] == pytest.approx(9)
    assert "0 cells and 100 of background" in cli("run", "map.tif", "--reclass", "*=background")


def test_a_descriptors_background_is_heeded(cli):
    Path("classes.fcd").write_text(DESCRIPTOR)
    cells = squares([1, 2, 9])
    legend = save("map.tif", cells), "--legend", "classes.fcd"
    result = cli.census(*legend)
    assert {each["class"]: each["cells"] for each in result["classes"]} == counts(cells[cells != 9])
    assert result["landscape"] == cli.census("map.tif", *BACKGROUND)["landscape"]
    grouped = cli.census(*legend, "--group", "wood=1", "--group", "other=*")
    assert grouped["landscape"]["background_cells"] == (cells == 9).sum()
    assert cli.census(*legend, "--reclass", "9=2")["landscape"]["background_cells"] == 0


@pytest.mark.parametrize("how", [BACKGROUND, ("--legend", "classes.fcd")])
@pytest.mark.parametrize(
    "words",
    [
        ("focal", "map.tif", "out.tif", "--metric", "shdi", "--side", 3),
        ("density", "map.tif", "--forest", 1, "--side", 3),
        ("morphology", "map.tif", "--forest", 1),
        ("change", "map.tif", "map.tif"),
        ("import", "map.tif", "--to", "imported"),
    ],
    ids=lambda words: words[0],
)
def test_what_has_no_place_for_background_refuses_it(cli, words, how):
    Path("classes.fcd").write_text(DESCRIPTOR)
    save("map.tif", squares([1, 2, 9]))
    if "--legend" in how and "--legend" not in cli(words[0], "--help"):
        how = BACKGROUND
    assert "cannot have background" in cli.refusal(*words, *how)
    cli(*words, *(how if "--legend" in how else ()), *NO_DATA)


def test_python_takes_background_from_a_reclass_and_from_a_descriptor(cli, patchcensus_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    Path("classes.fcd").write_text(DESCRIPTOR)
    cells = squares([1, 2, 9])
    for options in {"reclass": {9: "background"}}, {"legend": "classes.fcd"}:
        result = patchcensus.run(save("map.tif", cells), **options)
        assert result.classes["pland"].to_dict() == pytest.approx({1: 100 * (cells == 1).mean(), 2: 100 * (cells == 2).mean()})
        assert result.landscape["background_cells"].item() == (cells == 9).sum()
