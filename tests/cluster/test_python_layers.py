"""Queries and several maps in Python, held to the command line; and its client's names on a cluster."""

import io
import pickle
import warnings

import geopandas
import matplotlib
import numpy as np
import pandas as pd
import patchcensus
import pytest
import rioxarray
import xarray
from osgeo import gdal
from shapely.geometry import box

matplotlib.use("agg")
YEARS = [1985, 1990, 2020]
NAMES = [f"cover_{year}" for year in YEARS]
FARM = box(-53.03, -14.02, -52.99, -13.99)
FARMS = geopandas.GeoDataFrame({"name": [7, 8]}, geometry=[FARM, box(-53, -14, -52.97, -13.98)], crs=4326)


@pytest.fixture(scope="module")
def cluster(new_module_cluster, patchcensus_path, tmp_path_factory):
    folder = tmp_path_factory.mktemp("series")
    cluster = new_module_cluster("--set", f'import_url_prefixes=["file://{folder}/"]')
    cluster.folder, cluster.files = folder, [folder / f"{name}.tif" for name in NAMES]
    for year, name, file in zip(YEARS, NAMES, cluster.files, strict=True):
        cluster.run("synth", file, "--size", "600x400", "--preset", "country", "--year", year)
        cluster.run("import", file, "--name", name)
    FARMS.to_file(folder / "farms.gpkg")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATCHCENSUS", str(patchcensus_path))
        yield cluster


@pytest.fixture
def client(cluster):
    return patchcensus.Client(cluster.roster["servers"], cluster.roster["token"])


def assert_is_the_csv(result, cluster, *words):
    text = cluster.run("run", *cluster.files, *words, "--format", "csv").stdout
    types = {"class": "Int64", "id": "Int64", "value": float}
    expected = pd.read_csv(io.StringIO(text), dtype=types, float_precision="round_trip")
    pd.testing.assert_frame_equal(result.tidy(), expected, check_exact=True)


@pytest.mark.parametrize(("options", "words"), [
    ({}, []),
    ({"regions": FARMS}, ["--regions", "FARMS"]),
    ({"grid": 300, "metrics": "np"}, ["--grid", "300", "--metrics", "np"]),
    ({"kind": "density", "forest": [10], "side": 7}, ["--kind", "density", "--forest", "10", "--side", "7"]),
], ids=["whole", "regions", "grid", "density"])
def test_every_way_to_count_a_series_gives_the_command_lines_table(cluster, client, options, words):
    words = [cluster.folder / "farms.gpkg" if word == "FARMS" else word for word in words]
    arrays = {name: rioxarray.open_rasterio(file) for name, file in zip(NAMES, cluster.files, strict=True)}
    for result in (
        client.query("cover_*", **options),
        client.query(pd.Index(NAMES), visitor="Zoë 李", **options),
        client.run(NAMES, **options),
        patchcensus.run(cluster.files, **options),
        patchcensus.run(cluster.folder / "cover_*.tif", **options),
        patchcensus.run(arrays, **options),
    ):
        assert_is_the_csv(result, cluster, *words)


def test_a_layer_is_what_its_map_alone_gives(cluster, client):
    result = pickle.loads(pickle.dumps(client.query("cover_*", regions=FARMS)))
    alone = client.query(NAMES[1], regions=FARMS)
    assert list(result.layers) == NAMES and not isinstance(alone, patchcensus.Layers)
    pd.testing.assert_frame_equal(result.classes.loc[NAMES[1]], alone.classes)
    pd.testing.assert_frame_equal(result.landscape.loc[NAMES[1]], alone.landscape)
    pd.testing.assert_frame_equal(result.layers[NAMES[1]].for_class(10), alone.for_class(10))
    assert result.digest[NAMES[1], 7] == alone.digest[7] != result.digest[NAMES[2], 7]
    with pytest.raises(patchcensus.BadInput, match="choose a layer"):
        result.for_class(10)
    with pytest.raises(patchcensus.BadInput, match="keeps no outputs"):
        alone.patches()
    tables = [ask(NAMES[1], regions=FARMS, patches=True).patches() for ask in (client.query, client.run)]
    pd.testing.assert_frame_equal(*(each.sort_values(list(each), ignore_index=True) for each in tables), check_dtype=False)


def test_a_list_of_one_has_layers_and_a_dict_names_files(cluster, client):
    for result in client.query(NAMES[:1]), patchcensus.run(cluster.files[:1]):
        assert list(result.landscape.index) == NAMES[:1]
    assert list(patchcensus.run(dict(zip(YEARS, cluster.files, strict=True))).layers) == ["1985", "1990", "2020"]


def test_a_job_that_is_found_again_has_its_polygons_on_every_grid(cluster, client):
    gdal.Warp(str(cluster.folder / "metres.tif"), str(cluster.files[0]), dstSRS="EPSG:32722")
    client.import_map(cluster.folder / "metres.tif", "metres")
    result = client.job(client.submit([NAMES[0], "metres"], regions=FARMS).id).result()
    for layer in result.layers.values():
        np.testing.assert_allclose(layer.regions.to_crs(4326).total_bounds, FARMS.total_bounds, atol=1e-3)
    assert result.layers["metres"].measured != result.layers[NAMES[0]].measured


def test_a_shapely_geometry_is_the_region_1(cluster, client):
    expected = client.query("cover_*", regions=FARMS[:1].assign(name=1)).tidy()
    for ask, maps in (client.query, NAMES), (client.run, NAMES), (patchcensus.run, cluster.files):
        result = ask(maps, regions=FARM)
        pd.testing.assert_frame_equal(result.tidy(), expected)
        assert result.layers[NAMES[0]].regions.geometry[1].equals(FARM)


@pytest.mark.parametrize(("dimension", "labels", "names"), [
    ("year", YEARS, ["1985", "1990", "2020"]),
    ("time", pd.to_datetime(["1985", "1990", "2020"]), ["1985-01-01", "1990-01-01", "2020-01-01"]),
    ("scenario", ["a", "b", "c"], ["a", "b", "c"]),
])
def test_each_step_of_a_cube_is_a_layer(cluster, dimension, labels, names):
    steps = [rioxarray.open_rasterio(file).squeeze("band", drop=True) for file in cluster.files]
    cube = xarray.concat(steps, pd.Index(labels, name=dimension)).transpose("y", dimension, "x")
    result = patchcensus.run(cube, nodata=255)
    assert list(result.layers) == names
    assert list(result.digest) == list(patchcensus.run(cluster.files).digest)
    with pytest.raises(patchcensus.BadInput, match="Two layers are named"):
        patchcensus.run(cube.isel({dimension: [0, 0]}))


def test_all_bands_of_a_stack_are_layers(cluster):
    stack = str(cluster.folder / "stack.vrt")
    gdal.BuildVRT(stack, list(map(str, cluster.files)), separate=True).FlushCache()
    expected = list(patchcensus.run(cluster.files).digest)
    for raster in stack, rioxarray.open_rasterio(stack):
        assert patchcensus.run(raster, band="all").digest.to_dict() == dict(zip("123", expected, strict=True))


def test_an_alpha_band_of_a_cube_masks_the_layers_and_is_none_itself(cluster):
    stack, masked = str(cluster.folder / "two.vrt"), str(cluster.folder / "masked.tif")
    gdal.BuildVRT(stack, list(map(str, cluster.files[:2])), separate=True).FlushCache()
    gdal.Warp(masked, stack, dstAlpha=True, dstNodata="None").FlushCache()
    expected = patchcensus.run(masked, band="all").digest.to_dict()
    assert len(expected) == 2 and patchcensus.run(rioxarray.open_rasterio(masked)).digest.to_dict() == expected


def test_a_trend_is_spaced_by_year_and_has_the_tables_numbers(client):
    result = client.query("cover_*", regions=FARMS)
    lines = result.plot("pland", of_class=10).get_lines()
    assert [line.get_label() for line in lines] == ["7", "8"] and list(lines[0].get_xdata()) == YEARS
    assert list(lines[1].get_ydata()) == [result.classes.loc[(name, 8, 10), "pland"] for name in NAMES]
    with pytest.raises(patchcensus.BadInput, match="choose one with of_class"):
        result.plot("pland")
    whole = client.query("cover_*")
    assert list(whole.trend("shdi")["landscape"]) == list(whole.landscape["shdi"])
    assert list(whole.trend()[10]) == list(whole.classes.xs(10, level="class")["pland"])


def test_a_class_that_vanishes_from_a_region_falls_to_zero(cluster):
    years = [np.array([[1, 2]]), np.array([[2, 2]])]
    result = patchcensus.run(years, cell_size=100, origin=(0, 100), regions=box(0, 0, 200, 100))
    assert result.trend("pland", of_class=1)[1].to_dict() == {"1": 50, "2": 0}


def test_a_warning_about_every_layer_is_given_once(client):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        result = client.query("cover_*", regions=FARMS.assign(geometry=[FARM, box(0, 0, 1, 1)]))
        result.tidy()
    said = [str(each.message) for each in caught if each.category is patchcensus.MapWarning]
    assert said == result.warnings == result.layers[NAMES[0]].warnings != []


def test_a_change_is_a_query_and_an_output_is_not(cluster, client):
    expected = patchcensus.change(*cluster.files[:2]).transitions
    pd.testing.assert_frame_equal(client.query(NAMES[:2], kind="change").transitions, expected)
    with pytest.raises(patchcensus.BadInput, match="submit it as a job"):
        client.query(NAMES[0], polygons=True)
    with pytest.raises(patchcensus.BadInput, match="one map at a time"):
        patchcensus.run(cluster.files, patches=True)


def test_the_cluster_sees_the_visitor(client):
    with pytest.raises(patchcensus.BadInput, match="Visitor"):
        client.query(NAMES[0], visitor="x" * 201)


@pytest.mark.parametrize("is_file", [False, True])
def test_a_set_of_regions_is_added_replaced_and_deleted(cluster, client, is_file):
    given = cluster.folder / "farms.gpkg" if is_file else FARMS
    client.add_regions(FARM, "farms")
    with pytest.raises(patchcensus.BadInput, match="already"):
        client.add_regions(given, "farms")
    client.add_regions(given, "farms", overwrite=True)
    assert client.region_sets().loc["farms", "features"] == 2
    kept = client.regions("farms")
    assert kept.crs == FARMS.crs and kept.geom_equals(FARMS.geometry).all()
    picked = client.query("cover_*", region_set="farms", region=8)
    assert list(picked.digest) == list(client.query("cover_*", regions=FARMS[1:]).digest)
    client.delete_regions("farms")
    with pytest.raises(patchcensus.NotFound):
        client.query("cover_*", region_set="farms")


def test_an_array_is_imported_and_deleted(cluster, client):
    cells = np.ma.masked_equal([[1, 1, 9], [2, 1, 2]], 9)
    place = {"cell_size": 100, "origin": (4e6, 3e6), "crs": "EPSG:3035"}
    client.import_map(cells, "array", **place)
    pd.testing.assert_frame_equal(client.query("array").classes, patchcensus.run(cells, **place).classes)
    client.import_map(rioxarray.open_rasterio(cluster.files[0]), "array", overwrite=True)
    assert client.query("array").digest == client.query(NAMES[0]).digest
    client.delete_map("array")
    assert "array" not in client.maps().index
    with pytest.raises(patchcensus.NotFound):
        client.delete_map("array")


def test_a_url_is_imported_without_the_program(cluster, client, monkeypatch):
    expected = patchcensus.run(cluster.files[1], nodata=10, fill=255).digest
    monkeypatch.setenv("PATCHCENSUS", "absent")
    client.import_map(cluster.files[0].as_uri(), "fetched")
    with pytest.raises(patchcensus.BadInput, match="already"):
        client.import_map(cluster.files[1].as_uri(), "fetched")
    client.import_map(cluster.files[1].as_uri(), "fetched", band=1, nodata=10.0, fill=[0, 255], overwrite=True)
    assert client.query("fetched").digest == expected
    with pytest.raises(patchcensus.BadInput):
        client.import_map((cluster.folder / "farms.gpkg").as_uri(), "no_raster")
