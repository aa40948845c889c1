"""Maps in degrees, against PROJ's geodesic areas and lengths."""

import numpy as np
import pytest
from oracle import Oracle, geodesic_rows
from osgeo import gdal
from program import disagreements, metrics_of, read_csv
from sample_maps import land, save

TEN_METRES = 1 / 12_000


def in_degrees(cells, top, step, name="map.tif", west=6, nodata=None, epsg=4326):
    return save(name, cells, nodata, (step, step), epsg, (west, top))


def assert_true_to_a_millionth(table, oracle):
    rows = sorted(read_csv(table), key=lambda row: (int(row["row"]), int(row["col"])))
    for field, expected in ("area_ha", oracle.patch_m2 / 1e4), ("perimeter_m", oracle.patches["metres"]):
        np.testing.assert_allclose([float(row[field]) for row in rows], expected, rtol=1e-6)


@pytest.mark.parametrize(
    "top, step",
    [(50, 0.001), (90, 0.01), (-88.5, 0.01), (90.125, 0.25), (30, 0.5)],
    ids=["Europe", "north pole", "south pole", "centred on a pole", "across the equator"],
)
def test_every_metric_and_patch_is_true_on_the_ellipsoid(cli, top, step):
    cells = land(150, 210)
    path = in_degrees(cells, top, step, nodata=20)
    job = "--medians", "--edge-depth", 2, "--count-boundary"
    result = cli.census(path, *job, "--tile", 37, "--patches", "patches.csv")
    oracle = Oracle(cells, cells != 20, rows=geodesic_rows(top, step, 150), edge_depth=2)
    assert (result["digest"], result["warnings"]) == (oracle.digest, [])
    assert metrics_of(result).keys() == oracle.metrics().keys()
    assert disagreements(metrics_of(result), oracle.metrics(boundary=True), rel=1e-6) == {}
    assert_true_to_a_millionth("patches.csv", oracle)
    assert cli.census(path, *job, verb="verify") == result
    cli("import", path, "--to", "imported")
    assert cli.census("imported", "--reclass", "7=0") == cli.census(path, "--reclass", "7=0")


def test_sao_tome_is_true_patch_by_patch(cli, real_data):
    path = real_data / "worldcover2021_saotome_10m.tif"
    raster = gdal.Open(str(path))
    _, step, _, top, _, _ = raster.GetGeoTransform()
    cells = raster.ReadAsArray()
    valid = cells != raster.GetRasterBand(1).GetNoDataValue()
    oracle = Oracle(cells, valid, rows=geodesic_rows(top, step, len(cells)))
    cli("import", path, "--to", "imported")
    result = cli.census("imported", "--medians", "--patches", "patches.csv")
    assert_true_to_a_millionth("patches.csv", oracle)
    assert disagreements(metrics_of(result), oracle.metrics(), rel=1e-6) == {}
    assert cli.census(path, "--medians") == result


def test_the_metrics_marked_in_cells_ignore_latitude_and_no_others_do(cli):
    cells = land(100, 100)
    flat = metrics_of(cli.census(save("flat.tif", cells)))
    curved = metrics_of(cli.census(in_degrees(cells, 80, 0.5)))
    changed = {name for (code, name), value in flat.items() if value != curved[code, name]}
    unchanged = {name for _, name in flat} - changed - {"np", "pr", "rpr", "cwed", "teci"}
    marked = {line.split("`")[1] for line in cli("metrics", "--format", "markdown").splitlines()
              if "| in cells |" in line}
    assert unchanged == marked - {"shape_md"}


def test_filters_and_labels_go_by_true_area(cli):
    cells = land(150, 210)
    path = in_degrees(cells, 89, 0.1)
    oracle = Oracle(cells, cells >= 0, rows=geodesic_rows(89, 0.1, 150))
    hectares = oracle.patch_m2 / 1e4
    cli("run", path, "--min-area", 5000, "--patches", "large.csv", "--edge-depth", 1,
        "--labels", "areas.tif", "--label-with", "area")
    kept = sorted(float(row["area_ha"]) for row in read_csv("large.csv"))
    np.testing.assert_allclose(kept, np.sort(hectares[hectares >= 5000]), rtol=1e-6)
    painted = gdal.Open("areas.tif").ReadAsArray()[oracle.patches["row"], oracle.patches["col"]]
    np.testing.assert_allclose(painted, hectares, rtol=1e-6)


def test_the_crs_gives_the_ellipsoid_and_the_angular_unit(cli):
    path = in_degrees(np.ones((10, 10), np.uint8), 50, 0.1, epsg=4807)  # In grads.
    areas, _, _ = geodesic_rows(45, 0.09, 10, "clrk80ign")
    assert cli.census(path)["landscape"]["metrics"]["ta"] == pytest.approx(areas.sum() / 1e3)


def test_south_may_be_up(cli):
    cells = land(60, 70)
    upright = metrics_of(cli.census(in_degrees(cells, 70, 0.5)))
    flipped = save("flipped.tif", cells[::-1], None, (0.5, -0.5), 4326, (6, 40))
    assert disagreements(metrics_of(cli.census(flipped)), upright, rel=1e-9) == {}


@pytest.mark.parametrize(
    "change",
    [
        lambda raster: raster.SetGeoTransform((6, 0.1, 0.01, 50, 0.01, -0.1)),
        lambda raster: raster.SetProjection(
            "+proj=ob_tran +o_proj=longlat +o_lat_p=39 +lon_0=18 +ellps=WGS84 +type=crs"
        ),
    ],
    ids=["rotated grid", "rotated pole"],
)
def test_what_cannot_be_measured_has_no_sizes(cli, change):
    raster = gdal.Translate("map.vrt", in_degrees(land(20, 20), 50, 0.1))
    change(raster)
    del raster
    result = cli.census("map.vrt", "--edge-depth", 1)
    metrics = result["landscape"]["metrics"]
    assert (metrics["ta"], metrics["tca"]) == (None, None) and metrics["cpland"] > 0
    assert "degrees" in result["warnings"][0]


def test_what_an_unmeasured_map_leaves_out_is_marked(cli):
    cells = land(20, 20)
    off_the_earth = save("off.tif", cells, None, (3, 20), 4326, (0, 200))
    flat, unmeasured = (cli.census(path, "--metrics", "measures")["landscape"]["metrics"]
                        for path in (save("flat.tif", cells), off_the_earth))
    left_out = {name for name, value in flat.items() if value is not None and unmeasured[name] is None}
    marked = {line.split("`")[1] for line in cli("metrics", "--format", "markdown").splitlines() if "| metres" in line}
    assert {"enn_cv", "gyrate_cv"} <= left_out <= marked


def test_a_sparse_global_mosaic_costs_what_it_holds(cli):
    cells = land(200, 300)
    pieces = [in_degrees(cells, top, TEN_METRES, f"{top}.tif", west, nodata=20)
              for west, top in ((-180, 84), (179, -59))]
    gdal.BuildVRT("world.vrt", pieces).FlushCache()
    apart = [metrics_of(cli.census(piece, "--edge-depth", 1)) for piece in pieces]
    whole = metrics_of(cli.census("world.vrt", "--edge-depth", 1))  # Of 7 trillion cells.
    for name in ("np", "ndca", "ta", "te", "tca"):
        assert whole[None, name] == pytest.approx(sum(each[None, name] for each in apart), rel=1e-6)
    medians = metrics_of(cli.census("world.vrt", "--medians", "--patches", "patches.csv"))
    areas = np.genfromtxt("patches.csv", delimiter=",", names=True)["area_ha"]
    assert len(areas) == whole[None, "np"]
    assert medians[None, "area_md"] == pytest.approx(np.median(areas), rel=1e-6)


@pytest.mark.parametrize("top", [90, 89.75, 84, 72, 0, -59])
def test_a_global_mosaic_is_as_true_as_a_small_map(cli, top):
    cells = land(150, 210)
    piece = in_degrees(cells, top, TEN_METRES, nodata=20)
    gdal.BuildVRT("world.vrt", [piece], outputBounds=(-180, -90, 180, 90)).FlushCache()
    areas, heights, widths = geodesic_rows(top, TEN_METRES, 150)
    if top > 89:  # PROJ's areas are good to a square millimetre, which is too little here.
        areas = heights * (widths[:-1] + widths[1:]) / 2
    oracle = Oracle(cells, cells != 20, rows=(areas, heights, widths), edge_depth=1)
    result = cli.census("world.vrt", "--edge-depth", 1, "--patches", "patches.csv")
    assert_true_to_a_millionth("patches.csv", oracle)
    expected = {key: value for key, value in oracle.metrics().items() if key in metrics_of(result)}
    assert disagreements(metrics_of(result), expected, rel=1e-6) == {}


@pytest.mark.parametrize("pattern", [[[1, 2], [2, 1]], [[1, 1], [1, 1]]], ids=["longest", "largest"])
def test_a_whole_pack_on_the_equator_does_not_overflow(cli, pattern):
    cells = np.tile(np.uint8(pattern), (2048, 2048))
    cells[9, 9] = 3
    piece = in_degrees(cells, 0, TEN_METRES, west=0)
    gdal.BuildVRT("polar.vrt", [piece], outputBounds=(0, -90, 1, 0)).FlushCache()  # The finest units.
    cli("import", "polar.vrt", "--to", "imported", "--fill=none")
    window = "--window", "0,0,4096,4096", "--count-boundary"
    expected = cli.census("polar.vrt", *window, "--fill=none", verb="verify")
    assert cli.census("imported", *window) == expected == cli.census("imported", *window, "--tile", 4096)
    alone = metrics_of(cli.census(piece, *window, "--fill=none", "--metrics", "ca,te,mesh,area_am,perim_am,para_am"))
    assert disagreements(metrics_of(expected), alone, rel=1e-6) == {}
    joined = *window, "--reclass", "2=1", "--grid", 4000
    assert cli.census("imported", *joined) == cli.census("polar.vrt", *joined, "--fill=none")
