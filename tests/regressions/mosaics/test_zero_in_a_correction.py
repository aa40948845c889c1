"""Fill in a tile of `import --from` does not become a class in silence."""

from ..small_maps import LAND, write_map


def test_a_zero_that_the_old_map_lacks_is_asked_about(cli):
    tile = LAND[:100, :100].copy()
    tile[:, 50:] = 0
    cli("import", write_map("land.tif"), "--to", "old")
    words = "import", write_map("tile.tif", tile), "--from", "old", "--to"
    assert "--fill 0" in cli.refusal(*words, "asked")
    cli(*words, "without", "--fill", 0, "--tile-nodata=erase")
    cli(*words, "with", "--reclass", "0=0", "--fill", "none")
    assert [sum(each["cells"] for each in cli.census(name)["classes"]) for name in ("without", "with")] == [LAND.size - 5000, LAND.size]
