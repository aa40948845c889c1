"""What a file says of its values, in attributes, tables and words, is read as it was meant."""

import json
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from osgeo import gdal
from pyproj import CRS
from sample_maps import counts, disc, save, squares


def cells_of(result):
    return {each["class"]: each["cells"] for each in result["classes"]}


def names_of(result):
    return {each["class"]: each.get("name") for each in result["classes"]}


def netcdf(cells, variables=("cover",), **attributes):
    with netCDF4.Dataset("map.nc", "w") as file:
        file.createDimension("ends", 2)
        for axis, unit, size in ("lat", "degrees_north", cells.shape[0]), ("lon", "degrees_east", cells.shape[1]):
            file.createDimension(axis, size)
            middles = 20 + (np.arange(size) + 0.5) / 360
            file.createVariable(axis, "f8", (axis,))[:] = middles
            file[axis].setncatts({"units": unit, "bounds": f"{axis}_bounds"})
            file.createVariable(f"{axis}_bounds", "f8", (axis, "ends"))[:] = middles[:, None] + [-1 / 720, 1 / 720]
        for name in variables:
            file.createVariable(name, cells.dtype, ("lat", "lon"), fill_value=False)[:] = cells
            file[name].setncatts(attributes)
    return "map.nc"


def zarr(cells, fill_value=None, **attributes):
    """Version 2, uncompressed, with one chunk for each array."""
    Path("map.zarr").mkdir()
    Path("map.zarr/.zgroup").write_text('{"zarr_format": 2}')
    for name, values, dimensions, fill, further in (
        ("cover", cells, ["y", "x"], fill_value, attributes | {"_CRS": {"wkt": CRS(3035).to_wkt()}}),
        ("x", 4e6 + 30.0 * np.arange(cells.shape[1]), ["x"], None, {}),
        ("y", 3e6 - 30.0 * np.arange(cells.shape[0]), ["y"], None, {}),
    ):
        (folder := Path("map.zarr", name)).mkdir()
        layout = {"shape": values.shape, "chunks": values.shape, "dtype": values.dtype.str, "order": "C"}
        (folder / ".zarray").write_text(json.dumps(layout | {"zarr_format": 2, "fill_value": fill, "compressor": None, "filters": None}))
        (folder / ".zattrs").write_text(json.dumps({"_ARRAY_DIMENSIONS": dimensions, **further}))
        (folder / ".".join("0" * values.ndim)).write_bytes(values.tobytes())
    return "map.zarr"


@pytest.mark.parametrize("rules", [
    ["--group", "forest=41,42,43", "--group", "other=*"], ["--group", "forest=41,42,43"], ["--reclass", "41=1,42=1,43=1,*=2"],
    ["--group", "forest=41..43", "--group", "other=*"], ["--group", "forest=41..43"], ["--reclass", "..40=2,41..43=1,44..=2"],
])  # fmt: skip
def test_u201_a_map_that_was_resampled_by_averaging_is_not_grouped_by_its_codes(cli, rules):
    cells = squares([11, 21, 41, 42, 43, 81], 120)
    save("source.tif", cells)
    for method in "near", "bilinear":
        gdal.Warp(f"{method}.tif", "source.tif", options=f"-te 4000010 2996420 4003580 2999990 -tr 30 30 -r {method} -ot Float32")
    assert cells_of(cli.census("near.tif", *rules))[1] == np.isin(cells[:119, :119], [41, 42, 43]).sum()

    gdal.BuildVRT("bilinear.vrt", ["bilinear.tif"]).FlushCache()
    for words in ["run", "bilinear.tif"], ["run", "bilinear.vrt"], ["import", "bilinear.tif", "--to", "imported"]:
        assert "resampled" in cli.refusal(*words, *rules)
    assert "resampled" in cli.refusal("run", "near.tif", "--mask", "bilinear.tif:41,42,43")
    assert "resampled" in cli.refusal("run", "near.tif", "--mask", "bilinear.tif:41..43")


def test_amounts_that_were_resampled_pass_a_range_that_cannot_be_a_list_of_classes(cli):
    save("source.tif", squares([0, 20, 55, 100], 120))
    warped = gdal.Warp("cover.tif", "source.tif", options="-te 4000010 2996420 4003580 2999990 -tr 30 30 -r bilinear -ot Float32")
    cover, warped = warped.ReadAsArray(), None
    assert "30..<101" in cli.refusal("run", "cover.tif", "--reclass", "30..100=1,*=2")
    for rule in "30..<101", "30..", "30..100.5":
        assert cells_of(cli.census("cover.tif", "--reclass", f"{rule}=1,*=2")) == counts(np.where(cover >= 30, 1, 2))


def test_other_amounts_pass_any_range(cli):
    heights = np.random.default_rng(1).uniform(-300, 900, (100, 100)).clip(0).astype("float32")
    for amounts in heights, squares([0, 12.5, 250, 600], dtype=np.float32):
        found = cli.census(save("amounts.tif", amounts), "--reclass", "0..500=1,*=2", "--fill", "none")
        assert cells_of(found) == counts(np.where(amounts <= 500, 1, 2))


def test_fractions_still_pass_ranges_and_a_mask_that_names_no_class(cli):
    amounts = squares([0, 0.25, 0.75], dtype=np.float32)
    save("amounts.tif", amounts)
    assert cells_of(cli.census("amounts.tif", "--reclass", "0=5,0.5..=1,*=2")) == counts(np.select([amounts == 0, amounts > 0.5], [5, 1], 2))
    cells = squares([1, 2], seed=2)
    assert cells_of(cli.census(save("map.tif", cells), "--mask", "amounts.tif")) == counts(cells[amounts != 0])


@pytest.mark.parametrize("write", [netcdf, zarr])
def test_u204_the_attribute_nodata_is_heeded(cli, write):
    """The Open Data Cube's tools write no other."""
    cells = squares([1, 2, 5, 7, 11])
    cells[40:70, 40:70] = 0
    assert cells_of(cli.census(write(cells, nodata=0))) == counts(cells[cells != 0])


@pytest.mark.parametrize("dtype", [np.uint8, np.int16])
def test_u205_zarrs_default_fill_value_does_not_take_class_0_unasked(cli, dtype):
    cells = squares([0, 1, 2, 4, 6], dtype=dtype)
    path = zarr(cells, fill_value=0)
    for rules in [], ["--reclass", "1=1,*=2"]:
        assert "fill value" in cli.refusal("run", path, *rules)
    assert cells_of(cli.census(path, "--nodata", "none")) == counts(cells)
    for answer in "--nodata", "--fill":
        assert cells_of(cli.census(path, answer, 0)) == counts(cells[cells != 0])


@pytest.mark.parametrize("fill_value", [None, 0])
def test_v808_a_zarr_arrays_attribute_for_its_fill_is_heeded(cli, fill_value):
    cells = squares([1, 2, 3, 7])
    assert cells_of(cli.census(zarr(cells, fill_value, _FillValue=7))) == counts(cells[cells != 7])


def test_v808_nor_does_it_let_the_default_fill_value_take_class_0(cli):
    assert "fill value" in cli.refusal("run", zarr(squares([0, 1, 2]), 0, _FillValue=255))


@pytest.mark.parametrize(("codes", "attributes"), [([1, 2, 3], {}), ([0, 1, 2], {"nodata": 0}), ([0, 1, 2], {"_FillValue": 0})])
def test_a_fill_value_of_0_needs_no_answer_if_no_cell_holds_it_or_an_attribute_confirms_it(cli, codes, attributes):
    cells = squares(codes)
    assert cells_of(cli.census(zarr(cells, fill_value=0, **attributes))) == counts(cells[cells != 0])


@pytest.mark.parametrize("dtype", [np.uint8, np.int16, np.float32])
@pytest.mark.parametrize(("limits", "valid"), [
    ({"valid_range": [2, 5]}, [2, 5]), ({"valid_min": 2, "valid_max": 5}, [2, 5]), ({"valid_min": 2}, [2, 5, 7]), ({"valid_max": 5}, [1, 2, 5]),
])  # fmt: skip
def test_cells_outside_a_zarr_arrays_valid_range_are_no_data(cli, dtype, limits, valid):
    cells = squares([1, 2, 5, 7], dtype=dtype)
    path = zarr(cells, **limits)
    gdal.BuildVRT("list.vrt", [path]).FlushCache()
    for name in path, "list.vrt":
        assert cells_of(cli.census(name)) == counts(cells[np.isin(cells, valid)])
    assert cells_of(cli.census(path, "--nodata", "none")) == counts(cells)
    gdal.Warp("warp.vrt", path, format="VRT", xRes=60, yRes=60, dstNodata=99, srcSRS="EPSG:3035", dstSRS="EPSG:3035").FlushCache()
    for name in "warp.vrt", f"DERIVED_SUBDATASET:AMPLITUDE:{path}":
        assert "valid range" in cli.refusal("run", name)


def test_a_zarr_arrays_valid_range_may_be_in_real_units(cli):
    cells = squares([10, 20, 50, 70], dtype=np.int16)
    assert cells_of(cli.census(zarr(cells, scale_factor=0.01, valid_range=[0.15, 0.55]))) == counts(cells[np.isin(cells, [20, 50])])


def test_a_zarr_array_whose_signed_bytes_mean_unsigned_ones_is_refused(cli):
    cells = squares([10, 190, 210]).view("int8")
    assert "_Unsigned" in cli.refusal("run", zarr(cells, _Unsigned="true", valid_range=[1, 220]))


GRASS = "north: 5800000\nsouth: 5797000\neast: 503000\nwest: 500000\nrows: 100\ncols: 100\n"
ESRI = "ncols 100\nnrows 100\nxllcorner 500000\nyllcorner 5797000\ncellsize 30\n"


def text_grid(head, cells, gap):
    Path("map.asc").write_text(head + "".join(f" {' '.join(row)}\n" for row in np.where(disc(), cells.astype(str), gap)))
    return "map.asc"


@pytest.mark.parametrize(("head", "word"), [
    (GRASS, "*"), (GRASS + "null: *\n", "*"), (ESRI + "NODATA_value nan\n", "nan"), (ESRI + "NODATA_value NA\n", "NA"),
], ids=["grass", "declared", "nan", "NA"])  # fmt: skip
def test_u215_a_word_for_no_data_in_a_text_grid_is_not_class_0(cli, head, word):
    cells = squares([0, 1])
    path = Path(text_grid(head, cells, word))
    assert f"the word {word}," in cli.refusal("run", path)
    path.write_text(path.read_text().replace(word, "-9999"))
    assert cells_of(cli.census(path, "--nodata", -9999)) == counts(cells[disc()])


def test_u215_a_word_in_the_header_alone_does_not_take_class_0(cli):
    assert "the word *," in cli.refusal("run", text_grid(GRASS + "null: *\n", squares([0, 1]), "1"))


@pytest.mark.parametrize("word", ["nan", "null"])
def test_a_text_grid_of_floats_may_hold_the_words_that_gdal_reads(cli, word):
    cells = squares([0, 1], dtype=float)
    assert cells_of(cli.census(text_grid(f"{ESRI}NODATA_value {word}\n", cells, word))) == counts(cells[disc()])


@pytest.mark.parametrize("side", ["ncols", "nrows"])
def test_v803_a_text_grid_with_more_values_than_its_header_says_is_refused(cli, side):
    head = ESRI + "NODATA_value -9999\n"
    assert "10000 values, but its header says 9900" in cli.refusal(
        "run", text_grid(head.replace(f"{side} 100", f"{side} 99"), squares([0, 1]), "-9999"))
    path = Path(text_grid(head, squares([0, 1]), "-9999"))
    path.write_text(path.read_text() + "END\n\x1a")
    assert cells_of(cli.census(path)) == counts(squares([0, 1])[disc()])


def test_v804_a_typographic_minus_is_not_class_0(cli):
    word = "\N{MINUS SIGN}9999"
    Path("map.asc").write_text(ESRI + "NODATA_value -9999\n" + " ".join(["1", word, "2", "0"] * 2500), encoding="utf-8")
    assert f"the word {word}," in cli.refusal("run", "map.asc")


@pytest.mark.parametrize(("head", "gap"), [("x,y,z\n", ","), ("", " "), ("x;y;cover\n", ";")])
def test_v804_na_in_an_xyz_file_is_not_class_0(cli, head, gap):
    cells, is_land = squares([0, 1]), disc()
    is_land[:50] = True  # GDAL does not recognise every such file that has a word in its first lines.
    text = head + "".join(f"{500015 + 30 * col}{gap}{5799985 - 30 * row}{gap}{value}\n"
                          for (row, col), value in np.ndenumerate(np.where(is_land, cells.astype(str), "NA")))  # fmt: skip
    Path("map.xyz").write_text(text)
    assert "the word NA," in cli.refusal("run", "map.xyz")
    Path("map.xyz").write_text(text.replace("NA", "-9999"))
    assert cells_of(cli.census("map.xyz", "--nodata", -9999)) == counts(cells[is_land])


def test_u208_a_tables_column_of_classes_counts_for_more_than_its_row_numbers(cli):
    names = {code: f"Cover {code}" for code in (11, 12, 21, 22, 23, 24, 31, 41, 42, 43, 52, 71, 81, 82, 90, 95)}
    fields = "".join(f'<FieldDefn index="{index}"><Name>{title}</Name><Type>{2 * index}</Type><Usage>0</Usage></FieldDefn>'
                     for index, title in enumerate(["Pixel Value", "Land Cover Class"]))  # fmt: skip
    rows = "".join(f'<Row index="{index}"><F>{code}</F><F>{names[code]}</F></Row>' for index, code in enumerate(names))
    save("map.tif", squares(list(names)), 250)
    Path("map.tif.aux.xml").write_text(
        '<PAMDataset><PAMRasterBand band="1"><GDALRasterAttributeTable Row0Min="0" BinSize="1">'
        f"{fields}{rows}</GDALRasterAttributeTable></PAMRasterBand></PAMDataset>"
    )
    assert names_of(cli.census("map.tif")) == names


@pytest.mark.parametrize("write", [netcdf, zarr])
def test_u209_cf_flags_name_the_classes(cli, write):
    path = write(squares([10, 70, 210]), flag_values=[10, 70, 210], flag_meanings="crops wood open_water")
    assert names_of(cli.census(path)) == {10: "crops", 70: "wood", 210: "open_water"}


def test_u212_a_reclass_that_names_each_of_400_codes_needs_no_star(cli):
    """A crosswalk for LANDFIRE's vegetation types is such a list."""
    cells = squares(range(7001, 7401), 240, dtype=np.int16)
    rules = "--reclass", ",".join(f"{code}={code % 7 + 1}" for code in range(7001, 7401))
    cli("import", save("map.tif", cells, -9999), *rules, "--to", "imported")
    for result in cli.census("map.tif", *rules), cli.census("map.tif", *rules, verb="verify"), cli.census("imported"):
        assert cells_of(result) == counts(cells % 7 + 1)


def test_u214_a_netcdf_files_bounds_are_not_offered_as_its_map(cli):
    assert ":cover" in cli.refusal("run", netcdf(squares([10, 70]), ["cover", "quality"]))


def test_u214_a_zarr_store_that_cannot_be_read_is_not_called_an_interrupted_import(cli):
    Path("store").mkdir()
    Path("store/zarr.json").write_text('{"zarr_format": 3, "node_type": "group"}')
    assert "Zarr 3" in cli.refusal("run", "store")


def test_the_refusal_of_red_green_and_blue_bands_mentions_pictures(cli):
    bands = np.stack([squares([1, 2])] * 3)
    assert "picture" in cli.refusal("run", save("colours.tif", bands, options=["PHOTOMETRIC=RGB"]))
    assert "picture" not in cli.refusal("run", save("years.tif", bands, options=["PHOTOMETRIC=MINISBLACK"]))
