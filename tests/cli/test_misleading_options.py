"""Options, tables and advice that could be taken for what they are not."""

import numpy as np
import pandas as pd
import patchcensus
import pytest
import xarray
from osgeo import gdal
from sample_maps import land, save
from sample_regions import box, polygon, save_regions


@pytest.fixture(autouse=True)
def a_map(cli, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(cli.path))
    save("map.tif", land(60, 60, (1, 2)))


@pytest.mark.parametrize("flag, value", [("--min-area", 0.5), ("--min-cells", 9), ("--patch-classes", 1)])
def test_a_filter_of_patches_needs_a_table(cli, flag, value):
    assert flag in cli.refusal("run", "map.tif", flag, value)
    assert flag in cli.refusal("run", "map.tif", flag, value, "--labels", "labels.tif")
    cli("run", "map.tif", flag, value, "--patches", "patches.csv")


def test_the_advice_for_too_large_a_grid_keeps_patches_whole(cli):
    advice = cli.refusal("run", save("large.tif", land(600, 600)), "--grid", 1, "--metrics", "mesh_cbc")
    assert "--regions" in advice and "--window" not in advice
    square = save_regions("square.gpkg", [("r0c0", polygon("map.tif", box(0, 0, 20, 20)))])
    of_grid = cli.census("map.tif", "--grid", 20, "--metrics", "mesh_cbc")["regions"][0]
    assert cli.census("map.tif", "--regions", square, "--metrics", "mesh_cbc")["regions"] == [of_grid]


def test_the_table_of_many_regions_shows_each_class(cli):
    rows = [line.split()[:2] for line in cli("run", "map.tif", "--grid", 20).splitlines()]
    assert [row[1] for row in rows if row[:1] == ["r2c2"]] == ["1", "2", "all"]
    table = cli("run", save("large.tif", land(101, 100, (1,))), "--grid", 1, "--metrics", "ca")
    assert "first 10,000 regions" in table and "r99c99 " in table and "r100c0 " not in table


def stack_of_years(name, years, **place):
    """Each band's class is its year."""
    file = gdal.Open(save(name, np.stack([np.full((9, 9), year, np.int16) for year in years]), **place), gdal.GA_Update)
    for number, year in enumerate(years, 1):
        file.GetRasterBand(number).SetDescription(f"cover_{year}")
    return name


def test_a_band_is_chosen_by_its_name_in_each_file(cli, tmp_path):
    (tmp_path / "tiles").mkdir()
    stack = stack_of_years("tiles/west.tif", [2018, 2019, 2020])
    stack_of_years("tiles/east.tif", [2020, 2021, 2022], at=(4e6 + 270, 3e6))
    cli("import", "tiles", "--band", "cover_2020", "--to", "imported")
    assert [(each["class"], each["cells"]) for each in cli.census("imported")["classes"]] == [(2020, 162)]
    assert list(patchcensus.run(stack, band="cover_2019").classes.index) == [2019]
    for words in (), ("--band", 2020), ("--band", "cover_2021"):
        assert "3 is cover_2020" in cli.refusal("run", stack, *words)
    assert "no band named 'cover'" in cli.refusal("run", "map.tif", "--band", "cover")


def test_a_year_given_as_a_band_is_out_of_range():
    cube = xarray.DataArray(np.ones((2, 9, 9), np.uint8), {"year": [2010, 2011]}, ("year", "y", "x"))
    with pytest.raises(patchcensus.BadInput, match=r"from 1 to 2, or .*\.sel\(year=2011\)"):
        patchcensus.run(cube, band=2011)


@pytest.mark.parametrize("dtype", ["float64", "Int64"])
def test_an_empty_cell_of_a_reclass_table_is_no_data(dtype):
    rules = pd.Series({1: 5, 2: None}, dtype=dtype)
    assert list(patchcensus.run("map.tif", reclass=rules).classes.index) == [5]
    with pytest.raises(patchcensus.BadInput, match="group has a missing"):
        patchcensus.run("map.tif", group={"wood": rules})


def test_a_mistake_in_json_is_located(cli):
    assert "line 3, column 1" in cli.refusal("run", "map.tif", "--job", '{\n"connectivity": 4,\n}')
    init = "cluster", "init", "--control", "127.0.0.1", "--store", "/store", "--dir"
    with open("edited.json", "w") as file:
        file.write('{\n"secret_key": "hidden" "dir": "a"}')
    sentence = cli.refusal(*init, "second", "--renew", "edited.json")
    assert "line 2" in sentence and "hidden" not in sentence
    with open("edited.json", "w") as file:
        file.write('{"settings": {"fan_in": "8"}}')
    assert "at /settings/fan_in" in cli.refusal(*init, "second", "--renew", "edited.json")


def test_a_lone_group_says_that_it_is_the_whole_landscape(cli):
    cells = land(40, 50, codes=(1, 2, 3))
    wood = save("map.tif", cells), "--group", "wood=1"
    for more in (), ("--metrics", "pland"), ("--grid", 20):
        (warning,) = cli.census(*wood, *more)["warnings"]
        assert "add a group with the classes *" in warning
    assert cli.census(*wood, "--metrics", "ca,np")["warnings"] == []
    result = cli.census(*wood, "--group", "other=*")
    assert result["warnings"] == []
    assert result["classes"][0]["metrics"]["pland"] == pytest.approx(100 * (cells == 1).mean())
