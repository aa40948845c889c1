"""The bugs that are still open. The README's section "Known issues" is the only list of them."""

import re
from pathlib import Path

README = Path(__file__).resolve().parents[2] / "README.md"


def open_bugs():
    """The ids in the first column of that section's tables. A bug that was found twice has two."""
    section = README.read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    cells = re.findall(r"^\| ([A-Z]\d+(?:, [A-Z]\d+)*) \|", section, re.MULTILINE)
    return {bug for cell in cells for bug in cell.split(", ")}


def bug_of(test_name):
    """S1, for test_s1_the_crs_of_polygons..."""
    found = re.match(r"test_([a-z]\d+)_", test_name)
    return found and found[1].upper()
