"""Python, R and QGIS pass on all that their objects know, and ask about what those have lost."""

import contextlib
import json
import os
import shutil
import subprocess
from pathlib import Path

import geopandas
import numpy as np
import patchcensus
import pytest
import rasterio
import rioxarray
import xarray
from shapely.geometry import LineString, Point, box

from ..small_maps import ROOT

pytestmark = pytest.mark.filterwarnings("ignore")
X, Y = 480000, 5800000


def write_map(path, *bands, epsg=32632, corner=(X, Y), nodata=255):
    with rasterio.open(path, "w", driver="GTiff", width=bands[0].shape[1], height=bands[0].shape[0], count=len(bands),
                       dtype="uint8", crs=f"EPSG:{epsg}", nodata=nodata,
                       transform=rasterio.Affine(10, 0, corner[0], 0, -10, corner[1])) as file:
        file.write(np.stack(bands))


def halves():
    """50 ha of class 21 in the west, and 50 ha of class 41 in the east."""
    cells = np.full((100, 100), 21, "uint8")
    cells[:, 50:] = 41
    return cells


def clipped(**how):
    """The same without its northern 40 ha, as rioxarray opens it."""
    cells = halves()
    cells[:40] = 255
    write_map("land.tif", cells)
    return rioxarray.open_rasterio("land.tif", **how).squeeze("band", drop=True)


def total_area(raster, **options):
    return patchcensus.run(raster, metrics=["ta"], **options).landscape["ta"].iloc[0]


def unless_refused():
    return contextlib.suppress(patchcensus.BadInput)


def in_r(script):
    """The value of the script's last line, or "refused"."""
    whole = f"""suppressMessages(library(patchcensus))
    value <- tryCatch(suppressWarnings({{ {script} }}), patchcensus_error = function(e) "refused")
    cat(jsonlite::toJSON(value, auto_unbox = TRUE, digits = NA, na = "null"))"""
    Path("case.R").write_text(whole)
    return json.loads(subprocess.check_output(["Rscript", "case.R"], timeout=100))


QGIS_START = """
import json, os, sys
from qgis import core, utils
application = core.QgsApplication([], False)
application.initQgis()
sys.path += [application.pkgDataPath() + "/python/plugins", os.path.abspath("plugins")]
import processing
processing.core.Processing.Processing.initialize()
utils.plugin_paths = [os.path.abspath("plugins")]
utils.updateAvailablePlugins()
assert utils.loadPlugin("patchcensus_qgis") and utils.startProcessingPlugin("patchcensus_qgis")
TEMPORARY = core.QgsProcessing.TEMPORARY_OUTPUT

def areas(**parameters):
    tables = {"METRICS": "ca", "CLASSES": TEMPORARY, "LANDSCAPE": TEMPORARY}
    table = core.QgsVectorLayer(processing.run("patchcensus:census", parameters | tables)["CLASSES"])
    return {row["class"]: round(row["ca"], 6) for row in table.getFeatures()}
"""


def in_qgis(script):
    """The script's `answer`, from a headless QGIS."""
    shutil.copytree(ROOT / "qgis/patchcensus_qgis", "plugins/patchcensus_qgis", dirs_exist_ok=True)
    end = "\nwith open('answer.json', 'w') as file:\n    json.dump(answer, file)\nos._exit(0)\n"
    here = os.getcwd()
    ours = {"PATH": "/usr/bin", "QGIS_CUSTOM_CONFIG_PATH": here, "QT_QPA_PLATFORM": "offscreen", "TMPDIR": here}
    subprocess.run(["/usr/bin/python3", "-B", "-c", QGIS_START + script + end], env=os.environ | ours, check=True, timeout=100)
    return json.loads(Path("answer.json").read_text())


SCRATCH_LAYER = """
def scratch_layer(kind, field, rows):
    layer = core.QgsVectorLayer(f"{kind}?crs=EPSG:32632&field={field}:integer", "plan", "memory")
    for value, shape in rows:
        feature = core.QgsFeature(layer.fields())
        feature.setAttributes([value])
        feature.setGeometry(shape)
        layer.dataProvider().addFeature(feature)
    core.QgsProject.instance().addMapLayer(layer)
    layer.selectAll()
    return layer, core.QgsProcessingFeatureSourceDefinition(layer.id(), True)
"""


def test_c101_selected_edits_are_burnt_in_the_layers_order():
    write_map("land.tif", halves())
    whole, selected = in_qgis(SCRATCH_LAYER + f"""
strips = [(n, core.QgsGeometry.fromRect(core.QgsRectangle({X}, {Y - 100}, {X} + 50 * n, {Y}))) for n in range(18, 0, -1)]
answer = [areas(INPUT="land.tif", EDITS=each) for each in scratch_layer("Polygon", "class", strips)]
""")
    assert [whole[str(code)] for code in range(1, 19)] == [0.5] * 18
    assert selected == whole


def test_c101_selected_points_keep_the_layers_order():
    write_map("land.tif", np.arange(1, 21, dtype="uint8").repeat(5)[None].repeat(100, 0))
    whole, selected = in_qgis(SCRATCH_LAYER + f"""
import csv
points = [(n, core.QgsGeometry.fromPointXY(core.QgsPointXY({X - 25} + 50 * n, {Y - 5}))) for n in range(1, 19)]
answer = []
for each in scratch_layer("Point", "plot", points):
    areas(INPUT="land.tif", AT=each, PATCHES=os.path.abspath("beneath.csv"))
    answer.append([[int(row["name"]), int(row["class"])] for row in csv.DictReader(open("beneath.csv"))])
""")
    assert whole == [[n, n] for n in range(1, 19)]
    assert selected == whole


@pytest.mark.parametrize("compute", [
    lambda land: land // 10,
    lambda land: land.astype("float32") * 100 + land,
    lambda land: land.where((land == 41) | land.isnull(), 1),
], ids=["first_digit", "transitions", "forest_and_the_rest"])
def test_c102_no_data_of_a_computed_array_is_not_counted(compute):
    assert total_area(clipped()) == 60
    assert total_area(compute(clipped(masked=True))) == 60
    with unless_refused():
        assert total_area(compute(clipped())) == 60


@pytest.mark.parametrize("compare", [
    lambda land: land == 41,
    lambda land: land.copy(data=land.values == 41),
], ids=["with_a_warning", "in_silence"])
def test_c103_a_comparison_does_not_make_land_of_no_data(compare):
    assert total_area(clipped(), reclass={41: 1, "*": 0}) == 60
    with unless_refused():
        assert total_area(compare(clipped())) == 60


@pytest.mark.parametrize("epsg, corner", [(2263, (980000, 200000)), (3857, (1e6, 6.8e6))], ids=["feet", "mercator"])
def test_c104_an_array_that_lost_its_crs_is_not_taken_as_metres(epsg, corner):
    write_map("land.tif", halves(), epsg=epsg, corner=corner)
    land = rioxarray.open_rasterio("land.tif", masked=True).squeeze("band", drop=True)
    assert total_area(land.where(land != 21, 22), nodata="none") == pytest.approx(total_area("land.tif"))
    with unless_refused():
        assert total_area(xarray.where(land == 21, 22, land), nodata="none") == pytest.approx(total_area("land.tif"))


@pytest.mark.parametrize("part, options, hectares", [
    (np.s_[::2, ::2], {}, 60),
    (np.s_[50:, 50:], {"regions": box(X + 400, Y - 1000, X + 1000, Y - 400)}, 25),
], ids=["thinned", "cut"])
def test_c105_a_stale_geotransform_is_not_believed(part, options, hectares):
    assert total_area(clipped()[part], **options) == hectares
    with unless_refused():
        assert total_area(clipped(parse_coordinates=False)[part], **options) == hectares


def test_c106_a_width_in_the_index_widens_the_edits():
    write_map("land.tif", halves())
    lines = [LineString([(X, Y - down), (X + 1000, Y - down)]) for down in (205, 605)]
    roads = geopandas.GeoDataFrame({"class": [7, 7], "width": [25, 45]}, geometry=lines, crs=32632)
    by_width = roads.dissolve(by="width")
    assert patchcensus.run("land.tif", edits=by_width.reset_index()).classes.loc[7, "ca"] == 8
    with unless_refused():
        assert patchcensus.run("land.tif", edits=by_width).classes.loc[7, "ca"] == 8


def test_c106_names_in_the_index_name_the_points():
    write_map("land.tif", halves())
    plots = geopandas.GeoDataFrame({"name": [2, 1]}, geometry=[Point(X + 5, Y - 5), Point(X + 905, Y - 5)], crs=32632)

    def classes_at(points):
        rows = patchcensus.run("land.tif", at=points, patches=True).patches()
        return dict(zip(rows["name"].astype(int), rows["class"], strict=False))

    assert classes_at(plots) == {2: 21, 1: 41}
    with unless_refused():
        assert classes_at(plots.set_index("name")) == {2: 21, 1: 41}


def test_c107_a_plot_without_a_place_keeps_its_row(patchcensus_path):
    write_map("land.tif", halves())

    def rows_with(second):
        places = [Point(X + 5, Y - 5), second, Point(X + 905, Y - 5)]
        geopandas.GeoDataFrame({"plot": [1, 2, 3]}, geometry=places, crs=32632).to_file("plots.gpkg")
        words = "run land.tif --at plots.gpkg --patches beneath.csv --overwrite".split()
        status = subprocess.run([patchcensus_path, *words], capture_output=True).returncode
        return "refused" if status == 2 else len(Path("beneath.csv").read_text().splitlines()) - 1

    assert rows_with(Point(X - 500, Y)) == 3
    assert rows_with(None) in (3, "refused")


def write_map_with_named_gap():
    cells = halves()
    cells[40:60, 25:75] = 9
    write_map("land.tif", cells, nodata=None)
    names = "".join(f"<Category>{ {9: 'No data', 21: 'Town', 41: 'Forest'}.get(code, '')}</Category>" for code in range(42))
    Path("land.tif.aux.xml").write_text(
        f'<PAMDataset><PAMRasterBand band="1"><CategoryNames>{names}</CategoryNames></PAMRasterBand></PAMDataset>')


def test_c108_a_cropped_spatraster_does_not_count_its_category_no_data(r_package):
    write_map_with_named_gap()
    crop = f'terra::crop(terra::rast("land.tif"), terra::ext({X}, {X + 1000}, {Y - 800}, {Y}))'
    assert in_r('census(terra::rast("land.tif"), metrics = "ta")$value') in ("refused", 90)
    assert in_r(f'census({crop}, metrics = "ta", fill = 9)$value') == 70
    assert in_r(f'census({crop}, metrics = "ta")$value') in ("refused", 70)


def test_c108_an_unchanged_array_does_not_count_its_files_category_no_data():
    write_map_with_named_gap()
    with unless_refused():
        assert total_area("land.tif") == 90
    with unless_refused():
        assert total_area(rioxarray.open_rasterio("land.tif")) == 90


@pytest.mark.parametrize("nodata, change, hectares", [
    (21, "setUseSourceNoDataValue(1, False)", 51),
    (255, "setUserNoDataValue(1, [core.QgsRasterRange(21, 21)])", 50),
], ids=["turned_off", "additional"])
def test_c109_a_new_map_heeds_the_no_data_of_a_tiles_layer(nodata, change, hectares):
    write_map("land.tif", halves())
    tile = np.full((20, 20), 41, "uint8")
    tile[5:15, 5:15] = 21
    write_map("tile.tif", tile, corner=(X + 600, Y - 200), nodata=nodata)
    write_map("same.tif", tile, corner=(X + 600, Y - 200), nodata=255 if nodata == 21 else 21)
    declared, changed = in_qgis(f"""
def corrected_by(tile):
    core.QgsProject.instance().addMapLayer(tile)
    try:
        new = processing.run("patchcensus:updatemap", dict(INPUT="land.tif", TILES=[tile], TILE_NODATA=2, OUTPUT=TEMPORARY))
    except core.QgsProcessingException:
        return "refused"
    return areas(IMPORTED=new["OUTPUT"])[21]

tile = core.QgsRasterLayer("tile.tif")
tile.dataProvider().{change}
answer = [corrected_by(core.QgsRasterLayer("same.tif")), corrected_by(tile)]
""")
    assert declared == hectares
    assert changed in (hectares, "refused")


def test_c110_all_bands_of_a_rasterio_dataset_give_layers():
    write_map("years.tif", halves(), halves().T, halves())
    assert len(patchcensus.run("years.tif", band="all").classes) == 6
    with rasterio.open("years.tif") as years, unless_refused():
        assert len(patchcensus.run(years, band="all").classes) == 6


def test_c111_a_forest_that_is_gone_has_0_in_rs_trend(r_package):
    write_map("cover_1990.tif", halves())
    later = halves()
    later[:50] = 21
    write_map("cover_2020.tif", later)
    geopandas.GeoDataFrame({"name": ["farm"]}, geometry=[box(X, Y - 500, X + 1000, Y)], crs=32632).to_file("farm.gpkg")
    assert patchcensus.run("cover_*.tif", regions="farm.gpkg").trend("ca", of_class=41)["farm"].tolist() == [25, 0]
    assert in_r('c(plot_trend(census("cover_*.tif", regions = "farm.gpkg"), "ca", of_class = 41))') == [25, 0]


def write_numbered_farms():
    write_map("land.tif", halves())
    farms = geopandas.GeoDataFrame({"name": [100000]}, geometry=[box(X, Y - 100, X + 100, Y)], crs=32632)
    farms.to_file("farms.gpkg")
    return farms


def test_c112_a_change_keeps_the_type_of_regions_names_in_python():
    farms = write_numbered_farms()
    assert patchcensus.run("land.tif", regions=farms).landscape.index.tolist() == [100000]
    assert patchcensus.change("land.tif", "land.tif", regions=farms).transitions["region"].tolist() == [100000]


def test_c112_a_change_keeps_the_type_of_regions_names_in_r(r_package):
    write_numbered_farms()
    assert in_r('unique(census("land.tif", regions = "farms.gpkg")$region)') == 100000
    assert in_r('compare_maps("land.tif", "land.tif", regions = "farms.gpkg")$transitions$region') == 100000


def test_c113_a_table_of_rules_may_name_background(r_package):
    cells = halves()
    cells[:10] = 1
    write_map("land.tif", cells)
    census = 'census("land.tif", metrics = "ca", reclass = {})$value'.format
    assert in_r(census('c("1" = "background", "21" = 41)')) == 90
    assert in_r(census('data.frame(from = c(1, 21), to = c("background", 41))')) == 90


def test_c114_coordinates_at_the_cells_corners_do_not_move_the_map():
    """The array has the form that stackstac gives by default."""
    def class_at_the_point(offset):
        steps = 10.0 * np.arange(100) + offset
        facts = {"crs": "epsg:32632", "transform": rasterio.Affine(10, 0, X, 0, -10, Y), "resolution": 10.0}
        land = xarray.DataArray(halves(), {"y": Y - steps, "x": X + steps}, ("y", "x"), attrs=facts)
        return patchcensus.run(land, at=Point(X + 497, Y - 500), patches=True).patches()["class"].iloc[0]

    assert class_at_the_point(offset=5) == 21
    with unless_refused():
        assert class_at_the_point(offset=0) == 21


TWO_SURVEYS = f"""
grid <- terra::rast(terra::ext({X}, {X + 1000}, {Y - 1000}, {Y}), res = 10, crs = "EPSG:32632")
strips <- terra::vect(c({", ".join(f'"{box(X + a, Y - 1000, X + b, Y).wkt}"' for a, b in [(0, 100), (100, 600), (600, 1000)])}), crs = "EPSG:32632")
strips$before <- c(lost, "forest", "town")
strips$after <- c("town", "forest", "town")
before <- terra::rasterize(strips, grid, "before")
after <- terra::rasterize(strips, grid, "after")
"""


def test_c115_factors_with_other_numbers_are_not_compared_by_number(r_package):
    """terra numbers the categories that occur from 0, in the order of the alphabet."""
    changed = TWO_SURVEYS + "with(compare_maps(before, after)$transitions, sum(area_ha[from != to]))"
    assert in_r('lost <- "wetland"' + changed) == 10
    assert in_r('lost <- "bog"' + changed) in (10, "refused")


def test_c115_files_whose_names_contradict_each_other_are_not_compared_by_code(r_package):
    def changed_when(lost):
        saving = "".join(f'terra::writeRaster({each}, "{each}.tif", overwrite = TRUE); ' for each in ("before", "after"))
        in_r(f'lost <- "{lost}"{TWO_SURVEYS}{saving} 0')
        rows = patchcensus.change("before.tif", "after.tif").transitions
        return rows["area_ha"][rows["from"] != rows["to"]].sum()

    assert changed_when("wetland") == 10
    with unless_refused():
        assert changed_when("bog") == 10
