"""A VRT has the names of its members' classes, although GDAL's tools drop them (I501)."""

from pathlib import Path

import pytest
from osgeo import gdal
from program import Program
from sample_maps import save, squares
from test_meaning_of_tiles import MOSAICS
from test_stored_values import any_cli, shell  # noqa: F401

NAMES = {1: "Forest", 2: "Crop", 3: "No data", 4: "Town"}
VRTS = {**MOSAICS, "crop": "gdal_translate -srcwin 0 0 50 50 tiles/1.tif it.vrt"}


def write_arcgis_table(path: str, names: dict[int, str]) -> None:
    Path("names.csv").write_text("Value,Name\n" + "".join(f"{code},{name}\n" for code, name in names.items()))
    gdal.VectorTranslate("names.dbf", "names.csv", format="ESRI Shapefile")
    Path("names.dbf").rename(f"{path}.vat.dbf")


def write_attribute_table(path: str, names: dict[int, str]) -> None:
    table = gdal.RasterAttributeTable()
    table.CreateColumn("Value", gdal.GFT_Integer, gdal.GFU_MinMax)
    table.CreateColumn("Name", gdal.GFT_String, gdal.GFU_Name)
    for row, (code, name) in enumerate(names.items()):
        table.SetValueAsInt(row, 0, code)
        table.SetValueAsString(row, 1, name)
    file = gdal.Open(path, gdal.GA_Update)
    file.GetRasterBand(1).SetDefaultRAT(table)


def save_tile(number: int, names: dict[int, str], *, by_arcgis: bool = True) -> None:
    Path("tiles").mkdir(exist_ok=True)
    path = save(f"tiles/{number}.tif", squares(list(names), 60), 255, at=(4e6 + 1800 * number, 3e6))
    (write_arcgis_table if by_arcgis else write_attribute_table)(path, names)


def names_in(cli: Program, *words: str) -> dict[int, str]:
    classes = cli.census(*words, "--fill", "none")["classes"]
    return {each["class"]: each["name"] for each in classes if each.get("name")}


@pytest.mark.parametrize("by_arcgis", [True, False])
@pytest.mark.parametrize("vrt", VRTS)
def test_a_class_that_one_tile_calls_no_data_is_asked_about(any_cli: Program, vrt: str, by_arcgis: bool) -> None:
    save_tile(0, {1: "Forest", 2: "Crop"}, by_arcgis=by_arcgis)
    save_tile(1, NAMES, by_arcgis=by_arcgis)
    shell(VRTS[vrt])
    for words in ("run", "it.vrt"), ("import", "it.vrt", "--to", "new"), ("run", "tiles/0.tif", "--regions", "it.vrt"):
        assert "3, which is no-data by its name" in any_cli.refusal(*words)
    assert names_in(any_cli, "it.vrt") == NAMES


def test_a_vrts_own_names_overrule_its_members(cli: Program) -> None:
    save_tile(1, NAMES)
    shell(VRTS["crop"])
    write_arcgis_table("it.vrt", {1: "Town", 2: "Water"})
    assert names_in(cli, "it.vrt") == {1: "Town", 2: "Water"}


@pytest.mark.parametrize("mosaic", ["mv new.vrt it.vrt", "gdalbuildvrt it.vrt new.vrt"])
def test_values_that_a_vrt_changes_lose_their_names(cli: Program, mosaic: str) -> None:
    save_tile(1, NAMES)
    shell(f"gdal_translate -scale 1 4 4 1 tiles/1.tif new.vrt && {mosaic}")
    assert names_in(cli, "it.vrt") == {}


def test_a_window_gets_no_name_from_a_tile_that_contradicts_its_own(cli: Program) -> None:
    save_tile(0, {1: "Forest", 2: "Crop"})
    save_tile(1, {1: "Forest", 2: "Town"})
    shell(VRTS["list"])
    assert names_in(cli, "it.vrt", "--window", "0,0,30,30") == {1: "Forest"}


def test_b601_a_vrts_own_name_overrules_no_data_beneath_another_vrt(cli: Program) -> None:
    save_tile(1, NAMES)
    shell(VRTS["crop"])
    own = gdal.Open("it.vrt", gdal.GA_Update)
    own.GetRasterBand(1).SetCategoryNames(["", "Forest", "Crop", "Wetland", "Town"])
    del own
    shell("gdalbuildvrt outer.vrt it.vrt && gdalbuildvrt third.vrt outer.vrt")
    for vrt in "it.vrt", "outer.vrt", "third.vrt":
        assert {each["class"]: each["name"] for each in cli.census(vrt)["classes"]} == NAMES | {3: "Wetland"}
    save_tile(2, NAMES)
    shell("gdalbuildvrt mixed.vrt it.vrt tiles/2.tif")
    assert "no-data by its name" in cli.refusal("run", "mixed.vrt")
