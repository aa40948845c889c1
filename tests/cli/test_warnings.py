"""Where a job is legal but probably not what was meant, the result and the terminal say so."""

import json
import shutil

import geopandas
import numpy as np
import pytest
from sample_maps import land, save
from sample_regions import box, polygon, save_regions

import patchcensus


def warnings_of(cli, *job):
    """They are the same from a file, from an import and from the reference."""
    shutil.rmtree("imported", ignore_errors=True)
    cli("import", "map.tif", "--to", "imported")
    outcome = cli.attempt("run", "map.tif", *job, "--format", "json")
    warnings = json.loads(outcome.stdout)["warnings"]
    assert outcome.stderr == "".join(f"patchcensus: warning: {each}\n" for each in warnings)
    assert cli.census("imported", *job)["warnings"] == warnings
    assert cli.census("map.tif", *job, verb="verify")["warnings"] == warnings
    return " ".join(warnings)


def regions_at(*named_rings):
    return save_regions("r.gpkg", [(name, polygon("map.tif", ring)) for name, ring in named_rings])


def test_a_shapefile_that_has_lost_its_crs(cli, tmp_path):
    save("map.tif", land(40, 40))
    geopandas.read_file(regions_at(("a", box(5, 5, 9, 9)))).to_crs(4326).to_file("r.shp")
    assert warnings_of(cli, "--regions", "r.shp") == ""
    (tmp_path / "r.prj").unlink()
    assert "No region holds any cell" in warnings_of(cli, "--regions", "r.shp")


def test_regions_without_cells_and_regions_that_share_a_name(cli):
    save("map.tif", land(40, 40))
    path = regions_at(
        ("twice", box(0, 0, 5, 5)),
        ("off", box(50, 0, 9, 9)),
        ("sliver", box(12.6, 2, 0.8, 9)),
        ("past a corner", [(30, 60), (60, 30), (60, 60)]),
        ("one cell", [(0, 0.2), (1, 0.2), (0.4, 0.9), (0.1, 30)]),
        ("twice", box(20, 20, 5, 5)),
    )
    said = warnings_of(cli, "--regions", path)
    assert "empty: 'off', 'sliver', 'past a corner'." in said and "one region: 'twice';" in said


@pytest.mark.parametrize(
    "job, words",
    [
        ("--reclass 7=1,20=1 --contrast 1:0=0.5", ""),
        ("--reclass 7=1,21=1,99=nodata", "that are absent from the map: 21, 99;"),
        ("--reclass 7=1,21=1 --grid 20", "absent from the map: 21;"),
        ("--reclass 7=1,20=2 --window 0,0,40,10", "absent from the window: 20;"),
        ("--contrast 7:21=0.5", "contrast names classes that are absent from the map: 21;"),
        ("--contrast 7:20=0.5 --reclass 20=0 --grid 20", "after the reclass: 20;"),
    ],
)
def test_a_class_that_is_absent(cli, job, words):
    save("map.tif", np.vstack([land(20, 40, codes=(0, 7)), land(20, 40, codes=(7, 20))]))
    said = warnings_of(cli, *job.split())
    assert words in said and bool(said) == bool(words)


@pytest.mark.parametrize("weights", ["7:20=0.1,20:7=0.9", "7:20=0.1,7:20=0.9,7:20=0.9"])
def test_a_pair_of_classes_has_one_contrast(cli, weights):
    save("map.tif", land(9, 9))
    assert "only one for each pair" in cli.refusal("run", "map.tif", "--contrast", weights)
    cli("run", "map.tif", "--contrast", "7:20=0.1,20:7=0.1")


def test_numbers_are_decimal(cli):
    save("map.tif", land(9, 9))
    job = ("--edge-depth", "010", "--tile", "011", "--max-classes", "09", "--threads", "010")
    run = json.loads(cli("run", "map.tif", *job, "--format", "json"))["run"]
    assert [run["job"][key] for key in ("edge_depth", "tile", "max_classes")] == [10, 11, 9]
    assert run["threads"] == 10
    assert "--tile" in cli.refusal("run", "map.tif", "--tile", "0x10")


def test_clumpy_below_minus_one(cli, monkeypatch):
    cells = np.indices((20, 20)).sum(axis=0).astype(np.uint8) % 2
    cells[0, :4] = 2
    save("map.tif", cells, nodata=0)
    assert "clumpy of class 1 is below -1" in warnings_of(cli)
    assert warnings_of(cli, "--metrics", "np") == ""
    assert "Region 'r0c0': The clumpy" in cli.attempt("run", "map.tif", "--grid", 10).stderr
    monkeypatch.setenv("PATCHCENSUS", str(cli.path))
    with pytest.warns(patchcensus.MapWarning, match="Region 'r0c0': The clumpy"):
        patchcensus.run("map.tif", grid=10)
