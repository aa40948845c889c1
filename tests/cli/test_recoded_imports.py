"""Tiles and edits for a map whose import changed its codes."""

import re

import numpy as np
import pytest
from sample_maps import counts, save, squares
from sample_shapes import box, save_shapes


def cells_by_class(cli, *words):
    return {each["class"]: each["cells"] for each in cli.census(*words)["classes"]}


@pytest.mark.parametrize("dtype", ["uint8", "int16"])
@pytest.mark.parametrize("options, new_codes", [
    (["--reclass", "3=2"], [1, 2, 2]),
    (["--reclass", "1=2,2=1"], [2, 1, 3]),
    (["--reclass", "..<1.5=3,1.5..=1"], [3, 1, 1]),
    (["--group", "wood=2,3", "--group", "other=*"], [2, 1, 1]),
])
def test_a_tile_may_have_either_codes_so_the_import_asks(cli, options, new_codes, dtype):
    cells, recode = squares([1, 2, 3], dtype=dtype), np.array([0, *new_codes], dtype)
    cli("import", save("before.tif", cells), *options, "--to", "old")
    cells[:40, :40] = tile = squares([1, 2, 3], 40, seed=2, dtype=dtype)
    refusal = cli.refusal("import", save("original.tif", tile), "--from", "old", "--to", "new")
    files = "original.tif", save("recoded.tif", recode[tile])
    for file, rules in zip(files, re.findall(r"--reclass '(.*?)'", refusal), strict=True):
        cli("import", file, "--from", "old", "--reclass", rules, "--to", f"{file}.new")
        assert cells_by_class(cli, f"{file}.new") == counts(recode[cells])
    assert cli.refusal("import", "original.tif", "--from", "recoded.tif.new", "--to", "newer") == refusal


def test_a_tile_adds_several_classes_only_by_a_rule(cli):
    cli("import", save("before.tif", squares([1, 2])), "--to", "old")
    words = "import", save("tile.tif", squares([1, 7, 8], 40)), "--from", "old", "--to", "new"
    assert "a rule 8=8" in cli.refusal(*words)
    cli(*words, "--reclass", "8=8")
    assert cells_by_class(cli, "new").keys() == {1, 2, 7, 8}


@pytest.mark.parametrize("code, words", [(48, "or write nodata"), (24, "turned the class 24 into 23")])
def test_an_edit_cannot_bring_back_a_code_that_the_import_removed(cli, code, words):
    cli("import", save("map.tif", squares([2, 23, 24, 48])), "--legend", "corine", "--reclass", "24=23", "--to", "old")
    edits = save_shapes("edits.geojson", "map.tif", [box(0, 0, 9, 9, code=code)])
    assert words in cli.refusal("run", "old", "--edits", edits)
    assert words in cli.refusal("rank", "old", "--candidates", edits, "--to-class", code)
    assert words in cli.refusal("import", "--from", "old", "--edits", edits, "--to", "new")
    save_shapes("edits.geojson", "map.tif", [box(0, 0, 9, 9, code=60)])
    assert cells_by_class(cli, "old", "--edits", edits)[60] == 81


def test_a_map_that_is_imported_twice_remembers_both_times(cli):
    cli("import", save("map.tif", squares([2, 12, 23])), "--legend", "corine", "--reclass", "12=2", "--to", "first")
    cli("import", "first", "--reclass", "2=1,23=5", "--to", "second")
    assert "--reclass '2=1,12=1,23=5'" in cli.refusal("import", "map.tif", "--from", "second", "--to", "new")
    edits = save_shapes("edits.geojson", "map.tif", [box(0, 0, 9, 9, code=48)])
    assert "or write nodata" in cli.refusal("run", "second", "--edits", edits)
