"""Edits name a map's own codes, even where its reader applies the job's reclass."""

import pytest
from sample_maps import save, squares
from sample_shapes import box, save_shapes

CELLS = squares([12, 23, 24, 41])
RULES = {
    "groups": ["--group", "forest=23..25", "--group", "other=*"],
    "ranges": ["--reclass", "23..25=1,12=2,40..50=2"],
}


@pytest.mark.parametrize("dtype", ["int16", "uint16", "int32", "float32", "float64"])
@pytest.mark.parametrize("rules", RULES)
def test_any_type_of_cells_gives_what_bytes_do(cli, dtype, rules):
    save("bytes.tif", CELLS)
    save("wide.tif", CELLS.astype(dtype))
    plan = save_shapes("plan.geojson", "bytes.tif", [box(0, 0, 30, 30, code=23, name="a"), box(50, 50, 9, 9, code=12, name="b")])
    burnt = CELLS.copy()
    burnt[:30, :30], burnt[50:59, 50:59] = 23, 12
    expected = cli.census(save("burnt.tif", burnt), *RULES[rules])
    for verb in "run", "verify":
        assert cli.census("wide.tif", "--edits", plan, *RULES[rules], verb=verb) == expected
    for verb, job in ("rank", ["--candidates", plan, "--to-class", 23]), ("change", ["bytes.tif", "--edits", plan]):
        assert cli.census("wide.tif", *job, *RULES[rules], verb=verb) == cli.census("bytes.tif", *job, *RULES[rules], verb=verb)
