"""No row of a table, column of a descriptor, part of a shape or tile is passed over."""

import json
import subprocess
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal
from sample_maps import counts, save, squares
from test_fill import cells_by_class
from test_stored_values import any_cli, shell  # noqa: F401

LAND = squares([1, 2, 3])


def names_of_sites(cli, text):
    Path("sites.csv").write_bytes(text.encode())
    result = cli.census(save("land.tif", LAND), "--points", "sites.csv", "--radii", "90m")
    return [each["region"].removesuffix(" 90m") for each in result["regions"]]


@pytest.mark.parametrize("separator", ",;\t")
@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
def test_a_quote_opens_a_text_only_at_the_start_of_a_cell(cli, separator, line_end):
    names = ['oak 12"', '"b|""c"""', 'ash 14" or 15" or 16"', "d"]
    lines = ["name,x,y,note", *(f'{name},4000500,2999500, "two\nlines"' for name in names)]
    text = "\n".join(lines).replace(",", separator).replace("\n", line_end).replace("|", ",;")
    assert names_of_sites(cli, text) == ['oak 12"', 'b,;"c"', 'ash 14" or 15" or 16"', "d"]


@pytest.mark.parametrize("text, words", [
    ('name,x,y\n"a,4000500,2999500\nb,4000500,2999500\n"c,4000500,2999500\n', "quote in line 2 that is not closed"),
    ('WKT,name\nPOINT (4000500 2999500),a 1"\nPOINT (4000500 2999500),b\nPOINT (4000500 2999500),c 2"\n', "quote within a cell in line 2"),
    ("name\tx\ty\na\t152,000\t463,000\n", "'152,000' in line 2"),
    ("name,x,y\na,5.5,50.1\n", "look like degrees"),
])
def test_a_table_that_could_be_misread_is_refused(cli, text, words):
    Path("sites.csv").write_text(text)
    assert words in cli.refusal("run", save("land.tif", LAND), "--points", "sites.csv", "--radii", "90m")


@pytest.mark.parametrize("titles", ["Enabled,IsBkg", "Active,IsBackground", "Activo,Fondo"])
@pytest.mark.parametrize("yes, no", [("true", "false"), ("1", "0")])
def test_a_descriptors_column_under_another_title_is_named(cli, titles, yes, no):
    Path("classes.fcd").write_text(f"ID,Name,{titles}\n1,wood,{yes},{no}\n2,field,{yes},{no}\n3,sea,{no},{yes}\n")
    refusal = cli.refusal("run", save("land.tif", LAND), "--legend", "classes.fcd")
    assert all(f"'{title}'" in refusal for title in titles.split(","))


def ring(col, side=10):
    west, south = 4e6 + 30 * col, 3e6 - 30 * side
    return [[west, south], [west + 30 * side, south], [west + 30 * side, 3e6], [west, 3e6], [west, south]]


def geojson(*geometries, **properties):
    features = [{"type": "Feature", "properties": {"name": "a", "class": 9} | properties, "geometry": each} for each in geometries]
    crs = {"type": "name", "properties": {"name": "EPSG:3035"}}
    Path("shapes.geojson").write_text(json.dumps({"type": "FeatureCollection", "crs": crs, "features": features}))
    return "shapes.geojson"


SQUARE = {"type": "Polygon", "coordinates": [ring(50)]}


@pytest.mark.parametrize("option", ["--regions", "--edits", "--barriers"])
@pytest.mark.parametrize("shape", [
    {"type": "MultiPolygon", "coordinates": [ring(0), [ring(20)]]},
    {"type": "MultiPolygon", "coordinates": [[[ring(0)]], [ring(20)]]},
    {"type": "Polygon", "coordinates": [ring(0, 30), [ring(5)]]},
    {"type": "GeometryCollection", "geometries": [SQUARE, {"type": "Polygon", "coordinates": ring(0)}]},
    {"type": "GeometryCollection", "geometries": [SQUARE, {"coordinates": [ring(0)]}]},
])
def test_a_part_of_a_shape_that_gdal_would_drop_is_refused(any_cli, shape, option):
    shapes = geojson(SQUARE, shape, height=float("nan"))
    assert "shape" in any_cli.refusal("run", save("land.tif", LAND), option, shapes).partition("shapes.geojson has")[2]


def test_a_name_of_20_digits_is_not_changed(any_cli):
    job = save("land.tif", LAND), "--regions"
    assert any_cli.census(*job, geojson(SQUARE, name=10**19 + 1))["regions"][0]["region"] == str(10**19 + 1)
    assert any_cli.census(*job, geojson(SQUARE, name=str(10**19 + 1)))["regions"][0]["region"] == str(10**19 + 1)


@pytest.mark.parametrize("name", ["south.tif.4fA2b9C1", "south.tif_.gstmp", "south.zip", "south.img", "Unconfirmed 1.crdownload", "south"])
def test_a_tile_under_another_name_is_no_gap(cli, name):
    Path("tiles").mkdir()
    save("tiles/north.tif", LAND[:50])
    save(f"tiles/{name}", LAND[50:], at=(4e6, 3e6 - 1500))
    assert name in cli.refusal("run", "tiles")
    if name.startswith("south"):
        subprocess.run(["cp", f"tiles/{name}", "tiles/south.tif"], check=True)
        assert cells_by_class(cli, "tiles") == counts(LAND)


@pytest.mark.parametrize("dtype, blank, steps", [
    ("uint8", 0, "gdalbuildvrt -vrtnodata 0 all.vrt lower.tif upper.tif"),
    ("int16", -1, "gdalbuildvrt -vrtnodata -1 inner.vrt lower.tif upper.tif && gdal_translate -a_nodata -1 inner.vrt all.vrt"),
    ("float32", np.nan, "gdalbuildvrt -vrtnodata nan all.vrt lower.tif upper.tif"),
])
def test_a_lower_tile_shows_through_whatever_the_mosaic_leaves_out(any_cli, dtype, blank, steps):
    upper = LAND[:, 40:].astype(dtype)
    upper[:, :20] = blank
    save("lower.tif", LAND[:, :60].astype(dtype))
    save("upper.tif", upper, at=(4e6 + 1200, 3e6))
    shell(f"{steps} && gdalwarp -dstnodata 99 all.vrt warp.vrt")
    assert cells_by_class(any_cli, "all.vrt") == counts(LAND)
    assert "over the tile beneath it" in any_cli.refusal("run", "warp.vrt")


def test_a_bands_number_goes_before_its_name(cli):
    file = gdal.Open(save("years.tif", np.stack([LAND, LAND + 3])), gdal.GA_Update)
    for band, name in (1, "2"), (2, "2020"):
        file.GetRasterBand(band).SetDescription(name)
    del file
    assert cells_by_class(cli, "years.tif", "--band", 2020) == cells_by_class(cli, "years.tif", "--band", 2) == counts(LAND + 3)
    assert "has no band 2021" in cli.refusal("run", "years.tif", "--band", 2021)
