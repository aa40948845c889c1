"""The tutorial tells its reader to report the method that its commands use."""

import re
from pathlib import Path


def test_the_edge_depth_that_is_run_is_the_one_to_report():
    text = (Path(__file__).parents[2] / "docs/tutorial.md").read_text()
    (reported,) = re.findall(r"eight neighbours, and (\d+) m\.", text)
    assert set(re.findall(r'edge[-_]depth[ =]"?(\w+)', text)) == {f"{reported}m"}
