"""Cut files of regions, masks and corners reach the program whole, or are refused."""

import json
import zipfile
from pathlib import Path

import pytest
from osgeo import gdal

from ..small_maps import census_or_none, collection, plot, write_map
from ..clients.test_client_corners import MAPS
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

control = pytest.mark.control


@pytest.mark.parametrize("is_cut", [pytest.param(False, marks=control), True])
@pytest.mark.parametrize("name", ["plots.zip", "plots", "plots.geojsonl"])
def test_t1_python_sends_no_file_that_is_cut_short_to_a_cluster(in_python, shared_cluster, name, is_cut):
    Path("source.geojson").write_text(json.dumps(collection([("a", plot(i)) for i in range(4)])))
    Path("plots").mkdir()
    file = Path(name if name.endswith("l") else "plots/plots.shp")
    gdal.VectorTranslate(str(file), "source.geojson")
    if is_cut:
        file.write_bytes(file.read_bytes()[:-40])
    with zipfile.ZipFile("plots.zip", "w") as archive:
        for each in Path("plots").iterdir():
            archive.write(each, each.name)
    if is_cut:
        assert census_or_none(write_map("land.tif"), f"--regions={name}") is None
    roster = shared_cluster.roster
    assert in_python(f"""
        os.environ.update(PATCHCENSUS_SERVER={",".join(roster["servers"])!r}, PATCHCENSUS_TOKEN={roster["token"]!r})
        answer = unless_refused(lambda: patchcensus.Client().run("land", regions="{name}").landscape["ta"].item())
    """) == (None if is_cut else 3600)


@pytest.mark.parametrize("encoding", [pytest.param({"zlib": True}, marks=control), {"dtype": "uint8"}])
def test_t2_a_type_in_the_encoding_does_not_pass_for_the_files_mask(in_python, encoding):
    assert in_python(MAPS + f"""
        array = rioxarray.open_rasterio(write("map.tif", [CELLS], CELLS != 4))
        array.encoding.update({encoding})
        answer = unless_refused(lambda: classes(array))
    """) is None


@pytest.mark.parametrize("corners", [pytest.param("t(xy)", marks=control), "apply(xy, 2, range)"])
def test_t3_a_bbox_whose_columns_are_x_and_y_is_not_misread(in_r, corners):  # noqa: F811
    write_map("land.tif")
    assert in_r(f"""
        xy <- cbind(X = c(500000, 503000), Y = c(5794000, 5797000))
        answer <- tryCatch(census("land.tif", bbox = {corners}, metrics = "ta")$value, error = function(...) "refused")
    """) == [900]


def test_t25_a_bbox_that_is_a_matrix_is_read_by_its_names_or_refused(in_r):  # noqa: F811
    write_map("land.tif")
    told, untold = in_r("""
        xy <- cbind(c(500000, 503000), c(5794000, 5797000))
        named <- function(corners, rows, columns) structure(corners, dimnames = list(rows, columns))
        told <- list(named(xy, NULL, c("lon", "lat")), named(xy, NULL, c("Easting", "Northing")),
                     named(xy[, 2:1], NULL, c("y", "x")), named(xy, c("min", "max"), NULL),
                     named(xy[2:1, ], c("max", "min"), c("a", "b")), named(t(xy), c("s1", "s2"), c("min", "max")))
        untold <- list(xy, named(xy, NULL, c("a", "b")))
        area <- function(bbox) tryCatch(census("land.tif", bbox = bbox, metrics = "ta")$value, patchcensus_error = function(...) 0)
        answer <- lapply(list(told, untold), function(each) sapply(c(each, lapply(each, t)), area))
    """)
    assert told == [900] * 12 and untold == [0] * 4


@pytest.mark.parametrize("kind, has_mask, step", [
    pytest.param("float32", True, "array", marks=control),
    ("float32", True, "array.rio.write_nodata(255, encoded=True)"),
    ("uint8", False, "array.rio.write_nodata(255, encoded=True)"),
])
def test_t56_a_fill_value_in_the_encoding_proves_no_mask(in_python, kind, has_mask, step):
    cells = in_python(f"""
        import rasterio, rioxarray
        place = dict(crs=32632, transform=rasterio.transform.from_origin(5e5, 58e5, 30, 30))
        with rasterio.open("map.tif", "w", width=40, height=20, count=1, dtype="{kind}", **place) as file:
            file.write(np.ones((20, 40), "{kind}"), 1)
            if {has_mask}:
                file.write_mask(np.tile(np.arange(40) >= 10, (20, 1)))
        array = rioxarray.open_rasterio("map.tif")
        answer = unless_refused(lambda: int(patchcensus.run({step}).landscape["cells"][0]))
    """)
    assert cells in ((None, 600) if has_mask else (800,))


@pytest.mark.parametrize("kind", ["uint8", "float32"])
def test_t56_a_no_data_value_that_has_moved_to_the_encoding_is_no_class(in_python, kind):
    assert in_python(MAPS + f"""
        array = rioxarray.open_rasterio(write("map.tif", [CELLS])).astype("{kind}")
        array = array.rio.write_nodata(4, encoded=True)
        answer = unless_refused(lambda: classes(array)), classes(array, nodata=4)
    """) == [[1, 2, 3, 5] if kind == "uint8" else None, [1, 2, 3, 5]]
