"""Sheets are read alike with and without GDAL's drivers for them, which the wheel lacks (I503)."""

import json
import zipfile
from pathlib import Path

import pytest
from osgeo import gdal
from program import Program
from test_legend_files import LAYOUTS, NAMES, legend
from test_stored_values import any_cli  # noqa: F401

FORMATS = {"a.xlsx": "XLSX", "a.ods": "ODS"}
CELLS = {"a.xlsx": "xl/worksheets/sheet1.xml", "a.ods": "content.xml"}
SITES = "name,note,lon,lat\nÄ & <b>,,9.123456789012,-52.5\n1.1,x,10,10\n"


def add_sheet(book: str, name: str, text: str) -> None:
    Path("sheet.csv").write_text(text, "utf-8")
    table = gdal.OpenEx("sheet.csv", open_options=["AUTODETECT_TYPE=YES"])
    mode = "update" if Path(book).exists() else None
    gdal.VectorTranslate(book, table, format=FORMATS[book], layerName=name, accessMode=mode)


def rewrite(book: str, old: str, new: str) -> None:
    """Leaves the archive without compression."""
    with zipfile.ZipFile(book) as archive:
        parts = {name: archive.read(name).decode() for name in archive.namelist()}
    assert old in parts[CELLS[book]]
    parts[CELLS[book]] = parts[CELLS[book]].replace(old, new)
    with zipfile.ZipFile(book, "w") as archive:
        for name, text in parts.items():
            archive.writestr(name, text)


def sites(cli: Program, *words: str) -> dict[str, list[float]]:
    features = json.loads(cli("shapes", *words, "--points"))["features"]
    return {each["properties"]["name"]: each["geometry"]["coordinates"] for each in features}


@pytest.mark.parametrize("book", FORMATS)
def test_a_legend_is_the_only_sheet(any_cli: Program, book: str) -> None:
    add_sheet(book, "classes", LAYOUTS["ArcGIS"])
    assert legend(any_cli, book) == NAMES
    add_sheet(book, "plots", SITES)
    assert "several sheets" in any_cli.refusal("legend", book)


@pytest.mark.parametrize("book", FORMATS)
def test_a_sheet_of_sites_is_chosen_by_its_name(any_cli: Program, book: str) -> None:
    assert "No such file" in any_cli.refusal("shapes", book, "--points")
    add_sheet(book, "plots", SITES)
    assert sites(any_cli, book) == {"Ä & <b>": [9.123456789012, -52.5], "1.1": [10, 10]}
    add_sheet(book, "nests", "name,lon,lat\nowl,1,2\n")
    assert "among: plots, nests" in any_cli.refusal("shapes", book, "--points")
    assert sites(any_cli, book, "--region-layer", "nests") == {"owl": [1, 2]}


def test_excel_may_skip_cells_and_split_a_text(cli_of_wheel: Program) -> None:
    add_sheet("a.xlsx", "plots", SITES)
    rewrite("a.xlsx", "</sheetData>", """<row r="4">
        <c r="A4" t="inlineStr"><is><r><t>Old</t></r><r><t xml:space="preserve"> wood</t></r></is></c>
        <c r="C4"><f>1+0.1</f><v>1.1000000000000001</v></c> <c r="D4"><v>5E-2</v></c><c r="AB4" s="0"/>
        </row></sheetData>""")
    assert sites(cli_of_wheel, "a.xlsx")["Old wood"] == [1.1, 0.05]


def test_libreoffice_may_repeat_cells_and_round_what_it_shows(any_cli: Program) -> None:
    add_sheet("a.ods", "plots", SITES)
    rewrite("a.ods", "</table:table>", """<table:table-row>
        <table:table-cell office:value-type="string"><text:p><text:span>Old</text:span> wood</text:p></table:table-cell>
        <table:covered-table-cell/>
        <table:table-cell table:number-columns-repeated="2" office:value-type="float" office:value="7.25">
        <text:p>7,3</text:p></table:table-cell><table:table-cell table:number-columns-repeated="1020"/>
        </table:table-row><table:table-row table:number-rows-repeated="1048572">
        <table:table-cell table:number-columns-repeated="1024"/></table:table-row></table:table>""")
    assert sites(any_cli, "a.ods")["Old wood"] == [7.25, 7.25]


@pytest.mark.parametrize("book", FORMATS)
def test_a_damaged_sheet_is_refused(cli_of_wheel: Program, book: str) -> None:
    add_sheet(book, "plots", SITES)
    rewrite(book, "-52.5", "-42.5")
    assert sites(cli_of_wheel, book)["Ä & <b>"][1] == -42.5
    whole = Path(book).read_bytes()
    for damaged in whole[: len(whole) // 2], whole.replace(b"-42.5", b"-43.5"):
        Path(book).write_bytes(damaged)
        assert book in cli_of_wheel.refusal("shapes", book, "--points")


def test_c601_a_comment_is_no_part_of_its_cell(any_cli: Program) -> None:
    def comment_on(text: str) -> None:
        cell = f"<text:p>{text}<"
        rewrite("a.ods", cell, f"<office:annotation><text:p>clouds</text:p></office:annotation>{cell}")

    add_sheet("a.ods", "classes", "class,name\n1,Forest\n3,No data\n")
    plain = any_cli("legend", "a.ods")
    comment_on("No data")
    assert any_cli("legend", "a.ods") == plain
    add_sheet("a.ods", "nests", "name,lon,lat\nowl,1,2\n")
    comment_on("name")
    assert sites(any_cli, "a.ods", "--region-layer", "nests") == {"owl": [1, 2]}


@pytest.mark.parametrize("form, is_time", [
    ("[h]\\°mm\\'ss", True), ("[$-407]hh\\°mm", True), ("yyyy-mm-dd", True), (None, True),
    ("&quot;N &quot;[h]\\°mm", True), ("\\N\\ [h]\\°mm", True), ("\\d0.00", False), ("&quot;h", False),
    ("General", False), ("[Magenta]0.0\\ \\d", False), ("&quot;h &quot;0.00", False),
])
def test_c609_a_time_is_no_coordinate(any_cli: Program, form: str | None, is_time: bool) -> None:
    add_sheet("a.xlsx", "plots", SITES)
    rewrite("a.xlsx", "</sheetData>", """<row r="4"><c r="A4" t="inlineStr"><is><t>owl</t></is></c>
        <c r="B4" s="1"><v>45000</v></c><c r="C4" s="2"><v>0.25</v></c><c r="D4"><v>2</v></c></row></sheetData>""")
    with zipfile.ZipFile("a.xlsx") as archive:
        parts = {name: archive.read(name).decode() for name in archive.namelist()}
    parts["xl/styles.xml"] = f"""<styleSheet><numFmts><numFmt numFmtId="164" formatCode="{form}"/></numFmts>
        <cellXfs><xf numFmtId="0"/><xf numFmtId="14"/><xf numFmtId="{164 if form else 46}"/></cellXfs></styleSheet>"""
    with zipfile.ZipFile("a.xlsx", "w") as archive:
        for name, text in parts.items():
            archive.writestr(name, text)
    if is_time:
        assert "line 4, column 3; put decimal degrees" in any_cli.refusal("shapes", "a.xlsx", "--points")
    else:
        assert sites(any_cli, "a.xlsx")["owl"] == [0.25, 2]
