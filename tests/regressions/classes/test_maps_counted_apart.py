"""The program judges maps that a client counts one by one as it judges those of one command."""

import geopandas
import numpy as np
import patchcensus
import pytest
import rasterio
import rioxarray
from shapely.geometry import box

from ..clients.test_client_options import signed_in  # noqa: F401
from ..in_python.test_what_objects_know import X, Y, halves, in_r, write_map

pytestmark = pytest.mark.filterwarnings("ignore")
PLOT = X, Y - 500, X + 500, Y


def outcome(maps, **options):
    try:
        return patchcensus.run(maps, metrics=["ta"], **options).landscape["ta"].tolist()
    except patchcensus.BadInput as error:
        return str(error).partition(": ")[2]


def of_files_and_of_arrays(**options):
    files = ["a.tif", "b.tif"]
    return outcome(files, **options), outcome([rioxarray.open_rasterio(each)[0] for each in files], **options)


@pytest.mark.parametrize("epsg", [32632, 32633])
@pytest.mark.parametrize("options", [
    {"bbox": PLOT}, {"window": (0, 0, 50, 50)}, {"grid": 50}, {"regions": geopandas.GeoDataFrame(geometry=[box(*PLOT)])},
    {"edits": geopandas.GeoDataFrame({"class": [41]}, geometry=[box(*PLOT)])},
], ids=lambda options: next(iter(options)))
def test_a_place_without_a_crs_needs_arrays_of_one_crs(epsg, options):
    write_map("a.tif", halves())
    write_map("b.tif", halves(), epsg=epsg)
    expected, found = of_files_and_of_arrays(**options)
    assert found == expected and isinstance(found, str) == (epsg == 32633)


def test_a_group_needs_arrays_that_name_its_code_alike():
    for name, meaning in ("a.tif", "forest"), ("b.tif", "town"):
        write_map(name, halves())
        with rasterio.open(name, "r+") as file:
            file.update_tags(1, CLASS_21="field", CLASS_41=meaning)
    assert of_files_and_of_arrays() == ([100, 100], [100, 100])
    expected, found = of_files_and_of_arrays(group={"forest": [41], "other": "*"})
    assert found == expected and "name their classes differently" in found


def test_r_has_a_clusters_maps_judged_too(r_package, shared_cluster, signed_in):
    write_map("fine.tif", halves())
    write_map("coarse.tif", np.ascontiguousarray(halves()[::2, ::2]))
    with rasterio.open("coarse.tif", "r+") as file:
        file.transform = rasterio.Affine(20, 0, X, 0, -20, Y)
    for name in "fine", "coarse":
        shared_cluster.run("import", f"{name}.tif", "--name", name)
    *with_program, without = in_r(f"""
        fine <- cluster_map("fine")
        coarse <- cluster_map("coarse")
        plot <- sf::st_as_sfc(sf::st_bbox(setNames(c{PLOT}, c("xmin", "ymin", "xmax", "ymax")), crs = 32632))
        plot <- sf::st_sf(class = 41, geometry = plot)
        said <- function(work) tryCatch(toString(unique(work$layer)), patchcensus_error = function(error) {{
          sub(".*(counts cells|was not found).*", "\\\\1", conditionMessage(error))
        }})
        verdicts <- function(maps) c(
          said(census(maps, edge_depth = 2)), said(patch_table(maps, edge_depth = 2)),
          said(patch_table(maps, window = c(0, 0, 9, 9))), said(patch_table(maps, bbox = c{PLOT})),
          said(patch_table(maps, edge_depth = "40m", mmu = "1ha", regions = plot, edits = plot, group = list(a = 21, b = 41))),
          said(patch_links(maps, "600m", edits = sf::st_buffer(plot, -100))), said(census(maps, grid = "200m", edge_depth = "40m")),
          said(patch_table(maps)), said(lsm_p_core(maps)), said(lsm_c_tca(maps)))
        found <- lapply(list(list(fine, coarse), list("fine.tif", coarse), list(fine, "coarse.tif")), verdicts)
        Sys.setenv(PATCHCENSUS = "missing")
        c(found, list(verdicts(list(fine, coarse))))
    """)
    assert with_program == 3 * [3 * ["counts cells"] + 7 * ["1, 2"]]
    assert without == ["counts cells"] + 5 * ["was not found"] + 4 * ["1, 2"]


def test_c412_r_counts_a_list_on_more_grids_than_one_request_takes(r_package, shared_cluster, signed_in):
    for number in range(9):
        write_map(f"site{number}.tif", halves()[:90 + number])
        shared_cluster.run("import", f"site{number}.tif", "--name", f"site{number}")
    assert in_r(f"""
        plot <- sf::st_as_sfc(sf::st_bbox(setNames(c{PLOT}, c("xmin", "ymin", "xmax", "ymax")), crs = 32632))
        census(lapply(paste0("site", 0:8), cluster_map), regions = plot, metrics = "ta")$value
    """) == 9 * [25]
