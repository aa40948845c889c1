"""The versions that decide what an installer takes."""

import re
from pathlib import Path

import pytest
from support.commands import ROOT, output_of

PACKAGES = [
    "CITATION.cff",
    "deploy/conda/recipe.yaml",
    "python/pyproject.toml",
    "qgis/patchcensus_qgis/metadata.txt",
    "r/DESCRIPTION",
]


def numbers_in(text: str) -> list[int]:
    return [int(each) for each in re.findall(r"\d+", text)[:3]]


@pytest.mark.parametrize("file", PACKAGES)
def test_each_package_has_the_programs_version(patchcensus_path: Path, file: str) -> None:
    (line,) = re.findall(r"(?im)^ *version *[:=].*", (ROOT / file).read_text())
    assert numbers_in(line) == numbers_in(output_of(patchcensus_path, "--version"))


def test_the_version_is_above_every_earlier_release(patchcensus_path: Path) -> None:
    """Or else pip keeps the installed one (O404)."""
    newest, *earlier = re.findall(r"(?m)^## (.*)", (ROOT / "CHANGELOG.md").read_text())
    ours = numbers_in(output_of(patchcensus_path, "--version"))
    assert newest == "Unreleased" or numbers_in(newest) == ours
    assert ours > max(map(numbers_in, earlier))


def test_conda_cannot_choose_gdal_and_libtiff_apart() -> None:
    """Other pairs crash the program (I504)."""
    recipe = (ROOT / "deploy/conda/recipe.yaml").read_text()
    for stage in "host", "run":
        (packages,) = re.findall(rf"(?m)^  {stage}:\n((?:    .*\n)+)", recipe)
        assert {"libgdal-core", "libtiff"} <= set(re.findall(r"- (\S+) ==", packages))
