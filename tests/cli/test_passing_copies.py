"""An import of several years removes the copies that a killed one left, and no others."""

import fcntl
import shutil
from pathlib import Path

MARKER = ".patchcensus-importing"


def test_only_an_abandoned_copy_is_removed(cli):
    cli("synth", "land.tif", "--size", "300x200")
    cli("import", "land.tif", "--to", ".importing-finished")
    for name in "abandoned", "running":
        Path(shutil.copytree(".importing-finished", f".importing-{name}"), MARKER).touch()
    Path(".importing-beginning").mkdir()
    Path(".importing-beginning", MARKER).touch()
    with Path(".importing-running", MARKER).open() as marker:
        fcntl.flock(marker, fcntl.LOCK_EX)
        cli("import", "land.tif", "--loss-year", "land.tif=9", "--years", "2000..2001", "--to", "year_*")
    assert sorted(each.name for each in Path().glob(".*")) == [".importing-beginning", ".importing-finished", ".importing-running"]
    assert cli.census(".importing-running")["digest"] == cli.census("land.tif")["digest"]
