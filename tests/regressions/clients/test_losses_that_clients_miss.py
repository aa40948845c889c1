"""What an array has lost is asked about after any common step, and a sound array is not refused."""

import json
import textwrap
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal

from ..in_python.test_what_objects_know import halves, in_r, write_map


def control(*values):
    return pytest.param(*values, marks=pytest.mark.control)


@pytest.fixture
def with_maps(in_python):
    """full.tif has 100 ha. gaps.tif and feet.tif lack the northern 40%, and named.tif calls that part "No data"."""
    cells = halves()
    write_map("full.tif", cells)
    write_map("other.tif", cells.T)
    cells[:40] = 255
    write_map("gaps.tif", cells)
    write_map("feet.tif", cells, epsg=2263, corner=(1_000_000, 200_000))
    write_map("named.tif", np.where(cells == 255, 9, cells).astype("uint8"))
    categories = "<Category/>" * 9 + "<Category>No data</Category>"
    Path("named.tif.aux.xml").write_text(
        f'<PAMDataset><PAMRasterBand band="1"><CategoryNames>{categories}</CategoryNames></PAMRasterBand></PAMDataset>')
    opening = textwrap.dedent("""
        import pandas, rasterio, rioxarray, xarray
        from rasterio.vrt import WarpedVRT
        def opened(name, **how):
            return rioxarray.open_rasterio(name, **how)[0]
        def area(array, **options):
            return unless_refused(lambda: patchcensus.run(array, metrics=["ta"], **options).landscape["ta"].round().tolist())
        ring = [(480000, 5800000), (481000, 5800000), (480000, 5799001), (480000, 5800000)]
        park = [{"type": "Polygon", "coordinates": [ring]}]
    """)
    return lambda script: in_python(opening + textwrap.dedent(script))


@pytest.mark.parametrize("masked", [control(False), True])
def test_c201_the_land_outside_a_clip_does_not_become_a_class(with_maps, masked):
    before, after = with_maps(f"""
        land = opened("full.tif", masked={masked})
        inside = land.rio.clip(park)
        answer = [area(inside), area(inside.where(inside == 41, 2))]
    """)
    assert before == [50]
    assert after in (None, before)


@pytest.mark.parametrize("masked", [control(False), True])
def test_c201_nor_do_the_gaps_of_a_second_map(with_maps, masked):
    assert with_maps(f"""
        first, second = (opened(name, masked={masked}) for name in ("full.tif", "gaps.tif"))
        answer = area((first == second) + 1)
    """) in (None, [60])


@pytest.mark.parametrize("land", [control('opened("gaps.tif")'), 'opened("gaps.tif").rio.reproject(3035)',
                                  'opened("full.tif").rio.clip(park)'])
def test_c202_new_cells_for_a_reprojected_or_clipped_array_are_asked_about(with_maps, land):
    before, after = with_maps(f"""
        land = {land}
        answer = [area(land), area(land.copy(data=(land.values == 41).astype("uint8") + 1))]
    """)
    assert before in ([50], [60])
    assert after in (None, before)


@pytest.mark.parametrize("step", [control(""), control(".rio.write_crs(32632)"), ".rio.clip_box(479000, 5799000, 480800, 5801000)"])
def test_c203_a_cube_from_stackstac_keeps_its_place_after_a_step_in_rioxarray(with_maps, step):
    assert with_maps(f"""
        land = opened("gaps.tif", masked=True)
        cube = xarray.DataArray(land.values, dims=("y", "x"), coords={{"x": land.x.values - 5, "y": land.y.values + 5, "epsg": 32632}},
                                attrs={{"transform": land.rio.transform(), "crs": "epsg:32632"}})
        answer = unless_refused(lambda: patchcensus.run(cube{step}).document["run"]["map"]["transform"])
    """) in (None, [480000, 10, 0, 5800000, 0, -10])


@pytest.mark.parametrize("array", [control("land"), "land.rio.clip(park)",
                                   'opened(WarpedVRT(rasterio.open("named.tif")))[:, :50]'])
def test_c204_a_class_named_no_data_is_asked_about_in_a_clipped_or_warped_array(with_maps, array):
    assert with_maps(f"""
        land = opened("named.tif", masked=True)
        answer = area({array})
    """) in (None, [30])


@pytest.mark.parametrize("array", [control("land[:, :50]"), "land.where(land.x < 1000500)"])
def test_c205_a_masked_variable_of_a_netcdf_file_in_feet_is_not_measured_in_metres(with_maps, array):
    assert with_maps(f"""
        opened("feet.tif").drop_vars("band").rename("cover").to_netcdf("feet.nc")
        land = xarray.open_dataset("feet.nc").cover
        answer = area({array})
    """) in (None, [3])


@pytest.mark.parametrize("files, coordinates, areas", [
    control(["full.tif", "gaps.tif"], True, [100, 60]),
    (["gaps.tif", "full.tif"], True, [60, 100]),
    (["full.tif", "other.tif"], False, [100, 100])])
def test_c206_years_that_were_only_opened_and_stacked_are_counted(with_maps, files, coordinates, areas):
    assert with_maps(f"""
        years = [opened(name, parse_coordinates={coordinates}) for name in {files}]
        answer = area(xarray.concat(years, pandas.Index([2000, 2020], name="year")))
    """) == areas


@pytest.mark.parametrize("stack", [control("year"), "c(year, year, along = 3)"])
def test_c207_a_stack_in_stars_loses_no_class_of_an_attribute_table(r_package, stack):
    write_map("plain.tif", np.repeat(np.uint8([1, 2, 9, 9]), 2500).reshape(100, 100))
    assert in_r(f"""
        land <- terra::rast("plain.tif")
        levels(land) <- data.frame(id = c(1, 2, 9), name = c("bog", "forest", "town"), count = c(2500, 2500, 5000))
        terra::writeRaster(land, "land.tif", datatype = "INT1U")
        year <- stars::read_stars("land.tif")
        unique(census({stack}, metrics = "ta")$value)
    """) in ("refused", 100)


@pytest.mark.parametrize("depth", [control("100m"), "10"])
def test_c208_an_edge_depth_is_as_deep_in_a_year_with_finer_cells(attempt_json, depth):
    write_map("2000.tif", halves())
    gdal.Translate("2020.tif", "2000.tif", xRes=5, yRes=5).FlushCache()
    done = attempt_json("run", "2000.tif", "2020.tif", "--edge-depth", depth, "--metrics", "tca")
    if done.returncode and depth == "10":
        assert "depth" in done.stderr
        return
    first, second = (each["landscape"]["metrics"]["tca"] for each in json.loads(done.stdout)["layers"])
    assert first == pytest.approx(second)
