"""An .xlsm file is an .xlsx file with macros, and GDAL reads both."""

import zipfile
from pathlib import Path
from typing import Any

import pytest
from test_workbooks import add_sheet, rewrite

STYLES = """<styleSheet><numFmts><numFmt numFmtId="164" formatCode="[h]\\°mm"/></numFmts>
    <cellXfs><xf numFmtId="0"/><xf numFmtId="164"/></cellXfs></styleSheet>"""


@pytest.mark.parametrize("book", [pytest.param("b.xlsx", marks=pytest.mark.control), "b.xlsm"])
def test_f604_a_time_is_no_coordinate_in_a_workbook_with_macros(cli: Any, tmp_path: Path, monkeypatch: Any, book: str) -> None:
    monkeypatch.chdir(tmp_path)
    add_sheet("a.xlsx", "plots", "name,lon,lat\nowl,0.25,2\n")
    rewrite("a.xlsx", '<c r="B2"', '<c r="B2" s="1"')
    with zipfile.ZipFile("a.xlsx") as plain, zipfile.ZipFile(book, "w") as styled:
        for name in plain.namelist():
            styled.writestr(name, STYLES if name == "xl/styles.xml" else plain.read(name))
    refused = cli.attempt("shapes", book, "--points")
    assert refused.returncode == 2 and "a date or a time" in refused.stderr
