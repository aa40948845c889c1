"""An array is held against the map that it came from, with Debian's xarray and with the newest.

Each script has a process of its own, since the other arrays in memory matter.
"""

import json
import os
import subprocess
import sys
import textwrap
from pathlib import Path

import patchcensus
import pytest

OPENING = """
import gc, json, types, warnings
import numpy as np, pandas, patchcensus, rasterio, rioxarray, xarray
warnings.simplefilter("ignore")
X, Y = 480000, 5800000
GRID = rasterio.Affine(10, 0, X, 0, -10, Y)

def write(name, cells, nodata=255, **tags):
    with rasterio.open(name, "w", "GTiff", 100, 100, 1, "EPSG:32632", GRID, "uint8", nodata) as file:
        file.write(cells.astype("uint8"), 1)
        file.update_tags(1, **tags)

def opened(name="land.tif", **how):
    return rioxarray.open_rasterio(name, **how)[0]

def east(array):
    return array.where(array.x > X + 100)

def hectares(array, **options):
    gc.collect()
    try:
        return patchcensus.run(array, metrics=["ta"], **options).landscape["ta"].sum().round()
    except patchcensus.BadInput as error:
        return next((word for word in ("nodata=", "origin=", "fill") if word in str(error)), str(error))

random = np.random.default_rng(1)
full = random.choice([11, 21, 41], (20, 20)).repeat(5, 0).repeat(5, 1)
rows = np.arange(100)[:, None]
write("full.tif", full)
write("land.tif", np.where(rows < 40, 255, full))  # 60 ha, of which 54 lie in the east.
write("later.tif", np.where(rows >= 90, 255, np.where(random.random((100, 100)) < 0.1, 21, full)))
PARK = [{"type": "Polygon", "coordinates": [[(X, Y), (X + 1000, Y), (X, Y - 999), (X, Y)]]}]
"""


@pytest.fixture(params=["debian", "newest"])
def answers(request, cli, patchcensus_path):
    """Runs the steps, and checks that each expression then has its value."""
    python = sys.executable if request.param == "debian" else request.getfixturevalue("venv_bin") / "python"
    ours = {"PYTHONPATH": str(Path(patchcensus.__file__).parents[1]), "PATCHCENSUS": str(patchcensus_path)}

    def check(steps, expected):
        script = f"{OPENING}{textwrap.dedent(steps)}\nprint(json.dumps({{each: eval(each) for each in {list(expected)}}}))"
        assert json.loads(subprocess.check_output([python, "-c", script], env=os.environ | ours)) == expected

    return check


@pytest.mark.parametrize("masked", [False, True])
def test_a_later_mask_hides_no_loss_of_no_data(answers, masked):
    answers(f"land, later, whole = (opened(name + '.tif', masked={masked}) for name in ('land', 'later', 'full'))", {
        "hectares(east(land == 41))": "nodata=",
        "hectares(east(land.where(land == 41, 21)).T[::-1])": "nodata=",
        "hectares(east(land.copy(data=np.where(land == 41, 41, 21).astype(land.dtype))))": "nodata=",
        "hectares(land.copy(data=np.where(land == 41, 41, 21).astype(land.dtype)).rio.clip(PARK))": "nodata=",
        "hectares(((land == 41) + 2.0).rio.write_nodata(np.nan).rio.clip(PARK))": "nodata=",
        "hectares(east(xarray.where(land == 41, 3, 4)), crs=32632)": "nodata=",
        "hectares(east(whole == later))": "nodata=",
        "hectares(east(whole.where(whole == later, 21)))": "nodata=",
        "hectares((land != later).where(land < 255))": "nodata=",
        "hectares(east(land == 41), nodata='none')": 90,
        "hectares(east((land == 41).where(land < 255)))": 54,
        "hectares(east((land != later).where((land < 255) & (later < 255))))": 45,
        "hectares(east(whole == 41))": 90,
        "hectares((land == 41).where(land < 255).rio.write_nodata(np.nan).rio.reproject(3035))": 60,
        "hectares((land != later).where(land < 255).rio.write_nodata(np.nan).rio.reproject(3035))": "nodata=",
        "hectares(east(land))": 54,
        "hectares(east(later))": 81,
    })


def test_the_gaps_of_a_clip_a_warp_or_a_netcdf_file_count_too(answers):
    answers("""
        inside, warped = opened("full.tif").rio.clip(PARK), opened("full.tif").rio.reproject(3035)
        opened().drop_vars("band").rename("cover").to_netcdf("land.nc")
        dataset = xarray.open_dataset("land.nc", decode_coords="all")
    """, {
        "hectares(east(inside.where(inside == 41, 21)))": "nodata=",
        "hectares(warped.where(warped == 41, 21).where(warped.x > warped.x[10].item()))": "nodata=",
        "hectares(east(dataset.cover.fillna(21)))": "nodata=",
        "hectares(east(dataset.cover))": 54,
        "hectares(east((dataset.cover == 41).where(dataset.cover > 0)))": 54,
    })


def test_an_array_whose_origin_is_gone_is_asked_about_only_if_it_shows_a_comparison(answers):
    answers("""
        write("forest.tif", np.where(rows < 40, 255, full == 41))
        def beside(name, array):
            other_year = opened(name)
            return hectares(array)
    """, {
        "hectares(east(opened() == 41))": "nodata=",
        "hectares(east(opened(masked=True).isin([11, 41])))": "nodata=",
        "hectares(east(opened('forest.tif')))": 54,
        "hectares(east(opened('forest.tif', masked=True)))": 54,
        "beside('later.tif', east(opened('forest.tif')))": 54,
        "beside('later.tif', east(opened()))": 54,
        "beside('land.tif', east(opened('later.tif')))": 81,
    })


def test_a_year_of_a_stack_may_have_data_in_the_gaps_of_the_first(answers):
    answers("""
        def stack():
            return xarray.concat([opened(), opened("later.tif")], pandas.Index([2000, 2020], name="year"))
        def of_stack(step):
            years = stack()
            return hectares(step(years))
    """, {
        "hectares(stack())": 150,
        "hectares(stack().sel(year=2020))": 90,
        "of_stack(east)": 135,
        "of_stack(lambda years: east((years == 41).where(years < 255)))": 135,
        "of_stack(lambda years: east(years == 41)[1])": "nodata=",
    })


def test_new_cells_on_another_grid_are_noticed_though_the_file_has_their_values(answers):
    answers("""
        def refilled(array):
            return array.copy(data=np.where(array == 41, 41, 21).astype("uint8"))
        def needs_no_answer(array):
            return bool(hectares(array) == hectares(array, nodata=255) > 0)
        def middle(**how):
            warped = opened("full.tif").rio.reproject(**how)
            third = len(warped) // 3
            return needs_no_answer(warped[third:-third, third:-third])
    """, {
        "hectares(refilled(opened().rio.reproject(3035)))": "nodata=",
        "hectares(refilled(opened().rio.reproject(32632, resolution=25)))": "nodata=",
        "hectares(refilled(opened('full.tif').rio.reproject(3035).rio.clip(PARK, 32632)[10:80, 10:80]))": "nodata=",
        "hectares(refilled(opened().rio.reproject(3035)).rio.clip(PARK, 32632))": "nodata=",
        "[needs_no_answer(opened().rio.reproject(3035, resolution=2, resampling=how)) for how in (0, 6)]": [True, True],
        "all(middle(dst_crs=crs, resolution=size, resampling=how) for crs in (3035, 3575) for size in (3, 10, 47) for how in (0, 6))": True,
    })


def test_a_masked_array_is_asked_about_the_mask_of_its_file(answers):
    answers("""
        write("hidden.tif", full, nodata=None)
        with rasterio.open("hidden.tif", "r+") as file:
            file.write_mask(np.broadcast_to(rows >= 40, (100, 100)).copy())
        plain, masked = opened("hidden.tif"), opened("hidden.tif", masked=True)
    """, {"hectares(east(plain))": "nodata=", "hectares(east(masked))": 54})


def test_the_names_of_classes_outlast_a_mask_and_a_clip(answers):
    answers("""
        write("named.tif", np.where(rows < 40, 9, full), CLASS_9="No data", CLASS_11="Water", CLASS_21="Town", CLASS_41="Forest")
        write("partly.tif", np.where(rows < 40, 9, full), CLASS_9="No data")
        def clipped():
            land = opened("partly.tif", masked=True)
            return hectares(east(land).rio.clip(PARK))
    """, {"hectares(east(opened('named.tif')))": "fill", "hectares(east(opened('named.tif')), fill=9)": 54, "clipped()": "fill"})


def test_an_array_without_coordinates_is_asked_about_if_it_was_sliced_and_computed(answers):
    answers("""
        def bare():
            return opened(masked=True, parse_coordinates=False)
        land = bare()
    """, {
        "hectares(land[::2, ::2] // 10)": "origin=",
        "hectares((land // 10)[20:])": "origin=",
        "hectares((land // 10)[:, ::-1])": "origin=",
        "hectares(land.where(land > 0)[::-1])": "origin=",
        "hectares(bare()[::2, ::2] // 10)": "origin=",
        "hectares(land // 10)": 60,
        "hectares(land.where(land > 0))": 60,
        "hectares(land[::2, ::2] // 10, cell_size=20, origin=(X, Y))": 60,
        "hectares((land[::2, ::2] // 10).rio.write_transform(GRID * GRID.scale(2)))": 60,
    })


@pytest.mark.parametrize("offset", [0, 5], ids=["corners", "centres"])
def test_a_cube_of_stackstac_keeps_its_place_or_is_asked_about(answers, offset):
    """The cube has the coordinates and attributes that stackstac 0.5.1 gives."""
    answers(f"""
        steps = 10.0 * np.arange(100) + {offset}
        facts = dict(spec=types.SimpleNamespace(transform=GRID), crs="epsg:32632", transform=GRID, resolution=10.0)
        cube = xarray.DataArray(opened(masked=True).values, dict(y=Y - steps, x=X + steps, epsg=32632), ("y", "x"), attrs=facts)
        bare = xarray.DataArray(cube.values, cube.coords, cube.dims)
        def is_in_place(array, **options):
            found, expected = (patchcensus.run(each, bbox=(X + 202, Y - 798, X + 698, Y - 502), **more)
                               for each, more in ((array, options), (opened(), {{}})))
            return found.classes.equals(expected.classes) and found.document["run"]["map"]["transform"][0] % 10 == 0
    """, {
        "is_in_place(cube.rio.clip_box(X + 100, Y - 900, X + 800, Y))": True,
        "is_in_place(east(cube).rio.pad_box(X - 100, Y - 1100, X + 1100, Y + 100))": True,
        "hectares(cube[::2, ::2])": "origin=",
        "hectares(cube[::2, ::2], cell_size=20, origin=(X, Y))": 60,
        "hectares(bare.drop_vars('epsg').rio.write_crs(32632).rio.pad_box(X - 100, Y - 1100, X + 1100, Y + 100))":
            60 if offset else "origin=",
        "hectares(bare)": 60 if offset else "origin=",
        "is_in_place(bare.T[::-1, ::-1], crs=32632" + (")" if offset else ", cell_size=10, origin=(X, Y))"): True,
    })
