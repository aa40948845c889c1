"""An array is counted as it stands, or asked about, alike with Debian's xarray and with the newest."""

import json
import os
import subprocess
import sys
import textwrap
from pathlib import Path

import patchcensus
import pytest

OPENING = """
import json, types, warnings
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
        script = f"{OPENING}{textwrap.dedent(steps)}\nprint(json.dumps({{each: eval(each) for each in {list(expected)}}}, default=bool))"
        assert json.loads(subprocess.check_output([python, "-c", script], env=os.environ | ours)) == expected

    return check


@pytest.mark.parametrize("masked", [False, True])
def test_a_comparison_needs_a_confirmation_whatever_follows(answers, masked):
    answers(f"land, later, whole = (opened(name + '.tif', masked={masked}) for name in ('land', 'later', 'full'))", {
        "hectares(land == 41)": "nodata=",
        "hectares(land.isin([11, 41]).astype('uint8').coarsen(x=2, y=2).max())": "nodata=",
        "hectares(land.where(land == 41, 21))": "nodata=",
        "hectares(east(land == 41))": "nodata=",
        "hectares(east((land == 41).astype('uint8')))": "nodata=",
        "hectares(land.copy(data=np.where(land == 41, 41, 21).astype(land.dtype)).rio.clip(PARK))": "nodata=",
        "hectares(east(xarray.where(land == 41, 3, 4)), crs=32632)": "nodata=",
        "hectares(east(whole == later))": "nodata=",
        "hectares(east(whole == 41))": "nodata=",
        "hectares((land != later).where(land < 255))": "nodata=",
        "hectares((land != later).where(land < 255).rio.write_nodata(np.nan).rio.reproject(3035))": "nodata=",
        "hectares(east(land == 41), nodata='none')": 90,
        "hectares(east((land == 41).where(land < 255)), nodata='none')": 54,
        "hectares(east((land != later).where((land < 255) & (later < 255))), nodata='none')": 45,
    })


@pytest.mark.parametrize("masked", [False, True])
@pytest.mark.parametrize("name, whole, eastern", [("land", 60, 54), ("full", 100, 90)])
def test_an_array_that_was_loaded_cut_masked_or_resampled_is_counted(answers, masked, name, whole, eastern):
    answers(f"land = opened('{name}.tif', masked={masked})", {
        "hectares(land)": whole,
        "hectares(land[:, 10:])": eastern,
        "hectares(east(land))": eastern,
        "hectares(east(land).rio.clip_box(X, Y - 1000, X + 1000, Y))": eastern,
        "hectares(land.where(land != 255))": whole,
        "hectares(land.coarsen(x=4, y=4).max())": whole,
        "hectares(land.rio.reproject(32632, resolution=50))": whole,
        "hectares(land.rio.reproject(32632, resolution=50, resampling=rasterio.enums.Resampling.mode))": whole,
        "hectares(land.rio.reproject(3035))": whole,
    })


def test_v801_a_comparison_that_was_turned_into_numbers_needs_a_confirmation(answers):
    answers("""
        write("zero.tif", np.where(rows < 40, 0, full), nodata=0)
        write("two.tif", np.where(rows < 40, 255, np.where(full == 41, 41, 21)))
        land = opened()
    """, {
        "hectares(east((land == 41) * 5))": "nodata=",
        "hectares(east((land == 41) + 2.0))": "nodata=",
        "hectares(((land > 15) + 2 * (land > 30) + 1).coarsen(x=2, y=2).max())": "nodata=",
        "hectares((opened('zero.tif') == 41) * 5)": "nodata=",
        "hectares(east(((land == 41) * 5).where(land != 255)), nodata='none')": 54,
        "hectares(east(opened('two.tif')))": 54,
        "hectares(land.astype(float).where(land != 255))": 60,
        "hectares(land.astype(int))": 60,
    })


def test_so_does_one_that_has_no_narrower_no_data_value(answers):
    answers("""
        write("zero.tif", np.where(rows < 40, 0, full), nodata=0)
        write("two.tif", np.where(rows < 40, 255, np.where(full == 41, 41, 21)))
        land, zero = opened(masked=True), opened("zero.tif")
    """, {
        "hectares(east((land == 41) + 1))": "nodata=",
        "hectares(east((land == 41) + 1).rio.write_nodata(np.nan).rio.reproject(3035))": "nodata=",
        "hectares(((zero == 41) * 5).rio.clip(PARK))": "nodata=",
        "hectares(east(((zero == 41) * 5).rio.clip(PARK)))": "nodata=",
        "hectares(((zero == 41) * 5).rio.reproject(3035))": "nodata=",
        "hectares(((opened() == 41) + 1).rio.clip(PARK))": "nodata=",
        "hectares(east(((land == 41) + 1).where(land.notnull())), nodata='none')": 54,
        "hectares(east(opened('two.tif', masked=True)))": 54,
    })


def test_what_equals_a_masked_map_is_counted_and_has_a_way_to_keep_its_no_data(answers):
    """Each pair is the same in its cells, type, attributes, encoding and coordinates, and names no file."""
    answers("""
        def facts(array):
            return [(each.dtype, each.encoding, repr(each.attrs)) for each in (array, *array.coords.values())]
        def equals_masked(array, cells):
            write("sound.tif", cells)
            with xarray.set_options(keep_attrs=True):
                array, sound = east(array()), east(opened("sound.tif"))
            is_same = array.identical(sound) and facts(array) == facts(sound) and not array.encoding
            return is_same and hectares(array) == hectares(sound) == 90

        gaps = (random.random((20, 20)) < 0.4).repeat(5, 0).repeat(5, 1)
        true = round(0.01 * (~gaps)[:, 10:].sum())
        nines = np.where(gaps, 9, full)
        write("holed.tif", np.where(gaps, 255, full))
        write("hidden.tif", nines)
        with rasterio.open("hidden.tif", "r+") as file:
            file.write_mask(~gaps)
        write("named.tif", nines)
        names = "<Category/>" * 9 + "<Category>No data</Category>"
        with open("named.tif.aux.xml", "w") as side:
            side.write(f'<PAMDataset><PAMRasterBand band="1"><CategoryNames>{names}</CategoryNames></PAMRasterBand></PAMDataset>')
        land = opened("holed.tif")
    """, {
        "equals_masked(lambda: opened('hidden.tif'), nines)": True,
        "hectares(east(opened('hidden.tif', masked=True))) == true": True,
        "equals_masked(lambda: opened('named.tif'), nines)": True,
        "hectares(east(opened('named.tif')), fill=9) == true": True,
        "equals_masked(lambda: land // 10, land.values // 10)": True,
        "hectares(east(land // 10), nodata=25) == true": True,
        "equals_masked(lambda: ((land == 41) + 1).astype('uint8').assign_attrs(land.attrs), (land.values == 41) + 1)": True,
        "hectares(east(land), reclass='41=2,*=1') == true": True,
    })


def test_what_was_filled_in_is_data(answers):
    answers("""
        land, edited, raw = opened(masked=True), opened(masked=True).load(), opened().load()
        edited[:40] = raw[:40] = 2
        opened().drop_vars("band").rename("cover").to_netcdf("land.nc")
        dataset = xarray.open_dataset("land.nc", decode_coords="all")
    """, {
        "[hectares(each, fill='none') for each in (land.fillna(2), edited, raw, dataset.cover.fillna(2))]": [100] * 4,
        "hectares(east(land.fillna(21)), fill='none')": 90,
        "hectares(east(land.where(land == 41, 21)), fill='none')": 90,
        "hectares(east(dataset.cover.fillna(21)), fill='none')": 90,
        "hectares(east(dataset.cover))": 54,
    })


def test_a_map_of_0_and_1_equals_a_comparison_unless_it_names_its_file(answers):
    answers('write("forest.tif", np.where(rows < 40, 255, full == 41))', {
        "hectares(opened('forest.tif')[:, 10:], fill='none')": 54,
        "hectares(opened('forest.tif', masked=True).rio.clip(PARK), fill='none')": 18,
        "hectares(east(opened('forest.tif')))": "nodata=",
        "hectares(east(opened('forest.tif')), nodata=255, fill='none')": 54,
        "hectares(east(opened('forest.tif', masked=True)), nodata='none')": 54,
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
        "hectares(east((stack() == 41).where(stack() < 255)), nodata='none')": 135,
        "of_stack(lambda years: east(years == 41)[1])": "nodata=",
    })


def test_new_cells_on_another_grid_are_noticed_by_values_that_the_file_lacks(answers):
    answers("""
        def refilled(array):
            return array.copy(data=np.where(array == 41, 1, 0).astype("uint8"))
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


def test_a_clipped_array_is_asked_about_the_mask_of_its_file(answers):
    answers("""
        write("hidden.tif", full, nodata=None)
        with rasterio.open("hidden.tif", "r+") as file:
            file.write_mask(np.broadcast_to(rows >= 40, (100, 100)).copy())
        plain, masked = opened("hidden.tif"), opened("hidden.tif", masked=True)
    """, {"'masked=True' in hectares(plain.rio.clip(PARK))": True, "hectares(east(masked))": 54})


def test_the_names_of_classes_outlast_a_mask_and_a_clip(answers):
    answers("""
        write("named.tif", np.where(rows < 40, 9, full), CLASS_9="No data", CLASS_11="Water", CLASS_21="Town", CLASS_41="Forest")
        write("partly.tif", np.where(rows < 40, 9, full), CLASS_9="No data")
        def clipped():
            land = opened("partly.tif", masked=True)
            return hectares(east(land).rio.clip(PARK))
    """, {"hectares(east(opened('named.tif')))": "fill", "hectares(east(opened('named.tif')), fill=9)": 54, "clipped()": "fill"})


def test_an_array_without_coordinates_is_asked_for_its_place_if_it_was_computed(answers):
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
        "hectares(land)": 60,
        "hectares(land // 10)": "origin=",
        "hectares(land.where(land > 0), cell_size=10, origin=(X, Y))": 60,
        "hectares(land[::2, ::2] // 10, cell_size=20, origin=(X, Y))": 60,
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
        "hectares(bare.rio.write_crs(32632).rio.pad_box(X - 100, Y - 1100, X + 1100, Y + 100))":
            60 if offset else "origin=",
        "hectares(bare)": 60 if offset else "origin=",
        "is_in_place(bare.T[::-1, ::-1], crs=32632" + (")" if offset else ", cell_size=10, origin=(X, Y))"): True,
    })
