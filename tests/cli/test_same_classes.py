"""An import records its source's values, and two maps are compared by them."""

import json

import numpy as np
import patchcensus
import pytest
from sample_maps import save, squares


def import_both(cli, sources, rules):
    for folder, source, each in zip("ab", sources, rules, strict=True):
        cli("import", source, "--to", folder, *each.split())


def held_by(cli, folder):
    return json.loads(cli.attempt("run", folder, "--format", "json").stdout)["run"]["held"]


@pytest.mark.parametrize("dtype", ["uint8", "int16", "float32"])
@pytest.mark.parametrize("rules", [("10=1,*=2", "20=1,*=2"), ("10=1,20=2,*=3", "20=1,30=2,*=3")], ids=str)
def test_a_map_does_not_change_against_itself_under_other_rules(cli, rules, dtype):
    land = save("land.tif", squares([10, 20, 30], dtype=dtype), nodata=255)
    import_both(cli, [land, land], [f"--reclass {each}" for each in rules])
    assert held_by(cli, "a")["source_values"] == [10, 20, 30]
    refusal = cli.refusal("change", "a", "b")
    assert "turned 10 into 1" in refusal
    cli("change", "a", "b", "--reclass", refusal.split("--reclass ")[1].strip(".\n"))


@pytest.mark.parametrize("dtype", ["uint8", "int16"])
def test_groups_at_import_declare_one_scheme_for_two_products(cli, dtype):
    sources = [save(f"{codes[0]}.tif", squares(codes, dtype=dtype), nodata=255) for codes in ([10, 20, 90], [41, 82, 90])]
    import_both(cli, sources, [f"--group forest={code} --group other=*" for code in (10, 41)])
    assert all(each["from"] == each["to"] for each in cli.census("a", "b", "--kind", "change")["transitions"])


def test_a_float_at_a_threshold_counts_as_held(cli):
    land = save("land.tif", np.float32([0.1, 0.7])[squares([0, 1])], nodata=-1)
    import_both(cli, [land, land], ["--reclass 0.7..=1,*=2", "--reclass 0.8..=1,*=2"])
    assert held_by(cli, "a")["source_range"] == pytest.approx([0.1, 0.7])
    assert "turned 0.7 into 1" in cli.refusal("change", "a", "b")


def test_one_rare_cell_is_recorded(cli):
    cells = squares([10, 20], 3000)
    cells[2777, 1234] = 30
    land = save("land.tif", cells, nodata=255)
    import_both(cli, [land, land], ["--reclass 10=1,*=2", "--reclass 10=1,30=1,*=2"])
    assert "turned 30 into 2" in cli.refusal("change", "a", "b")


def test_a_second_import_keeps_the_record_and_a_correction_drops_it(cli):
    cli("import", save("land.tif", squares([10, 20, 30]), nodata=255), "--to", "plain")
    cli("import", "plain", "--reclass", "10=1,*=2", "--to", "first")
    cli("import", "first", "--reclass", "2=5", "--to", "second")
    assert held_by(cli, "second") == {"classes": [1, 5], "source_values": [10, 20, 30]}
    tile = save("tile.tif", squares([10, 40], 40), nodata=255)
    cli("import", tile, "--from", "first", "--reclass", "10=1,*=2", "--to", "corrected")
    assert held_by(cli, "corrected") == {"classes": [1, 2]}


def test_a_kept_result_of_an_earlier_release_has_a_trend_only_of_maps_that_are_alike(cli, patchcensus_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    land = save("land.tif", squares([10, 20]), nodata=255)
    import_both(cli, [land, land], ["--reclass 10=1,*=2", "--reclass 20=1,*=2"])

    def as_kept(maps):
        result = patchcensus.run(maps)
        for member in "held", "unlike_classes", "why_unlike":
            result.document["run"].pop(member, None)
        return result

    assert len(as_kept({"early": "a", "late": "./a"}).trend("ca")) == 2
    with pytest.raises(patchcensus.BadInput, match="run the job again"):
        as_kept(["a", "b"]).trend("ca")
