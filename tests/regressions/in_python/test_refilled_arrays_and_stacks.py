"""An array that was given new cells loses no class, and a stack of files is counted layer by layer."""

import numpy as np
import pytest
from osgeo import gdal

from ..small_maps import LAND, write_map
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

STRIPES = np.tile(np.arange(4, dtype=np.uint8).repeat(10), (20, 1))


@pytest.mark.parametrize("kind", [pytest.param("float32", marks=pytest.mark.control), "int64"])
def test_q50_new_classes_of_a_decoded_array_may_include_its_files_no_data_value(in_python, kind):
    write_map("map.tif", STRIPES, nodata=0)
    assert in_python(f"""
        import rioxarray
        array = rioxarray.open_rasterio("map.tif", masked=True)
        array = array.copy(data=np.digitize(array.values, [2, 3]).astype("{kind}"))
        classes = lambda **options: [each["class"] for each in patchcensus.run(array, **options).document["classes"]]
        answer = unless_refused(classes), classes(nodata="none")
    """) == [None, [0, 1, 2]]


def test_q50_a_declared_value_or_a_mask_is_not_counted(in_python):
    write_map("plain.tif", STRIPES)
    file = gdal.Open(write_map("masked.tif", STRIPES), gdal.GA_Update)
    file.CreateMaskBand(gdal.GMF_PER_DATASET)
    file.GetRasterBand(1).GetMaskBand().WriteArray((STRIPES != 0) * 255)
    del file
    assert in_python("""
        from rioxarray import open_rasterio
        declared, raw = open_rasterio("plain.tif", masked=True).rio.write_nodata(0, encoded=True), open_rasterio("masked.tif")
        cells = lambda array, **options: unless_refused(lambda: int(patchcensus.run(array, **options).landscape["cells"][0]))
        answer = [cells(declared), *(cells(raw.copy(data=raw.values.astype(kind))) for kind in ("int16", "float32")),
                  cells(declared, nodata=0), cells(open_rasterio("masked.tif", masked=True))]
    """) == [None, None, None, 600, 600]


def test_q51_r_counts_a_stars_proxy_that_stacks_files(in_r):  # noqa: F811
    write_map("a.tif")
    write_map("b.tif", LAND // 2)
    assert in_r("""
        open <- function(...) stars::read_stars(..., proxy = TRUE)
        years <- open(c("a.tif", "b.tif"), along = "year")
        stacks <- list(open(c("a.tif", "b.tif")), years, open(c("a.tif", "b.tif"), along = "time"),
          c(open("b.tif"), open("a.tif"), along = 3), years + 1, stars::st_as_stars(years))
        answer <- unlist(lapply(stacks, function(x) { found <- census(x, metrics = "ca"); tapply(found$class, found$layer, max) }), use.names = FALSE)
    """) == [5, 2, 5, 2, 5, 2, 2, 5, 6, 3, 5, 2]
