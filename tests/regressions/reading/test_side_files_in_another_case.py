"""Side files whose names differ in case, as those from Windows often do."""

import os
import shutil
from pathlib import Path

import pytest
from osgeo import gdal

from ..small_maps import LAND, cells_by_class, census_or_none, here, write_map

control = pytest.mark.control


def write_masked_map():
    file = gdal.Open(write_map(here("land.tif")), gdal.GA_Update)
    gdal.SetThreadLocalConfigOption("GDAL_TIFF_INTERNAL_MASK", "NO")
    file.CreateMaskBand(gdal.GMF_PER_DATASET)
    gdal.SetThreadLocalConfigOption("GDAL_TIFF_INTERNAL_MASK", None)
    file.GetRasterBand(1).GetMaskBand().WriteArray(255 * (LAND != 4))


@pytest.mark.parametrize("name", [pytest.param("land.tif", marks=control), "Land.tif", "land.TIF"])
def test_u16_a_mask_that_gdal_finds_is_applied(name):
    write_masked_map()
    os.rename("land.tif", name)
    assert "Mask Flags: PER_DATASET" in gdal.Info(here(name))
    assert 4 not in cells_by_class(census_or_none(name))
    os.mkdir("tiles")
    for each in name, "land.tif.msk":
        os.rename(each, f"tiles/{each}")
    assert 4 not in cells_by_class(census_or_none("tiles/"))
    shutil.make_archive("maps", "zip", "tiles")
    assert 4 not in cells_by_class(census_or_none(f"/vsizip/maps.zip/{name}"))


@control
def test_u16_another_maps_mask_is_not_applied():
    write_masked_map()
    assert 4 in cells_by_class(census_or_none(write_map(here("Land.tif"))))


@pytest.mark.parametrize("name", [pytest.param("land.tif", marks=control), "Land.tif"])
def test_u16_an_uploaded_world_file_is_found_as_run_finds_it(shared_cluster, name):
    write_map("land.tif", options=["PROFILE=BASELINE", "TFW=YES"])
    os.remove("land.tif.aux.xml")
    os.rename("land.tif", name)
    assert census_or_none(name)["landscape"]["metrics"]["ta"] == 10800
    upload = shared_cluster.request("POST", "/v1/uploads").json()["id"]
    for each in name, "land.tfw":
        assert shared_cluster.request("PUT", f"/v1/uploads/{upload}/{each}/0", data=Path(each).read_bytes()).ok
    files = [{"name": each, "bytes": os.path.getsize(each)} for each in (name, "land.tfw")]
    request = {"name": "dropped", "overwrite": True, "upload": upload, "files": files}
    assert shared_cluster.wait(shared_cluster.submit(request, "/v1/maps"))["state"] == "done"
    assert ",ta,10800" in shared_cluster.run("submit", "dropped", "--wait", "--metrics=ta", "--format=csv").stdout


def test_u16_workers_find_it_on_a_shared_disk(small, tmp_path):
    os.mkdir("maps")
    write_map("maps/land.tif", options=["PROFILE=BASELINE", "TFW=YES"])
    os.remove("maps/land.tif.aux.xml")
    os.rename("maps/land.tif", "maps/Land.tif")
    folder = f"file://{tmp_path}/maps/"
    cluster = small("--set", f'import_url_prefixes=["{folder}"]')
    for name, url in ("one", folder + "Land.tif"), ("all", folder):
        cluster.run("import", url, "--name", name)
        assert ",ta,10800" in cluster.run("submit", name, "--wait", "--metrics=ta", "--format=csv").stdout
