"""Unsigned bytes keep their classes, and an undefined metric does not become 0."""

import json

import numpy as np
import pytest
from osgeo import ogr

from ..qgis_scripts import run_in_qgis
from ..small_maps import collection, plot, run_program, write_map

CONTROL = pytest.mark.control


@pytest.mark.parametrize("is_decoded", [pytest.param(True, marks=CONTROL), False])
def test_t76_an_array_of_unsigned_bytes_has_its_files_classes(in_python, is_decoded):
    of_array, of_computed, of_file = in_python(f"""
        import xarray
        cells = np.array([[10, 190], [210, 50]], np.uint8).view(np.int8)
        places = {{"lat": ("lat", [52.1, 52.0], {{"units": "degrees_north"}}), "lon": ("lon", [9.0, 9.1], {{"units": "degrees_east"}})}}
        xarray.DataArray(cells, places, name="lccs_class", attrs={{"_Unsigned": "true", "_FillValue": np.int8(-46)}}).to_netcdf("cci.nc", format="NETCDF4_CLASSIC")
        array = xarray.open_dataarray("cci.nc", mask_and_scale={is_decoded})
        answer = [unless_refused(lambda: patchcensus.run(each).classes.index.tolist()) for each in (array, array.astype("f4"), "cci.nc")]
    """)
    assert of_array == of_file == [10, 50, 190] and of_computed == (of_file if is_decoded else None)


@pytest.mark.parametrize("name", [pytest.param("out.gpkg", marks=CONTROL), "out.tab"])
def test_t77_qgis_writes_no_zero_for_an_undefined_metric(tmp_path, name):
    write_map("land.tif")
    (tmp_path / "plots.geojson").write_text(json.dumps(collection([("a", plot(0))])))
    is_written = run_in_qgis(tmp_path, f"""
        try:
            processing.run("patchcensus:metricsbypolygon", {{"INPUT": "land.tif", "POLYGONS": "plots.geojson", "CLASS": 9,
                                                            "METRICS": "enn_mn", "OUTPUT": {name!r}}})
            print("true", flush=True)
        except core.QgsProcessingException:
            print("false", flush=True)
        os._exit(0)
    """)
    file = ogr.Open(name) if is_written else None
    assert not file or [row["enn_mn"] for row in file.GetLayer(0)] == [None]


@pytest.mark.parametrize("name", [pytest.param("out.shp", marks=CONTROL), "out.gmt", "out.nc"])
def test_t77_a_layer_has_no_zero_for_an_undefined_metric(name):
    done = run_program("run", write_map("land.tif", np.array([[1, 2]], np.uint8)), "--patches", name, "--patch-metrics=enn")
    assert done.returncode == 0 if name == "out.shp" else "every value of the column 'enn'" in done.stderr


CCI = """
    import subprocess, rioxarray, xarray
    cells = np.array([[10, 190], [255, 50]], np.uint8).view(np.int8)
    places = {"lat": ("lat", [52.1, 52.0], {"units": "degrees_north"}), "lon": ("lon", [9.0, 9.1], {"units": "degrees_east"})}
    xarray.DataArray(cells, places, name="lccs_class", attrs={"_Unsigned": "true"}).to_netcdf("cci.nc", format="NETCDF4_CLASSIC")
    classes = lambda raster, **options: patchcensus.run(raster, **options).classes.index.tolist()
"""


@pytest.mark.parametrize("has_tag", [pytest.param(False, marks=CONTROL), True])
def test_q70_a_geotiff_keeps_its_sign_whatever_it_inherited_from_netcdf(in_python, has_tag):
    of_array, of_file = in_python(CCI + f"""
    subprocess.run("gdalwarp -q -s_srs EPSG:4326 -ot Int16 -srcnodata 255 -dstnodata -9999 {'' if has_tag else '-nomd'} cci.nc cci.tif".split(), check=True)
    answer = [classes(each, nodata=-9999) for each in (rioxarray.open_rasterio("cci.tif"), "cci.tif")]
    """)
    assert of_array == of_file == [10, 50, 190]


def test_q70_nodata_may_be_given_as_the_array_shows_it(in_python):
    assert in_python(CCI + """
    answer = unless_refused(lambda: classes(xarray.open_dataarray("cci.nc", mask_and_scale=False), nodata=-1))
    """) is None
