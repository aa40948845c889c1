"""The labelled map of `run` and `verify`, as GDAL reads it."""

from pathlib import Path

import numpy as np
import pytest
from label_oracle import assert_counts_give_table, expected_labels, read_cells
from osgeo import gdal, osr
from sample_maps import TILED, land, save

CELLS = land(1300, 2200)
VALID = CELLS != 255


@pytest.mark.parametrize("verb", ["run", "verify"])
@pytest.mark.parametrize("connectivity", [4, 8])
def test_each_valid_cell_has_its_patchs_id_and_counting_them_gives_the_table(cli, verb, connectivity):
    save("map.tif", CELLS, nodata=255)
    job = ("map.tif", "--connectivity", connectivity)
    result = cli.census(*job, "--labels", "ids.tif", "--patches", "patches.csv", verb=verb)
    assert result == cli.census(*job)
    ids = read_cells("ids.tif")
    assert ids.dtype == np.uint32
    assert np.array_equal(ids, expected_labels(CELLS, VALID, connectivity)[0])
    assert_counts_give_table(ids, "patches.csv", 2200)


@pytest.mark.parametrize("form", ["tiles", "strips", "imported"])
def test_a_window_of_a_reclassed_map_lies_where_it_did(cli, form):
    source = save("map.tif", CELLS, nodata=255, options=TILED if form == "tiles" else ())
    if form == "imported":
        cli("import", source, "--to", source := "imported")
    job = (source, "--window", "37,101,2100,1150", "--reclass", "7=0,90=nodata", "--tile", 77)
    ids, sizes = expected_labels(
        np.where(CELLS == 7, 0, CELLS), VALID & (CELLS != 90), window=(37, 101, 2100, 1150)
    )
    for value, expected in (("id", ids), ("cells", sizes), ("area", sizes * 900.0 / 10_000)):
        cli("run", *job, "--labels", "out.tif", "--label-with", value, "--overwrite", "--threads", 3)
        assert np.array_equal(read_cells("out.tif"), expected)
    written = gdal.Open("out.tif")
    assert written.GetGeoTransform() == (4e6 + 37 * 30, 30, 0, 3e6 - 101 * 30, 0, -30)
    assert written.GetSpatialRef().GetAuthorityCode(None) == "3035"
    assert written.GetRasterBand(1).GetNoDataValue() == 0


@pytest.mark.parametrize(
    "crs", ["EPSG:4326", "EPSG:8857", "+proj=aea +lat_1=20 +lat_2=41 +lon_0=-90 +units=ft", ""]
)
def test_the_crs_and_a_rotated_grid_are_kept(cli, crs):
    source = gdal.Open(save("map.tif", CELLS[:20, :30], epsg=None), gdal.GA_Update)
    source.SetGeoTransform((10, 0.003, 0.004, 50, 0.004, -0.003))
    if crs:
        reference = osr.SpatialReference()
        reference.SetFromUserInput(crs)
        source.SetSpatialRef(reference)
    del source
    cli("run", "map.tif", "--labels", "ids.tif")
    source, written = gdal.Open("map.tif"), gdal.Open("ids.tif")
    assert written.GetGeoTransform() == source.GetGeoTransform()
    found = written.GetSpatialRef()
    assert found.IsSame(source.GetSpatialRef()) if crs else not written.GetProjection()


def test_a_large_map_has_overviews_of_its_own_ids(cli):
    save("map.tif", np.tile(CELLS[:600], 2), nodata=255)
    cli("run", "map.tif", "--labels", "ids.tif")
    written = gdal.Open("ids.tif")
    band = written.GetRasterBand(1)
    for level, step in enumerate((8, 32)):
        assert np.array_equal(band.GetOverview(level).ReadAsArray(), band.ReadAsArray()[::step, ::step])


def test_ids_beyond_32_bits_are_exact_and_no_data_takes_no_room(cli):
    save("corner.tif", CELLS[:200, :300], nodata=255)
    Path("vast.vrt").write_text(
        """<VRTDataset rasterXSize="400000" rasterYSize="300000">
          <VRTRasterBand dataType="Byte"><NoDataValue>255</NoDataValue><SimpleSource>
            <SourceFilename relativeToVRT="1">corner.tif</SourceFilename>
            <SrcRect xOff="0" yOff="0" xSize="300" ySize="200"/>
            <DstRect xOff="399700" yOff="299800" xSize="300" ySize="200"/>
          </SimpleSource></VRTRasterBand></VRTDataset>"""
    )
    cli("run", "vast.vrt", "--labels", "ids.tif", "--patches", "patches.csv")
    written = gdal.Open("ids.tif")
    ids = written.ReadAsArray(399_000, 299_000, 1000, 1000)
    assert ids.dtype == np.float64 and 119e9 < ids.max() <= 120e9
    assert_counts_give_table(ids, "patches.csv", 400_000)
    assert Path("ids.tif").stat().st_size < 20e6


def test_points_carry_the_id_of_the_cell_that_they_lie_on(cli):
    save("map.tif", CELLS[:90, :120], nodata=255)
    cli("run", "map.tif", "--labels", "ids.tif", "--patches", "points.gpkg", "--min-cells", 3)
    ids, points = read_cells("ids.tif"), gdal.OpenEx("points.gpkg")
    assert np.array_equal(ids != 0, VALID[:90, :120])
    assert {point["id"] == ids[point["row"], point["col"]] for point in points.GetLayer()} == {True}


def test_what_cannot_be_done_is_refused_and_leaves_nothing(cli):
    save("map.tif", CELLS[:50, :50])
    assert "--overwrite" in cli.refusal("run", "map.tif", "--labels", save("other.tif", CELLS[:5, :5]))
    assert ".tif" in cli.refusal("run", "map.tif", "--labels", "ids.png")
    assert "cannot be written" in cli.refusal("run", "map.tif", "--labels", "nowhere/ids.tif")
    assert "--labels" in cli.refusal("run", "map.tif", "--label-with", "area")
    assert "cells" in cli.refusal("run", "map.tif", "--labels", "ids.tif", "--label-with", "hue")
    whole = Path(save("cut.tif", CELLS)).read_bytes()
    Path("cut.tif").write_bytes(whole[: len(whole) // 2])
    cli.refusal("run", "cut.tif", "--labels", "ids.tif")


def test_a_style_lies_beside_the_map_and_never_replaces_the_users(cli):
    job = "run", save("map.tif", land(40, 40)), "--labels", "out.tif", "--overwrite"
    style = Path("out.qml")
    cli(*job)
    assert '<item value="1600"' in style.read_text()
    cli(*job, "--label-with", "area")
    assert "up to 10 ha" in style.read_text()
    cli(*job, "--label-with", "shape")
    assert not style.exists()
    style.write_text("<qgis/>")
    cli(*job)
    assert style.read_text() == "<qgis/>"
