"""Moving windows that span much of the Earth, and moving windows on several maps."""

import json

import numpy as np
import pytest

from ..small_maps import REFUSED, ROOT, write_map

control = pytest.mark.control
FOCAL = "--kind", "focal", "--focal", "out.tif"


@pytest.mark.parametrize("latitude, radius", [pytest.param(0, "100km", marks=control), (60, "500km"), (85, "250km")])
def test_n203_a_round_window_holds_the_cells_of_a_buffer(census_of, tmp_path, latitude, radius):
    write_map("world.tif", np.ones((720, 1440), "uint8"), (-180, 0.25, 0, 90, 0, -0.25), "EPSG:4326")
    (tmp_path / "site.csv").write_text(f"name,lon,lat\nsite,10.125,{latitude + 0.125}\n")
    (buffer,) = census_of("world.tif", "--points", "site.csv", "--radii", radius, "--metrics", "ta")["regions"]
    one_cell = f"10,{latitude},10.25,{latitude + 0.25}"
    window = census_of("world.tif", *FOCAL, "--metric", "ta", "--radius", radius, "--bbox", one_cell)
    assert window["values"]["most"] == pytest.approx(buffer["landscape"]["metrics"]["ta"], rel=1e-6)


@pytest.mark.parametrize("latitude, depth", [pytest.param(0, "100km", marks=control), (70, "400km")])
def test_n203_a_clearing_takes_the_cells_of_its_buffer_from_the_core(census_of, tmp_path, latitude, depth):
    def core_ha():
        write_map("land.tif", cells, (-50, 0.25, 0, latitude + 9, 0, -0.25), "EPSG:4326")
        return census_of("land.tif", "--edge-depth", depth, "--metrics", "tca")["landscape"]["metrics"]["tca"]

    cells = np.ones((72, 400), "uint8")
    whole = core_ha()
    cells[35, 200] = 2
    lost = whole - core_ha()
    (tmp_path / "site.csv").write_text(f"name,lon,lat\nclearing,0.125,{latitude + 0.125}\n")
    (buffer,) = census_of("land.tif", "--points", "site.csv", "--radii", depth, "--metrics", "ta")["regions"]
    assert lost == pytest.approx(buffer["landscape"]["metrics"]["ta"], rel=1e-6)


@pytest.mark.parametrize("side, on_the_ground", [pytest.param(100, 49.75, marks=control), (30_000, 55.08)])
def test_n204_a_window_s_share_on_a_distorted_map_is_true_or_refused(attempt_json, side, on_the_ground):
    """The strip runs south from the pole, and class 1 has the nearer 100 of its 201 columns."""
    cells = np.full((3, 201), 2, "uint8")
    cells[:, :100] = 1
    write_map("strip.tif", cells, (0, side, 0, 1.5 * side, 0, -side), "EPSG:3413")
    done = attempt_json("run", "strip.tif", *FOCAL, "--metric", "pland", "--class", 1, "--side", 401)
    if done.returncode != REFUSED or side == 100:
        assert json.loads(done.stdout)["values"]["most"] == pytest.approx(on_the_ground, abs=0.5)


@pytest.mark.parametrize("job", [
    pytest.param(("density", "--forest", 1), marks=control), ("focal", "--metric", "shdi")], ids=lambda job: job[0])
def test_n205_several_maps_take_each_kind_that_their_guide_names(attempt_json, job):
    guide = (ROOT / "docs/guide/years.md").read_text().splitlines()
    is_offered = any("`--kind` does the same" in line and f"({job[0]}.md)" in line for line in guide)
    done = attempt_json("run", write_map("1990.tif"), write_map("2020.tif"), "--side", 5, "--kind", *job)
    if is_offered:
        assert done.returncode == 0, done.stderr
        assert [each["layer"] for each in json.loads(done.stdout)["layers"]] == ["1990", "2020"]
    else:
        assert "--focal FILE" not in done.stderr  # With several maps, that is refused too.
