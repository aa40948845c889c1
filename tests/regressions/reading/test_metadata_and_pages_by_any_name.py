"""ArcGIS's metadata, and the next page of STAC items, count however the map is made and named."""

import json
from pathlib import Path

import pytest
from cli.conftest import cli_of_wheel  # noqa: F401

from ..small_maps import here, write_map
from .test_facts_beside_a_map import METADATA, NEW_YORK, area_of, program  # noqa: F401
from ..mosaics.test_other_mosaics import CELLS, as_index, as_stac, is_counted, write_tiles

control = pytest.mark.control
HECTARES = 10_800 * (1200 / 3937) ** 2  # If the cells are in US survey feet.


@pytest.mark.parametrize("name, crs", [
    pytest.param("map.tif", None, marks=control, id="plain"),
    pytest.param("map.tif", 'LOCAL_CS["unnamed",UNIT["metre",1]]', id="placeholder"),
    pytest.param("GTIFF_DIR:1:map.tif", None, id="image"),
])
def test_l30_every_build_takes_the_crs_from_arcgis_metadata(program, name, crs):  # noqa: F811
    write_map("map.tif", transform=NEW_YORK, crs=crs)
    Path("map.xml").write_bytes(METADATA)
    assert area_of(program.census(name)) == pytest.approx(HECTARES)


@pytest.mark.parametrize("authority", [pytest.param(b"Esri", marks=control), b"EPSG"])
def test_l30_a_code_of_esri_counts_under_either_authority(cli, authority):
    write_map("map.tif", transform=NEW_YORK, crs=None)
    Path("map.xml").write_bytes(METADATA.replace(b"2263", b"102718").replace(b"EPSG", authority))
    assert area_of(cli.census("map.tif")) == pytest.approx(HECTARES)


@pytest.mark.parametrize("name", [pytest.param('STACIT:"items.json":asset=map', marks=control),
                                  "STACIT:items.json", "STACIT:items.json:asset=map"])
def test_l31_the_next_page_counts_without_quotes_too(cli_of_wheel, name):  # noqa: F811
    items = json.loads(Path(as_stac(write_tiles([(0, 0), (1, 0), (1, 1)], [255] * 3))).read_text())
    Path("next.json").write_text(json.dumps(items | {"features": items["features"][2:]}))
    links = [{"rel": "next", "href": here("next.json"), "type": "application/json"}]
    Path("items.json").write_text(json.dumps(items | {"features": items["features"][:2], "links": links}))
    is_counted(cli_of_wheel, name, CELLS, CELLS, CELLS)


@pytest.mark.parametrize("code", [pytest.param(b"2263", marks=control), b"32632"])
def test_l32_the_maps_own_metadata_outranks_that_of_its_stem(cli, code):
    write_map("map.tif", transform=NEW_YORK, crs=None)
    Path("map.tif.xml").write_bytes(METADATA)
    Path("map.xml").write_bytes(METADATA.replace(b"2263", code))
    assert area_of(cli.census("map.tif")) == pytest.approx(HECTARES)


@pytest.mark.parametrize("prefix", [pytest.param("", marks=control), "vrt://", "DERIVED_SUBDATASET:AMPLITUDE:"])
def test_l33_stale_metadata_never_outranks_the_files_own_crs(cli_of_wheel, prefix):  # noqa: F811
    write_map("map.tif")
    Path("map.xml").write_bytes(METADATA)
    assert area_of(cli_of_wheel.census(prefix + "map.tif")) == 10_800


@pytest.mark.parametrize("name", ["vrt://map.tif", "vrt://map.tif?bands=1", "DERIVED_SUBDATASET:AMPLITUDE:map.tif"])
def test_l33_the_metadata_of_a_file_without_a_crs_counts_under_any_name(program, name):  # noqa: F811
    write_map("map.tif", transform=NEW_YORK, crs=None)
    Path("map.xml").write_bytes(METADATA)
    assert area_of(program.census(name)) == pytest.approx(HECTARES)


def test_l33_a_tile_index_takes_the_metadata_only_of_tiles_without_a_crs(cli_of_wheel):  # noqa: F811
    index = as_index([write_map(here("map.tif"), transform=NEW_YORK, crs=None)])
    Path("map.xml").write_bytes(METADATA)
    assert area_of(cli_of_wheel.census(index)) == pytest.approx(HECTARES)
    write_map("map.tif", transform=NEW_YORK)
    assert area_of(cli_of_wheel.census(index)) == pytest.approx(10_800)


def test_l33_tiles_without_a_crs_have_that_of_their_items(program):  # noqa: F811
    items = Path(as_stac([write_map(here("map.tif"), transform=NEW_YORK, crs=None)]))
    items.write_text(items.read_text().replace('"proj:epsg": 32632', '"proj:epsg": 2263'))
    assert area_of(program.census(items.name)) == pytest.approx(HECTARES)


@control
@pytest.mark.parametrize("box", ["GeoJP2", "GMLJP2"])
def test_l33_jpeg_2000_keeps_its_place(program, box):  # noqa: F811
    write_map("map.jp2", transform=NEW_YORK, crs="EPSG:2263", driver="JP2OpenJPEG",
              options=["REVERSIBLE=YES", "QUALITY=100", "GeoJP2=NO" if box == "GMLJP2" else "GMLJP2=NO"])
    Path("map.jp2.aux.xml").unlink(missing_ok=True)
    assert area_of(program.census("map.jp2")) == pytest.approx(HECTARES)
