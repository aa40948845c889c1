"""--polygons against GEOS and GDAL's own polygonizer, and --links against SciPy."""

from itertools import combinations

import geopandas
import numpy as np
import pandas as pd
import pytest
from osgeo import gdal, ogr
from program import read_csv
from sample_maps import land, save
from scipy import ndimage, spatial
from shapely import wkb, wkt


def polygonized(path):
    """The 4-way patches that GDAL finds, each with its class."""
    raster, layers = gdal.Open(str(path)), ogr.GetDriverByName("Memory").CreateDataSource("")
    band, layer = raster.GetRasterBand(1), layers.CreateLayer("patches")
    layer.CreateField(ogr.FieldDefn("class", ogr.OFTInteger))
    gdal.Polygonize(band, band.GetMaskBand(), layer, 0)
    return [(each["class"], wkb.loads(bytes(each.geometry().ExportToWkb()))) for each in layer]


def in_order(polygons):
    return sorted(polygons, key=lambda each: (each[0], each[1].bounds, each[1].area))


@pytest.mark.parametrize("rule, cell", [(4, (30, 30)), (8, (30, 20)), (8, (30, -30))])
def test_polygons_are_valid_and_are_those_of_gdal(cli, rule, cell):
    cells = land(90, 140)
    cells[:40, :60] = np.random.default_rng(1).choice([0, 7, 255], (40, 60), p=[0.6, 0.3, 0.1])
    path = save("map.tif", cells, 255, cell)
    cli("run", path, "--connectivity", rule, "--tile", 17, "--polygons", "p.gpkg")
    patches = geopandas.read_file("p.gpkg", layer="p")
    assert patches.crs == "EPSG:3035" and patches.is_valid.all()
    np.testing.assert_allclose(patches.area, patches["area_ha"] * 1e4)
    np.testing.assert_allclose(patches.length, patches["perimeter_m"])
    parts = [(code, part) for code, shape in zip(patches["class"], patches.geometry) for part in shape.geoms]
    assert (len(parts) == len(patches)) == (rule == 4)
    for (code, ours), (their_code, theirs) in zip(in_order(parts), in_order(polygonized(path)), strict=True):
        assert code == their_code and ours.equals(theirs if theirs.is_valid else theirs.buffer(0))
        assert ours.exterior.is_ccw and not any(hole.is_ccw for hole in ours.interiors)


def test_polygons_have_the_rows_of_the_patch_table_in_every_format(cli, parquet_readers):
    job = save("map.tif", land(200, 300), 255), "--min-cells", 5, "--patch-classes", "0,7", "--grid", 128
    job += "--patch-metrics", "shape,enn"
    cli("run", *job, "--polygons", "p.parquet", "--patches", "table.csv")
    cli("verify", *job, "--polygons", "p.csv")
    polygons, table = (pd.read_csv(name).sort_values("id", ignore_index=True) for name in ("p.csv", "table.csv"))
    pd.testing.assert_frame_equal(polygons.drop(columns="geometry"), table)
    assert table["cells"].min() == 5 and set(table["class"]) == {0, 7}
    assert parquet_readers("polygons", "p.parquet", "p.csv") == {"epsg": 3035, "rows": len(table)}


def test_the_antimeridian_cuts_an_outline_but_not_a_link(cli):
    cells = np.zeros((4, 12), np.uint8)
    cells[0], cells[2, [0, 11]], cells[3, [1, 10]] = 1, 2, 3
    path = save("world.tif", cells, 0, (30, 1), 4326, (-180, 2))
    cli("run", path, "--tile", 3, "--polygons", "p.csv", "--links", "l.gpkg", "--radius", "11000km")
    shapes = {row["id"]: wkt.loads(row["geometry"]) for row in read_csv("p.csv")}
    assert [part.bounds for part in shapes["1"].geoms] == [(-180, 1, 180, 2)]
    assert [part.bounds for part in shapes["25"].geoms] == [(-180, -1, -150, 0), (150, -1, 180, 0)]
    (link,) = geopandas.read_file("l.gpkg").itertuples()
    assert list(link.geometry.coords) == [(-135, -1.5), (-225, -1.5)]
    assert link.distance_m == pytest.approx(90 * 111_280, rel=0.002)


def test_links_are_the_pairs_that_scipy_finds(cli):
    cells = land(70, 90)
    job = "--radius", "420m", "--min-cells", 2, "--patch-classes", "7,20", "--tile", 16
    cli("run", save("map.tif", cells, 255), *job, "--links", "links.csv", "--patches", "patches.csv")
    expected, ids = {}, set()
    for code in 7, 20:
        labels, count = ndimage.label(cells == code, np.ones((3, 3)))
        patches = [np.argwhere(labels == number + 1) for number in range(count)]
        patches = {each[0] @ (90, 1) + 1: each for each in patches if len(each) >= 2}
        ids |= patches.keys()
        for (one, of_one), (other, of_other) in combinations(patches.items(), 2):
            metres = 30 * spatial.distance.cdist(of_one, of_other)
            i, j = np.unravel_index(metres.argmin(), metres.shape)
            if metres[i, j] <= 420:
                expected[code, one, other, *of_one[i], *of_other[j]] = metres[i, j]
    links = pd.read_csv("links.csv")
    found = links.set_index(list(links.columns.drop("distance_m")))["distance_m"]
    assert len(found) == len(expected) > 50 and found.to_dict() == pytest.approx(expected)
    assert set(pd.read_csv("patches.csv")["id"]) == ids


def test_what_would_cost_too_much_is_refused_and_leaves_nothing(cli):
    board = save("board.tif", (np.indices((1700, 1700)).sum(axis=0) % 2).astype(np.uint8), 0)
    assert "--grid" in cli.refusal("run", board, "--polygons", "p.gpkg", "--patches", "p.csv", "--threads", 2)
    gdal.Translate("huge.vrt", board, width=40_000, height=40_000)
    assert "--min-area" in cli.refusal("run", "huge.vrt", "--polygons", "p.parquet")
    assert "--min-area" in cli.refusal("run", "huge.vrt", "--links", "l.csv", "--radius", 2)
    assert "--radius 500m" in cli.refusal("run", board, "--links", "l.csv")
    assert "at most 300" in cli.refusal("run", board, "--links", "l.csv", "--radius", 301)


def test_no_seam_has_too_many_open_outlines(cli):
    """Each band is a checkerboard of two patches, with 4 million vertices each. Either half of the map has over 100 million."""
    rows, cols = np.ogrid[:256, :16_384]
    two_bands = (1 + (rows + cols) % 2 + rows // 128 * 2).astype(np.uint8)
    path = save("bands.tif", np.tile(two_bands, (26, 1)))
    result = cli.census(path, "--polygons", "p.parquet", "--min-area", "1e9", "--threads", 2)
    assert result["landscape"]["metrics"]["np"] == 104
