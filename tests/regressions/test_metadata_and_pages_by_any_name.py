"""ArcGIS's metadata, and the next page of STAC items, count however the map is made and named."""

import json
from pathlib import Path

import pytest
from cli.conftest import cli_of_wheel  # noqa: F401

from .small_maps import here, write_map
from .test_facts_beside_a_map import METADATA, NEW_YORK, area_of, program  # noqa: F401
from .test_other_mosaics import CELLS, as_stac, is_right_or_refused, write_tiles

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
    is_right_or_refused(cli_of_wheel, name, CELLS, CELLS, CELLS)


@pytest.mark.parametrize("code", [pytest.param(b"2263", marks=control), b"32632"])
def test_l32_the_maps_own_metadata_outranks_that_of_its_stem(cli, code):
    write_map("map.tif", transform=NEW_YORK, crs=None)
    Path("map.tif.xml").write_bytes(METADATA)
    Path("map.xml").write_bytes(METADATA.replace(b"2263", code))
    assert area_of(cli.census("map.tif")) == pytest.approx(HECTARES)


@pytest.mark.parametrize("prefix", [pytest.param("", marks=control), "vrt://"])
def test_l33_stale_metadata_never_outranks_the_files_own_crs(cli_of_wheel, prefix):  # noqa: F811
    write_map("map.tif")
    Path("map.xml").write_bytes(METADATA)
    assert area_of(cli_of_wheel.census(prefix + "map.tif")) == 10_800
