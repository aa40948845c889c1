"""Several maps in one command: each layer is what its map alone gives."""

import csv
import io
import json
from pathlib import Path

import pytest
from osgeo import gdal
from sample_maps import land, save
from sample_regions import box, polygon, save_regions

YEARS = ["1985", "1986", "1987"]
FILES = [f"{year}.tif" for year in YEARS]


@pytest.fixture(autouse=True)
def years(cli):
    """The last year has finer cells than the others, over the same land."""
    save("1985.tif", land(60, 80, codes=(3, 7, 20), seed=1))
    save("1986.tif", land(60, 80, codes=(3, 7, 90), seed=2))
    save("1987.tif", land(120, 160, codes=(3, 7, 20), seed=3), cell=(15, 15))
    farms = {"north": box(5, 5, 40, 25), "a, b": box(30, 20, 70, 55), "7": box(0, 40, 20, 60)}
    save_regions("farms.gpkg", [(name, polygon("1985.tif", ring)) for name, ring in farms.items()], "1985.tif")


@pytest.mark.parametrize("job", [
    [],
    ["--reclass", "3=7", "--connectivity", "4", "--medians"],
    ["--bbox", "4000300,2998500,4001500,2999700", "--edge-depth", "30m"],
    ["--regions", "farms.gpkg", "--metrics", "np,mesh_cbc"],
    ["--grid", "600m"],
    ["--kind", "density", "--forest", "7", "--side", "5", "--regions", "farms.gpkg"],
    ["--kind", "morphology", "--forest", "7", "--edge-width", "30m"],
], ids=" ".join)
def test_each_layer_is_what_its_map_alone_gives(cli, job):
    count = 2 if "--side" in job else 3  # It counts cells, so they must have one size.
    alone = [{"layer": year, **cli.census(f"{year}.tif", *job)} for year in YEARS[:count]]
    assert cli.census(*FILES[:count], *job) == {"layers": alone}
    assert cli.census(*FILES[:count], *job, verb="verify") == {"layers": alone}


def test_run_names_each_map_and_says_how_it_differs_from_the_first(cli):
    run = json.loads(cli("run", *FILES, "--format", "json"))["run"]
    assert run["program_version"] in cli("--version")
    assert [each["name"] for each in run["maps"]] == YEARS
    assert run["map"]["cell_size"] == [30, 30] and "map" not in run["maps"][1]
    assert run["maps"][2]["map"]["cell_size"] == [15, 15]


@pytest.mark.parametrize("job", [[], ["--regions", "farms.gpkg"]], ids=" ".join)
def test_the_tidy_table_has_each_maps_rows_under_its_name(cli, job):
    def rows(*files):
        return list(csv.DictReader(io.StringIO(cli("run", *files, *job, "--format", "csv"))))

    assert rows(*FILES) == [row | {"layer": year} for year in YEARS for row in rows(f"{year}.tif")]


def test_the_table_has_a_part_for_each_map(cli):
    lines = cli("run", *FILES).splitlines()
    assert [line for line in lines if line in YEARS] == YEARS
    assert sum("digest" in line for line in lines) == 3


def test_files_with_one_stem_are_named_by_their_paths(cli):
    for year in YEARS[:2]:
        Path(year).mkdir()
        Path(f"{year}.tif").rename(f"{year}/cover.tif")
    paths = ["1985/cover.tif", "1986/cover.tif"]
    assert [layer["layer"] for layer in cli.census(*paths)["layers"]] == paths


def test_a_refusal_says_which_map_it_is_about(cli):
    assert "The map 1985: The window" in cli.refusal("run", "1987.tif", "1985.tif", "--window", "0,0,100,100")
    assert "twice" in cli.refusal("run", "1985.tif", "1985.tif")


def test_region_picks_by_name(cli):
    north, _, seven = cli.census("1985.tif", "--regions", "farms.gpkg")["regions"]
    picked = cli.census("1985.tif", "--regions", "farms.gpkg", "--region", "7", "--region", "north")
    assert picked["regions"] == [north, seven]
    assert "No region has 'south'" in cli.refusal("run", "1985.tif", "--regions", "farms.gpkg", "--region", "south")
    assert "--regions" in cli.refusal("run", "1985.tif", "--region", "north")


def save_stack(name, descriptions):
    bands = gdal.BuildVRT("", FILES[:2], separate=True)
    for number, description in enumerate(descriptions, 1):
        bands.GetRasterBand(number).SetDescription(description)
    gdal.Translate(name, bands)


@pytest.mark.parametrize(("descriptions", "names"), [(YEARS[:2], YEARS[:2]), ([], ["1", "2"]), (["x", "x"], ["1", "2"])])
@pytest.mark.parametrize("stack", ["stack.tif", "tiles"])
def test_each_band_of_a_stack_is_a_layer(cli, stack, descriptions, names):
    Path("tiles").mkdir()
    save_stack("stack.tif" if stack == "stack.tif" else "tiles/a.tif", descriptions)
    alone = [{"layer": name, **cli.census(file)} for name, file in zip(names, FILES[:2], strict=True)]
    assert cli.census(stack, "--band", "all") == {"layers": alone}


def test_the_bands_of_a_stack_are_imported_by_their_names(cli):
    save_stack("stack.tif", YEARS[:2])
    assert "put a *" in cli.refusal("import", "stack.tif", "--band", "all", "--to", "cover")
    cli("import", "stack.tif", "--band", "all", "--to", "cover_*")
    assert [cli.census(f"cover_{year}") for year in YEARS[:2]] == [cli.census(file) for file in FILES[:2]]
    save_stack("odd.tif", ["1985", "../1986"])
    assert "cannot name a map" in cli.refusal("import", "odd.tif", "--band", "all", "--to", "odd_*")
