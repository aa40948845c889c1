"""Where two inputs meet, a code means one thing in both."""

import os

import numpy as np
import pytest
from local_cluster import eventually

from ..described_maps import LAND, ask, call, from_column, in_r, tif
from ..small_maps import cells_by_class, counts_of

THREE_NAMES = {1: "Crop", 2: "Forest", 3: "Water"}
FOUR_NAMES = {1: "Built", 2: "Crop", 3: "Forest", 4: "Water"}


def assert_no_silent_change(result):
    """The land is the same at both dates."""
    assert result is None or result["warnings"] or all(each["from"] == each["to"] for each in result["transitions"]), result["legend"]


def test_u102_change_notices_that_the_maps_name_a_code_differently():
    before = tif("before.tif", LAND, 255, names=THREE_NAMES)
    control = ask("change", before, tif("same.tif", LAND, 255, names=THREE_NAMES))
    assert not control["warnings"]
    assert_no_silent_change(control)

    assert_no_silent_change(ask("change", before, tif("after.tif", LAND + 1, 255, names=FOUR_NAMES)))


def test_u102_change_notices_that_the_maps_were_imported_with_other_groups():
    groups = "--group", "forest=2", "--group", "other=*"
    for folder, first in ("before", ()), ("same", ()), ("after", ("--group", "water=3")):
        assert call("import", tif("land.tif", LAND, 255), *first, *groups, "--to", folder).returncode == 0
    control = ask("change", "before", "same")
    assert not control["warnings"]
    assert_no_silent_change(control)

    assert_no_silent_change(ask("change", "before", "after"))


def test_u102_r_notices_that_two_factors_have_other_levels(r_package):
    tif("land.tif", LAND, 255)

    def changed_cells(new_cover):
        return in_r(f"""before <- terra::rast(terra::rast("land.tif")); after <- terra::rast(before)
            cover <- c("Crop", "Forest", "Water")[terra::values(terra::rast("land.tif"))]
            terra::values(before) <- cover
            terra::values(after) <- replace(cover, 1:5, "{new_cover}")
            cat(with(compare_maps(before, after, fill = "none")$transitions, sum(cells[from != to])))""")

    assert changed_cells("Wetland") == ("5", "")

    printed, warnings = changed_cells("Built")
    assert printed in ("5", "refused") or warnings


def test_u103_tiles_that_name_a_code_differently_are_not_joined_in_silence():
    def folder(name, east, names):
        os.mkdir(name)
        tif(f"{name}/west.tif", LAND[:, :100], 255, names=THREE_NAMES)
        tif(f"{name}/east.tif", east, 255, from_column(100), names=names)
        return ask("run", f"{name}/")

    def by_name(result):
        return sorted((each["name"], each["cells"]) for each in result["classes"])

    right = [(THREE_NAMES[code], cells) for code, cells in counts_of(LAND).items()]
    control = folder("alike", LAND[:, 100:], THREE_NAMES)
    assert by_name(control) == right and not control["warnings"]

    result = folder("unlike", LAND[:, 100:] + 1, FOUR_NAMES)
    assert result is None or result["warnings"] or by_name(result) == right


def test_u103_a_correction_that_names_a_code_differently_is_not_stored_in_silence():
    call("import", tif("land.tif", LAND, 255, names=THREE_NAMES), "--to", "old")

    def correct(name, cells, names):
        return call("import", tif(f"{name}.tif", cells, 255, from_column(100), names=names), "--from", "old", "--to", name)

    assert "warning" not in correct("alike", LAND[:, 100:], THREE_NAMES).stderr
    assert cells_by_class(ask("run", "alike")) == counts_of(LAND)

    done = correct("unlike", np.array([0, 2, 1, 3], "uint8")[LAND[:, 100:]], {1: "Forest", 2: "Crop", 3: "Water"})
    assert done.returncode == 2 or "warning" in done.stderr or cells_by_class(ask("run", "unlike")) == counts_of(LAND)


@pytest.mark.parametrize("rules", ["1=2,2=1", "3=2"])
def test_k103_a_tile_in_the_original_codes_does_not_spoil_a_map_that_0_3_0_reclassed(imports_of_0_3_0, rules):
    tif("land.tif", LAND, 255)
    tif("unchanged.tif", LAND[:, 100:], 255, from_column(100))

    def is_sound(name):
        done = call("import", "unchanged.tif", "--from", name, "--to", name + "-2")
        return done.returncode == 2 or cells_by_class(ask("run", name + "-2")) == cells_by_class(ask("run", name))

    assert call("import", "land.tif", "--reclass", rules, "--to", "new").returncode == 0
    assert is_sound("new")

    (imports_of_0_3_0 / rules).rename("old")
    assert is_sound("old"), [cells_by_class(ask("run", each)) for each in ("old", "old-2")]


def test_k112_a_change_between_two_crss_is_refused_when_it_is_submitted(new_cluster):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    for name, where in ("land", {}), ("shifted", {"place": from_column(1)}), ("next-zone", {"crs": "EPSG:32633"}):
        cluster.run("import", tif(f"{name}.tif", LAND, 255, **where), "--name", name)

    def submit(after):
        request = {"kind": "change", "raster": ["land", after]}
        return eventually(lambda: (got := cluster.request("POST", "/v1/jobs", json=request)).status_code != 503 and [got])[0]

    assert submit("shifted").status_code == 400

    answer = submit("next-zone")
    assert answer.status_code == 400, cluster.wait(answer.json()["id"], seconds=60)["reason"]
