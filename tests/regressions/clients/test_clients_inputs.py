"""A client keeps the map that it reads."""

from pathlib import Path

import pytest
from osgeo import gdal

from ..small_maps import write_map
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401


@pytest.mark.parametrize("change", [pytest.param("", marks=pytest.mark.control), "terra::NAflag(land) <- 1"])
def test_l18_r_does_not_replace_the_file_of_the_map_that_it_reads(in_r, change):  # noqa: F811
    before = Path(write_map("land.tif")).read_bytes()
    in_r(f"""
        land <- terra::rast("land.tif")
        {change}
        try(patch_map(land, filename = "land.tif", overwrite = TRUE))
        answer <- 0
    """)
    assert Path("land.tif").read_bytes() == before


def test_l18_python_does_not_replace_the_file_of_the_map_that_it_read(in_python):
    before = Path(write_map("land.tif")).read_bytes()
    in_python('answer = unless_refused(lambda: patchcensus.run("land.tif", labels="id").save("labels", "land.tif", True))')
    assert Path("land.tif").read_bytes() == before


def test_l18_r_writes_no_map_for_a_bbox_that_it_refuses(in_r):  # noqa: F811
    write_map("land.tif")
    assert in_r("""
        box <- sf::st_bbox(c(xmin = 500000, ymin = 5791000, xmax = 503000, ymax = 5794000), crs = 32633)
        answer <- inherits(try(patch_map("land.tif", filename = "ids.tif", bbox = box)), "try-error")
    """) == [True]
    assert not Path("ids.tif").exists()


def test_l18_neither_replaces_a_member_of_the_vrt_that_it_read(in_python, in_r):  # noqa: F811
    before = Path(write_map("land.tif")).read_bytes()
    gdal.BuildVRT("all.vrt", ["land.tif"])
    in_python('answer = unless_refused(lambda: patchcensus.run("all.vrt", labels="id").save("labels", "land.tif", True))')
    in_r("""
        land <- terra::rast("all.vrt")
        terra::NAflag(land) <- 1
        try(patch_map(land, filename = "land.tif", overwrite = TRUE))
        answer <- 0
    """)
    assert Path("land.tif").read_bytes() == before
