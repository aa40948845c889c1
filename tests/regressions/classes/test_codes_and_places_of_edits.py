"""Edits, barriers, masks and ranking mean the codes and the places that the user meant."""

import numpy as np
import pytest
from osgeo import gdal

from ..small_maps import run_program
from ..ten_metre_maps import X, Y, box, halves, values, write_map, write_shapes

WESTERN_HECTARE = box(X, Y - 100, X + 100, Y)
EASTERN_HECTARE = box(X + 500, Y - 100, X + 600, Y)
GROUPS = ("--group", "forest=23..25", "--group", "other=*")


@pytest.mark.parametrize("dtype", ["int32", "float32"])
@pytest.mark.parametrize("words", [("run", "--edits", "plant.geojson"),
                                   ("rank", "--candidates", "plant.geojson", "--to-class", 23)],
                         ids=["edits", "rank"])
def test_e101_edits_and_groups_work_on_a_map_of_any_number_type(tmp_path, dtype, words):
    write_map(tmp_path / "bytes.tif", halves())
    write_map(tmp_path / "wide.tif", halves(dtype))
    write_shapes(tmp_path / "plant.geojson", [({"class": 23, "name": "site"}, WESTERN_HECTARE)])

    def areas(name):
        return values(run_program(words[0], name, *words[1:], *GROUPS, "--metrics", "ca", "--format", "csv"), "ca")

    assert areas("bytes.tif") == {"1": 51, "2": 49}
    assert areas("wide.tif") == {"1": 51, "2": 49}


def test_e102_a_mask_does_not_take_undeclared_fill_for_low_ground(tmp_path):
    write_map(tmp_path / "land.tif", halves())
    heights = np.tile(np.arange(100, dtype="int16") * 10, (100, 1))
    heights[:50] = -9999
    write_map(tmp_path / "declared.tif", heights, nodata=-9999)
    write_map(tmp_path / "undeclared.tif", heights, nodata=None)

    def masked(name):
        return run_program("run", "land.tif", "--mask", f"{name}:..<500", "--metrics", "ta", "--format", "csv")

    assert values(masked("declared.tif"), "ta") == {"NA": 25}
    as_a_map = run_program("run", "undeclared.tif", "--reclass", "..<500=1,*=0")
    assert as_a_map.returncode == 2 and "-9999" in as_a_map.stderr
    done = masked("undeclared.tif")
    assert (done.returncode == 2 and "-9999" in done.stderr) or values(done, "ta") == {"NA": 25}


@pytest.mark.parametrize("through", ["job", "import"])
def test_e103_an_edit_in_a_code_that_the_imports_star_replaced_makes_no_new_class(tmp_path, through):
    write_map(tmp_path / "land.tif", halves())
    write_shapes(tmp_path / "clear.geojson", [({"class": 12}, EASTERN_HECTARE)])

    def edited(name, other):
        done = run_program("import", "land.tif", "--group", "forest=23..25", "--group", f"other={other}", "--to", name)
        assert done.returncode == 0, done.stderr
        if through == "job":
            return run_program("run", name, "--edits", "clear.geojson", "--metrics", "ca", "--format", "csv")
        done = run_program("import", "--from", name, "--edits", "clear.geojson", "--to", name + "-2")
        return done if done.returncode else run_program("run", name + "-2", "--metrics", "ca", "--format", "csv")

    assert edited("listed", "1..22").returncode == 2
    done = edited("starred", "*")
    assert done.returncode == 2 or values(done, "ca") == {"1": 49, "2": 51}


@pytest.mark.parametrize("kind", [(), ("--kind", "rank", "--to-class", 23)], ids=["census", "rank"])
def test_e104_a_job_that_skips_a_region_can_write_its_geopackage(new_cluster, tmp_path, kind):
    cluster = new_cluster(workers=1)
    write_map(tmp_path / "land.tif", halves())
    cluster.run("import", tmp_path / "land.tif", "--name", "land")
    bow = {"type": "Polygon", "coordinates": [[[X, Y], [X + 100, Y - 100], [X + 100, Y], [X, Y - 100], [X, Y]]]}
    sound = [({"name": "west"}, WESTERN_HECTARE), ({"name": "east"}, EASTERN_HECTARE)]

    def submit(name, features):
        write_shapes(tmp_path / f"{name}.geojson", features)
        return cluster.run("submit", "land", *kind, "--wait", "--regions", tmp_path / f"{name}.geojson",
                           "--invalid", "skip", "--regions-out", tmp_path / f"{name}.gpkg", check=False)

    assert submit("sound", sound).returncode == 0
    done = submit("flawed", [*sound, ({"name": "bow"}, bow)])
    assert done.returncode == 0, done.stderr
    package = gdal.OpenEx(str(tmp_path / "flawed.gpkg"))
    assert [each["region"] for each in package.GetLayer(0)] == ["west", "east"]


def test_e105_a_mask_in_the_values_from_before_its_import_does_not_keep_everything(tmp_path):
    write_map(tmp_path / "land.tif", halves())
    write_map(tmp_path / "dem.tif", np.tile(np.arange(100, dtype="int16") * 10, (100, 1)), nodata=-9999)
    assert run_program("import", "dem.tif", "--reclass", "..<500=1,500..=2", "--to", "dem").returncode == 0

    def masked(mask):
        return run_program("run", "land.tif", "--mask", mask, "--metrics", "ta", "--format", "csv")

    assert values(masked("dem.tif:..<500"), "ta") == values(masked("dem:1"), "ta") == {"NA": 50}
    done = masked("dem:..<500")
    assert done.returncode == 2 or "mask" in done.stderr or values(done, "ta") == {"NA": 50}


@pytest.mark.parametrize("option", ["--edits", "--barriers"])
def test_e106_a_shape_that_is_taken_the_long_way_round_the_earth_is_noticed(tmp_path, option):
    write_map(tmp_path / "world.tif", np.full((200, 3600), 12, "uint8"), (-180, 0.1, 0, 10, 0, -0.1), 4326)
    for name, east in (("meant", 180.1), ("jumps", -179.9)):
        write_shapes(tmp_path / f"{name}.geojson", [({"class": 5, "name": "isle"}, box(179.9, -1, east, 1))], 4326)

    def run(flag, name):
        return run_program("run", "world.tif", flag, f"{name}.geojson", "--metrics", "ca", "--format", "csv")

    assert "180" in run("--regions", "jumps").stderr
    meant = values(run(option, "meant"), "ca")
    done = run(option, "jumps")
    assert "180" in done.stderr if done.returncode == 2 else values(done, "ca") == meant


def test_e107_barriers_that_all_pass_beside_the_map_are_refused(tmp_path):
    write_map(tmp_path / "land.tif", halves())
    corners = [[X - 5000, Y + 3000], [X + 9000, Y + 3000], [X + 9000, Y - 9000]]
    write_shapes(tmp_path / "two.geojson", [({}, {"type": "MultiLineString", "coordinates": [corners[:2], corners[1:]]})])
    write_shapes(tmp_path / "one.geojson", [({}, {"type": "LineString", "coordinates": corners})])
    assert run_program("run", "land.tif", "--barriers", "two.geojson").returncode == 2
    assert run_program("run", "land.tif", "--barriers", "one.geojson").returncode == 2


@pytest.mark.parametrize("rows", [("--largest", 1), ("--at", "sites.geojson")], ids=["largest", "at"])
def test_e108_chosen_rows_go_with_a_metric_that_is_no_column_of_the_table(tmp_path, rows):
    cells = halves()
    cells[10:20, 10:20] = 23
    cells[10:20, 70:80] = 12
    write_map(tmp_path / "land.tif", cells)
    write_shapes(tmp_path / "sites.geojson",
                 [({"name": str(east)}, {"type": "Point", "coordinates": [X + east, Y - 5]}) for east in (5, 995)])

    def table(metrics):
        done = run_program("run", "land.tif", *rows, "--metrics", metrics, "--patches", "rows.csv", "--overwrite")
        assert done.returncode == 0, done.stderr
        return (tmp_path / "rows.csv").read_text()

    expected = table("np")
    assert table("np,enn_mn") == expected
