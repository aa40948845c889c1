"""What a map's side files and headers say is heeded by every build, wherever the map lies."""

import json
import shutil
import zipfile
from pathlib import Path
from urllib.parse import quote
from xml.sax.saxutils import escape

import numpy as np
import pytest
from cli.conftest import cli_of_wheel  # noqa: F401
from osgeo import gdal

from ..servers import Ranges
from ..small_maps import LAND, cells_by_class, counts_of, crs_named, here, result_or_none, write_map

control = pytest.mark.control
NO_DATA_1 = b'<PAMDataset><PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand></PAMDataset>'
IN_FEET = "EPSG:2263"
NEW_YORK = (1_000_000, 30, 0, 200_000, 0, -30)
METADATA = (b'<metadata><refSysInfo><RefSystem><refSysID><identCode code="2263"/><idCodeSpace>EPSG</idCodeSpace>'
            b"</refSysID></RefSystem></refSysInfo></metadata>")


@pytest.fixture(params=["cli", "cli_of_wheel"])
def program(request):
    return request.getfixturevalue(request.param)


def area_of(result):
    return result["landscape"]["metrics"]["ta"]


@pytest.mark.parametrize("key", [pytest.param("map.tif", marks=control), "map?.tif"])
def test_e31_a_key_with_a_question_mark_has_its_side_files(program, site, monkeypatch, key):
    site.files = {f"bucket/{quote(key)}": Path(write_map("map.tif")).read_bytes(), f"bucket/{quote(key)}.aux.xml": NO_DATA_1}
    for name, value in {"AWS_S3_ENDPOINT": site.url.removeprefix("http://"), "AWS_HTTPS": "NO",
                        "AWS_VIRTUAL_HOSTING": "FALSE", "AWS_NO_SIGN_REQUEST": "YES"}.items():
        monkeypatch.setenv(name, value)
    assert cells_by_class(program.census(f"s3://bucket/{key}")) == counts_of(LAND[LAND != 1])


@pytest.mark.parametrize("name", ["map.xml", "map.tif.xml"])
def test_e32_the_crs_in_arcgis_metadata_counts(program, name):
    write_map("map.tif", transform=NEW_YORK, crs=None)
    Path(name).write_bytes(METADATA)
    assert area_of(program.census("map.tif")) == area_of(program.census(write_map("own.tif", transform=NEW_YORK, crs=IN_FEET)))
    assert area_of(program.census(write_map("map.tif"))) == 10_800  # The file's own CRS outranks it.


def test_e31_e32_workers_read_both_too(cli, new_cluster, tmp_path):
    shared = tmp_path / "shared"
    shared.mkdir()
    write_map(shared / "map?.tif", transform=NEW_YORK, crs=None)
    (shared / "map?.tif.xml").write_bytes(METADATA)
    (shared / "map?.tif.aux.xml").write_bytes(NO_DATA_1)
    cluster = new_cluster("--control-nodes", 1, "--set", f'import_url_prefixes=["file://{shared}/"]', workers=1)
    cluster.run("import", f"file://{shared}/map?.tif", "--name", "map")
    found = json.loads(cluster.run("submit", "map", "--wait", "--format=json").stdout)
    expected = cli.census(write_map("own.tif", transform=NEW_YORK, crs=IN_FEET, nodata=1))
    assert cells_by_class(found) == cells_by_class(expected) and area_of(found) == area_of(expected)


def area_of_zarr_in_feet(program, name, **link):
    def write(name, values, **attributes):
        folder = Path("map.zarr", name)
        folder.mkdir(parents=True)
        (folder / ".zarray").write_text(json.dumps({
            "zarr_format": 2, "shape": values.shape, "chunks": values.shape, "dtype": values.dtype.str,
            "compressor": None, "filters": None, "fill_value": None, "order": "C"}))
        (folder / ".zattrs").write_text(json.dumps(attributes))
        (folder / (".".join("0" * values.ndim) or "0")).write_bytes(values.tobytes())

    write("cover", LAND, _ARRAY_DIMENSIONS=["y", "x"], **link)
    write("x", 1_000_015 + 30.0 * np.arange(400), _ARRAY_DIMENSIONS=["x"])
    write("y", 199_985 - 30.0 * np.arange(300), _ARRAY_DIMENSIONS=["y"])
    write("spatial_ref", np.array(0), _ARRAY_DIMENSIONS=[], crs_wkt=crs_named(IN_FEET).ExportToWkt())
    Path("map.zarr/.zgroup").write_text('{"zarr_format": 2}')
    return area_of(program.census(name))


def test_e33_a_zarr_array_has_the_crs_of_its_grid_mapping(program):
    expected = area_of(program.census(write_map("own.tif", transform=NEW_YORK, crs=IN_FEET)))
    assert area_of_zarr_in_feet(program, 'ZARR:"map.zarr":/cover', grid_mapping="spatial_ref") == pytest.approx(expected, rel=1e-9)


@pytest.mark.parametrize("name", ['ZARR:"map.zarr":/cover', "map.zarr/cover"])
def test_t54_and_that_of_its_coordinate_under_any_name(program, name):
    assert area_of_zarr_in_feet(program, name, coordinates="spatial_ref") == pytest.approx(10_800 * (1200 / 3937) ** 2)


def inline_vrt(*members):
    sources = "".join(f"<ComplexSource><SourceFilename>{escape(each)}</SourceFilename><UseMaskBand>true</UseMaskBand>"
                      "</ComplexSource>" for each in members)
    return ('<VRTDataset rasterXSize="400" rasterYSize="300"><VRTRasterBand dataType="Byte" band="1">'
            f"<NoDataValue>255</NoDataValue>{sources}</VRTRasterBand></VRTDataset>")


@pytest.mark.parametrize("status", [pytest.param(None, marks=control), 401])
@pytest.mark.parametrize("is_nested", [False, True])
def test_e34_a_side_file_that_fails_beneath_an_inline_vrt_is_noticed(program, site, status, is_nested):
    write_map("first.tif", np.full_like(LAND, 7))
    site.files = {"first.tif": Path("first.tif").read_bytes(), "map.tif": Path(write_map("map.tif")).read_bytes(),
                  "map.tif.aux.xml": NO_DATA_1}

    class Failing(Ranges):
        def do_HEAD(self):  # Only GDAL's own client asks in this way.
            return self.send_error(status) if status and self.path == "/map.tif.aux.xml" else self.do_GET()

    site.RequestHandlerClass = Failing
    name = inline_vrt(*(f"/vsicurl/{site.url}/{each}.tif" for each in ("first", "map")))
    if is_nested:
        Path("top.vrt").write_text(inline_vrt(name))
    result = result_or_none(program, "top.vrt" if is_nested else name)
    assert result and cells_by_class(result) == counts_of(np.where(LAND == 1, 7, LAND))


def test_e35_one_download_needs_no_version(program, site):
    site.sends_etag = False
    site.files["map.tif"] = Path(write_map("map.tif")).read_bytes()
    others = [Path(write_map("other.tif", LAND + 5)).read_bytes()]

    def swap(name, _):
        if name == "map.tif":
            site.files[name], others[0] = others[0], site.files[name]

    site.before = swap
    assert cells_by_class(program.census(f"/vsicurl_streaming/{site.url}/map.tif")) in (counts_of(LAND), counts_of(LAND + 5))


@pytest.mark.parametrize("compression", ["LERC", "LERC_DEFLATE", "LERC_ZSTD"])
@pytest.mark.parametrize("error", [pytest.param(0, marks=control), 2])
def test_e38_lerc_that_changes_values_is_refused(program, compression, error):
    write_map("map.tif", options=[f"COMPRESS={compression}", f"MAX_Z_ERROR={error}"])
    done = program.attempt("run", "map.tif")
    assert (done.returncode, "LERC" in done.stderr) == ((2, True) if error else (0, False))


def test_e39_a_zarr_array_may_have_a_plain_url(program, site):
    write_map(here("map.zarr"), nodata=255, driver="Zarr")
    site.files = {str(each): each.read_bytes() for each in Path("map.zarr").rglob("*") if each.is_file()}
    assert cells_by_class(program.census(f'ZARR:"{site.url}/map.zarr"')) == counts_of(LAND)


def test_e40_a_vrt_reads_a_small_header_in_an_archive(program):
    Path("in").mkdir()
    write_map(here("in/map.mpr"), driver="ILWIS")
    shutil.make_archive("maps", "tar", "in")
    gdal.BuildVRT(here("map.vrt"), [f"/vsitar/{here('maps.tar')}/map.mpr"], VRTNodata=99).FlushCache()
    assert cells_by_class(program.census("map.vrt")) == counts_of(LAND)


@pytest.mark.parametrize("variable", ["PROJ_DATA", "PROJ_LIB", "GDAL_DATA"])
def test_e20_the_wheel_uses_its_own_data_whatever_the_environment_says(cli_of_wheel, monkeypatch, variable):  # noqa: F811
    write_map("map.tif")
    monkeypatch.setenv(variable, "/absent")
    cli_of_wheel("run", "map.tif", "--patches=patches.gpkg", "--labels=labels.tif")


@pytest.mark.parametrize("is_anothers", [False, pytest.param(True, marks=control)])
def test_n73_metadata_in_an_archive_counts_in_any_case(cli, is_anothers):
    with zipfile.ZipFile("maps.zip", "w") as archive:
        archive.write(write_map("map.tif", transform=NEW_YORK, crs=None))
        archive.writestr("MAP.TIF.XML", METADATA)
        archive.writestr("map.xml", METADATA.replace(b"2263", b"32118"))
        if is_anothers:
            archive.write("map.tif", "MAP.TIF")
    assert area_of(cli.census("/vsizip/maps.zip/map.tif")) == pytest.approx(10_800 * (1 if is_anothers else 1200 / 3937) ** 2)


@pytest.mark.parametrize("status", [400, 401])
def test_n74_a_server_may_reject_every_name_that_it_lacks(program, site, status):
    gdal.BuildVRT(here("map.vrt"), [write_map(here("map.tif"))]).FlushCache()
    site.files = {name: Path(name).read_bytes() for name in ("map.tif", "map.vrt")}

    class Rejecting(Ranges):
        def do_GET(self):
            return self.send_error(status) if is_rejected(self.path.lstrip("/")) else super().do_GET()

        do_HEAD = do_GET

    site.RequestHandlerClass = Rejecting
    for name in "map.tif", "map.vrt":
        is_rejected = lambda asked: asked not in site.files  # noqa: E731
        result = program.census(f"{site.url}/{name}")
        assert cells_by_class(result) == counts_of(LAND) and str(status) in result["warnings"][0]
        is_rejected = lambda asked: asked == "map.tif.aux.xml"  # noqa: E731
        assert str(status) in program.refusal("run", f"{site.url}/{name}")
