"""A region gets the cells whose centres lie inside it on the ground, in any pair of CRSs."""

from pathlib import Path

import geopandas
import pyproj
import pytest
from ground_truth import Sheet, cells_by_class, misplaced_cells
from osgeo import gdal, ogr
from shapely import wkb
from shapely.geometry import MultiPolygon, Point, box
from shapely.ops import transform

# GeoPandas has this sample before version 1, and pyogrio from then on.
COUNTRIES = str(next(Path(geopandas.__file__).parents[1].glob("**/naturalearth_lowres.shp")))
WORLD = (-180, -90, 180, 90)
ROTATED_POLE = "+proj=ob_tran +o_proj=longlat +o_lat_p=39.25 +lon_0=18 +datum=WGS84"


def square(half_side):
    return (-half_side, -half_side, half_side, half_side)


SHEETS = {
    "lon/lat": Sheet("EPSG:4326", WORLD),
    "0 to 360": Sheet("EPSG:4326", (0, -90, 360, 90)),
    "-360 to 0": Sheet("EPSG:4326", (-360, -90, 0, 90)),
    "177 to 183": Sheet("EPSG:4326", (177, -19, 183, -15)),
    "another datum, past 180": Sheet("EPSG:4272", (165, -50, 190, -10)),
    "grads from Paris": Sheet("EPSG:4807", (-8, 45, 10, 58)),
    "Albers": Sheet("EPSG:5070", (-2.4e6, 2e5, 2.3e6, 3.2e6)),
    "Albers, all of it": Sheet("EPSG:5070", (-1.8e7, -8e6, 1.8e7, 1.6e7)),
    "Lambert, France": Sheet("EPSG:2154", (0, 6e6, 1.3e6, 7.2e6)),
    "Lambert, round the pole": Sheet("EPSG:3978", (-5e6, -2e6, 5e6, 9e6)),
    "feet": Sheet("EPSG:2263", (-2e6, -1e6, 3e6, 3e6)),
    "Arctic": Sheet("EPSG:3413", square(5e6), 200, 200),
    "Antarctic": Sheet("EPSG:3031", square(4e6), 200, 200),
    "azimuthal, all of it": Sheet("EPSG:3035", (-9e6, -1e7, 1.8e7, 1.7e7)),
    "UTM on 180": Sheet("EPSG:32760", (3e5, 7.7e6, 1.2e6, 8.4e6)),
    "UTM far from its zone": Sheet("EPSG:32633", (-7e6, -1.2e7, 8e6, 1.5e7)),
    "west and south": Sheet("EPSG:2053", (-5e5, 2e6, 1.4e6, 4e6)),
    "Mercator past 180": Sheet("EPSG:3857", (1e7, -2e7, 3e7, 2e7)),
    "Mercator on the Pacific": Sheet("EPSG:3832", (-2e7, -1.5e7, 2e7, 1.5e7)),
    "EASE-Grid": Sheet("EPSG:6933", (-17367530, -7342230, 17367530, 7342230)),
    "Mollweide": Sheet("ESRI:54009", (-1.81e7, -9.1e6, 1.81e7, 9.1e6)),
    "sinusoidal": Sheet("ESRI:54008", (-2.01e7, -1.01e7, 2.01e7, 1.01e7)),
    "Robinson": Sheet("ESRI:54030", (-1.71e7, -8.7e6, 1.71e7, 8.7e6)),
    "Equal Earth on the Pacific": Sheet("EPSG:8859", (-1.73e7, -8.4e6, 1.73e7, 8.4e6)),
    "Goode": Sheet("ESRI:54052", (-2.01e7, -8.7e6, 2.01e7, 8.7e6)),
    "orthographic": Sheet("+proj=ortho +lat_0=50 +lon_0=170 +R=6371000", square(6.5e6)),
    "rotated pole": Sheet(ROTATED_POLE, WORLD),
}

HARDEST_SHEETS = [
    "0 to 360",
    "Albers, all of it",
    "Arctic",
    "azimuthal, all of it",
    "Mercator past 180",
    "Robinson",
]

RING = Point(1e5, 2e5).buffer(3e6).difference(Point(0, 0).buffer(1e6))
CAPS = [Point(0, 0).buffer(2e6), box(-1e6, -3e6, 2e6, 1e6), RING]
DRAWINGS = {
    "EPSG:3460": [box(2000000, 3900000, 2250000, 4100000), box(1e6, 3e6, 4e6, 5e6)],
    "EPSG:3413": CAPS,
    "EPSG:3031": CAPS,
    "EPSG:5070": [box(-6e6, 0, 3e6, 6e6), RING],
    "EPSG:32601": [box(-2e6, -3e6, 2e6, 1.2e7)],
    "EPSG:3857": [box(1.9e7, -3e6, 2.2e7, 1e7), box(-20037508.35, -4e7, 20037508.35, -1e7)],
    "ESRI:54009": [box(-2e7, -1e7, 2e7, 1e7), box(1.2e7, -4e6, 1.9e7, 7e6), RING],
    "ESRI:54008": [box(1.2e7, -2e6, 1.95e7, 1e6)],  # Its corner overhangs the edge of the world.
    "ESRI:54052": [box(-1.2e7, -6e6, 3e6, 7e6)],
    "EPSG:4326": [
        box(*WORLD),
        box(170.3, -30.3, 190.3, 70.3),
        box(0, 66.3, 360, 90),
        MultiPolygon([box(170.3, -30.3, 180, 70.3), box(-180, -30.3, -169.7, 70.3)]),
        box(-180, -90, 180, -60.3).difference(box(100.3, -80.3, 140.3, -70.3)),
    ],
}


def save_shapes(shapes, crs):
    names = [f"shape {i}" for i in range(len(shapes))]
    table = geopandas.GeoDataFrame({"name": names}, geometry=shapes, crs=crs)
    table.to_file("regions.gpkg")
    return table


def check_cells(cli, sheet, table, path, verb="run"):
    job = (sheet.save("map.tif"), "--regions", path, "--metrics", "np")
    found = cells_by_class(cli.census(*job, verb=verb))
    assert misplaced_cells(found, sheet.cells_by_class(table)) == {}
    return found


@pytest.fixture(scope="module")
def countries():
    return geopandas.read_file(COUNTRIES)


@pytest.mark.parametrize("name", SHEETS)
def test_countries_get_their_own_cells_on_any_map(cli, countries, name):
    assert any(check_cells(cli, SHEETS[name], countries, COUNTRIES).values())


@pytest.mark.parametrize("crs", DRAWINGS)
def test_shapes_across_the_antimeridian_and_round_the_poles_get_their_own_cells(cli, crs):
    table = save_shapes(DRAWINGS[crs], crs)
    for name in HARDEST_SHEETS:
        print(name)
        check_cells(cli, SHEETS[name], table, "regions.gpkg")


@pytest.mark.parametrize("name", ["0 to 360", "Albers", "Antarctic", "Goode"])
def test_verify_agrees(cli, countries, name):
    check_cells(cli, SHEETS[name], countries, COUNTRIES, verb="verify")


def hectares_of(shape, crs):
    """On the ellipsoid, with edges that are straight in `crs`."""
    outline = ogr.CreateGeometryFromWkb(shape.wkb)
    outline.Segmentize(shape.length / 2000)
    to_lon_lat = pyproj.Transformer.from_crs(crs, "EPSG:4326", always_xy=True).transform
    moved = transform(to_lon_lat, wkb.loads(bytes(outline.ExportToWkb())))
    parts = getattr(moved, "geoms", [moved])
    rings = [(1, p.exterior) for p in parts] + [(-1, h) for p in parts for h in p.interiors]
    geod = pyproj.Geod(ellps="WGS84")
    return sum(sign * abs(geod.polygon_area_perimeter(*r.xy)[0]) for sign, r in rings) / 1e4


def check_areas(cli, table, path, rel):
    result = cli.census("world.tif", "--regions", path, "--metrics", "ta")
    found = {each["region"]: each["landscape"]["metrics"]["ta"] for each in result["regions"]}
    for name, shape in zip(table["name"], table.geometry):
        assert found[name] == pytest.approx(hectares_of(shape, table.crs), rel=rel), name


@pytest.mark.parametrize(
    "crs, bounds",
    [("EPSG:4326", (0, -90, 360, 90)), ("ESRI:54052", (-2.01e7, -8.7e6, 2.01e7, 8.7e6))],
)
def test_areas_are_the_geodesic_ones(cli, countries, crs, bounds):
    gdal.Translate("world.tif", Sheet(crs, bounds, 1, 1).save("cell.tif"), width=7200, height=3600)
    check_areas(cli, countries[countries.to_crs(6933).area > 5e11], COUNTRIES, rel=0.01)
    for drawn in "EPSG:3460", "EPSG:3413", "EPSG:3031":
        check_areas(cli, save_shapes(DRAWINGS[drawn], drawn), "regions.gpkg", rel=0.01)


@pytest.mark.parametrize("name", ["Albers", "UTM on 180"])
def test_polygons_of_very_many_vertices_get_their_own_cells(cli, name):
    """Their vertices are interpolated, and not each given to PROJ."""
    lon, lat = (-100, 40) if name == "Albers" else (180, -17)
    table = save_shapes([Point(lon + i, lat).buffer(2, 5000) for i in range(-1, 3)], "EPSG:4326")
    assert all(check_cells(cli, SHEETS[name], table, "regions.gpkg").values())


def test_caps_are_placed_at_once_on_a_world_map_of_ten_metres(cli):
    """In their CRS, the map's whole last row runs off to infinity."""
    gdal.Translate("w.vrt", SHEETS["lon/lat"].save("map.tif"), width=4_320_000, height=2_160_000)
    save_shapes(CAPS, "EPSG:3413")
    result = cli.census("w.vrt", "--nodata", 0, "--regions", "regions.gpkg", "--window", "0,0,9,9")
    assert [each["landscape"]["cells"] for each in result["regions"]] == [81, 81, 0]


def test_a_polygon_that_cannot_be_placed_is_refused_by_name(cli):
    save_shapes([box(0, 0, 1e6, 1e6), box(5e7, 5e7, 6e7, 6e7)], "ESRI:54009")
    sentence = cli.refusal("run", SHEETS["lon/lat"].save("map.tif"), "--regions", "regions.gpkg")
    assert "'shape 1' cannot be placed" in sentence
