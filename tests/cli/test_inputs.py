"""However a map is stored or cut up, the answer is the same to the bit."""

from pathlib import Path

import numpy as np
import pytest
from oracle import Oracle
from osgeo import gdal
from program import disagreements, metrics_of, read_csv
from sample_maps import land, save, squares


def test_tiles_threads_and_import_never_show(cli):
    path = save("map.tif", land(300, 1100), 20, (10, 25))
    cli("import", path, "--to", "imported")
    expected = cli.census(path, "--metrics", "all", verb="verify")
    for tile, threads in [(1, 4), (2, 1), (63, 3), (64, 8), (65, 2), (1000, 1), (10**9, 33)]:
        for source in path, "imported":
            job = "--metrics", "all", "--tile", tile, "--threads", threads
            assert cli.census(source, *job) == expected, (source, tile, threads)


@pytest.mark.parametrize(
    "how",
    [
        "-of COG -co BLOCKSIZE=256",
        "-of GTiff",
        "-of GTiff -co COMPRESS=LZW -co BLOCKYSIZE=7",
        "-of GTiff -co COMPRESS=DEFLATE -co BLOCKYSIZE=2200",
        "-of GTiff -co TILED=YES -co BLOCKXSIZE=400 -co BLOCKYSIZE=48 -co BIGTIFF=YES -ot Int16",
        "-of GTiff -ot Int32",
        "-of VRT",
        "-of HFA",
        "-of PNG",
    ],
)
def test_the_file_format_never_shows(cli, how):
    path = save("map.tif", np.tile(land(220, 130), (10, 10)), 20)
    gdal.Translate("copy", path, options=how)
    cli("import", "copy", "--to", "imported")
    for job in [], ["--window", "77,1000,1111,1150", "--tile", 100]:
        expected = cli.census(path, *job)
        assert cli.census("copy", *job) == expected
        assert cli.census("imported", *job) == expected


@pytest.mark.parametrize("nodata", [None, 20])
def test_the_gaps_of_a_mosaic_are_no_data(cli, nodata):
    cells = np.zeros((400, 5000), np.uint8)
    valid = np.zeros(cells.shape, bool)
    pieces = []
    for col, row in (0, 0), (150, 100), (4850, 200):
        piece = land(200, 150, seed=col)
        cells[row : row + 200, col : col + 150] = piece
        valid[row : row + 200, col : col + 150] = piece != nodata
        pieces.append(save(f"{col}.tif", piece, nodata, at=(4e6 + 30 * col, 3e6 - 30 * row)))
    gdal.BuildVRT("mosaic.vrt", pieces).FlushCache()
    cli("import", "mosaic.vrt", "--to", "imported")
    for source in "mosaic.vrt", "imported":
        assert cli.census(source)["digest"] == Oracle(cells, valid).digest


def derive_from_two_tiles(steps):
    """Makes a VRT by each step in turn, from two tiles of classes 1 and 2 that lie apart."""
    sources = [
        save(f"{code}.tif", np.full((10, 10), code, np.uint8), at=(4e6 + 600 * code, 3e6))
        for code in (1, 2)
    ]
    for number, step in enumerate(steps):
        tool, _, options = step.partition(" ")
        name = f"step{number}.vrt"
        if tool == "build":
            gdal.BuildVRT(name, sources, options=options.split()).FlushCache()
        else:
            make = {"warp": gdal.Warp, "translate": gdal.Translate}[tool]
            make(name, sources[0], options=f"-of VRT {options}").FlushCache()
        sources = [name]
    return sources[0]


def classes_of(result):
    return [level["class"] for level in result["classes"]]


@pytest.mark.parametrize(
    "steps",
    [
        ["build", "translate -tr 15 15"],
        ["build", "translate -scale 0 1 0 2"],
        ["build", "warp -t_srs EPSG:3857"],
        ["build", "translate -tr 15 15", "build"],
        ["build -vrtnodata -9999", "build -tr 15 15"],
    ],
    ids=", ".join,
)
def test_a_vrt_whose_gaps_would_be_class_0_is_refused_until_told_what_0_is(cli, steps):
    path = derive_from_two_tiles(steps)
    assert "step0.vrt has no no-data value" in cli.refusal("run", path)
    assert "class 0" in cli.refusal("import", path, "--to", "imported")
    assert 0 not in classes_of(cli.census(path, "--nodata", 0))
    assert 0 in classes_of(cli.census(path, "--nodata", "none"))


@pytest.mark.parametrize(
    "step", ["warp -dstnodata 255", "warp -dstnodata 0", "warp -dstalpha", "translate -tr 15 15 -a_nodata 255"]
)
def test_no_data_further_out_does_not_find_a_mosaics_gaps(cli, step):
    assert "step0.vrt has no no-data" in cli.refusal("run", derive_from_two_tiles(["build", step]))


@pytest.mark.parametrize(
    "steps",
    [
        ["build -vrtnodata 255", "warp -t_srs EPSG:3857"],
        ["build -vrtnodata 255", "translate -tr 15 15", "build"],
        ["build -addalpha", "warp -t_srs EPSG:3857"],
        ["build -srcnodata 3 -vrtnodata None"],
        ["build", "translate -srcwin -5 -5 40 20", "build"],
    ],
    ids=", ".join,
)
def test_gaps_that_are_marked_or_only_shifted_are_no_data(cli, steps):
    assert classes_of(cli.census(derive_from_two_tiles(steps))) == [1, 2]


def test_a_mosaics_gaps_are_found_whatever_it_is_called(cli):
    Path(derive_from_two_tiles(["build"])).rename("mosaic.tif")
    gdal.BuildVRT("outer.vrt", ["mosaic.tif"]).FlushCache()
    assert classes_of(cli.census("outer.vrt")) == [1, 2]
    gdal.Translate("finer.vrt", "mosaic.tif", options="-tr 15 15").FlushCache()
    assert "class 0" in cli.refusal("run", "finer.vrt")


@pytest.mark.parametrize("options", ["-tr 15 15", "-dstnodata 255"])
def test_a_piece_that_has_shrunk_leaves_no_gaps_beneath_a_resampling_or_a_warp(cli, options):
    gdal.BuildVRT("whole.vrt", [save("map.tif", squares((1, 2), 40))], VRTNodata=255).FlushCache()
    make = gdal.Warp if "nodata" in options else gdal.Translate
    make("outer.vrt", "whole.vrt", options=f"-of VRT {options}").FlushCache()
    assert classes_of(cli.census("outer.vrt")) == [1, 2]
    save("map.tif", land(30, 40, (1, 2)))
    assert "build the VRT again" in cli.refusal("run", "outer.vrt")


def test_a_map_written_over_another_does_not_inherit_its_notes(cli):
    cli("synth", "map.tif", "--size", "300x200", "--preset", "typical")
    expected = cli.census("map.tif")
    gdal.Open("map.tif").BuildOverviews("NEAREST", [2])
    Path("map.tif.aux.xml").write_text(
        '<PAMDataset><PAMRasterBand band="1"><NoDataValue>10</NoDataValue></PAMRasterBand></PAMDataset>')
    cli("synth", "map.tif", "--size", "300x200", "--preset", "typical", "--overwrite")
    assert cli.census("map.tif") == expected
    assert not Path("map.tif.ovr").exists()


def test_a_resampled_map_without_gaps_keeps_its_class_0(cli):
    gdal.BuildVRT("whole.vrt", [save("map.tif", squares((0, 1), 40))], VRTNodata=255).FlushCache()
    gdal.Translate("finer.vrt", "whole.vrt", options="-tr 15 15").FlushCache()
    assert classes_of(cli.census("finer.vrt")) == [0, 1]


@pytest.mark.parametrize(
    "dtype, codes",
    [(np.uint16, (0, 255, 256, 65535)), (np.int16, (-32768, -1, 0, 32767)), (np.uint8, range(255))],
)
def test_any_codes_are_classes(cli, dtype, codes):
    cells = land(60, 1100, codes, dtype=dtype)
    cells[0, : len(codes)] = codes
    answer = ["--fill", "none"] if dtype != np.uint8 else []
    cli("import", save("map.tif", cells), *answer, "--to", "imported")
    for source in ["map.tif", *answer], ["imported"]:
        result = cli.census(*source)
        assert classes_of(result) == list(codes)
        assert result["digest"] == Oracle(cells, np.ones(cells.shape, bool)).digest


def test_mask_band_and_nodata_option_hide_cells(cli):
    cells, shown = land(100, 100), land(100, 100, (255, 0), seed=2)
    dataset = gdal.Open(save("map.tif", cells, 20), gdal.GA_Update)
    dataset.CreateMaskBand(gdal.GMF_PER_DATASET)
    dataset.GetRasterBand(1).GetMaskBand().WriteArray(shown)
    del dataset
    for option, valid in [
        ([], (shown > 0) & (cells != 20)),
        (["--nodata", 0], (shown > 0) & (cells != 0)),
        (["--nodata", "none"], cells >= 0),
    ]:
        assert cli.census("map.tif", *option)["digest"] == Oracle(cells, valid).digest


def test_band_option_picks_a_band(cli):
    bands = np.stack([land(50, 50, seed=seed) for seed in range(3)])
    assert cli.census(save("3.tif", bands), "--band", 2) == cli.census(save("1.tif", bands[1]))


def test_degrees_off_the_globe_give_counts_and_ratios_but_no_sizes(cli):
    cells = land(100, 100)
    in_metres = metrics_of(cli.census(save("metres.tif", cells), "--medians"))
    path = save("degrees.tif", cells, epsg=4326, cell=(0.001, 0.001), at=(6, 150))
    result = cli.census(path, "--medians", "--patches", "patches.csv")
    assert "degrees" in result["warnings"][0] and "degrees" in cli.attempt("run", path).stderr
    assert {(p["area_ha"], p["perimeter_m"]) for p in read_csv("patches.csv")} == {("", "")}

    # A metric needs the size of a cell if it changes with that size.
    doubled = metrics_of(cli.census(save("doubled.tif", cells, cell=(60, 60)), "--medians"))
    sized = {key[1] for key in in_metres if in_metres[key] != pytest.approx(doubled[key])}
    assert {"ca", "ed", "area_mn", "frac_mn"} <= sized and not {"np", "lpi", "shape_mn"} & sized
    expected = {key: None if key[1] in sized else value for key, value in in_metres.items()}
    assert disagreements(metrics_of(result), expected) == {}


@pytest.mark.parametrize(
    "place, words",
    [({"epsg": None}, "taken as metres"), ({"epsg": 32632, "at": (2e6, 1e6)}, "distorts"), ({}, "")],
)
def test_doubtful_areas_come_with_a_warning(cli, place, words):
    cli("import", save("map.tif", land(10, 10), **place), "--to", "imported")
    for source in "map.tif", "imported":
        said = cli.attempt("run", source).stderr
        assert words in said and said.count("\n") == bool(words)
        assert cli.census(source)["landscape"]["metrics"]["ta"] == 9
