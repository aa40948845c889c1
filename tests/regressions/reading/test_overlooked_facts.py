"""What is left over in a map, or stated where GDAL does not look."""

import json
import zipfile
from pathlib import Path

import numpy as np
import pytest
from cli.conftest import cli_of_wheel  # noqa: F401
from osgeo import gdal

from ..small_maps import BLOBS, LAND, cells_by_class, counts_of, here, result_or_none, write_map
from .test_facts_beside_a_map import METADATA, NEW_YORK, NO_DATA_1, area_of, program  # noqa: F401
from ..mosaics.test_other_mosaics import as_stac
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

control = pytest.mark.control
HECTARES = 10_800 * (1200 / 3937) ** 2


@pytest.mark.parametrize("nodata", [pytest.param("255", marks=control), "none"])
def test_t52_a_leftover_missing_value_hides_no_class_once_no_data_is_unset(cli, nodata):
    file = gdal.Open(write_map("first.tif", LAND - 1, nodata=0), gdal.GA_Update)
    file.GetRasterBand(1).SetMetadataItem("missing_value", "0")  # As gdal_translate leaves it from netCDF.
    del file
    gdal.Translate("map.tif", "first.tif", options=f"-a_nodata {nodata}").FlushCache()
    result = result_or_none(cli, "map.tif")
    assert result is None
    assert cells_by_class(cli.census("map.tif", "--nodata", nodata)) == counts_of(LAND - 1)


@pytest.mark.parametrize("items", [{"_FillValue": "4", "missing_value": "5"}, {"missing_value": "{4,5}"}])
def test_n70_a_copy_of_a_netcdf_file_keeps_both_its_markers(cli, items):
    file = gdal.Open(write_map("map.tif", nodata=4), gdal.GA_Update)
    file.GetRasterBand(1).SetMetadata(items)  # As gdal_translate and gdalwarp leave them.
    del file
    assert cells_by_class(cli.census("map.tif")) == counts_of(LAND[LAND < 4])
    gdal.Translate("other.tif", "map.tif", options="-a_nodata 255").FlushCache()
    assert "missing_value" in cli.refusal("run", "other.tif")


@pytest.mark.parametrize("name, text", [pytest.param("MAP.TIF.xml", METADATA, id="whole"),
                                        pytest.param("MAP.TIF.XML", METADATA, id="capitals"),
                                        pytest.param("MAP.TIF.xml", METADATA.decode().encode("utf-16"), id="UTF-16"),
                                        pytest.param("MAP.TIF.xml", METADATA[:-20], id="cut")])
def test_t53_arcgis_metadata_counts_or_is_refused_as_any_side_file(cli, name, text):
    write_map("MAP.TIF", transform=NEW_YORK, crs=None)
    Path(name).write_bytes(text)
    with zipfile.ZipFile("maps.zip", "w") as archive:
        archive.write("MAP.TIF")
        archive.write(name)
    gdal.BuildVRT(here("all.vrt"), [here("MAP.TIF")]).FlushCache()
    for each in "MAP.TIF", "/vsizip/maps.zip/MAP.TIF", "all.vrt":
        if text == METADATA[:-20]:
            assert "damaged or cut short" in cli.refusal("run", each)
        else:
            assert area_of(cli.census(each)) == pytest.approx(HECTARES)


@pytest.mark.parametrize("forbidden", [pytest.param([], marks=control), ["map.tif.xml"]])
def test_t53_withheld_metadata_is_an_error(cli, site, forbidden):
    site.files = {"map.tif": Path(write_map("map.tif", transform=NEW_YORK, crs=None)).read_bytes(), "map.tif.xml": METADATA}
    site.forbidden = forbidden
    result = result_or_none(cli, site.url + "/map.tif")
    assert (result and area_of(result)) == (None if forbidden else pytest.approx(HECTARES))


@pytest.mark.parametrize("step", [pytest.param("land", marks=control), "land.where(land > 1)"])
def test_t54_a_saved_array_has_the_crs_of_the_array(in_python, program, step):  # noqa: F811
    of_array = in_python(f"""
        import rioxarray, xarray
        cells = np.random.default_rng(1).integers(1, 4, (20, 40)).astype("uint8")
        places = dict(x=1_000_015 + 30.0 * np.arange(40), y=199_985 - 30.0 * np.arange(20))
        land = xarray.DataArray(cells, dims=("y", "x"), coords=places, name="cover").rio.write_crs("EPSG:2263")  # Feet.
        ({step}).to_netcdf("map.nc")
        answer = float(patchcensus.run({step}).landscape["ta"][0])
    """)
    assert area_of(program.census("map.nc")) == pytest.approx(of_array)


def test_t58_r_counts_a_stars_proxy_as_stars_would_read_it(in_r):  # noqa: F811
    write_map("land.tif")
    assert in_r("""
        proxy <- stars::read_stars("land.tif", proxy = TRUE)
        area <- function(x) census(x, metrics = "ta")$value
        answer <- c(area(proxy), area(proxy[, 1:10, 1:10]), max(census(proxy * 2, metrics = "ca")$class))
    """) == [10_800, 9, 10]


def test_t59_the_first_image_has_the_no_data_value_of_its_file(program):  # noqa: F811
    write_map("map.tif")
    gdal.Translate(here("map.tif"), write_map(here("second.tif"), LAND + 1), options="-co APPEND_SUBDATASET=YES").FlushCache()
    Path("map.tif.aux.xml").write_bytes(NO_DATA_1)
    first = program.census("GTIFF_DIR:1:map.tif")
    assert (cells_by_class(first), first["warnings"]) == (counts_of(LAND[LAND != 1]), [])
    assert cells_by_class(program.census("GTIFF_DIR:2:map.tif")) == counts_of(LAND + 1)


def test_t59_a_derived_dataset_makes_no_class_of_no_data(program):  # noqa: F811
    name = "DERIVED_SUBDATASET:AMPLITUDE:" + write_map("map.tif", nodata=1)
    result = result_or_none(program, name)
    assert result is None
    assert cells_by_class(program.census(name, "--nodata=1")) == counts_of(LAND[LAND != 1])


def test_e52_a_fax_is_refused_wherever_it_is_cut(cli):
    gdal.Translate(here("map.cal"), write_map(here("map.tif"), (BLOBS[:200, :300] > 2).astype("uint8"), options=["NBITS=1"])).FlushCache()
    whole = Path("map.cal").read_bytes()
    cli.census("map.cal")
    for lost_bytes in range(28, 38):
        Path("map.cal").write_bytes(whole[:-lost_bytes])
        result = result_or_none(cli, "map.cal")
        assert result is None, lost_bytes


@pytest.mark.parametrize("nodata", [pytest.param(None, marks=control), 255])
def test_e53_an_older_item_shows_through_the_no_data_of_a_newer_one(program, nodata):  # noqa: F811
    holed = np.where(LAND == 1, 255, LAND).astype("uint8")
    tiles = [write_map(here(name), cells, nodata=nodata) for name, cells in (("old.tif", np.full_like(LAND, 7)), ("new.tif", holed))]
    items = json.loads(Path(as_stac(tiles)).read_text())
    items["features"][1]["properties"]["datetime"] = "2021-01-01T12:00:00Z"
    Path("items.json").write_text(json.dumps(items | {"features": items["features"][::-1]}))
    assert cells_by_class(program.census("items.json", *([] if nodata else ["--fill=none"]))) == counts_of(np.where(holed == nodata, 7, holed))


def test_e54_the_tiles_of_a_folder_have_the_crs_in_their_metadata(cli, new_cluster):
    Path("tiles").mkdir()
    for number, name in enumerate(["0.tif.xml", "1.xml"]):
        write_map(f"tiles/{number}.tif", transform=(NEW_YORK[0] + 12_000 * number, *NEW_YORK[1:]), crs=None)
        Path("tiles", name).write_bytes(METADATA)
    assert area_of(cli.census("tiles")) == pytest.approx(2 * HECTARES)
    cluster = new_cluster("--control-nodes", 1, "--set", f'import_url_prefixes=["file://{here("tiles")}/"]', workers=1)
    cluster.run("import", f"file://{here('tiles')}/", "--name", "map")
    assert area_of(json.loads(cluster.run("submit", "map", "--wait", "--format=json").stdout)) == pytest.approx(2 * HECTARES)
    Path("tiles/1.xml").write_bytes(METADATA.replace(b"2263", b"32118"))
    assert result_or_none(cli, "tiles") is None


def test_u52_items_of_two_cell_sizes_are_not_resampled_unasked(program):  # noqa: F811
    tiles = [write_map(here("coarse.tif"), LAND[::2, ::2].copy(), (488_000, 60, 0, 5_800_000, 0, -60), nodata=255),
             write_map(here("fine.tif"), nodata=255)]
    assert "gdalwarp -tr" in program.refusal("run", as_stac(tiles))
    gdal.BuildVRT(here("all.vrt"), tiles, options="-tr 30 30").FlushCache()
    assert cells_by_class(program.census("all.vrt")) == counts_of(LAND, LAND)
