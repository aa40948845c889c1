"""--region-table holds what the result's regions would."""

import json
import re
from pathlib import Path

import pandas as pd
import patchcensus
import pytest
from ground_truth import Sheet
from osgeo import gdal
from region_tables import assert_same_rows, read_table, table_of
from sample_regions import FLAWED, awkward_polygons, box, geojson_of, polygon, save_regions
from shapely import geometry


@pytest.fixture
def maps(cli):
    """The last has coarser cells."""
    for seed in 1, 2:
        cli("synth", f"m{seed}.tif", "--size", "500x400", "--preset", "typical", "--seed", seed)
    gdal.Translate("m3.tif", "m1.tif", width=400, height=320)
    features = [(f"n{i % 140}", shape) for i, shape in enumerate(awkward_polygons("m1.tif", 150, 5))]
    save_regions("regions.gpkg", [*features, ("off", polygon("m1.tif", box(-90, 0, 9, 9)))], "m1.tif")
    save_regions("points.gpkg", [(f"p{i}", shape.Centroid()) for i, (_, shape) in enumerate(features)], "m1.tif")
    return ["m1.tif", "m2.tif", "m3.tif"]


@pytest.mark.parametrize("job", [
    "--regions regions.gpkg --metrics default",
    "--regions regions.gpkg --metrics shdi,area_md,enn_mn,tca --edge-depth 1 --window 30,20,300,300",
    "--points points.gpkg --radii 50m,300m --metrics np,pland",
    "--grid 13 --window 7,9,380,303 --metrics np,ed --reclass 10=1,20=1",
    "--grid 450 --metrics np",
    "--grid 333m --grid-origin 17,-40 --mmu 0.2ha --metrics np",
    "--grid 25 --mask m3.tif:10,30 --metrics np --threads 4",
])
def test_the_table_has_the_rows_of_the_result(cli, maps, job):
    if re.search(r"--(window|grid) \d+\b", job):  # Those count cells, so they need one grid.
        maps = maps[:2]
    expected = table_of(cli.census(*maps, *job.split()))
    for verb in "run", "verify":
        result = cli.census(*maps, *job.split(), "--region-table", f"{verb}.parquet", verb=verb)
        assert_same_rows(read_table(f"{verb}.parquet"), expected)
        assert sum(layer["region_table"]["rows"] for layer in result["layers"]) == len(expected)


def test_each_region_has_a_status(cli):
    shapes = {"in": geometry.box(10.1, 50.1, 11, 51), "half": geometry.box(9, 50.1, 11, 51), "out": geometry.box(1, 1, 2, 2)}
    Path("r.geojson").write_text(json.dumps(geojson_of(shapes | FLAWED)))
    job = ("run", Sheet("EPSG:4326", (10, 50, 12, 52)).save("map.tif"), "--regions", "r.geojson", "--region-table", "t.csv")
    refusal = cli.refusal(*job)
    assert all(f"'{name}'" in refusal for name in FLAWED)
    assert "invalid" in cli(*job, "--invalid", "skip")
    table = pd.read_csv("t.csv")
    landscapes = table[table["class"].isna()].set_index("region")
    assert landscapes["status"].to_dict() == {"in": "ok", "half": "partly_off", "out": "empty"} | dict.fromkeys(FLAWED, "invalid")
    assert "Self-intersection" in landscapes["reason"]["bow tie"] and pd.isna(landscapes["np"]["bow tie"])


def test_a_table_takes_more_squares_than_a_result(cli):
    job = (Sheet("EPSG:5070", (0, 0, 18_000, 15_030), 600, 501).save("map.tif"), "--grid", "1", "--metrics", "np")
    assert "--region-table" in cli.refusal("run", *job)
    assert cli.census(*job, "--region-table", "t.parquet")["region_table"]["ok"] == 300_600
    assert read_table("t.parquet")["region"].nunique() == 300_600


@pytest.mark.parametrize(("more", "words"), [("", "needs --regions"), ("--grid 9 --patches p.csv", "no other output"),
                                             ("--grid 9 --mmu 1ha --mmu-fill neighbour", "--mmu-fill"),
                                             ("--grid 9 --metrics mesh_cbc", "mesh_cbc"), ("--grid 9 --regions-out r.gpkg", "leave one out")])
def test_what_a_table_cannot_have_is_refused(cli, more, words):
    assert words in cli.refusal("run", Sheet("EPSG:5070", (0, 0, 2400, 1600)).save("map.tif"), "--region-table", "t.parquet", *more.split())


def test_python_reads_the_table_of_several_files(cli, maps, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(cli.path))
    result = patchcensus.run(maps, grid="1km", metrics=["np"], region_table=True)
    assert_same_rows(result.table("region_table"), table_of(cli.census(*maps, "--grid", "1km", "--metrics", "np")))
    assert "region_table" in repr(result.layers["m1"])
