"""Tables and folders in forms that other programs give them."""

import zipfile
from pathlib import Path

import pytest
from sample_maps import counts, save, squares
from test_fill import cells_by_class
from test_stored_values import shell

LAND = squares([1, 2, 3], 60)
SQUARE = '"POLYGON ((4000000 3000000,4000300 3000000,4000300 2999700,4000000 2999700,4000000 3000000))"'


def test_quotes_between_spaces_are_taken_but_an_inch_mark_is_not(cli):
    job = save("land.tif", LAND), "--regions", "plots.csv"
    Path("plots.csv").write_text(f'name WKT\n"Old mill" {SQUARE}\n')
    assert [(each["region"], each["landscape"]["cells"]) for each in cli.census(*job)["regions"]] == [("Old mill", 100)]
    Path("plots.csv").write_text(f'name WKT\na6" {SQUARE}\nb8" {SQUARE}\n')
    assert "quote" in cli.refusal("run", *job)


@pytest.mark.parametrize("name", ["index.shp.zip", "mosaic.tif.vrt"])
def test_an_index_of_the_tiles_is_no_missing_tile(cli, name):
    Path("tiles").mkdir()
    save("tiles/a.tif", LAND)
    if name.endswith(".zip"):
        zipfile.ZipFile(f"tiles/{name}", "w").close()
    else:
        shell(f"gdalbuildvrt tiles/{name} tiles/a.tif")
    assert cells_by_class(cli, "tiles") == counts(LAND)
    assert name in str(cli.census("tiles")["warnings"])


def test_a_legends_pixel_column_is_not_passed_over(cli):
    Path("legend.csv").write_text("Class,Pixel,Name\n1,3,Water\n2,1,Town\n3,2,Forest\n")
    assert "'Pixel'" in cli.refusal("run", save("land.tif", LAND), "--legend", "legend.csv")
