"""Maps that the clients should judge as the program does, and tables that should fit its maps."""

import numpy as np
import pytest
import rasterio

from ..in_python.test_what_objects_know import X, Y, halves, in_r, write_map
from ..in_r.test_steps_in_stars import MAPS
from .test_client_options import signed_in  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore")
LISTS = [
    pytest.param('list("a.tif", "b.tif")', id="files", marks=pytest.mark.control),
    pytest.param('list(cluster_map("a"), cluster_map("b"))', id="cluster", marks=pytest.mark.control),
    pytest.param('list(cluster_map("a"), "b.tif")', id="mixed", marks=pytest.mark.control),
    pytest.param('list("a.tif", cluster_map("b"))', id="mixed_file_first", marks=pytest.mark.control),
]


def control(value):
    return pytest.param(value, marks=pytest.mark.control)


@pytest.fixture
def plain_map(r_package):
    write_map("plain.tif", np.repeat(np.uint8([1, 2, 9, 255]), 2500).reshape(100, 100))


@pytest.mark.parametrize("maps", LISTS)
def test_c413_a_group_needs_maps_that_name_its_code_alike(maps, r_package, shared_cluster, signed_in):
    for name, first, second in ("a", "forest", "town"), ("b", "town", "forest"):
        write_map(f"{name}.tif", halves())
        with rasterio.open(f"{name}.tif", "r+") as file:
            file.update_tags(1, CLASS_21=first, CLASS_41=second)
        shared_cluster.run("import", f"{name}.tif", "--name", name, "--overwrite")
    assert "name their classes differently" in in_r(f"""
        tryCatch(toString(patch_table({maps}, group = list(wood = 21))$layer), patchcensus_error = conditionMessage)
    """)


@pytest.mark.parametrize("maps", LISTS)
def test_c413_regions_without_a_crs_need_maps_of_one_crs(maps, r_package, shared_cluster, signed_in):
    for name, epsg in ("a", 32632), ("b", 32633):
        write_map(f"{name}.tif", halves(), epsg=epsg)
        shared_cluster.run("import", f"{name}.tif", "--name", name, "--overwrite")
    assert "differ in their CRS" in in_r(f"""
        plot <- sf::st_as_sfc(sf::st_bbox(c(xmin = {X}, ymin = {Y - 500}, xmax = {X + 500}, ymax = {Y})))
        tryCatch(toString(patch_table({maps}, regions = plot)$layer), patchcensus_error = conditionMessage)
    """)


def test_c413_maps_of_two_clusters_are_compared_too(r_package, shared_cluster, signed_in):
    """R takes two lists of servers for two clusters."""
    maps = 'list(cluster_map("a"), cluster_map("b", rep(Sys.getenv("PATCHCENSUS_SERVER"), 2)))'
    test_c413_a_group_needs_maps_that_name_its_code_alike(maps, r_package, shared_cluster, signed_in)


def test_a_clusters_maps_that_agree_take_any_options_without_the_program(r_package, shared_cluster, signed_in):
    write_map("a.tif", halves())
    for name in "ab":
        shared_cluster.run("import", "a.tif", "--name", name, "--overwrite")
    assert in_r(f"""
        Sys.setenv(PATCHCENSUS = "missing")
        maps <- list(cluster_map("a"), cluster_map("b"), cluster_map("a"))
        wood <- list(wood = 21)
        site <- sf::st_sfc(sf::st_point(c({X + 105}, {Y - 105})), crs = 32632)
        lapply(list(patch_table(maps, group = wood, min_area = 1, min_cells = 2, patch_classes = 1, largest = 1),
                    patch_table(maps, group = wood, patch_metrics = c("prox", "core"), radius = 3, edge_depth = 2),
                    patch_table(maps, group = wood, at = site), patch_table(maps, regions = site, radii = "50m"),
                    patch_polygons(maps, group = wood), lsm_p_core(maps, group = wood)), `[[`, "layer")
    """) == 6 * [[1, 2, 3]]


def test_a_file_and_a_clusters_map_that_agree_keep_their_order(r_package, shared_cluster, signed_in):
    for name, rows in ("a", 100), ("b", 50):
        write_map(f"{name}.tif", halves()[:rows])
        with rasterio.open(f"{name}.tif", "r+") as file:
            file.update_tags(1, CLASS_21="forest", CLASS_41="town")
    shared_cluster.run("import", "b.tif", "--name", "b", "--overwrite")
    assert in_r('patch_table(list("a.tif", cluster_map("b")), group = list(wood = 21))$area_ha') == [50, 25]


@pytest.mark.parametrize("place", [control((X - 5000, 20)), (X + 100, 20), (X, 1000)],
                         ids=["apart", "overlapping", "within"])
def test_c414_an_array_is_counted_beside_an_unrelated_cube(place, in_python):
    west, side = place
    assert in_python(f"""
        import affine, rioxarray, xarray
        steps, centres = np.arange({side}.0), 5 + 10 * np.arange(100.0)
        cube = xarray.DataArray(np.zeros(({side}, {side})), dict(y={Y} - steps, x={west} + steps, epsg=32632), ("y", "x"),
                                attrs=dict(transform=affine.Affine(1, 0, {west}, 0, -1, {Y})))
        cells = np.repeat(np.uint8([21, 41]), 5000).reshape(100, 100)
        land = xarray.DataArray(cells, dict(y={Y} - centres, x={X} + centres), ("y", "x")).rio.write_crs(32632)
        answer = unless_refused(lambda: patchcensus.run(land, nodata=255, metrics=["ca"]).classes["ca"].tolist())
    """) == [50, 50]


@pytest.mark.parametrize("file", [control("coloured.tif"), control("coloured.vrt")])
def test_c414_numbers_from_a_factor_are_not_taken_for_a_mosaic(file, plain_map):
    assert in_r(MAPS + f"""
        sf::gdal_utils("buildvrt", "coloured.tif", "coloured.vrt")
        x <- read_stars("{file}")
        areas((x == "2") * 1)
    """) == {"0": 50, "1": 25}


@pytest.mark.parametrize("table", [control("patch_polygons"), "lsm_p_area"])
def test_c415_a_table_of_patches_has_the_ids_of_their_map(table, r_package):
    write_map("land.tif", np.repeat(np.uint8([41, 21, 41]), [2000, 3000, 5000]).reshape(100, 100))
    assert in_r(f"""
        patches <- {table}("land.tif")
        patches$class[match(terra::values(patch_map("land.tif"))[c(1, 2001, 5001)], patches$id)]
    """) == [41, 21, 41]


def test_c415_ids_join_in_a_window_in_regions_and_on_a_cluster(r_package, shared_cluster, signed_in):
    write_map("land.tif", np.random.default_rng(1).integers(1, 4, (30, 40), "uint8"))
    shared_cluster.run("import", "land.tif", "--name", "patchy", "--overwrite")
    assert in_r("""
        joins <- function(map, ...) {
          cells <- table(terra::values(patch_map(map, connectivity = 4, window = c(3, 5, 20, 20))))
          patches <- lsm_p_area(map, directions = 4, window = c(3, 5, 20, 20), ...)
          nrow(patches) == length(cells) && all(cells[as.character(patches$id)] == round(100 * patches$value))
        }
        c(joins("land.tif"), joins(terra::rast("land.tif") + 0), joins(cluster_map("patchy")), joins("land.tif", grid = 40))
    """) == 4 * [True]


@pytest.mark.parametrize("step", [control("NULL"), control("forest * 1"), "{ setwd(tempdir()); forest * 1 }"])
def test_c416_derived_numbers_do_not_clear_a_comparison(step, plain_map):
    assert in_r(MAPS + f"""
        forest <- read_stars("named.tif") == "forest"
        other <- {step}
        areas(forest)
    """) in ("refused", {"0": 50, "1": 25})


def test_such_numbers_equal_a_plain_map_that_was_only_opened(plain_map):
    """So without the file, no check can refuse the one comparison and take the other."""
    assert in_r(MAPS + """
        forest <- read_stars("named.tif") == "forest"
        dir.create("sound")
        write_stars(forest * 1, "sound/named.tif", type = "Byte", NA_value = 255)
        sound <- read_stars("sound/named.tif")
        c(identical(forest * 1, sound), identical(forest, sound == 1))
    """) == [True, True]
