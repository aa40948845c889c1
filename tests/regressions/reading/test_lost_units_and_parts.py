"""No unit is guessed, and no part of an input is dropped in silence."""

import json
import os
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pyproj
import pytest
from osgeo import gdal

from ..described_maps import CELL_HA, LAND, ask, from_column, in_r, land, ring, tif, total_area
from ..servers import Site, serving
from ..small_maps import ROOT, cells_by_class

CENTRED_ON_THE_SITE = "+proj=laea +lat_0=52 +lon_0=9 +datum=WGS84"


def geojson(path, *shapes):
    features = [{"type": "Feature", "properties": {"name": f"farm{i}", "class": 9}, "geometry": {"type": kind, "coordinates": places}}
                for i, (kind, places) in enumerate(shapes)]
    crs = {"type": "name", "properties": {"name": "EPSG:32632"}}
    Path(path).write_text(json.dumps({"type": "FeatureCollection", "crs": crs, "features": features}))
    return path


def test_u106_a_part_that_lacks_its_brackets_is_not_dropped_from_a_region():
    def census(*parts):
        return ask("run", tif("land.tif", LAND, 255), "--regions", geojson("farm.geojson", ("MultiPolygon", parts)))

    assert census([ring(10, 10, 10)], [ring(40, 40, 20)])["regions"][0]["landscape"]["cells"] == 500

    result = census(ring(10, 10, 10), [ring(40, 40, 20)])
    assert result is None or result["regions"][0]["landscape"]["cells"] == 500


def test_u106_an_edit_that_lacks_its_brackets_is_not_dropped():
    def census(*parts):
        edits = geojson("plan.geojson", ("Polygon", [ring(100, 100, 10)]), ("MultiPolygon", parts))
        return ask("run", tif("land.tif", LAND, 255), "--edits", edits)

    assert cells_by_class(census([ring(10, 10, 10)], [ring(40, 40, 20)]))[9] == 600

    result = census(ring(10, 10, 10), ring(40, 40, 20))
    assert result is None or cells_by_class(result)[9] == 600


def test_k116_kilometres_that_terra_has_dropped_are_not_taken_for_metres(r_package):
    with netCDF4.Dataset("site.nc", "w") as file:
        for name, centres in ("y", 99.5 - np.arange(200)), ("x", np.arange(200) - 99.5):
            file.createDimension(name, 200)
            axis = file.createVariable(name, "f8", (name,))
            axis.setncatts({"units": "km", "standard_name": f"projection_{name}_coordinate"})
            axis[:] = centres
        file.createVariable("crs", "i4").setncatts(pyproj.CRS(CENTRED_ON_THE_SITE).to_cf())
        cover = file.createVariable("cover", "i2", ("y", "x"), fill_value=-1)
        cover.grid_mapping = "crs"
        cover[:] = LAND

    def area_of(raster):
        return in_r(f'cat(sprintf("%.0f", census({raster}, metrics = "ta")$value))')[0]

    assert area_of('terra::rast("site.nc")') == "4000000"

    assert area_of('terra::subst(terra::rast("site.nc"), 3, 2)') in ("4000000", "NA", "refused")


@pytest.mark.parametrize("names", [("2012/03/01", "2012/03/02"), ("10:15", "10:15:00")], ids=["renamed", "merged"])
def test_k117_names_like_dates_in_topojson_are_kept_without_the_program(new_cluster, venv_bin, monkeypatch, names):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.run("import", tif("land.tif", LAND, 255), "--name", "land")
    monkeypatch.setenv("PATCHCENSUS", str(cluster.program))
    monkeypatch.setenv("PATCHCENSUS_SERVER", cluster.roster["servers"][0])
    monkeypatch.setenv("PATCHCENSUS_TOKEN", cluster.roster["token"])
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "python"))
    plots = [{"type": "Polygon", "arcs": [[i]], "properties": {"name": name}} for i, name in enumerate(names)]
    Path("plots.topojson").write_text(json.dumps({
        "type": "Topology", "crs": {"type": "name", "properties": {"name": "EPSG:32632"}},
        "arcs": [ring(10, 10, 10), ring(40, 40, 20)], "objects": {"plots": {"type": "GeometryCollection", "geometries": plots}}}))

    def names_in_the_result():
        script = ("import patchcensus\n"
                  "try: print(*patchcensus.Client().query('land', regions='plots.topojson').landscape.index)\n"
                  "except patchcensus.BadInput: print('refused')")
        return subprocess.check_output([venv_bin / "python", "-B", "-c", script], text=True, timeout=60).strip()

    assert names_in_the_result() == " ".join(names)

    monkeypatch.setenv("PATCHCENSUS", "no-such-program")
    assert names_in_the_result() in (" ".join(names), "refused")


def test_k118_cells_of_one_degree_from_0_0_are_not_taken_for_metres():
    def area_from(west, crs=None):
        return total_area(ask("run", tif(f"{west}.tif", LAND[:60, :60], 255, (west, 1, 0, 60, 0, -1), crs)))

    right = pytest.approx(area_from(0, "EPSG:4326"))
    assert area_from(1) is None

    assert area_from(0) in (None, right)


@pytest.mark.parametrize("fill", [0, 254, -1])
def test_k120_fill_between_the_squares_of_the_sample_is_not_counted_in_silence(fill):
    rows, cols = np.mgrid[:1000, :1000]

    def with_a_bay_at(col):
        cells = land([1, 2, 3], 1000, "int16" if fill < 0 else "uint8")
        cells[rows < 230 - 1.3 * abs(cols - col)] = fill
        return ask("run", tif(f"{col}.tif", cells))

    assert with_a_bay_at(500) is None

    result = with_a_bay_at(250)
    assert result is None or fill not in cells_by_class(result), cells_by_class(result)


@pytest.mark.parametrize("job", [("--group", "forest=10", "--group", "other=*"), ("--grid", 500)], ids=["groups", "grid"])
def test_k121_a_rare_class_that_the_legend_lacks_gets_its_warning(job):
    cells = land([10, 30, 40], 1000)
    cells[200:230, 200:230] = 77
    census = "run", tif("land.tif", cells, 0), "--legend", "worldcover"
    assert "77" in str(ask(*census)["warnings"])

    assert "77" in str(ask(*census, *job)["warnings"])


def tiles_that_hide_each_other():
    upper = LAND[:, 80:].copy()
    upper[:, :40] = 0
    return [tif("lower.tif", LAND[:, :120]), tif("upper.tif", upper, place=from_column(80))]


def warp_of(mosaic):
    gdal.Warp(f"warped-{mosaic}", mosaic, format="VRT", dstSRS="EPSG:3035", dstNodata=255)
    return f"warped-{mosaic}"


@pytest.mark.control
def test_k122_a_warped_mosaic_loses_no_tile_with_fill_0():
    gdal.BuildVRT("all.vrt", tiles_that_hide_each_other())
    assert total_area(ask("run", "all.vrt", "--fill", 0)) == 3600

    assert total_area(ask("run", warp_of("all.vrt"), "--fill", 0)) in (None, pytest.approx(3600, rel=0.01))


@pytest.mark.parametrize("view", [warp_of, str], ids=["warped", "plain"])
def test_k122_a_mosaic_that_declares_0_as_no_data_loses_no_tile(view):
    right = pytest.approx(3600, rel=0.01)
    gdal.BuildVRT("control.vrt", tiles_that_hide_each_other(), srcNodata=0)
    assert total_area(ask("run", view("control.vrt"))) == right

    gdal.BuildVRT("all.vrt", tiles_that_hide_each_other(), VRTNodata=0)
    assert total_area(ask("run", view("all.vrt"))) in (None, right)


def test_k123_degrees_under_x_and_y_give_no_empty_result():
    def areas(header):
        Path("sites.csv").write_text(f"name,{header}\na,9.04,52.33\nb,9.05,52.32\n")
        result = ask("run", tif("land.tif", LAND, 255), "--points", "sites.csv", "--radii", "200m")
        return result and [total_area(each) for each in result["regions"]]

    right = pytest.approx([4 * np.pi] * 2, rel=0.05)
    assert areas("lon,lat") == right

    assert areas("x,y") in (None, right)


@pytest.mark.control
def test_k123_a_legend_that_matches_no_class_gets_a_warning():
    def warnings(*codes):
        Path("legend.csv").write_text("class,name\n{},Wood\n{},Field\n{},Lake\n".format(*codes))
        return ask("run", tif("land.tif", LAND, 255), "--legend", "legend.csv")["warnings"]

    assert not warnings(1, 2, 3)

    assert warnings(10, 20, 30)


@pytest.mark.parametrize("spelling", ["LAND.TFW", "land.tif.AUX.XML"])
def test_k125_a_side_file_in_another_case_is_found_on_a_web_server(spelling):
    cells = land([1, 2, 3, 4])
    if spelling.lower() == "land.tfw":
        tif("land.tif", cells, 4, options=["PROFILE=BASELINE", "TFW=YES"])
        os.remove("land.tif.aux.xml")
    else:
        tif("land.tif", cells)
        Path("land.tif.aux.xml").write_text('<PAMDataset><PAMRasterBand band="1"><NoDataValue>4</NoDataValue></PAMRasterBand></PAMDataset>')

    def from_a_server():
        with serving(Site()) as site:
            site.files = {each.name: each.read_bytes() for each in Path().iterdir()}
            return ask("run", f"{site.url}/land.tif")

    right = pytest.approx(CELL_HA * (cells != 4).sum())
    assert total_area(from_a_server()) == right
    os.rename(spelling.lower(), spelling)
    assert total_area(ask("run", "land.tif")) == right

    result = from_a_server()
    assert total_area(result) in (None, right), result["warnings"]
