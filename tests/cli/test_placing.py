"""How polygons come to lie on a map: each by itself, without GDAL where that can be, and past those that are not valid."""

import json
import os
import subprocess
from pathlib import Path

import geopandas
import pytest
from ground_truth import Sheet, cells_by_class
from sample_regions import FLAWED, geojson_of
from shapely.geometry import Polygon, box

# Its cells of 5 m are only a hundred times the tolerance of an edge.
FINE = Sheet("EPSG:3035", (4.315e6, 3.205e6, 4.33e6, 3.22e6), 3000, 3000)
DEGREES = Sheet("EPSG:4326", (10, 50, 12, 52), 200, 200)


def save(shapes, path="regions.geojson"):
    Path(path).write_text(json.dumps(geojson_of(shapes)))
    return path


def test_a_projected_region_has_the_same_cells_alone_and_in_its_set(cli):
    near = {f"p{i}": box(9.92 + i / 97, 51.96 + i / 89, 10.08 + i / 83, 52.04 + i / 79) for i in range(4)}
    job = (FINE.save("map.tif"), "--regions", save(near | {"far": box(-20, 30, 40, 75)}), "--metrics", "np", "--reclass", "*=1")
    for region in cli.census(*job)["regions"]:
        assert cli.census(*job, "--region", region["region"])["regions"] == [region]


def test_projected_neighbours_of_any_size_share_no_cell_and_leave_none_out(cli):
    border = [(10.02, 51.9), (9.93, 51.97), (10.11, 52.0), (10.1, 52.002), (9.94, 52.06), (10.03, 52.2)]
    halves = {"small": Polygon([*border, (9.8, 52.2), (9.8, 51.9)]), "vast": Polygon([*border, (40, 75), (40, 30)])}
    found = cells_by_class(cli.census(FINE.save("map.tif"), "--regions", save(halves), "--metrics", "np", "--reclass", "*=1"))
    assert found["small"][1] + found["vast"][1] == 3000 * 3000


def test_plain_geojson_on_an_imported_map_in_degrees_needs_no_gdal(cli, patchcensus_path):
    """Its edges run through the centres of cells, where any other arithmetic would show."""
    cli("import", DEGREES.save("map.tif"), "--to", "map")
    path = save({"ring": box(10.105, 50.105, 11.505, 51.505).difference(box(10.5, 50.5, 10.905, 50.905)), "slant": Polygon([(10, 50), (11, 51), (10, 51)])})
    done = subprocess.run([patchcensus_path, "run", "map", "--regions", path, "--format", "json"], capture_output=True, text=True, check=True,
                          env=os.environ | {"LD_DEBUG": "files"})
    assert "libc.so" in done.stderr and "libgdal" not in done.stderr
    geopandas.read_file(path).to_file("regions.gpkg")
    assert json.loads(done.stdout)["regions"] == cli.census("map.tif", "--regions", "regions.gpkg", verb="verify")["regions"]


GOOD = {"first": box(9.95, 51.97, 10.02, 51.99), "last": box(10.01, 51.96, 10.05, 51.98)}


@pytest.mark.parametrize("sheet", [DEGREES, Sheet(FINE.crs, FINE.bounds)], ids=["degrees", "projected"])
@pytest.mark.parametrize("more", [[], ["--kind", "density", "--forest", "1", "--side", "3"]], ids=["census", "density"])
def test_all_invalid_regions_are_named_and_can_be_skipped(cli, sheet, more):
    job = (sheet.save("map.tif"), *more, "--regions")
    mixed = save({"first": GOOD["first"]} | FLAWED | GOOD, "mixed.geojson")
    refused = cli.refusal("run", *job, mixed)
    assert all(f"'{name}'" in refused for name in FLAWED)
    expected = cli.census(*job, save(GOOD))["regions"]
    for verb in "run", "verify":
        found = cli.census(*job, mixed, "--invalid", "skip", "--regions-out", f"{verb}.gpkg", verb=verb)
        assert found["regions"] == expected
        assert [(each["region"], each["status"]) for each in found["skipped"]] == [(name, "invalid") for name in FLAWED]
        assert any("'bow tie'" in warning for warning in found["warnings"])
        assert list(geopandas.read_file(f"{verb}.gpkg", layer="regions")["region"]) == list(GOOD)


def test_a_job_whose_regions_are_all_skipped_is_refused(cli):
    refused = cli.refusal("run", DEGREES.save("map.tif"), "--regions", save(FLAWED), "--invalid", "skip")
    assert "None of the regions is valid" in refused
