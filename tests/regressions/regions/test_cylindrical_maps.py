"""A map in a cylindrical projection goes round the Earth as one in degrees does, however narrow it is."""

import os
import tarfile

import geopandas
import numpy as np
import patchcensus
import pytest
from pyproj import Geod, Proj

from ..census_maps import rows_of, write_tiled_map
from ..output_files import write_bytes_map
from ..small_maps import ROOT, result_or_none, write_map

TURN_M = 2 * np.pi * 6378137


def in_mercator(cells, turn_cols):
    return write_tiled_map("map.tif", np.array(cells, np.uint8), (-TURN_M / 2, TURN_M / turn_cols, 0, 0, 0, -1e5), 3857, nodata=0)


@pytest.mark.parametrize("row, turn_cols, patches_and_faces", [
    pytest.param([1, 0, 0, 1], 4, (1, 6), marks=pytest.mark.control),
    ([1, 0, 1], 3, (1, 6)), ([1, 1], 2, (1, 4)), ([1], 1, (1, 2)),
    ([1, 0, 0, 0, 0, 0, 0, 0, 0, 1], 5, (2, 8)),
])
def test_n50_a_map_wraps_if_it_is_one_turn_wide(census_of, row, turn_cols, patches_and_faces):
    result = census_of(in_mercator([row], turn_cols))
    assert (result["landscape"]["patches"], result["landscape"]["faces"]) == patches_and_faces
    assert any("more than 360 degrees" in each for each in result["warnings"]) == (len(row) > turn_cols)


@pytest.mark.parametrize("turn_cols", [pytest.param(400, marks=pytest.mark.control), 400.3, 402.5, 391.25])
def test_n51_distances_go_the_short_way_round(invoke, turn_cols):
    cells = np.zeros((3, 400))
    cells[1, [1, 397]] = 1
    invoke("import", in_mercator(cells, turn_cols), "--to", "imported", check=True)
    metres = abs(turn_cols - 396) * TURN_M / turn_cols
    for source in "map.tif", "imported":
        invoke("run", source, "--tile", 64, "--radius", "900km", "--patch-metrics", "enn", "--patches", "patches.csv",
               "--links", "links.gpkg", "--map-units", "--overwrite", check=True)
        assert [float(each["enn"]) for each in rows_of("patches.csv").values()] == pytest.approx([metres] * 2)
        assert list(geopandas.read_file("links.gpkg").length) == pytest.approx([metres])


@pytest.mark.filterwarnings("ignore::patchcensus.MapWarning")
@pytest.mark.parametrize("turn_cols", [400, 402.5])
def test_n52_python_draws_a_link_the_short_way_round(turn_cols):
    cells = np.zeros((3, 400))
    cells[1, [1, 397]] = 1
    links = patchcensus.run(in_mercator(cells, turn_cols), radius="900km", links=True, map_units=True).links(geometry=True)
    assert [*links.length, *links["distance_m"]] == pytest.approx([(turn_cols - 396) * TURN_M / turn_cols] * 2)


def test_n55_a_world_map_of_one_column_takes_a_radius(census_of):
    write_tiled_map("map.tif", np.array([[1], [0], [1]], np.uint8), (-180, 360, 0, 3, 0, -1), 4326, nodata=0)
    assert census_of("map.tif", "--radius", "300km", "--metrics", "connect")["landscape"]["metrics"]["connect"] == 100


def imported_by_020(name):
    """A map of 3 x 400 cells with two patches, one at either end of its middle row. One in Mercator is named for the columns of a turn."""
    with tarfile.open(ROOT / "tests/data/cylinders-of-0.2.0.tar.xz") as archive:
        archive.extractall()
    return name


@pytest.mark.parametrize("turn_cols", [pytest.param(400, marks=pytest.mark.control), 400.3, 402.5, 200])
def test_l51_a_map_that_020_imported_has_the_numbers_of_its_file(census_of, turn_cols):
    cells = np.zeros((3, 400))
    cells[1, [0, 399]] = 1
    old, new = (census_of(each, "--metrics=enn_mn,np") for each in (imported_by_020(f"turn-{turn_cols}"), in_mercator(cells, turn_cols)))
    assert (old["landscape"], old["warnings"]) == (new["landscape"], new["warnings"])
    cols_apart = {400: None, 400.3: None, 402.5: 3.5, 200: 1}[turn_cols]  # None if they are one patch.
    latitude = Proj(3857)(0, -1.5e5, inverse=True)[1]
    metres = cols_apart and pytest.approx(Geod(ellps="WGS84").inv(0, latitude, cols_apart * 360 / turn_cols, latitude)[2])
    assert old["landscape"]["metrics"]["enn_mn"] == metres
    assert any("more than 360 degrees" in each for each in old["warnings"]) == (turn_cols == 200)


@pytest.mark.parametrize("epsg, degree", [pytest.param(4326, 1, marks=pytest.mark.control), (3857, TURN_M / 360)])
def test_l52_a_bbox_across_180_is_refused(cli, epsg, degree):
    write_tiled_map("map.tif", np.ones((3, 358), np.uint8), (-179 * degree, degree, 0, 3 * degree, 0, -degree), epsg)
    assert "enters it at the other" in cli.refusal("run", "map.tif", f"--bbox={170 * degree},0,{190 * degree},{3 * degree}")
    assert cli.census("map.tif", f"--bbox={170 * degree},0,{181 * degree},{3 * degree}")["landscape"]["cells"] == 27


@pytest.mark.parametrize("epsg, degree", [(4326, 1), (3857, TURN_M / 360)])
@pytest.mark.parametrize("cols", [360, 355])
def test_n61_a_map_whose_columns_go_round_the_earth_has_the_same_numbers(cli, epsg, degree, cols):
    cells = np.random.default_rng(1).integers(1, 4, (5, cols), np.uint8)
    write_tiled_map("map.tif", cells, (-180 * degree, degree, 0, 5 * degree, 0, -degree), epsg)
    write_tiled_map("swapped.tif", cells.T, (-180 * degree, 0, degree, 5 * degree, -degree, 0), epsg)
    os.mkdir("tiles")
    for first in 0, 200:
        write_tiled_map(f"tiles/{first}.tif", cells.T[first:first + 200], ((first - 180) * degree, 0, degree, 5 * degree, -degree, 0), epsg)
    usual, *others = (cli.census(each, "--metrics=np,te,enn_mn") for each in ("map.tif", "swapped.tif", "tiles"))
    for swapped in others:
        assert swapped["landscape"] == usual["landscape"]
        assert any("read as rows" in each for each in swapped["warnings"])


@pytest.mark.parametrize("cols, patches", [pytest.param(359, 2, marks=pytest.mark.control), (360, 1)])
def test_r52_a_world_map_with_a_rotated_pole_wraps(census_of, cols, patches):
    cells = np.zeros((3, cols))
    cells[1, [0, -1]] = 1
    write_bytes_map("map.tif", cells, (-180, 1, 0, 3, 0, -1), "+proj=ob_tran +o_proj=longlat +o_lat_p=40 +datum=WGS84", nodata=0)
    assert census_of("map.tif", "--tile", 64)["landscape"]["patches"] == patches


def test_r52_a_world_map_with_a_rotated_pole_that_020_imported_wraps(census_of):
    assert census_of(imported_by_020("rotated-pole"), "--metrics", "np")["landscape"]["metrics"]["np"] == 1


@pytest.mark.parametrize("name, metric, of_its_file", [
    ("gall", "enn_mn", 230608.834),  # +proj=gall +ellps=WGS84 +R_a
    ("oblique", "enn_mn", 348088.466),  # +proj=ocea +R=6371000 +lonc=0 +alpha=90
])
def test_r53_an_import_by_020_in_an_unusual_crs_goes_round_the_earth(census_of, name, metric, of_its_file):
    assert census_of(imported_by_020(name), "--map-units", "--metrics", metric)["landscape"]["metrics"][metric] == pytest.approx(of_its_file)


def test_q55_an_import_by_020_with_swapped_axes_wraps(census_of):
    assert census_of(imported_by_020("swapped"))["landscape"]["patches"] == 1


@pytest.mark.parametrize("cols", [pytest.param(360, marks=pytest.mark.control), 359])
def test_q57_a_bbox_across_180_of_a_map_with_a_rotated_pole_is_refused(cli, cols):
    rotated = "+proj=ob_tran +o_proj=longlat +o_lat_p=40 +o_lon_p=0 +lon_0=10 +datum=WGS84"
    write_map("map.tif", np.ones((3, cols), np.uint8), (-180, 1, 0, 3, 0, -1), rotated)
    result = result_or_none(cli, "map.tif", "--bbox=170,0,190,3")
    assert result is None


@pytest.mark.parametrize("top, crs", [(3, "+proj=ob_tran +o_proj=longlat +o_lat_p=40 +datum=WGS84"), (95, "EPSG:4326")])
def test_q57_a_map_in_degrees_that_cannot_be_measured_refuses_only_a_bbox_on_both_its_sides(cli, top, crs):
    write_map("map.tif", np.ones((3, 358), np.uint8), (-179, 1, 0, top, 0, -1), crs)
    assert "enters it at the other" in cli.refusal("run", "map.tif", f"--bbox=170,0,190,{top}")
    assert cli.census("map.tif", f"--bbox=170,0,181,{top}")["landscape"]["cells"] == 27


@pytest.mark.control
def test_q57_a_map_in_metres_that_claims_to_be_in_degrees_takes_a_bbox(cli):
    write_map("map.tif", np.ones((3, 100), np.uint8), (400000, 30, 0, 5000090, 0, -30), "EPSG:4326")
    assert cli.census("map.tif", "--bbox=400600,5000000,400900,5000090")["landscape"]["cells"] == 30


@pytest.mark.parametrize("east", [pytest.param(400300, marks=pytest.mark.control), 400600])
def test_z50_a_narrow_map_in_metres_that_claims_to_be_in_degrees_takes_a_bbox_past_its_edge(cli, east):
    write_map("map.tif", np.ones((10, 10), np.uint8), (400000, 30, 0, 5000300, 0, -30), "EPSG:4326")
    assert cli.census("map.tif", f"--bbox=400150,5000000,{east},5000300")["landscape"]["cells"] == 50


def test_z50_so_does_one_beside_the_origin(cli):
    write_map("map.tif", np.ones((10, 10), np.uint8), (0, 30, 0, 300, 0, -30), "EPSG:4326")
    assert cli.census("map.tif", "--bbox=150,0,600,300")["landscape"]["cells"] == 50


def test_b74_a_cluster_refuses_a_bbox_across_180_when_it_is_submitted(small):
    cluster, rotated = small(), "+proj=ob_tran +o_proj=longlat +o_lat_p=40 +datum=WGS84"
    for name, crs, degree, cols in ("whole", "EPSG:3857", TURN_M / 360, 360), ("short", "EPSG:3857", TURN_M / 360, 358), ("rotated", rotated, 1, 358):
        write_map("map.tif", np.ones((3, cols), np.uint8), (-179 * degree, degree, 0, 3 * degree, 0, -degree), crs)
        cluster.run("import", "map.tif", "--name", name)
        across, within = (cluster.request("POST", "/v1/jobs", json={"raster": name, "bbox": [170 * degree, 0, east * degree, 3 * degree]})
                          for east in (190, 181))
        assert across.status_code == 400 and "enters it at the other" in across.text
        assert cluster.wait(within.json()["id"])["state"] == "done"
