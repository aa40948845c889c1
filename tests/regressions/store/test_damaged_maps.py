"""A map that is cut short or damaged is refused, and never counted."""

import json
import os
import random
import subprocess
import tempfile
import zipfile
from pathlib import Path

import numpy as np
import pytest
from faults.sources import faults
from faults.sources.places import Places
from osgeo import gdal
from sample_maps import land, save

from ..small_maps import BLOBS, LAND, PLAIN, cells_by_class, census_or_none, counts_of, here, result_or_none, write_map


@pytest.mark.parametrize("driver, name, options, holder", [
    ("HFA", "land.img", ["USE_SPILL=YES"], "land.ige"),
    ("PCRaster", "land.map", ["PCRASTER_VALUESCALE=VS_NOMINAL"], "land.map"),
    ("PCIDSK", "land.pix", [], "land.pix"),
])
def test_i3_a_file_that_is_cut_short_is_refused(driver, name, options, holder):
    write_map(name, np.tile(LAND, (2, 2)), driver=driver, options=options)
    assert 0 not in cells_by_class(census_or_none(name))
    os.truncate(holder, os.path.getsize(holder) // 2)
    result = census_or_none(name)
    assert result is None, f"half of the file is gone, but the census has {cells_by_class(result)}"


@pytest.mark.parametrize("form", ["one strip", "large blocks", "warped VRT", "VRT of overlapping files"])
def test_k3_a_flipped_bit_in_a_deflated_geotiff_is_refused(cli, form):
    if form == "one strip":
        tall = land(3000, 900, codes=(1, 2, 3, 4))
        raster = file = save(here("map.tif"), tall, options=["COMPRESS=DEFLATE", "BLOCKYSIZE=3000"])
    elif form == "large blocks":
        blocks = ["COMPRESS=DEFLATE", "TILED=YES", "BLOCKXSIZE=4608", "BLOCKYSIZE=4608"]
        raster = file = save(here("map.tif"), np.tile(BLOBS, (7, 5)), options=blocks)
    else:
        raster, file = here("map.vrt"), save(here("map.tif"), BLOBS)
        if form == "warped VRT":
            gdal.Warp(raster, file, format="VRT", dstNodata=99)
        else:
            gdal.BuildVRT(raster, [file, save(here("east.tif"), BLOBS, at=(4e6 + 30 * 890, 3e6))])
    cli.census(raster)
    sound, dice, wrong = Path(file).read_bytes(), random.Random(1), 0
    for _ in range(30):
        damaged = bytearray(sound)
        damaged[dice.randrange(2000, len(sound))] ^= 1 << dice.randrange(8)
        Path(file).write_bytes(damaged)
        result = result_or_none(cli, raster)
        wrong += result is not None
    assert wrong == 0, f"{wrong} of 30 flipped bits were not noticed"


@pytest.mark.parametrize("raster", ["/vsizip/map.zip/map.tif", "/vsizip/map.zip/"])
def test_k8_damage_in_a_stored_zip_member_is_refused(cli, raster):
    with zipfile.ZipFile("map.zip", "w", zipfile.ZIP_STORED) as archive:
        archive.write(save("map.tif", BLOBS, options=PLAIN))
    assert cells_by_class(cli.census(raster)) == counts_of(BLOBS)
    damaged = bytearray(Path("map.zip").read_bytes())
    damaged[100_000:104_096] = bytes(4096)
    Path("map.zip").write_bytes(damaged)
    assert zipfile.ZipFile("map.zip").testzip() == "map.tif", "the archive's own checksum shows it"
    result = result_or_none(cli, raster)
    assert result is None, f"counted {cells_by_class(result)}"


def test_k10_a_missing_zarr_chunk_without_a_fill_value_is_no_class(cli):
    gdal.Translate(here("map.zarr"), save(here("map.tif"), BLOBS), format="Zarr", creationOptions=["BLOCKSIZE=256,256"])
    assert json.loads(Path("map.zarr/map/.zarray").read_text())["fill_value"] is None
    assert cells_by_class(cli.census("map.zarr")) == counts_of(BLOBS)
    os.remove("map.zarr/map/1.1")
    result = result_or_none(cli, "map.zarr")
    assert result is None


def test_i19_a_damaged_world_file_is_an_error():
    write_map("land.tif", crs=None, options=["PROFILE=BASELINE", "TFW=YES"])
    Path("land.tif.aux.xml").unlink(missing_ok=True)
    assert census_or_none("land.tif")["landscape"]["metrics"]["ta"] == 10_800
    os.truncate("land.tfw", 45)
    result = census_or_none("land.tif")
    assert result is None, f"the census has {result['landscape']['metrics']['ta']} ha"


def check_one_passing_disk_error_fails_no_netcdf_4_file(patchcensus_path, tmp_path, spelling, *words):
    with tempfile.TemporaryDirectory() as scratch, Places(Path(scratch)) as places:  # A socket needs a short path.
        gdal.Translate(f"{places.folder}/map.nc", save(str(tmp_path / "map.tif"), BLOBS), options="-co FORMAT=NC4")
        for moment in range(20):
            places.fault = faults.OneError(moment)
            outcome = subprocess.run([patchcensus_path, "run", spelling.format(places.folder / "map.nc"), "--format=json", *words], text=True,
                                     capture_output=True, timeout=60, env=os.environ | places.environment())
            assert outcome.returncode == 0, f"at the read {moment}: {outcome.stderr}"
            result = outcome.stderr[outcome.stderr.index("{"):] if words else outcome.stdout
            assert cells_by_class(json.loads(result)) == counts_of(BLOBS)


def test_k22_one_passing_disk_error_does_not_fail_a_netcdf_4_file(patchcensus_path, tmp_path):
    check_one_passing_disk_error_fails_no_netcdf_4_file(patchcensus_path, tmp_path, "{}")


def test_k22_one_passing_disk_error_does_not_fail_a_variable_of_a_netcdf_4_file(patchcensus_path, tmp_path):
    check_one_passing_disk_error_fails_no_netcdf_4_file(patchcensus_path, tmp_path, 'NETCDF:"{}":Band1')


def test_e9_one_passing_disk_error_does_not_fail_a_job_whose_table_goes_to_stdout(patchcensus_path, tmp_path):
    check_one_passing_disk_error_fails_no_netcdf_4_file(patchcensus_path, tmp_path, "{}", "--patches", "/dev/stdout")


def test_e9_nor_an_import_whose_legend_comes_from_a_pipe(cli, tmp_path):
    with tempfile.TemporaryDirectory() as scratch, Places(Path(scratch)) as places:
        gdal.Translate(f"{places.folder}/map.nc", save(str(tmp_path / "map.tif"), BLOBS), options="-co FORMAT=NC4")
        for moment in range(20):
            places.fault = faults.OneError(moment)
            cli("import", places.folder / "map.nc", "--to", moment, "--legend=/dev/stdin", input="class,name\n1,Heath\n",
                env=os.environ | places.environment())
            assert "Heath" in cli("run", moment)


def test_e23_an_outage_further_on_in_a_netcdf_4_file_costs_only_time(cli, tmp_path):
    with tempfile.TemporaryDirectory() as scratch, Places(Path(scratch)) as places:
        file = places.folder / "map.nc"
        gdal.Translate(str(file), save(str(tmp_path / "map.tif"), land(3000, 3000)), options="-co FORMAT=NC4")
        places.fault = faults.LongOutage()
        cli("import", file, "--to", "map", env=os.environ | places.environment() | {"FAILING_FROM_BYTE": str(2 << 20)})
        assert places.fault.has_struck and cli.census("map")["digest"] == cli.census("map.tif")["digest"]


def test_e9_a_table_that_has_begun_goes_on_where_it_stopped(cli, tmp_path):
    """The member of a VRT is opened again after the table's header has been written."""
    with tempfile.TemporaryDirectory() as scratch, Places(Path(scratch)) as places:
        gdal.Translate(f"{places.folder}/map.nc", save(here("map.tif"), land(60, 90)), options="-co FORMAT=NC4")
        gdal.Translate(here("map.vrt"), f"{places.folder}/map.nc", format="VRT")
        table = cli("run", "map.vrt", "--patches", "/dev/stdout")
        for moment in range(0, 100, 4):
            places.fault = faults.OneError(moment)
            assert cli("run", "map.vrt", "--patches", "/dev/stdout", env=os.environ | places.environment()) == table
