"""Fill is not land: a map that seems to hold some is refused, until --fill says what that value is."""

import re
from pathlib import Path

import numpy as np
import patchcensus
import pytest
from osgeo import gdal
from sample_maps import counts, disc, land, save, squares

FOREST = ("--group", "forest=3,4", "--group", "other=*")


def cells_by_class(cli, *words):
    return {each["class"]: each["cells"] for each in cli.census(*words)["classes"]}


def answers_to(cli, *words):
    """What the refusal says to give --fill, first to leave the value out and then to count it."""
    return re.findall(r"--fill ([\w,-]*\w)", cli.refusal("run", *words))


def check_is_asked(cli, cells, value, *more, inside=None, **saving):
    """The map is refused, and both answers work."""
    save("map.tif", cells, **saving)
    assert answers_to(cli, "map.tif", *more) == [str(value), "none"]
    data = cells != saving.get("nodata")
    inside = cells != value if inside is None else inside
    assert cells_by_class(cli, "map.tif", "--fill", value) == counts(cells[data & inside])
    assert cells_by_class(cli, "map.tif", "--fill", "none") == counts(cells[data])


@pytest.mark.parametrize("size", [9, 34, 100, 1500])
def test_zeros_round_a_plot_of_any_size_are_asked_about(cli, size):
    check_is_asked(cli, squares([3, 4, 15, 21], size) * disc(size), 0)


def test_zeros_round_a_plot_of_one_class_are_asked_about(cli):
    check_is_asked(cli, np.uint8(42 * disc(34)), 0)


@pytest.mark.parametrize("size", [100, 1500])
@pytest.mark.parametrize("shape", ["one corner", "one row", "bay", "wedges", "ring", "small island"])
def test_padding_of_any_shape_is_asked_about(cli, shape, size):
    y, x = np.indices((size, size)) / size
    inside = {
        "one corner": x + y < 1.08,
        "one row": y < 1 - 1.5 / size,
        "bay": (abs(x - 0.5) > 0.2) | (y > 0.3),
        "wedges": (y > 0.03 * x) & (x < 1 - 0.03 * y) & (y < 0.97 + 0.03 * x) & (x > 0.03 - 0.03 * y),
        "ring": disc(size) & (np.hypot(x - 0.5, y - 0.5) > 0.1),
        "small island": np.hypot(x - 0.3, y - 0.7) < 0.12,
    }[shape]
    check_is_asked(cli, squares([3, 4, 15, 21], size) * inside, 0, *FOREST)


@pytest.mark.parametrize(
    "value, dtype",
    [(255, "uint8"), (48, "uint8"), (-128, "int16"), (-1, "int16"), (-9999, "float32"), (-32768, "int16"), (65535, "uint16")],
)
def test_other_usual_values_are_asked_about(cli, value, dtype):
    check_is_asked(cli, np.where(disc(), squares([0, 1]).astype(int), value).astype(dtype), value)


@pytest.mark.parametrize("nodata", [9999, -128])
def test_padding_is_asked_about_whatever_no_data_value_is_declared(cli, nodata):
    cells = squares([10, 20, 30], dtype="int16" if nodata > 0 else "uint8") * disc()
    cells[40:50, 40:50] = max(nodata, 10)
    check_is_asked(cli, cells, 0, nodata=nodata)


@pytest.mark.parametrize("size", [100, 1500])
def test_padding_within_the_no_data_of_a_warp_is_asked_about(cli, size):
    clipped = squares([1, 2, 3], size) * disc(size)
    check_is_asked(cli, np.pad(clipped, size // 7, constant_values=255), 0, nodata=255)


@pytest.mark.parametrize("nodata, held", [(-128, 128), (-1, 255), (-9999, 241)])
def test_what_a_cast_made_of_a_no_data_value_is_asked_about_wherever_it_lies(cli, nodata, held):
    check_is_asked(cli, squares([1, 2, held]), held, nodata=nodata)


@pytest.mark.parametrize("size", [100, 1500])
@pytest.mark.parametrize("value, dtype", [(-9999, "int16"), (255, "uint8")])
def test_a_value_that_is_no_percentage_is_asked_about_wherever_it_lies(cli, value, dtype, size):
    cover = squares(range(101), size, dtype=dtype)
    cover[size // 4, size // 4] = value
    check_is_asked(cli, cover, value)
    forest = "--group", "forest=30..", "--group", "other=*"
    assert f"--fill {value}" in cli.refusal("run", "map.tif", *forest)
    assert cells_by_class(cli, "map.tif", *forest, "--fill", value)[1] == ((cover >= 30) & (cover <= 100)).sum()


@pytest.mark.parametrize("size", [100, 1500])
@pytest.mark.parametrize("value, dtype", [(0, "uint8"), (255, "uint8"), (-128, "int16"), (256, "uint16")])
def test_padding_that_also_marks_clouds_is_asked_about(cli, value, dtype, size):
    clear = disc(size) & (squares(range(5), size, seed=3) > 0)
    check_is_asked(cli, np.where(clear, squares([11, 21, 41], size, dtype=int), value).astype(dtype), value)


@pytest.mark.parametrize("value, dtype", [(-32768, "int16"), (65535, "uint16"), (-999, "float32"), (9999, "int16")])
def test_clouds_far_from_every_class_are_asked_about(cli, value, dtype):
    check_is_asked(cli, squares([1, 2, 3, value], dtype=dtype), value)


@pytest.mark.parametrize("size", [100, 1500])
def test_zeros_with_many_holes_are_asked_about_beside_classes_1_and_2(cli, size):
    check_is_asked(cli, squares([0, 1, 1, 2, 2, 3, 3], size) * disc(size), 0)


@pytest.mark.parametrize("size", [200, 1500])
def test_padding_in_one_small_corner_is_asked_about(cli, size):
    check_is_asked(cli, squares([1, 2, 3], size) * (np.indices((size, size)).sum(0) > 4), 0)


@pytest.mark.parametrize("size, place", [(100, 0.5), (1500, 0.5), (1500, 0.25)])
@pytest.mark.parametrize("classes", [[0, 1], [10, 20, 30]])
def test_a_cloud_that_lies_only_inland_is_asked_about(cli, classes, size, place):
    cells = squares(classes, size)
    cloud = slice(int(place * size), int(place * size) + 12)
    cells[cloud, cloud] = 255
    check_is_asked(cli, cells, 255)


@pytest.mark.parametrize("dtype", ["int16", "float32"])
def test_a_rare_255_is_not_forest_where_the_reader_applies_the_groups(cli, dtype):
    cover = squares(range(101), 1500, dtype=dtype)
    cover[375, 375] = 255
    forest = save("map.tif", cover), "--group", "forest=30..", "--group", "other=*"
    assert answers_to(cli, *forest) == ["255", "none"]
    assert cells_by_class(cli, *forest, "--fill", 255)[1] == (cover >= 30).sum() - 1
    assert cells_by_class(cli, *forest, "--fill", "none")[1] == (cover >= 30).sum()


@pytest.mark.parametrize("size", [320, 1280])
def test_a_damaged_block_elsewhere_does_not_spare_a_window_the_question(cli, size):
    cells = squares([1, 2, 3], size) * disc(size)
    raster = gdal.Open(save("map.tif", cells))
    last = size // 64 - 1
    with open("map.tif", "r+b") as file:
        file.seek(int(raster.GetRasterBand(1).GetMetadataItem(f"BLOCK_OFFSET_{last}_{last}", "TIFF")))
        file.write(b"damaged")
    window = "map.tif", "--window", f"0,0,{size // 2},{size // 2}"
    assert answers_to(cli, *window) == ["0", "none"]
    assert sum(cells_by_class(cli, *window, "--fill", 0).values()) == disc(size).sum() // 4


def test_a_255_that_alone_is_missing_from_the_legend_is_asked_about(cli):
    legend = "--legend", "worldcover"
    check_is_asked(cli, squares([10, 20, 30, 255]), 255, *legend)
    assert answers_to(cli, "map.tif", *legend, "--group", "wood=10", "--group", "other=*") == ["255", "none"]
    assert cells_by_class(cli, "map.tif", *legend, "--fill", 255).keys() == {10, 20, 30}


def test_a_0_that_alone_is_missing_from_the_legend_is_asked_about(cli):
    Path("legend.csv").write_text("value,name\n1,Wood\n2,Scrub\n3,Grass\n")
    cells = squares([0, 1, 1, 2, 2, 3, 3])
    for each in cells, cells * disc():
        check_is_asked(cli, each, 0, "--legend", "legend.csv")


@pytest.mark.parametrize("size", [100, 1500])
@pytest.mark.parametrize("value, classes", [
    (255, [1, 2, 3]), (255, [0, 1]), (255, [11, 41, 82]), (0, [10, 30, 40, 80]), (0, [11, 21, 41, 82]),
])
def test_fill_that_is_mixed_in_like_a_class_is_told_by_the_other_codes(cli, value, classes, size):
    check_is_asked(cli, squares([value, *classes], size), value)


@pytest.mark.parametrize("classes", [range(9), range(17), range(24), [0, 85, 170, 255], [0, 255], [0, 1]])
def test_codes_that_begin_at_0_or_span_the_byte_are_not_asked_about(cli, classes):
    cells = squares(classes)
    assert cells_by_class(cli, save("map.tif", cells)) == counts(cells)


@pytest.mark.parametrize("size", [200, 1500])
def test_zeros_round_clipped_tree_cover_are_asked_about_and_the_outline_settles_them(cli, size):
    cover = squares([0] * 100 + [*range(101)], size)
    assert cells_by_class(cli, save("whole.tif", cover)) == counts(cover)
    check_is_asked(cli, cover * disc(size), 0, "--group", "forest=30..", "--group", "other=*")
    assert "outline as regions" in cli.refusal("run", "map.tif")
    outline = save("outline.tif", np.uint8(disc(size)), nodata=0)
    (clip,) = cli.census("map.tif", "--fill", "none", "--regions", outline)["regions"]
    assert {each["class"]: each["cells"] for each in clip["classes"]} == counts(cover[disc(size)])


@pytest.mark.parametrize("size", [100, 1500])
def test_a_cropped_clip_is_asked_about_though_the_legend_calls_0_water(cli, size):
    check_is_asked(cli, squares([0, 1, 1, 2, 2, 4, 4], size) * disc(size), 0, "--legend", "dynamicworld")


@pytest.mark.parametrize("value, dtype", [(-2147483647, "int32"), (1e20, "float32"), (-999999, "int32")])
def test_huge_fill_does_not_fall_into_a_group(cli, value, dtype):
    save("map.tif", np.where(disc(), squares([3, 4, 15], dtype=int), value).astype(dtype))
    answer = re.search(r"--fill (\S+)", cli.refusal("run", "map.tif", *FOREST))[1]
    assert sum(cells_by_class(cli, "map.tif", *FOREST, "--fill", answer).values()) == disc().sum()


def test_a_value_that_the_map_itself_names_no_data_is_asked_about_wherever_it_lies(cli):
    cells = squares([0, 1, 2, 3])
    names = "".join(f"<Category>{name}</Category>" for name in ["Water", "Wood", "Field", "NoData"])
    save("named.tif", cells)
    Path("named.tif.aux.xml").write_text(
        f'<PAMDataset><PAMRasterBand band="1"><CategoryNames>{names}</CategoryNames></PAMRasterBand></PAMDataset>'
    )
    assert answers_to(cli, "named.tif") == ["3", "none"]
    assert cells_by_class(cli, "named.tif", "--fill", 3) == counts(cells[cells != 3])


def test_zeros_round_measurements_are_asked_about(cli):
    heights = np.float32(np.random.default_rng(1).uniform(0.5, 40, (100, 100)) * disc())
    tall = save("map.tif", heights), "--reclass", "20..=1,*=0"
    assert answers_to(cli, *tall) == ["0", "none"]
    assert cells_by_class(cli, *tall, "--fill", 0) == counts(np.uint8(heights >= 20)[disc()])


def test_a_border_for_fragstats_is_asked_about(cli):
    cells = -squares([1, 2, 3], dtype="int16")
    cells[1:-1, 1:-1] *= -1
    check_is_asked(cli, cells, "negative", inside=cells > 0)
    assert cells_by_class(cli, "map.tif", "--reclass", "..-1=nodata") == counts(cells[cells > 0])


def test_a_second_fill_is_asked_about_after_the_first(cli):
    cells = np.pad(squares([1, 2, 3]) * disc(), 5, constant_values=255)
    assert answers_to(cli, save("map.tif", cells), "--fill", 255) == ["255,0", "255,none"]
    assert cells_by_class(cli, "map.tif", "--fill", "255,0").keys() == {1, 2, 3}
    assert cells_by_class(cli, "map.tif", "--fill", "255,none").keys() == {0, 1, 2, 3}


@pytest.mark.parametrize("dtype", ["uint8", "int16"])
def test_the_question_is_the_same_for_every_job_and_layout(cli, dtype):
    cells = squares([3, 4, 15], 1200, dtype=dtype) * disc(1200)
    question = cli.refusal("run", save("map.tif", cells))
    Path("tiles").mkdir()
    save("tiles/north.tif", cells[:500])
    save("tiles/south.tif", cells[500:], at=(4e6, 3e6 - 500 * 30), options=())
    jobs = [FOREST, ("--reclass", "*=1"), ("--reclass", "0=3"), ("--window", "590,590,9,9"), ("--grid", 50)]
    jobs += [("--tile", 7), ("--threads", 1), ("--nodata", 99)]
    commands = [("run", "map.tif", *job) for job in jobs] + [("run", "tiles"), ("verify", "map.tif")]
    commands += [("import", "map.tif", "--to", "imported"), ("density", "map.tif", "--forest", 3, "--side", 3)]
    for words in commands:
        assert cli.refusal(*words) == question, words


@pytest.mark.parametrize(
    "words",
    [("--nodata", 0), ("--reclass", "0=nodata"), ("--group", "a=3", "--group", "b=4,15"), ("--legend", "mapbiomas")],
)
def test_a_job_that_leaves_the_value_out_is_not_asked(cli, words):
    result = cli.census(save("map.tif", squares([3, 4, 15]) * disc()), *words)
    assert (result["landscape"]["cells"], result["warnings"]) == (disc().sum(), [])


@pytest.mark.parametrize("words", [("--nodata", "none"), ("--legend", "dynamicworld")])
def test_a_job_that_calls_the_value_a_class_is_not_asked(cli, words):
    cells = np.pad(squares([1, 2, 4]) * disc(), 5)  # An island.
    assert cells_by_class(cli, save("map.tif", cells), *words) == counts(cells)


@pytest.mark.parametrize("size", [60, 1500])
@pytest.mark.parametrize("kind", ["forest", "mask of 255", "class 0", "class 0 on most of the land", "fields", "change"])
def test_a_map_that_can_be_told_from_a_padded_one_is_not_asked_about(cli, kind, size):
    cells = {
        "forest": lambda: land(size, size, (0, 1)),
        "mask of 255": lambda: land(size, size, (255, 1)),
        "class 0": lambda: land(size, size),
        "class 0 on most of the land": lambda: land(size, size, (0, 0, 0, 1, 2)),
        "fields": lambda: squares([1, 2, 3], size) * squares([0, 0, 1], size, seed=2),
        "change": lambda: squares([-2, -1, 0, 1], size, dtype="int16"),
    }[kind]()
    assert cells_by_class(cli, save("map.tif", cells)) == counts(cells)


@pytest.mark.parametrize("answer, classes", [("0", {1, 2, 3}), ("none", {0, 1, 2, 3})])
def test_an_imported_map_keeps_the_answer(cli, answer, classes):
    cli("import", save("map.tif", squares([1, 2, 3]) * disc()), "--to", "imported", "--fill", answer)
    assert cli.census("imported") == cli.census("map.tif", "--fill", answer)
    assert cells_by_class(cli, "imported").keys() == classes
    assert "were settled when" in cli.refusal("run", "imported", "--fill", 0)


def test_each_of_two_maps_has_its_own_fill(cli):
    save("a.tif", squares([1, 2, 3]) * disc())
    save("b.tif", np.uint8(np.where(disc(), squares([1, 2, 3], seed=2), 255)))
    change = cli.census("a.tif", "b.tif", "--before-fill", 0, "--after-fill", 255, verb="change")
    assert sum(each["cells"] for each in change["transitions"] if each["from"] and each["to"]) == disc().sum()


@pytest.mark.parametrize("text", ["", "zero", "nan", "0,,1", "1,2,3,4,5,6,7,8,9"])
def test_a_malformed_fill_is_refused(cli, text):
    assert "--fill must be" in cli.refusal("run", save("map.tif", squares([1, 2])), "--fill", text)


@pytest.mark.parametrize("legend", ["corine", "legend.csv"])
def test_a_legends_own_code_for_no_data_is_left_out(cli, legend):
    Path("legend.csv").write_text("value,name\n2,Town\n12,Field\n23,Wood\n48,NODATA\n")
    cells = squares([2, 12, 23, 48])
    cli("import", save("map.tif", cells, nodata=128), "--to", "imported")
    for raster in "map.tif", "imported":
        assert cells_by_class(cli, raster, "--legend", legend) == counts(cells[cells != 48])
        grouped = cells_by_class(cli, raster, "--legend", legend, "--group", "wood=23", "--group", "other=*")
        assert grouped[2] == np.isin(cells, (2, 12)).sum()
        assert cells_by_class(cli, raster, "--legend", legend, "--reclass", "48=48") == counts(cells)
    assert cells_by_class(cli, "map.tif", "--legend", legend, "--fill", "none") == counts(cells)


def test_a_no_data_value_that_hides_a_class_of_the_legend_is_refused(cli):
    cells = squares([0, 1, 2, 4, 6])
    cli("import", save("map.tif", cells, nodata=0), "--to", "imported")
    legend = "--legend", "dynamicworld"
    for words in ("run", "map.tif"), ("run", "imported"), ("import", "map.tif", "--to", "other"):
        assert "in the legend 0 is the class 'Water'" in cli.refusal(*words, *legend)
    assert cells_by_class(cli, "map.tif", *legend, "--nodata", "none") == counts(cells)
    assert cells_by_class(cli, "map.tif", *legend, "--fill", 0) == counts(cells[cells != 0])
    assert cells_by_class(cli, "imported", *legend, "--reclass", "0=nodata") == counts(cells[cells != 0])


def test_a_product_that_lacks_some_of_the_classes_is_named(cli):
    (warning,) = cli.census(save("map.tif", squares([1, 2, 10])), "--legend", "worldcover")["warnings"]
    assert "The legend worldcover lacks some of the map's classes: 1, 2;" in warning


@pytest.mark.parametrize("job", [("--grid", 50), ("--reclass", "2=1"), FOREST])
@pytest.mark.parametrize("dtype", ["uint8", "int16"])
def test_every_job_compares_the_legend_with_the_map(cli, job, dtype):
    cli("import", save("map.tif", squares([1, 2, 3, 4, 10], dtype=dtype)), "--to", "imported")
    for raster in ["map.tif"], ["map.tif", "--fill", "none"], ["imported"]:
        warnings = cli.census(*raster, "--legend", "worldcover", *job)["warnings"]
        assert sum("lacks some of the map's classes: 1, 2, 3, 4;" in each for each in warnings) == 1


def test_another_products_legend_drops_no_class(cli):
    cells = squares([0, 1, 2, 4])
    cli("import", save("map.tif", cells), "--to", "imported")
    for words in ("run", "map.tif"), ("run", "imported", "--grid", 50), ("import", "map.tif", "--to", "other"):
        assert "would leave out 0 as no-data" in cli.refusal(*words, "--legend", "worldcover")
    assert cells_by_class(cli, "imported", "--legend", "worldcover", "--reclass", "0=nodata") == counts(cells[cells > 0])


def test_a_legend_that_has_none_of_the_classes_is_named(cli):
    Path("legend.csv").write_text("value,name\n111,Town\n311,Wood\n")
    (warning,) = cli.census(save("map.tif", squares([1, 23])), "--legend", "legend.csv")["warnings"]
    assert "The legend has none of the classes here: 1, 23;" in warning
    assert cli.census(save("part.tif", squares([1, 111])), "--legend", "legend.csv")["warnings"] == []


@pytest.mark.filterwarnings("ignore::patchcensus.MapWarning")
@pytest.mark.parametrize("form", ["path", "array", "masked array"])
def test_python_is_asked_in_its_own_words(cli, patchcensus_path, monkeypatch, form):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    cells = squares([1, 2, 3]) * disc()
    raster = {"path": save("map.tif", cells), "array": cells, "masked array": np.ma.masked_equal(cells, 99)}[form]
    with pytest.raises(patchcensus.BadInput, match='give fill="0" to leave it out, or fill="none" to'):
        patchcensus.run(raster)
    assert list(patchcensus.run(raster, fill=0).classes.index) == [1, 2, 3]
    for answer in {"fill": "none"}, {"nodata": "none"}:
        assert list(patchcensus.run(raster, **answer).classes.index) == [0, 1, 2, 3]


def test_python_takes_a_list_of_fills(cli, patchcensus_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    path = save("map.tif", np.pad(squares([1, 2, 3]) * disc(), 5, constant_values=255))
    assert list(patchcensus.run(path, fill=[0, 255]).classes.index) == [1, 2, 3]


def test_a_vrt_of_a_padded_map_is_asked_about(cli):
    gdal.BuildVRT("map.vrt", [save("map.tif", squares([1, 2, 3]) * disc())]).FlushCache()
    assert answers_to(cli, "map.vrt") == ["0", "none"]
    assert cells_by_class(cli, "map.vrt", "--fill", 0).keys() == {1, 2, 3}


def test_no_warning_says_that_fill_is_counted(cli):
    save("map.tif", squares([10, 20, 255]), nodata=255)
    assert "255 counts as a class" in str(cli.census("map.tif", "--nodata", 10)["warnings"])
    assert "255 counts as a class" not in str(cli.census("map.tif", "--nodata", 10, "--fill", 255)["warnings"])
