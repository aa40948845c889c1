"""The bugs that are still open. The README's section "Known issues" is the only list of them."""

import re
from pathlib import Path

PAGE = Path(__file__).resolve().parents[2] / "README.md"


def open_bugs():
    """The ids in the first column of that page's tables. A bug that was found twice has two."""
    cells = re.findall(r"^\| ([A-Z]\d+(?:, [A-Z]\d+)*) \|", PAGE.read_text(), re.MULTILINE)
    return {bug for cell in cells for bug in cell.split(", ")}


def bug_of(test_name):
    """S1, for test_s1_the_crs_of_polygons..."""
    found = re.match(r"test_([a-z]\d+)_", test_name)
    return found and found[1].upper()
