"""A code means one thing in all that a job reads, or the job is refused by every route."""

from pathlib import Path

import numpy as np
import pytest
from api_checks import census
from osgeo import gdal
from sample_maps import counts, save, squares
from sample_shapes import box, save_shapes

CELLS = squares([12, 23, 24, 48])
NAMES = {12: "Crop", 23: "Forest, broad-leaved", 24: "Conifers", 48: "Bog"}
GROUPS = "--group forest=23,24 --group other=*"
IMPORTS = {
    "plain": "land.tif",
    "named": "named.tif",
    "spelt": "spelt.tif",
    "swapped": "swapped.tif",
    "renumbered": "renumbered.tif",
    "holed": "holed.tif",
    "joined": "land.tif --reclass 24=23",
    "exchanged": "land.tif --reclass 23=24,24=23",
    "corine": "land.tif --legend corine",
    "grouped": f"land.tif {GROUPS}",
    "narrower": "land.tif --group forest=23 --group other=*",
    "wetter": f"land.tif {GROUPS} --group bog=48",
    "harmonised": "renumbered.tif --group forest=53,54 --group other=*",
    "lowland": "heights.tif --reclass ..<300=1,*=2",
    "upland": "heights.tif --reclass 400..=2,*=1",
    "inverted": "land.tif --reclass 23=2,24=2,*=1",
    "zeroed": "holed.tif --reclass 23=1,*=48",
    "low": "heights.tif --group low=..<500",
    "kept": "land.tif --reclass 12=12,*=99",
    "translated": "renumbered.tif --reclass 42=12,*=99",
    "heights": "heights.tif --reclass ..<500=1,500..=2",
}


def save_named(name, cells, names, **more):
    file = gdal.Open(save(name, cells, nodata=255, **more), gdal.GA_Update)
    file.GetRasterBand(1).SetCategoryNames([names.get(code, "") for code in range(100)])
    return name


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    """Each of its maps is also a folder of that name."""
    cluster = new_module_cluster("--control-nodes", 1, workers=1)
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(cluster.dir.parent)
        save("land.tif", CELLS, nodata=255)
        save("holed.tif", CELLS, nodata=48)
        save("heights.tif", np.tile(np.arange(0, 1000, 10, np.int16), (100, 1)), nodata=-9999)
        save_named("named.tif", CELLS, NAMES)
        save_named("spelt.tif", CELLS, NAMES | {23: "forest (broadleaved)", 24: "Class 24", 50: "Town"})
        save_named("swapped.tif", CELLS, NAMES | {12: "Bog", 48: "Crop"})
        save_named("renumbered.tif", CELLS + 30, {code + 30: name for code, name in NAMES.items()})
        save_shapes("clear.geojson", "land.tif", [box(0, 0, 8, 8, code=12, name="site")])
        save_shapes("plant.geojson", "land.tif", [box(0, 0, 8, 8, code=1)])
        for name, words in IMPORTS.items():
            cluster.run("import", *words.split(), "--to", name)
            cluster.run("import", name, "--name", name)
        yield cluster


def refusal(cluster, *words):
    done = cluster.run(*words, check=False)
    assert (done.returncode, done.stdout) == (2, ""), (words, done.stderr)
    return done.stderr


def cells_in(result):
    return {each["class"]: each["cells"] for each in result["classes"]}


def save_legend(cluster, name, legend, file="land.tif"):
    cluster.run("import", file, "--name", name)
    assert cluster.request("PUT", f"/v1/maps/{name}/legend", json={"legend": legend}).ok


@pytest.mark.parametrize(("job", "words", "remedy"), [
    ("named swapped --kind change", "12 is 'Crop' in one and 'Bog' in the other", "--legend corine"),
    ("named renumbered --kind change", "'Crop' is 12 in one and 42 in the other", "--legend dynamicworld"),
    ("named swapped --group crop=12 --group other=*", "name their classes differently", "--legend corine"),
    ("named swapped --reclass 12=23", "12 is 'Crop' in one", "--legend corine"),
    ("named swapped --reclass 23=48", "48 is 'Bog' in one", "--legend dynamicworld"),
    ("named renumbered --reclass 12=nodata", "'Crop' is 42 in one and 12 in the other", "--legend dynamicworld"),
    ("named swapped --kind morphology --forest 12", "name their classes differently", "--legend corine"),
    ("plain holed --kind change", "48, which is no-data in the other", "--reclass 48=nodata"),
    ("corine plain --kind change", "48, which is no-data in the other", "--reclass 48=48"),
    ("joined plain --kind change", "24, which the other's import turned into 23", GROUPS),
    ("plain exchanged --kind change", "23, which the other's import turned into 24", "--reclass 23=23,24=24"),
    ("grouped wetter --kind change", "turned 48 into 2, and the other's into 3", "--reclass 3=2"),
    ("grouped narrower --kind change", "turned 24 into 1, and the other's into 2", "--reclass 1=1"),
    ("joined plain --kind change --reclass 23=1,24=2,12=2", "24, which the other's import turned into 23", None),
    ("grouped narrower --kind change --reclass 1=5,2=6", "turned 24 into 1, and the other's into 2", None),
    ("plain holed --kind change --reclass 48=12", "48, which is no-data in the other", None),
    ("lowland heights --kind change", "turned 300 into 2, and the other's into 1", "--reclass 1=1"),
    ("lowland upland --kind change", "turned 300 into 2, and the other's into 1", "--reclass 1=1"),
    ("grouped inverted --kind change", "turned 23 into 1, and the other's into 2", "--reclass 1=1"),
    ("kept translated --kind change", "turned 12 into 12, and the other's into 99", "--reclass 12=12"),
    ("named swapped --mmu 30cells --mmu-fill 12", "name their classes differently", "--legend dynamicworld"),
    ("plain --mask holed:48", "its no-data value", None),
    ("grouped --edits clear.geojson", "turned any 12 into 2", "--reclass 12=12"),
    ("grouped grouped --kind change --edits clear.geojson", "turned any 12 into 2", "--reclass 12=2"),
    ("grouped --kind rank --candidates clear.geojson --to-class 12", "turned any 12 into 2", "--reclass 12=12"),
    ("plain --kind rank --candidates clear.geojson --to-class 1 " + GROUPS, "not the group 'forest'", "--group new=1"),
    ("plain --edits plant.geojson " + GROUPS, "not the group 'forest'", "--group new=1"),
    ("plain --mask heights:..<500", "those that it has now: 1", None),
    ("plain --mask heights:500..", "those that it has now: 1", None),
    ("plain --mask grouped:23", "turned into 1", None),
    ("plain --mask grouped", "the value 0", None),
    ("plain --mask joined:23.5..30", "turned into 23", None),
])
def test_a_conflict_is_refused_until_an_option_settles_it(cluster, job, words, remedy):
    for verb in "run", "verify", "query", "submit":
        assert words in refusal(cluster, verb, *job.split())
    if remedy:
        assert census(cluster, "query", *job.split(), *remedy.split()) == census(cluster, "verify", *job.split(), *remedy.split())


@pytest.mark.parametrize("job", ["--kind change", "--group crop=12 --group other=*"])
def test_w415_a_legend_settles_only_the_codes_that_it_names(cluster, tmp_path, job):
    legend = tmp_path / "legend.csv"
    words = ["named", "swapped", *job.split(), "--legend", str(legend)]
    for rows in "12,,#ff0000", "23,Wood,#00ff00", "12,Field,#ff0000":
        legend.write_text(f"class,name,colour\n{rows}\n")
        for verb in "run", "query":
            assert "name their classes differently" in refusal(cluster, verb, *words)
    legend.write_text("class,name\n12,Field\n48,Moor\n")
    assert census(cluster, "query", *words) == census(cluster, "verify", *words)


def test_files_are_compared_like_their_imports(cluster):
    assert "differently" in refusal(cluster, "change", "named.tif", "swapped.tif")
    assert "no-data in the other" in refusal(cluster, "change", "holed.tif", "land.tif")
    assert "no-data in the other" in refusal(cluster, "change", "holed.tif", "land.tif", "--fill", "none")
    assert "turned into 23" in refusal(cluster, "change", "joined", "land.tif")
    cluster.run("change", "named.tif", "spelt.tif")


@pytest.mark.parametrize("dates", ["named spelt", "plain named", "grouped harmonised", "exchanged exchanged"])
def test_maps_of_one_scheme_show_no_change(cluster, dates):
    for verb in "run", "query":
        transitions = census(cluster, verb, *dates.split(), "--kind", "change")["transitions"]
        assert sum(each["cells"] for each in transitions if each["from"] == each["to"]) == CELLS.size


def test_a_series_may_follow_several_schemes_and_a_mask_its_present_codes(cluster):
    for verb in "run", "query":
        assert [cells_in(each) for each in census(cluster, verb, "named", "swapped")["layers"]] == [counts(CELLS)] * 2
        joined = census(cluster, verb, "named", "swapped", "--reclass", "24=23")["layers"]
        assert [cells_in(each) for each in joined] == [counts(np.where(CELLS == 24, 23, CELLS))] * 2
        assert cells_in(census(cluster, verb, "plain", "--mask", "heights:1")) == counts(CELLS[:, :50])
        assert cells_in(census(cluster, verb, "plain", "--mask", "low")) == counts(CELLS[:, :50])
        assert cells_in(census(cluster, verb, "plain", "--mask", "heights:2..")) == counts(CELLS[:, 50:])
        assert cells_in(census(cluster, verb, "plain", "--mask", "zeroed:48")).keys() == {12, 24}
        assert cells_in(census(cluster, verb, "plain", "--mask", "joined:20..30")).keys() == {23, 24}


def test_a_saved_legend_reaches_every_analysis_masks_and_zones(cluster):
    save_legend(cluster, "saved", "corine")
    for job in [
        "{} --kind density --forest 23 --side 9",
        "{} --kind morphology --forest 23",
        "{} --kind rank --candidates clear.geojson --to-class 23",
        "{0} {0} --kind change",
        "plain --mask {}",
        "plain --mask {}:12,24..48",
        "plain --mask {}:20..<49",
        "plain --region-set map:{}",
    ]:
        expected = census(cluster, "query", *job.format("corine").split())
        assert expected != census(cluster, "query", *job.format("plain").split())
        for route in ["query"], ["submit", "--wait"]:
            assert census(cluster, *route, *job.format("saved").split()) == expected, job
    focal = "--kind focal --metric pr --side 9 --keep-focal --wait".split()
    assert census(cluster, "submit", "saved", *focal)["values"]["most"] == 3
    (layer,) = census(cluster, "query", "save*", "--kind", "morphology", "--forest", 23)["layers"]
    assert layer == {"layer": "saved", **census(cluster, "run", "land.tif", "--legend", "corine", "--kind", "morphology", "--forest", 23)}


def test_a_change_reads_each_date_by_its_saved_legend(cluster):
    save_legend(cluster, "early", {"12": "Crop", "23": "Forest"}, save("early.tif", np.minimum(CELLS, 24), nodata=255))
    save_legend(cluster, "late", {"12": "Crop", "48": "No data"})
    save_legend(cluster, "boggy", {"48": "Bog"})
    save_legend(cluster, "other", {"12": "Forest"})
    for route in ["query"], ["submit", "--wait"]:
        transitions = census(cluster, *route, "early", "late", "--kind", "change")["transitions"]
        assert {each["to"]: each["cells"] for each in transitions} == {None if code == 48 else code: n for code, n in counts(CELLS).items()}
    for verb in "query", "submit":
        assert "no-data in the other" in refusal(cluster, verb, "late", "plain", "--kind", "change")
        assert "'Bog'" in refusal(cluster, verb, "late", "boggy", "--kind", "change")
        assert "'Forest'" in refusal(cluster, verb, "early", "other", "--kind", "change")
    assert "differently" in refusal(cluster, "import", "named.tif", "--from", "other", "--name", "mended")


def test_a_new_version_does_not_make_land_of_a_saved_legends_no_data(cluster):
    save_legend(cluster, "yearly", "corine")
    cluster.run("import", "land.tif", "--name", "yearly", "--overwrite")
    assert cells_in(census(cluster, "query", "yearly")).keys() == {12, 23, 24}
    for other in "named.tif", save("foreign.tif", squares([12, 48, 77])):
        assert "--fill 48" in refusal(cluster, "import", other, "--name", "yearly", "--overwrite")
    cluster.run("import", "land.tif", "--name", "yearly", "--overwrite", "--reclass", "23=1,*=0")
    assert cells_in(census(cluster, "query", "yearly")).keys() == {0, 1}


def test_tiles_that_name_a_code_differently_need_a_legend(cluster):
    Path("tiles").mkdir()
    save_named("tiles/west.tif", CELLS, NAMES)
    save_named("tiles/east.tif", CELLS, NAMES | {12: "Town"}, at=(4e6 + 3000, 3e6))
    assert "'Town'" in refusal(cluster, "run", "tiles")
    assert "'Town'" in refusal(cluster, "import", "tiles", "--name", "tiles")
    assert cells_in(census(cluster, "run", "tiles", "--legend", "corine"))[12] == 2 * counts(CELLS)[12]


def test_u110_so_do_the_tiles_of_a_vrt(cluster):
    tiles = save_named("west.tif", CELLS, NAMES), save_named("east.tif", CELLS, NAMES | {12: "Town"}, at=(4e6 + 3000, 3e6))
    gdal.BuildVRT("tiles.vrt", list(tiles)).FlushCache()
    assert "'Town'" in refusal(cluster, "run", "tiles.vrt")


@pytest.mark.parametrize(("correction", "words", "remedy"), [
    ("swapped.tif --from named", "12 is 'Crop' in one and 'Bog' in the other", "--reclass 12=48,48=12"),
    ("holed.tif --from plain", "declares 48 as no-data", "--nodata none"),
    ("holed.tif --from plain --reclass 9=12", "declares 48 as no-data", "--nodata none"),
    ("holed.tif --from plain --reclass 9=48", "declares 48 as no-data", "--nodata none"),
    ("--edits clear.geojson --from grouped", "turned any 12 into 2", "--reclass 12=12"),
    ("--edits clear.geojson --from plain --reclass 12=23", "only to tiles", "land.tif"),
    ("--edits clear.geojson --from plain --fill 48", "only to tiles", "land.tif --tile-nodata erase"),
])
def test_a_correction_in_other_codes_is_not_stored(cluster, tmp_path, correction, words, remedy):
    for target in ["--to", tmp_path / "new"], ["--name", "new"]:
        assert words in refusal(cluster, "import", *correction.split(), *target)
    cluster.run("import", *correction.split(), *remedy.split(), "--to", tmp_path / "new")
