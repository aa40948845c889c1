"""Files of sites and study areas, as GIS programs, web tools and spreadsheets save them."""

import shlex
import subprocess
import zipfile
from pathlib import Path

import numpy as np
import pytest
import saved_layers as saved
from osgeo import gdal, ogr, osr
from sample_maps import land, save
from saved_layers import shapefile, sites, square, write

BUFFERS = {"A 300m": 316, "B 300m": 316}


@pytest.fixture(autouse=True)
def a_map(cli):
    save("map.tif", land(100, 100, (1, 2)), epsg=saved.EPSG, at=saved.CORNER)


def cells(cli, file, *more):
    result = cli.census("map.tif", "--regions", file, *more)
    return {each["region"]: each["landscape"]["cells"] for each in result["regions"]}


def refusal(cli, file, *more):
    return cli.refusal("run", "map.tif", "--regions", file, *more)


def follow(advice):
    """Runs the command at the end of a message."""
    words = shlex.split(advice.rpartition(": ")[2])
    return subprocess.check_output(["/usr/bin/python3", f"/usr/bin/{words[0]}", *words[1:]] if words[0].endswith(".py") else words)


TABLES = {
    "plain.csv": sites(["name,longitude,latitude"], "{name},{lon},{lat}"),
    "latitude_first.csv": sites(["\ufeffLat;Long;Name"], "{lat};{lon};{name}", "\r\n").replace(".", ","),
    "excel.csv": sites(["sep=;", "Our plots;;", ";;", "name;lon;lat"], "{name};{lon};{lat}") + ";;\n",
    "gbif.txt": sites(["name\tdecimalLatitude\tdecimalLongitude"], "{name}\t{lat}\t{lon}"),
    "from_r.csv": sites(['"","name","X","Y"'], '"7","{name}",{x},{y}'),
    "blank_rows.csv": sites(["name,WKT,year"], '{name},"POINT ({x} {y})",2020') + ",,\n,,\n",
    "titled_wkt.csv": sites(["Our plots,", "name,WKT"], '{name},"MULTIPOINT ({x} {y})"'),
}


@pytest.mark.parametrize("name", TABLES)
def test_a_table_of_sites_is_read_by_its_titles(cli, name):
    assert cells(cli, write(name, TABLES[name]), "--radii", "300m") == BUFFERS


def test_a_sheet_of_sites_is_read(cli):
    gdal.VectorTranslate("sites.xlsx", write("sites.csv", TABLES["plain.csv"]), format="XLSX")
    assert cells(cli, "sites.xlsx", "--radii", "300m") == BUFFERS


def test_the_wheels_gdal_reads_sites_archives_and_folders(cli_of_wheel):
    assert cells(cli_of_wheel, write("sites.csv", TABLES["excel.csv"]), "--radii", "300m") == BUFFERS
    shapefile("area.shp", {"A": saved.TOUCHING})
    assert cells(cli_of_wheel, saved.zipped("a.zip", "area")) == {"A": 350}


def test_a_prj_beside_a_table_places_x_and_y_but_not_degrees(cli):
    crs = osr.SpatialReference()
    crs.ImportFromEPSG(32732)  # The same zone, with 10,000 km added to the northings.
    write("sites.prj", crs.ExportToWkt())
    text = sites(["name,x,y"], "{name},{x},1{y:07}")
    assert cells(cli, write("sites.csv", text), "--radii", "300m") == BUFFERS
    assert cells(cli, write("sites.csv", TABLES["plain.csv"]), "--radii", "300m") == BUFFERS


@pytest.mark.parametrize(
    "text, words",
    [
        ("name,east,north\nA,9,52\n", "titles 'longitude' and 'latitude'"),
        ("name,lon,longitude,lat\nA,9,9,52\n", "columns 'lon' and 'longitude'"),
        ("name,lon,lat\nA,9,52\nB,9,\n", "'' in line 3, column 3"),
        ("name,lon,lat\nA,9,52°20′\n", "decimal degrees"),
        ("name,lon,lat\nA,500900,5799100\n", "from -360 to 360"),
        ("name,lon,lat\nA,9,01,52,34\n", "5 columns in line 2"),
    ],
)
def test_an_unclear_site_is_refused_by_its_place_in_the_table(cli, text, words):
    assert words in refusal(cli, write("sites.csv", text), "--radii", "300m")


def test_features_without_names_are_numbered(cli):
    one = saved.geojson("one.geojson", saved.polygon(square(10, 10)))
    assert cells(cli, one) == {"1": 400} and cli.census("map.tif", "--regions", one)["warnings"] == []
    two = shapefile("two.shp", {"a": square(10, 10), "b": square(40, 10, 10)}, field="ward")
    assert cells(cli, two) == {"1": 400, "2": 100}
    assert "among: ward" in cli.census("map.tif", "--regions", two)["warnings"][0]
    assert "among: ward" in refusal(cli, two, "--region-field", "wrad")
    assert "Feature 1" in refusal(cli, shapefile("some.shp", {"": square(10, 10), "b": square(40, 10)}))


def test_a_misspelt_type_does_not_make_features_nameless(cli):
    file = Path(saved.geojson("typed.geojson", saved.polygon(square(10, 10)), properties={"name": "A"}))
    file.write_text(file.read_text().replace('"Feature"', '"feature"'))
    assert '"type": "Feature"' in refusal(cli, file)


def test_names_in_an_unstated_encoding_get_a_warning_whose_remedy_works(cli):
    table = Path(shapefile("area.shp", {"XXXX": square(10, 10)})).with_suffix(".dbf")
    data = bytearray(table.read_bytes().replace(b"XXXX", "北区".encode("gbk")))
    data[29] = 0  # The header's code page.
    table.write_bytes(data)
    assert ".cpg" in cli.census("map.tif", "--regions", "area.shp")["warnings"][0]
    write("area.cpg", "GBK")
    assert cells(cli, "area.shp") == {"北区": 400}


def test_outlines_traced_from_a_raster_hold_their_own_cells(cli):
    zones = (np.random.default_rng(1).random((100, 100)) < 0.55).astype(np.uint8)
    raster = gdal.Open(save("zones.tif", zones, epsg=saved.EPSG, at=saved.CORNER))
    file = ogr.GetDriverByName("GPKG").CreateDataSource("zones.gpkg")
    layer = file.CreateLayer("zones", raster.GetSpatialRef())
    layer.CreateField(ogr.FieldDefn("name", ogr.OFTInteger))
    gdal.Polygonize(raster.GetRasterBand(1), None, layer, 0, ["8CONNECTED=8"])
    del layer, file
    gdal.VectorTranslate("degrees.gpkg", "zones.gpkg", dstSRS="EPSG:4326")
    for name in "zones.gpkg", "degrees.gpkg":
        assert cells(cli, name) == {"0": (zones == 0).sum(), "1": zones.sum()}


def test_a_ring_that_touches_itself_and_also_crosses_itself_is_refused(cli):
    ring = [*saved.TOUCHING[:-2], (10, 30), (5, 20), (5, 30), (10, 20), (10, 10)]
    assert "invalid polygon" in refusal(cli, shapefile("knot.shp", {"A": ring}))


def test_an_open_ring_is_closed(cli):
    assert cells(cli, saved.kml("open.kml", saved.placemark("A", square(10, 10)[:-1]))) == {"A": 400}


def test_a_null_vertex_does_not_drop_its_ring(cli):
    shape = saved.polygon(square(10, 10), square(15, 15, 5))
    shape["coordinates"][1][2] = [None, None]
    assert "vertex in line 1" in refusal(cli, saved.geojson("hole.geojson", shape))


@pytest.mark.parametrize("folder", ["", "My area/shapes/"])
def test_a_zipped_shapefile_is_read(cli, folder):
    shapefile("area.shp", {"A": square(10, 10)})
    shapefile("other.shp", {"B": square(10, 10, 10)})
    assert cells(cli, saved.zipped("one.zip", "area", folder=folder)) == {"A": 400}
    assert "among: area, other" in refusal(cli, saved.zipped("two.zip", "area", "other", folder=folder))
    assert cells(cli, "two.zip", "--region-layer", "other") == {"B": 100}
    assert "no zip archive with a shapefile" in refusal(cli, write("cut.zip", "PK"))


@pytest.mark.parametrize("name", ["sites.kml", "sites.kmz"])
def test_a_folder_of_kml_includes_its_subfolders(cli, name):
    with zipfile.ZipFile("sites.kmz", "w") as archive:
        archive.write(saved.nested_kml("sites.kml"), "doc.kml")
    assert cells(cli, name, "--region-layer", "Reserves") == {"A": 400, "B": 100}
    assert cells(cli, name, "--region-layer", "Upland") == {"B": 100}
    assert "'*' for all" in refusal(cli, name)
    assert cells(cli, name, "--region-layer", "*") == {"A": 400, "B": 100, "C": 25}


@pytest.mark.parametrize("prj", ["", "EPSG:23032", '\nPROJCS["ED_1950_UTM_Zone_32N"]'])
def test_a_prj_that_gives_no_crs_is_refused(cli, prj):
    shapefile("plot.shp", {"A": square(30, 30)})
    write("plot.prj", prj)
    assert "plot.prj is empty" in refusal(cli, saved.zipped("plot.zip", "plot"))
    Path("plot.prj").write_bytes(follow(refusal(cli, "plot.shp")))
    assert cells(cli, "plot.shp") == {"A": 400}


def test_so_is_that_of_a_raster(cli):
    gdal.Translate("map.asc", "map.tif")
    write("map.prj", "")
    Path("map.prj").write_bytes(follow(cli.refusal("run", "map.asc")))
    assert cli.census("map.asc")["digest"] == cli.census("map.tif")["digest"]


def test_the_advice_for_a_missing_shx_works(cli):
    shapefile("area.shp", {"A": square(10, 10)})
    Path("area.shx").unlink()
    follow(refusal(cli, "area.shp"))
    assert cells(cli, "area.shp") == {"A": 400}


def test_a_raster_of_zones_is_read(cli):
    zones = np.repeat([[1] * 40 + [2] * 60], 100, axis=0).astype(np.uint8)
    assert cells(cli, save("zones.tif", zones, epsg=saved.EPSG, at=saved.CORNER)) == {"1": 4000, "2": 6000}


def test_a_radius_under_a_cell_is_not_blamed_on_the_crs(cli):
    result = cli.census("map.tif", "--points", write("sites.csv", TABLES["plain.csv"]), "--radii", "1m")
    assert "larger than a cell" in result["warnings"][0] and "CRS" not in result["warnings"][0]
