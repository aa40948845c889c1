"""Unusual files, arrays and options reach the program whole, or are refused."""

import json
from pathlib import Path

import pytest
from osgeo import gdal

from ..qgis_scripts import run_in_qgis
from ..small_maps import census_or_none, collection, plot, write_map
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

control = pytest.mark.control


@pytest.mark.parametrize("is_cut", [pytest.param(False, marks=control), True])
@pytest.mark.parametrize("name", ["plots.shp", "plots.fgb"])
def test_q1_r_refuses_a_file_of_regions_that_is_cut_short(in_r, name, is_cut):  # noqa: F811
    write_map("land.tif")
    Path("source.geojson").write_text(json.dumps(collection([("a", plot(i)) for i in range(4)])))
    gdal.VectorTranslate(name, "source.geojson")
    if is_cut:
        Path(name).write_bytes(Path(name).read_bytes()[:-40])
    assert (census_or_none("land.tif", f"--regions={name}") is None) == is_cut
    area = in_r(f"""
        answer <- tryCatch(census("land.tif", regions = "{name}", metrics = "ta")$value,
                           error = function(...) "refused")
    """)
    assert area == (["refused"] if is_cut else [3600])


@pytest.mark.parametrize("is_cut", [pytest.param(False, marks=control), True])
def test_q1_python_sends_no_shapefile_that_is_cut_short_to_a_cluster(in_python, shared_cluster, is_cut):
    Path("source.geojson").write_text(json.dumps(collection([("a", plot(i)) for i in range(4)])))
    gdal.VectorTranslate("plots.shp", "source.geojson")
    if is_cut:
        Path("plots.shp").write_bytes(Path("plots.shp").read_bytes()[:-40])
    roster = shared_cluster.roster
    assert in_python(f"""
        os.environ.update(PATCHCENSUS_SERVER={",".join(roster["servers"])!r}, PATCHCENSUS_TOKEN={roster["token"]!r})
        answer = unless_refused(lambda: patchcensus.Client().run("land", regions="plots.shp").landscape["ta"].item())
    """) == (None if is_cut else 3600)


MAPS = """
        import rasterio, rioxarray
        CELLS = np.arange(1, 6, dtype="uint8").repeat(20).reshape(10, 10)
        def write(name, cells, mask=None, **more):
            with rasterio.open(name, "w", "GTiff", 10, 10, len(cells), dtype=cells[0].dtype, crs="EPSG:32632",
                               transform=rasterio.Affine(30, 0, 5e5, 0, -30, 5.8e6), **more) as file:
                file.write(np.stack(cells))
                if mask is not None:
                    file.write_mask(mask)
            return name
        def classes(raster, **more):
            return [int(each) for each in patchcensus.run(raster, **more).classes.index]
"""


@pytest.mark.parametrize("labels", [
    pytest.param("[1, 2]", marks=control), '["y2001", "y2019"]'])
def test_q2_an_array_whose_bands_have_names_is_counted(in_python, labels):
    assert in_python(MAPS + f"""
        array = rioxarray.open_rasterio(write("map.tif", [CELLS, CELLS])).assign_coords(band={labels})
        answer = classes(array, band=2)
    """) == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("labels", [pytest.param([1, 2], marks=control), [2001, 2019]])
def test_q2_bands_that_are_named_by_years_keep_the_files_mask(in_python, labels):
    assert in_python(MAPS + f"""
        array = rioxarray.open_rasterio(write("map.tif", [CELLS, CELLS], CELLS != 4)).assign_coords(band={labels})
        answer = unless_refused(lambda: classes(array, band=2))
    """) is None


@pytest.mark.parametrize("dtype", [pytest.param("uint8", marks=control), "float32"])
def test_q3_an_array_that_was_opened_with_its_mask_is_counted(in_python, dtype):
    assert in_python(MAPS + f"""
        name = write("map.tif", [CELLS.astype("{dtype}")], CELLS != 4)
        answer = unless_refused(lambda: classes(rioxarray.open_rasterio(name, masked=True)))
    """) == [1, 2, 3, 5]


@pytest.mark.parametrize("mask", [pytest.param("None", marks=control), "CELLS != 4"])
def test_q4_no_data_is_no_class_in_a_masked_array_whose_file_has_a_mask_too(in_python, mask):
    of_path, of_array = in_python(MAPS + f"""
        name = write("map.tif", [CELLS], {mask}, nodata=5)
        answer = classes(name), unless_refused(lambda: classes(rioxarray.open_rasterio(name, masked=True)))
    """)
    assert 5 not in of_path and of_array == of_path


@pytest.mark.parametrize("side", [pytest.param(100, marks=control), 11_600])
def test_q5_a_large_warped_vrt_is_not_counted_from_a_new_source_of_the_same_name(in_python, side):
    held, counted = in_python(f"""
        import rasterio, subprocess
        def make(code):
            subprocess.run(f"gdal_create -q -outsize {side} {side} -burn {{code}} -a_nodata 0 -a_srs EPSG:32632 "
                           "-co TILED=YES -co COMPRESS=DEFLATE -a_ullr 5e5 5.8e6 6e5 5.7e6 tile.tif".split(), check=True)
        make(1)
        subprocess.run("gdalwarp -q -of VRT tile.tif map.vrt".split(), check=True)
        dataset = rasterio.open(os.path.abspath("map.vrt"))
        dataset.read(1, window=((0, 1), (0, 1)))
        os.rename("tile.tif", "old.tif")
        make(2)
        counted = unless_refused(lambda: patchcensus.run(dataset).classes.index.tolist())
        answer = dataset.read(1, window=((90, 91), (90, 91)))[0].tolist(), counted
    """)
    assert held == [1] and counted == held


@pytest.mark.parametrize("opened", [pytest.param("str", marks=control), "rioxarray.open_rasterio"])
def test_q6_an_output_does_not_replace_the_file_of_an_array(in_python, opened):
    assert in_python(MAPS + f"""
        name = write("map.tif", [CELLS])
        before = open(name, "rb").read()
        result = patchcensus.run({opened}(name), labels="id")
        unless_refused(lambda: result.save("labels", name, overwrite=True))
        answer = open(name, "rb").read() == before
    """)


@pytest.mark.parametrize("shape", [pytest.param("c", marks=control), "rbind", "cbind"])
def test_q7_a_bbox_that_is_a_row_of_a_matrix_is_read_by_its_names(in_r, shape):  # noqa: F811
    write_map("land.tif")
    assert in_r(f"""
        sides <- {shape}(c(xmin = 500000, xmax = 503000, ymin = 5794000, ymax = 5797000))
        answer <- tryCatch(census("land.tif", bbox = sides, metrics = "ta")$value, error = function(...) "refused")
    """) == [900]


@pytest.mark.parametrize("name", [pytest.param("plots.geojson", marks=control), "plots.geojsonl"])
def test_q8_names_like_dates_stay_apart_in_geojson_lines(name):
    ring = [[9.01, 52.3], [9.05, 52.3], [9.05, 52.33], [9.01, 52.3]]
    names = ["12-03-01", "12-3-1"]
    features = [{"type": "Feature", "properties": {"name": each}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
                for each in names]
    lines = "\n".join(map(json.dumps, features))
    Path(name).write_text(lines if name.endswith("l") else json.dumps({"type": "FeatureCollection", "features": features}))
    result = census_or_none(write_map("land.tif"), f"--regions={name}")
    assert result and [each["region"] for each in result["regions"]] == names


@pytest.mark.parametrize("option, value, flag", [
    pytest.param("RECLASS", """core.QgsProperty.fromExpression("'1=2'")""", "--reclass=1=2", marks=control),
    ("RECLASS", """core.QgsProperty.fromExpression("'1=2")""", "--reclass=1=2"),
    pytest.param("COUNT_BOUNDARY", "True", "--count-boundary", marks=control),
    ("COUNT_BOUNDARY", "numpy.True_", "--count-boundary"),
])
def test_q9_qgis_drops_no_option_in_silence(tmp_path, option, value, flag):
    write_map("land.tif")
    command = run_in_qgis(tmp_path, f"""
        class Commands(core.QgsProcessingFeedback):
            last = None
            def pushCommandInfo(self, command):
                self.last = command
        job, commands = dict.fromkeys(["CLASSES", "LANDSCAPE"], core.QgsProcessing.TEMPORARY_OUTPUT), Commands()
        try:
            processing.run("patchcensus:census", dict(job, INPUT="land.tif", {option}={value}), feedback=commands)
        except core.QgsProcessingException:
            pass
        print(json.dumps(commands.last), flush=True)
        os._exit(0)
    """)
    assert command is None if "'1=2\"" in value else flag in command


@pytest.mark.parametrize("groups", [pytest.param('{"a": [1, 2]}', marks=control), '{"a": [1], "a": [2]}'])
def test_q10_a_group_that_json_names_twice_loses_no_class(groups):
    whole = census_or_none(write_map("land.tif"), "--group=a=1,2")
    result = census_or_none("land.tif", "--job", f'{{"group": {groups}}}')
    assert (result and result["digest"]) == (whole["digest"] if groups.count('"a"') == 1 else None)
