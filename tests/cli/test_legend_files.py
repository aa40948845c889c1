"""Legends as spreadsheets, R, pandas, ArcGIS, QGIS and FRAGSTATS save them."""

import json
from pathlib import Path

import pytest
from osgeo import gdal
from sample_maps import land, save

NAMES = {2: "Field", 3: "Wood, old", 11: "Forêt", 41: "Town"}


def table(header, pattern, names=NAMES, end="\n"):
    rows = enumerate(names.items(), 1)
    lines = [pattern.format(row=row, code=code, name=name) for row, (code, name) in rows]
    return end.join([*header, *lines, ""])


def write(text, name="legend.csv", encoding="utf-8"):
    Path(name).write_bytes(text.encode(encoding))
    return name


def legend(cli, path, key="name"):
    found = json.loads(cli("legend", path, "--format", "json"))
    return {int(code): style.get(key) for code, style in found.items()}


LAYOUTS = {
    "R": table(['"","gridcode","name"'], '"{row}",{code},"{name}"'),
    "R with unknown titles": table(['"";"Wert";"Nutzung"'], '"{row}";{code};"{name}"'),
    "pandas": table([",lc,cover,count"], '{row},{code}.0,"{name}",25'),
    "pandas with classes as the index": table([",cover"], '{code},"{name}"'),
    "ArcGIS": table(["OID_,Value,Count,Class_Name"], '{row},{code},2500,"{name}"'),
    "CORINE": table(
        ["GRID_CODE;CLC_CODE;LABEL1;LABEL2;LABEL3;RGB"], "{code};31{row};Land;Cover;{name};000-166-000"
    ),
    "ID and Class": table(["ID,Class"], '{code},"{name}"'),
    "names first": table(["Nom;Valeur"], "{name};{code},0"),
    "a coarser level": table(["Code;Level 1;Level 2"], "{code};Land;{name}"),
    "tabs": table(["value\tname"], "{code}\t{name}"),
    "Excel's separator": table(["\ufeffsep=|", "value|name"], "{code}|{name}", end="\r\n"),
    "old Macs": table(["value;name"], "{code};{name}", end="\r"),
    "titles and notes": table(["Land cover, 2020;", ";", "value;name"], "{code}; {name}") + ";\nSource: us;\n",
    "FRAGSTATS": table(["ID, Name, Enabled, IsBackground"], '{code},"{name}", true, false'),
    "colour map": table([], "{code},0,166,0,255,{name}"),
    "QGIS": table(["# QGIS Generated Color Map Export File", "INTERPOLATION:EXACT"], "{code},0,166,0,255,{name}"),
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_names_come_from_the_right_columns(cli, layout):
    assert legend(cli, write(LAYOUTS[layout])) == NAMES


def test_a_census_shows_those_names(cli):
    result = cli.census(save("map.tif", land(40, 40, tuple(NAMES))), "--legend", write(LAYOUTS["R"]))
    assert {each["class"]: each["name"] for each in result["classes"]} == NAMES


@pytest.mark.parametrize(
    "name, text",
    [
        ("a.csv", LAYOUTS["CORINE"]),
        ("a.txt", LAYOUTS["QGIS"]),
        ("a.clr", table([], "{code} 0 166 0 255 {name}")),
        ("a.csv", table(["Value;Name;Red;Green;Blue"], "{code};{name};0;0.651;0")),
        ("a.csv", table(["Wert;Farbe;Nutzung"], "{code};#00A600;{name}")),
    ],
)
def test_colours_are_read_in_each_spelling(cli, name, text):
    assert legend(cli, write(text, name)) == NAMES
    assert set(legend(cli, name, "colour").values()) == {"#00a600"}


@pytest.mark.parametrize("name, driver", [("a.dbf", "ESRI Shapefile"), ("a.xlsx", "XLSX"), ("a.ods", "ODS")])
def test_a_sheet_is_a_table_too(cli, name, driver):
    gdal.VectorTranslate(name, write(LAYOUTS["ArcGIS"]), format=driver)
    assert legend(cli, name) == NAMES


@pytest.mark.parametrize(
    "text, words, mended",
    [
        (table(["Nr;Wert;Nutzung"], "{row};{code};{name}"), "columns 'Nr' and 'Wert'", ("Wert", "class")),
        (table(["code;value;name"], "31{row};{code};{name}"), "columns 'code' and 'value'", ("code", "clc")),
        (table(["class;en;fr"], "{code};{name};Le {name}"), "names in the columns 'en' and 'fr'", (";en", ";name")),
        (table(["OBJECTID;name"], "{code};{name}"), "no column of classes", ("OBJECTID", "class")),
        (table(["class,name"], "{code},{name}"), "3 columns in line 3", ("Wood, old", '"Wood, old"')),
        (LAYOUTS["tabs"].replace("Field", '"Field'), "quote in line 2", ('"', "")),
        (LAYOUTS["tabs"].replace("41", "41.000"), "'41.000' in line 5", (".000", "")),
        (LAYOUTS["tabs"].replace("41", "2"), "class 2 a second name in line 5", ("2\tTown", "41\tTown")),
    ],
)
def test_an_unclear_table_is_refused_with_a_remedy_that_works(cli, text, words, mended):
    assert words in cli.refusal("legend", write(text))
    assert legend(cli, write(text.replace(*mended))) == NAMES


def test_excels_plain_csv_keeps_its_accents(cli):
    text = "value;name\r\n1;Formação Florestal\r\n2;Forêt \u2013 cœur\r\n3;Größe\r\n"
    assert legend(cli, write(text, encoding="cp1252")) == {1: "Formação Florestal", 2: "Forêt \u2013 cœur", 3: "Größe"}


@pytest.mark.parametrize("name, encoding", [("Forêt", "utf-16"), ("Лес", "cp1251"), ("森林", "gbk")])
def test_another_encoding_is_named_and_not_guessed(cli, name, encoding):
    assert "UTF-8" in cli.refusal("legend", write(f"value,name\n1,{name}\n", encoding=encoding))


def test_the_attribute_table_that_arcgis_keeps_beside_a_map_names_its_classes(cli):
    path = save("map.tif", land(40, 40, tuple(NAMES)))
    text = table(["Value,Count,Code,Class_Name"], '{code},2500,31{row},"{name}"')
    gdal.VectorTranslate("table.dbf", write(text), format="ESRI Shapefile")
    Path("table.dbf").rename("map.tif.vat.dbf")
    cli("import", path, "--to", "imported")
    for source in path, "imported":
        assert {each["class"]: each["name"] for each in cli.census(source)["classes"]} == NAMES
    write("cut", "map.tif.vat.dbf")
    assert "map.tif.vat.dbf" in cli.census(path)["warnings"][0]
