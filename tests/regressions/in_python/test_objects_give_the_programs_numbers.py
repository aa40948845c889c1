"""Python, R and QGIS pass on all that their objects know, and give the program's numbers."""

import textwrap
from pathlib import Path

import geopandas
import numpy as np
import patchcensus
import pytest
import rasterio
from shapely.geometry import LineString, Point, box

from ..qgis_scripts import run_in_qgis
from ..small_maps import last_line_as_json, write_map

pytestmark = pytest.mark.filterwarnings("ignore")
X, Y = 480000, 5800000


@pytest.fixture(autouse=True)
def in_own_folder(patchcensus_path, tmp_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    monkeypatch.chdir(tmp_path)


def stripes(*codes):
    """100 ha, from west to east."""
    return np.array(codes, "uint8").repeat(100 // len(codes))[None].repeat(100, 0)


def save(name, cells, nodata=255):
    return write_map(name, cells, (X, 10, 0, Y, 0, -10), nodata=nodata)


def in_r(script):
    """The value of its last line. `said(...)` gives a refusal's message."""
    Path("script.R").write_text(f"""library(patchcensus)
    said <- function(call) tryCatch({{ call; "" }}, patchcensus_error = conditionMessage)
    answer <- {{ {textwrap.dedent(script)} }}
    cat(jsonlite::toJSON(answer, auto_unbox = TRUE, digits = NA, na = "null"), "\\n")""")
    return last_line_as_json(["Rscript", "script.R"])


def test_fields_in_an_index_reach_the_program():
    save("land.tif", stripes(21, 41))
    lines = [LineString([(X, Y - down), (X + 1000, Y - down)]) for down in (205, 605)]
    roads = geopandas.GeoDataFrame({"class": [7, 8], "width": [25, 45]}, geometry=lines, crs=32632)
    for index in ["width"], ["class", "width"]:
        assert patchcensus.run("land.tif", edits=roads.set_index(index)).classes["ca"].tolist()[:2] == [3, 5]
    plots = geopandas.GeoDataFrame({"name": [2, 1]}, geometry=[Point(X + 5, Y - 5), Point(X + 905, Y - 5)], crs=32632)
    for points in plots.set_index("name"), plots.set_index("name").geometry, plots.set_index("name", drop=False):
        rows = patchcensus.run("land.tif", at=points, patches=True).patches()
        assert dict(zip(rows["name"], rows["class"], strict=True)) == {"2": 21, "1": 41}


def farms():
    shapes = [box(X, Y - 1000, X + 500, Y), box(X + 500, Y - 1000, X + 1000, Y)]
    return geopandas.GeoDataFrame({"NAME": [200000, 100000]}, geometry=shapes, crs=32632)


def test_regions_keep_their_names_and_types_in_a_change():
    rows = patchcensus.change(save("a.tif", stripes(1, 2)), save("b.tif", stripes(3, 4)), regions=farms()).transitions
    assert dict(zip(rows["region"], rows["to"], strict=True)) == {200000: 3, 100000: 4}


def test_all_bands_of_a_dataset_are_layers():
    expected = patchcensus.run(save("years.tif", np.stack([stripes(1, 2), stripes(1, 1, 1, 3)])), band="all").tidy()
    with rasterio.open("years.tif") as stored, rasterio.MemoryFile(Path("years.tif").read_bytes()) as memory:
        for years in stored, [stored], memory.open():
            assert patchcensus.run(years, band="all").tidy().equals(expected)


def save_lost_forest():
    """Class 41 becomes another class, then background, and then no-data."""
    for year, east in (1990, 41), (2000, 21), (2010, 9), (2020, 255):
        save(f"cover_{year}.tif", stripes(21, east))
    farms().to_file("farms.gpkg")


def test_a_lost_class_is_0_in_pythons_trend_and_no_data_a_gap():
    save_lost_forest()
    for area, column in ({"window": (50, 0, 50, 100)}, 41), ({"regions": "farms.gpkg"}, 100000):
        years = patchcensus.run("cover_*.tif", reclass={9: "background"}, **area)
        assert years.trend("ca", of_class=41)[column].fillna(-1).tolist() == [50, 0, 0, -1]
        assert years.trend("area_mn", of_class=41)[column].fillna(-1).tolist() == [50, -1, -1, -1]
    assert years.classes.loc[("cover_2010", 100000, 21), "pland"] == 0


def test_a_trend_does_not_join_two_classes_that_share_a_code():
    for year, name in (1990, "bog"), (2020, "forest"):
        with rasterio.open(save(f"survey_{year}.tif", stripes(1, 2)), "r+") as file:
            file.update_tags(1, CLASS_1=name, CLASS_2="town")
    years = patchcensus.run("survey_*.tif")
    assert years.trend("ca", of_class=2)[2].tolist() == [50, 50]
    with pytest.raises(patchcensus.BadInput, match="'bog' in one and 'forest' in the other"):
        years.trend("ca")


def test_a_lost_class_is_0_in_rs_trend_and_no_data_a_gap(r_package):
    save_lost_forest()
    assert in_r("""
        years <- function(...) census("cover_*.tif", reclass = c("9" = "background"), ...)
        by_farm <- years(regions = "farms.gpkg")
        list(c(plot_trend(years(window = c(50, 0, 50, 100)), "ca", of_class = 41)),
             unname(plot_trend(by_farm, "ca", of_class = 41)[, 2]),
             unname(plot_trend(by_farm, "area_mn", of_class = 41)[, 2]),
             subset(by_farm, layer == "cover_2010" & region == 100000 & metric == "pland")$value)
    """) == [[50, 0, 0, None], [50, 0, 0, None], [50, None, None, None], 0]


def test_rules_in_r_may_be_any_table(r_package):
    save("land.tif", stripes(1, 21, 41, 100))
    assert in_r("""
        rules <- data.frame(from = c(1, 21, 100), to = c("background", 41, NA))
        tables <- list(rules, tibble::as_tibble(rules), as.data.frame(lapply(rules, factor)), as.matrix(rules))
        sapply(tables, function(each) census("land.tif", metrics = c("ca", "ta"), reclass = each)$value)
    """) == [[50] * 4, [75] * 4]


def test_a_changed_map_in_r_keeps_the_names_of_its_classes(r_package):
    save("land.tif", stripes(21, 9, 41, 41), nodata=None)
    *refusals, filled = in_r(f"""
        land <- terra::rast("land.tif")
        levels(land) <- data.frame(id = c(9, 21, 41), cover = c("No data", "Town & <port>", "Forest"))
        part <- terra::crop(land, terra::ext({X}, {X + 1000}, {Y - 800}, {Y}))
        terra::writeRaster(part, "named.tif")
        list(said(census(land)), said(census(part)), said(census(stars::read_stars("named.tif", proxy = FALSE))),
             census(part, metrics = "ta", fill = 9)$value)
    """)
    assert all("fill" in each for each in refusals), refusals
    assert filled == 60


def test_r_asks_about_no_data_that_became_false_and_a_window_on_two_grids(r_package):
    save("land.tif", stripes(21, 41, 41, 255))
    lost, two_grids, *areas = in_r(f"""
        land <- terra::rast("land.tif")
        forest <- terra::`%in%`(land, 41)
        area <- function(map, ...) census(map, metrics = "ta", ...)$value
        part <- terra::crop(land, terra::ext({X + 100}, {X + 1000}, {Y - 800}, {Y}))
        list(said(area(forest)), said(census(list("land.tif", part), window = c(0, 0, 9, 9))),
             area(terra::mask(forest, land), as_is = TRUE), area(land == 41, as_is = TRUE), area(terra::as.int(forest)))
    """)
    assert "terra::mask" in lost and "whose grid differs" in two_grids
    assert areas == [75, 75, 100]


IN_QGIS = f"""
TEMPORARY = core.QgsProcessing.TEMPORARY_OUTPUT

def areas(**parameters):
    tables = dict(METRICS="ca", CLASSES=TEMPORARY, LANDSCAPE=TEMPORARY)
    try:
        table = core.QgsVectorLayer(processing.run("patchcensus:census", parameters | tables)["CLASSES"])
    except core.QgsProcessingException as error:
        return str(error)
    return {{row["class"]: round(row["ca"], 6) for row in table.getFeatures()}}

plan = core.QgsVectorLayer("Polygon?crs=EPSG:32632&field=class:integer", "plan", "memory")
core.QgsProject.instance().addMapLayer(plan)

def strip(code):
    feature = core.QgsFeature(plan.fields())
    feature.setAttributes([code])
    feature.setGeometry(core.QgsGeometry.fromRect(core.QgsRectangle({X}, {Y - 100}, {X} + 50 * code, {Y})))
    return feature
"""


def test_qgis_takes_features_in_their_layers_order_however_they_are_chosen(tmp_path):
    """Each strip covers all but half a hectare of the one before."""
    save("land.tif", stripes(99))
    *all_edits, first_three, polygons = run_in_qgis(tmp_path, IN_QGIS + """
plan.dataProvider().addFeatures([strip(code) for code in range(18, 6, -1)])
plan.startEditing()
for code in range(6, 0, -1):
    plan.addFeature(strip(code))
selected = lambda limit=-1: core.QgsProcessingFeatureSourceDefinition(plan.id(), True, limit)
answer = []
for _ in "unsaved", "saved":
    plan.selectAll()
    answer += [areas(INPUT="land.tif", EDITS=each) for each in (plan, plan.id(), selected())]
    plan.commitChanges()
answer.append(areas(INPUT="land.tif", EDITS=selected(3)))
measured = processing.run("patchcensus:metricsbypolygon", dict(INPUT="land.tif", POLYGONS=selected(), OUTPUT="out.gpkg"))
table = core.QgsVectorLayer(measured["OUTPUT"])
print(json.dumps([*answer, [each["class"] for each in table.getFeatures()]]), flush=True)
os._exit(0)
""")
    assert all_edits == [{str(code): 0.5 for code in range(1, 19)} | {"99": 91}] * 6
    assert first_three == {"16": 8, "17": 0.5, "18": 0.5, "99": 91}
    assert polygons == list(range(18, 0, -1))


def test_qgis_heeds_a_tiles_layer_and_knows_its_own_order_of_a_bbox(tmp_path):
    save("land.tif", stripes(21, 41))
    save("tile.tif", stripes(*[7, 8] * 5)[:10, :20], nodata=7)
    turned_off, additional, grouped, ours, its_own = run_in_qgis(tmp_path, IN_QGIS + f"""
def corrected(**more):
    try:
        new = processing.run("patchcensus:updatemap", dict(INPUT="land.tif", TILES=[tile], OUTPUT=TEMPORARY, **more))
    except core.QgsProcessingException as error:
        return str(error)
    return areas(IMPORTED=new["OUTPUT"])

tile = core.QgsRasterLayer("tile.tif")
core.QgsProject.instance().addMapLayer(tile)
tile.dataProvider().setUseSourceNoDataValue(1, False)
answer = [corrected()]
tile.dataProvider().setUserNoDataValue(1, [core.QgsRasterRange(8, 8)])
answer += [corrected(), corrected(GROUP="a=7")]
for numbers in "{X},{Y - 100},{X + 100},{Y}", "{X},{X + 100},{Y - 100},{Y}":
    answer.append(areas(INPUT="land.tif", BBOX=numbers))
print(json.dumps(answer), flush=True)
os._exit(0)
""")
    assert turned_off == {"7": 1, "8": 1, "21": 48, "41": 50}
    assert "additional no-data" in additional and "no option GROUP" in grouped
    assert ours == {"21": 1} and f"{X},{Y - 100},{X + 100},{Y}" in its_own
