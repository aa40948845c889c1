"""Python counts the object that the user holds, and keeps names as they are."""

import json
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal

from ..small_maps import LAND, census_or_none, collection, plot, write_map


@pytest.mark.parametrize("name", ["cover.tif", "cover.vrt"])
def test_i6_a_rasterio_dataset_is_not_taken_for_another_file_of_its_name(in_python, name):
    for year, cells in (("2000", LAND), ("2020", np.full_like(LAND, 9))):
        Path(year).mkdir()
        gdal.Translate(f"{year}/cover.vrt", str(write_map(Path(year, "cover.tif").resolve(), cells)))
    classes = in_python(f"""
        import rasterio
        os.chdir("2000")
        earlier = rasterio.open("{name}")
        held = np.unique(earlier.read(1)).tolist()
        os.chdir("../2020")
        later = rasterio.open("{name}")
        answer = held, unless_refused(lambda: patchcensus.run(earlier).classes.index.tolist())
    """)
    assert classes == [[1, 2, 3, 4, 5]] * 2


@pytest.mark.parametrize("opened, bands, cell_type", [
    ("rioxarray.open_rasterio('land.tif')", 2, np.uint8),
    ("rasterio.MemoryFile(open('land.tif', 'rb').read()).open()", 4, np.uint16),
], ids=["xarray", "rasterio"])
def test_i15_an_alpha_band_is_a_mask_in_python_too(in_python, opened, bands, cell_type):
    alpha = np.full_like(LAND, 255)
    alpha[:100] = 0
    options = ["ALPHA=YES", *(["PHOTOMETRIC=RGB"] if bands == 4 else [])]
    write_map("land.tif", np.stack([LAND] * (bands - 1) + [alpha]).astype(cell_type), options=options)
    assert census_or_none("land.tif", "--band=1")["landscape"]["cells"] == 80_000
    found = in_python(f"""
        import rasterio, rioxarray
        result = unless_refused(lambda: patchcensus.run({opened}, band=1))
        answer = result and (int(result.classes["cells"].sum()), result.warnings)
    """)
    assert found and found[0] == 80_000, found


@pytest.mark.parametrize("crs", ["{'init': 'epsg:2263'}", "('EPSG', 2263)"], ids=["dictionary", "pair"])
def test_i16_a_crs_is_used(in_python, crs):
    """pyproj takes both forms. The CRS is in feet."""
    expected, found = in_python(f"""
        def area(crs):
            result = patchcensus.run(np.ones((100, 100)), cell_size=100, origin=(1e6, 2e5), crs=crs)
            return result.landscape["ta"].item(), result.warnings
        answer = area("EPSG:2263"), unless_refused(lambda: area({crs}))
    """)
    assert found and found[0] == pytest.approx(expected[0]), (found, expected)


def test_i17_names_that_look_like_dates_stay_as_they_are():
    names = ["12-03-01", "1-2-3", "01-02-03"]  # Such as the compartments of a forest.
    Path("plots.geojson").write_text(json.dumps(collection((name, plot(i)) for i, name in enumerate(names))))
    result = census_or_none(write_map("land.tif"), "--regions=plots.geojson")
    assert [each["region"] for each in result["regions"]] == names


@pytest.mark.parametrize("names", ["[True, False]", "pandas.to_datetime(['2020-01-01', '2021-01-01'])"],
                         ids=["booleans", "dates"])
def test_i17_a_results_regions_keep_their_polygons(in_python, names):
    write_map("land.tif")
    Path("plots.geojson").write_text(json.dumps(collection([("a", plot(0)), ("b", plot(1))])))
    areas = in_python(f"""
        import geopandas, pandas
        plots = geopandas.read_file("plots.geojson").assign(name={names})
        answer = unless_refused(lambda: patchcensus.run("land.tif", regions=plots).regions.area.fillna(0).tolist())
    """)
    assert areas == [9e6, 9e6]


def test_i20_a_result_from_another_process_keeps_its_table(in_python):
    write_map("land.tif")
    found = in_python("""
        import concurrent.futures
        with concurrent.futures.ProcessPoolExecutor(1) as pool:
            outcome = pool.submit(patchcensus.run, "land.tif", patches=True)
        if outcome.exception():  # A result that refuses to travel is as good.
            answer = None
        else:
            result = outcome.result()
            answer = result.landscape["patches"].item(), unless_refused(lambda: len(result.patches()))
    """)
    assert found and found[0] == found[1], found
