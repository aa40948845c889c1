"""Edits, masks and barriers change the cells for one census."""

import json
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal, ogr
from program import metrics_of
from sample_maps import land, save
from sample_shapes import box, geojson_on, line, point, polygon, random_shapes, save_shapes

DEGREES = {"cell": (3e-4, 3e-4), "epsg": 4326, "at": (10, 60)}


def some_land(rows=90, cols=110):
    return land(rows, cols, codes=(1, 2, 3, 9, 200))


def cells_touched(shape, points, reach_cells=0):
    """By GEOS."""
    drawn = ogr.CreateGeometryFromJson(json.dumps(line(*points)[0]))
    squares = [ogr.CreateGeometryFromJson(json.dumps(box(col, row, 1, 1)[0])) for row, col in np.ndindex(shape)]
    return np.reshape([each.Distance(drawn) <= reach_cells for each in squares], shape)


@pytest.mark.parametrize("verb", ["run", "verify"])
def test_edits_then_the_mask_then_the_reclass_then_barriers(cli, verb):
    cells = some_land(40, 50)
    save("map.tif", cells, nodata=200)
    road, river = [(2, 2), (32, 32), (47.3, 11.9)], [(0, 20), (25, 20), (50, 33.5)]
    edits = [box(5, 5, 20, 20, code=7), line(*river, code=2, width=120), box(15, 15, 20, 9, code=3)]
    save_shapes("edits.geojson", "map.tif", [*edits, box(0, 0, 3, 9, code="nodata")])
    save_shapes("roads.geojson", "map.tif", [line(*road)])
    heights = np.add.outer(np.arange(20), np.arange(25)).astype(np.float32) * 13.7
    save("dem.tif", heights, cell=(60, 60))

    cells[5:25, 5:25] = 7
    cells[cells_touched(cells.shape, river, 2)] = 2
    cells[15:24, 15:35] = 3
    cells[:9, :3] = 200
    cells[(np.kron(heights, np.ones((2, 2))) >= 450) | (cells == 9)] = 200
    cells[cells == 7] = 1
    cells[cells_touched(cells.shape, road) & (cells != 200)] = 50
    expected = cli.census(save("burnt.tif", cells, nodata=200), "--reclass", "50=background")
    job = "--edits", "edits.geojson", "--mask", "dem.tif:..<450", "--barriers", "roads.geojson"
    assert cli.census("map.tif", *job, "--reclass", "7=1,9=nodata", verb=verb) == expected


@pytest.mark.parametrize("ends", [[(0, 0), (60, 60)], [(60, 0), (0, 60)], [(30, 0), (30, 60)], [(-5, 7.2), (65, 41)]])
@pytest.mark.parametrize("epsg", [None, 4326])
def test_no_patch_crosses_a_barrier_even_at_a_corner(cli, ends, epsg):
    save_shapes("road.geojson", save("map.tif", np.ones((60, 60), np.uint8)), [line(*ends)], epsg)
    assert metrics_of(cli.census("map.tif", "--barriers", "road.geojson", "--tile", 10))[1, "np"] == 2


def test_a_polygon_too_thin_to_hold_a_centre_is_a_barrier_too(cli):
    save_shapes("canal.geojson", save("map.tif", np.ones((9, 9), np.uint8)), [box(4.1, -1, 0.2, 11)])
    result = cli.census("map.tif", "--barriers", "canal.geojson")
    assert (metrics_of(result)[1, "np"], result["landscape"]["background_cells"]) == (2, 9)


@pytest.mark.parametrize("epsg", [None, 3832])
def test_a_barrier_goes_on_across_the_antimeridian(cli, epsg):
    save("world.tif", np.ones((40, 360), np.uint8), cell=(1, 1), epsg=4326, at=(-180, 20))
    fence = line((355.5, 5.5), (364.5, 5.5), (364.5, 14.5), (355.5, 14.5), (355.5, 5.5))
    result = cli.census("world.tif", "--barriers", save_shapes("fence.geojson", "world.tif", [fence], epsg))
    assert (metrics_of(result)[1, "np"], result["landscape"]["background_cells"]) == (2, 36)


def test_a_segment_is_straight_in_its_own_crs(cli):
    save("map.tif", np.ones((100, 200), np.uint8), cell=(5000, 5000), epsg=3035, at=(3_900_000, 3_300_000))
    for name, count in ("ends", 2), ("dense", 3000):
        parallel = line(*((x, 50.123) for x in np.linspace(0, 22, count)))[0]
        Path(f"{name}.geojson").write_text(json.dumps(parallel))
    assert cli.census("map.tif", "--barriers", "ends.geojson") == cli.census("map.tif", "--barriers", "dense.geojson")


@pytest.mark.parametrize("seed", range(8))
def test_any_tiling_agrees_with_verify(cli, seed):
    save("map.tif", some_land(), nodata=200, **[{}, DEGREES, {"cell": (10, 25)}][seed % 3])
    epsg = 3857 if seed % 4 == 3 else None
    save_shapes("edits.geojson", "map.tif", random_shapes(seed, 90, 110), epsg)
    save_shapes("roads.geojson", "map.tif", random_shapes(100 + seed, 90, 110, count=6), epsg)
    job = ["map.tif", "--edits", "edits.geojson", "--barriers", "roads.geojson", "--reclass", "7=3,9=nodata"]
    job += [[], ["--barrier-width", "60m"], ["--connectivity", 4, "--edge-depth", 2], ["--grid", 32]][seed // 2]
    if seed % 2:
        gdal.Warp("mask.tif", "map.tif", dstSRS=f"EPSG:{4326 if seed < 4 else 6933}", width=37, height=171)
        job += ["--mask", "mask.tif:1..3"]
    expected = cli.census(*job, verb="verify")
    assert cli.census(*job) == expected
    assert cli.census(*job, "--tile", 7) == expected


def test_an_imported_map_is_never_taken_for_its_edited_self(cli):
    cells = np.pad(some_land(600, 4400), ((0, 0), (0, 4000)), constant_values=200)
    cli("import", save("map.tif", cells, nodata=200), "--to", "imported")
    shapes = [box(4090, 250, 12, 12, code=1), box(8300, 9, 5, 5, code=2), line((256, 0), (256, 512), code=3)]
    save_shapes("shapes.geojson", "map.tif", shapes)
    for job in [], ["--edits", "shapes.geojson"], ["--barriers", "shapes.geojson"], ["--mask", "imported:1,2"], []:
        for place in [], ["--grid", 3000], ["--window", "3,5,8390,590"]:
            assert cli.census("imported", *job, *place) == cli.census("map.tif", *job, *place)


def test_a_map_that_uses_every_byte_has_room_for_barriers(cli):
    save("map.tif", np.arange(32 * 32).reshape(32, 32).astype(np.uint8))
    save_shapes("road.geojson", "map.tif", [line((0, 3), (32, 29))])
    job = "map.tif", "--fill", "none", "--reclass", "..9=nodata,10..99=1,*=2", "--barriers", "road.geojson"
    assert cli.census(*job) == cli.census(*job, verb="verify")


def test_each_of_several_maps_gets_the_edits_on_its_own_grid(cli):
    save("a.tif", some_land(), nodata=200)
    save("b.tif", some_land(50, 60), nodata=200, cell=(50, 50))
    job = "--job", json.dumps({"edits": geojson_on("a.tif", random_shapes(1, 90, 110))})
    for layer in cli.census("a.tif", "b.tif", *job)["layers"]:
        assert layer["digest"] == cli.census(f"{layer['layer']}.tif", *job, verb="verify")["digest"]


@pytest.mark.parametrize(
    "job",
    [
        ("density", "--forest", 1, "--side", 7),
        ("morphology", "--forest", 1),
        ("focal", "out.tif", "--overwrite", "--metric", "np", "--side", 5),
        ("change",),
    ],
    ids=lambda job: job[0],
)
def test_other_analyses_see_the_edited_map(cli, job):
    cells = some_land()
    save_shapes("edits.geojson", save("map.tif", cells, nodata=200), [box(20, 30, 40, 25, code=1)])
    save("mask.tif", np.ones((80, 110), np.uint8))
    cells[80:] = 200
    save("masked.tif", cells, nodata=200)
    cells[30:55, 20:60] = 1
    save("burnt.tif", cells, nodata=200)
    verb, *options = job
    dates = 2 if verb == "change" else 1
    found = cli.census(*["map.tif"] * dates, *options, "--edits", "edits.geojson", "--mask", "mask.tif", verb=verb)
    assert found == cli.census(*["masked.tif", "burnt.tif"][-dates:], *options, "--fill", "none", verb=verb)


def test_a_layer_is_chosen_as_in_qgis(cli):
    save_shapes("roads.geojson", save("map.tif", some_land()), [line((0, 0), (70, 90))])
    gdal.VectorTranslate("all.gpkg", "roads.geojson", layerName="roads", dim="XYZ")
    gdal.VectorTranslate("all.gpkg", "roads.geojson", layerName="rails", accessMode="update")
    assert "--barriers 'FILE|layername=NAME', among: " in cli.refusal("run", "map.tif", "--barriers", "all.gpkg")
    expected = cli.census("map.tif", "--barriers", "roads.geojson")
    assert cli.census("map.tif", "--barriers", "all.gpkg|layername=roads") == expected


@pytest.mark.parametrize(
    ("shape", "words"),
    [
        (box(1, 1, 5, 5), "Feature 1 of the edits has no class"),
        (box(1, 1, 5, 5, code="forest"), "the class 'forest', which no map can hold"),
        (box(1, 1, 5, 5, code=1.5), "which no map can hold"),
        (box(1, 1, 5, 5, code=70000), "which no map can hold"),
        (box(1, 1, 5, 5, code=200), "cannot hold the class 200, which is its no-data value"),
        (line((1, 1), (5, 5), code=1, width="7,5"), "has the width '7,5'"),
        (point(1, 1, code=1), "Feature 1 of the edits has a Point"),
        (polygon((0, 0), (9, 9), (9, 0), (0, 9), code=1), "Feature 1 of the edits has an invalid polygon"),
        (line((500, 1), (505, 5), code=1), "None of the edits lies on the map"),
    ],
)
def test_a_bad_edit_is_refused(cli, shape, words):
    save_shapes("edits.geojson", save("map.tif", some_land(), nodata=200), [shape])
    assert words in cli.refusal("run", "map.tif", "--edits", "edits.geojson")


def test_bad_options_are_refused(cli):
    save_shapes("roads.geojson", save("map.tif", some_land()), [line((0, 0), (70, 90))])
    save("far.tif", some_land(), **DEGREES)
    assert "does not overlap the map" in cli.refusal("run", "map.tif", "--mask", "far.tif:1")
    assert "needs --barriers" in cli.refusal("run", "map.tif", "--barrier-width", "20m")
    roads = "--barriers", "roads.geojson"
    assert "a length with a unit" in cli.refusal("run", "map.tif", *roads, "--barrier-width", 20)
    assert "name them with --edits" in cli.refusal("run", "map.tif", "--job", '{"kind": "density", "barriers": "x"}')
    assert "another name" in cli.refusal("run", "map.tif", *roads, "--patches", "roads.geojson", "--overwrite")


def test_a_road_whose_text_cannot_be_read_is_not_passed_over(cli):
    save("map.tif", some_land(), nodata=200)
    road = '"LINESTRING (4000000 3000000,4003000 2997000)",A1\n'
    Path("roads.csv").write_text(f"WKT,name\n{road},\n")
    cli("run", "map.tif", "--barriers", "roads.csv")
    Path("roads.csv").write_text(f"WKT,name\n{road}{road.replace('LINESTRING', 'LINE')}")
    assert "Feature 2 of the barriers has no geometry" in cli.refusal("run", "map.tif", "--barriers", "roads.csv")
