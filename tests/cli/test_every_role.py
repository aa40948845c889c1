"""A troublesome raster is read alike as a map, a later date, a tile, a correction, a mask and zones."""

import os

import netCDF4
import numpy as np
import pytest
from osgeo import gdal
from sample_maps import counts, disc, save, squares
from test_fill import cells_by_class
from test_stored_values import any_cli, shell  # noqa: F401

LAND = squares([1, 2, 3], 60)
HAS_DATA = np.indices(LAND.shape)[1] // 20 != 1


def with_gap(value, dtype):
    return np.where(HAS_DATA, LAND.astype(int), value).astype(dtype)


def mosaic(dtype):
    for col in 0, 40:
        save(f"{col}.tif", LAND[:, col:col + 20].astype(dtype), at=(4e6 + 30 * col, 3e6))
    shell("gdalbuildvrt it.vrt 0.tif 40.tif")
    return "it.vrt"


def folder(dtype):
    os.mkdir("it")
    for col in 0, 40:
        save(f"it/{col}.tif", LAND[:, col:col + 20].astype(dtype), at=(4e6 + 30 * col, 3e6))
    return "it"


def masked(cells=LAND):
    file = gdal.Open(save("it.tif", cells), gdal.GA_Update)
    file.CreateMaskBand(gdal.GMF_PER_DATASET)
    file.GetRasterBand(1).GetMaskBand().WriteArray(HAS_DATA * 255)
    return "it.tif"


def made_by(command):
    shell(command)
    return command.split()[-1]


def stack_of_a_masked_file():
    shell(f"gdalbuildvrt -separate it.vrt {masked()}")
    return "it.vrt"


def netcdf(stored, order="yx", **attributes):
    with netCDF4.Dataset("it.nc", "w", format="NETCDF4_CLASSIC") as file:
        for name, first, step in ("y", 3e6 - 15, -30), ("x", 4e6 + 15, 30):
            file.createDimension(name, 60)
            file.createVariable(name, "f8", name)[:] = first + step * np.arange(60)
            file[name].setncatts({"standard_name": f"projection_{name}_coordinate", "units": "m"})
        file.createVariable("crs", "i4").spatial_ref = gdal.Open("land.tif").GetProjection()
        file.createVariable("cover", stored.dtype, tuple(order))[:] = stored if order == "yx" else stored.T
        file["cover"].setncatts({"grid_mapping": "crs", **attributes})
    return "it.nc"


def copy_as(name):
    shell(f"gdal_translate {save('it.tif', with_gap(-1, 'int16'), -1)} {name}")
    return name


TROUBLES = {
    "undeclared NaN": lambda: save("it.tif", with_gap(np.nan, "float32")),
    "a gap between bytes": lambda: mosaic("uint8"),
    "a gap between wide tiles": lambda: mosaic("int32"),
    "unsigned bytes": lambda: netcdf(with_gap(250, "uint8").view("int8"), _Unsigned="true", valid_min=np.int32(1), valid_max=np.int32(220)),
    "transposed": lambda: netcdf(with_gap(500, "int16"), "xy", valid_max=np.int16(9)),
    "Erdas Imagine": lambda: copy_as("it.img"),
    "GeoPackage": lambda: copy_as("it.gpkg"),
    "ASCII grid": lambda: copy_as("it.asc"),
    "a folder of bytes": lambda: folder("uint8"),
    "a folder of wide tiles": lambda: folder("int32"),
    "a mask band": masked,
    "a stack that lost the mask": stack_of_a_masked_file,
    "an alpha band": lambda: made_by(f"gdalwarp -dstalpha {masked()} alpha.tif"),
    "a warp": lambda: made_by(f"gdalwarp -dstnodata 9 {masked()} it.vrt"),
    "no-data in a side file": lambda: made_by(f"gdal_translate -co PROFILE=GeoTIFF {save('a.tif', with_gap(9, 'uint8'), 9)} it.tif"),
}


@pytest.mark.parametrize("trouble", TROUBLES)
def test_the_same_cells_have_data_in_every_role(any_cli, trouble):
    cli, right = any_cli, counts(LAND[HAS_DATA])
    save("land.tif", LAND)
    it = TROUBLES[trouble]()
    assert cells_by_class(cli, it) == cells_by_class(cli, "land.tif", "--mask", it) == right
    if trouble != "transposed":
        shell(f"gdalbuildvrt list.vrt {it}{'/*' * os.path.isdir(it)}")
        assert cells_by_class(cli, "list.vrt") == right
    later = cli.census("land.tif", it)["layers"][1]
    assert {each["class"]: each["cells"] for each in later["classes"]} == right
    transitions = cli.census("land.tif", it, verb="change")["transitions"]
    assert {each["to"]: each["cells"] for each in transitions if each["to"] == each["from"]} == right
    zones = cli.census("land.tif", "--regions", it)["regions"]
    assert [(zone["region"], [(each["class"], each["cells"]) for each in zone["classes"] if each["cells"]]) for zone in zones] == [
        (str(code), [(code, cells)]) for code, cells in right.items()]
    by_zone = cli.census("land.tif", "land.tif", "--regions", it, verb="change")["regions"]
    assert {int(zone["region"]): sum(each["cells"] for each in zone["transitions"]) for zone in by_zone} == right
    kept = cli.census("land.tif", "land.tif", "--mask", it, verb="change")["transitions"]
    assert {each["to"]: each["cells"] for each in kept if each["cells"] and each["to"] is not None} == right
    cli("import", save("old.tif", LAND.T), "--to", "old")
    cli("import", it, "--from", "old", "--to", "new", "--tile-nodata=erase")
    cli("import", save("clean.tif", with_gap(9, "uint8"), 9), "--from", "old", "--to", "expected", "--tile-nodata=erase")
    assert cells_by_class(cli, "new") == cells_by_class(cli, "expected") != counts(LAND)


@pytest.mark.parametrize("dtype, gap, options", [("float32", np.nan, ""), ("int32", 0, "-vrtnodata 0")])
def test_a_lower_tile_of_zones_shows_through_as_that_of_a_map_does(any_cli, dtype, gap, options):
    shell(f"gdalbuildvrt {options} it.vrt {save('lower.tif', LAND.astype(dtype) * 70_000)} {save('upper.tif', with_gap(gap, dtype) * 70_000)}")
    zones = any_cli.census(save("land.tif", LAND), "--regions", "it.vrt")["regions"]
    assert {int(zone["region"]) / 70_000: zone["landscape"]["cells"] for zone in zones} == counts(LAND)


def test_the_warnings_of_zones_name_their_file(cli):
    shell(f"gdal_translate -a_scale 2 {save('land.tif', LAND)} it.tif")
    assert "The zones it.tif: The band has a scale of 2" in str(cli.census("land.tif", "--regions", "it.tif")["warnings"])


@pytest.mark.parametrize("trouble, warning", [("scale", "The band has a scale of 2"), ("skipped", "These files in the folder")])
def test_a_warning_about_the_cells_is_given_once_in_every_role(cli, trouble, warning):
    cli("import", save("land.tif", LAND), "--to", "old")
    if trouble == "scale":
        it = made_by("gdal_translate -a_scale 2 land.tif it.tif")
    else:
        it = folder("uint8")
        shell("echo text > it/notes.doc")
    assert str(cli.census(it)["warnings"]).count(warning) == 1
    assert warning in str(cli.census("land.tif", it, verb="change")["warnings"])
    for role, option in ("mask", "--mask"), ("zones", "--regions"):
        for verb, *maps in ("run", "land.tif"), ("change", "land.tif", "land.tif"):
            assert str(cli.census(*maps, option, it, verb=verb)["warnings"]).count(f"The {role} {it}: {warning}") == 1
    assert cli.attempt("import", it, "--from", "old", "--to", "new").stderr.count(f"The tile {it}: {warning}") == 1


def test_an_imported_folder_serves_as_a_mask_and_as_zones(cli):
    cli("import", save("it.tif", with_gap(9, "uint8"), 9), "--to", "it")
    assert cells_by_class(cli, save("land.tif", LAND.T), "--mask", "it") == counts(LAND.T[HAS_DATA])
    assert cli.census("land.tif", "--regions", "it")["regions"] == cli.census("land.tif", "--regions", "it.tif")["regions"]
    assert "--region-field" in cli.refusal("run", "land.tif", "--regions", "it", "--region-field", "id")


def test_a_folder_of_zones_is_asked_about_its_fill_and_both_answers_work(cli):
    os.mkdir("my zones")
    save("my zones/a.tif", with_gap(-9999, "int16"))
    refusal = cli.refusal("run", save("land.tif", LAND), "--regions", "my zones")
    for command, zones in zip(refusal.partition("out with: ")[2].split("; or count it with: "), (3, 4), strict=True):
        shell(command)
        assert len(cli.census("land.tif", "--regions", "fixed.vrt")["regions"]) == zones


def test_a_folder_with_both_tiles_and_shapes_is_asked_about(cli):
    job = save("land.tif", LAND), "--regions", folder("uint8")
    shell("gdaltindex -tileindex name plots.shp it/0.tif && cp plots.dbf it/0.tif.vat.dbf")
    assert [each["region"] for each in cli.census(*job)["regions"]] == ["1", "2", "3"]
    shell("mv plots.* it")
    assert "--region-layer plots" in cli.refusal("run", *job)
    assert [each["region"] for each in cli.census(*job, "--region-layer", "plots")["regions"]] == ["it/0.tif"]
    shell("rm it/*.tif*")
    assert [each["region"] for each in cli.census(*job)["regions"]] == ["it/0.tif"]


def test_a_file_that_is_cut_short_is_refused_in_every_role(cli):
    cli("import", save("land.tif", LAND), "--to", "old")
    shell("gdal_translate -of ENVI land.tif it.bil")
    os.truncate("it.bil", 2000)
    for words in [("run", "it.bil"), ("change", "land.tif", "it.bil"), ("run", "land.tif", "--mask", "it.bil"),
                  ("run", "land.tif", "--regions", "it.bil"), ("import", "it.bil", "--from", "old", "--to", "new")]:
        assert "it.bil" in cli.refusal(*words), words


def test_the_question_about_fill_names_the_file_if_there_are_several(cli):
    cli("import", save("land.tif", LAND), "--to", "old")
    save("it.tif", np.uint8(np.where(disc(60), LAND, 77)))
    for words in [("change", "land.tif", "it.tif"), ("run", "land.tif", "--mask", "it.tif"),
                  ("import", "it.tif", "--from", "old", "--to", "new")]:
        assert "it.tif has the value 77 round its rim" in cli.refusal(*words), words


@pytest.mark.parametrize("fill", [-9999, -32768, -500])
def test_a_masks_fill_is_asked_about_unless_its_rule_settles_it(cli, fill):
    heights = np.int16(np.where(disc(60), squares(range(1, 1000), 60, dtype=int), fill))
    job = save("land.tif", LAND), "--mask"
    save("dem.tif", heights)
    for rule in ":..<500", "":
        assert str(fill) in cli.refusal("run", *job, f"dem.tif{rule}")
    for rule, kept in ("0..<500", disc(60) & (heights < 500)), ("500..", heights >= 500), (f"{fill}..<500", heights < 500):
        assert cells_by_class(cli, *job, f"dem.tif:{rule}") == counts(LAND[kept])


@pytest.mark.parametrize("rule", ["0,2..", "0..1"])
def test_a_masks_rule_that_names_its_no_data_value_is_refused_with_a_remedy(cli, rule):
    job = save("land.tif", LAND), "--mask"
    refusal = cli.refusal("run", *job, f"{save('loss.tif', LAND - 1, 0)}:{rule}")
    shell(refusal.rpartition(": ")[2].replace("INPUT", "loss.tif"))
    assert cells_by_class(cli, *job, f"fixed.vrt:{rule}") == counts(LAND[LAND != (3 if rule == "0..1" else 2)])
