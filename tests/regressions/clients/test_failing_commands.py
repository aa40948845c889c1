"""Commands that fail, race or have little room leave whole files and an honest status."""

import json
import os
import resource
import signal
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal

from ..census_maps import write_tiled_map
from ..output_files import noise, read, write, write_bytes_map


@pytest.mark.parametrize("extension", ["fgb", "gml", "sql"])
def test_a4_a_layer_that_did_not_fit_on_the_disk_is_an_error(invoke, extension):
    """A limit on the size of files stands in for the full disk. The program treats both alike."""
    invoke("synth", "map.tif", "--size", "200x150", "--preset", "dense", check=True)
    name = f"out.{extension}"
    job = ("run", "map.tif", "--polygons", name, "--threads", 1, "--overwrite")
    assert invoke(*job).returncode == (0 if extension == "fgb" else 2)
    if extension != "fgb":
        return  # The format is no longer offered.
    whole = read(name)
    limits = range(len(whole) // 4096 * 4096, 0, -4096) if extension == "fgb" else [len(whole) - 10]
    for limit in limits:
        done = invoke(*job, limit=(resource.RLIMIT_FSIZE, limit))
        size = os.path.getsize(name)
        assert done.returncode != 0 and size == len(whole), (
            f"exit status {done.returncode}, and {size} of {len(whole)} bytes in place of the good old file")


def lines(path):
    return sorted(read(path).splitlines())


def test_a7_a_table_on_redirected_stdout_is_not_written_over_by_the_summary(invoke):
    write_bytes_map("map.tif", noise(60, 60))
    invoke("run", "map.tif", "--patches", "control.csv", check=True)
    with open("out.csv", "w") as out:  # As with "> out.csv".
        done = invoke("run", "map.tif", "--patches", "/dev/stdout", stdout=out)
    assert done.returncode == 0
    lost = set(lines("control.csv")) - set(lines("out.csv"))
    assert not lost, f"{len(lost)} lines of the table are gone"


def test_a7_a_download_to_appended_stdout_keeps_what_the_file_held(invoke, new_cluster, monkeypatch):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(cluster.roster["servers"]))
    monkeypatch.setenv("PATCHCENSUS_TOKEN", cluster.roster["token"])
    invoke("synth", "--name", "map", "--size", "30x30", "--preset", "typical", check=True)
    job = invoke("submit", "map", "--keep-patches", check=True).stdout.strip()
    write("all.csv", "rows of earlier jobs\n")
    with open("all.csv", "a") as out:  # As with ">> all.csv".
        done = invoke("patches", job, "/dev/stdout", "--wait", stdout=out)
    assert read("all.csv").startswith(b"rows of earlier jobs\n"), f"emptied, with exit status {done.returncode}"


def test_a8_an_import_that_reports_success_beside_another_can_be_read(invoke, patchcensus_path):
    def digest(path):
        done = invoke("run", path, "--format", "json")
        return json.loads(done.stdout)["digest"] if done.returncode == 0 else done.stderr

    invoke("synth", "first.tif", "--size", "16384x8192", "--preset", "typical", check=True)
    invoke("synth", "second.tif", "--size", "100x100", "--preset", "typical", check=True)

    def start(name):
        return subprocess.Popen([patchcensus_path, "import", name, "--to", "map", "--threads", "1"],
                                stderr=subprocess.DEVNULL)

    imports = {"first.tif": start("first.tif")}
    try:
        while not (os.path.isdir("map") and any(name.endswith(".cells") for name in os.listdir("map"))):
            assert imports["first.tif"].poll() is None
            time.sleep(0.002)
        imports["first.tif"].send_signal(signal.SIGSTOP)  # Only so that the order is certain.
        assert not os.path.exists("map/manifest")
        imports["second.tif"] = start("second.tif")
        try:
            imports["second.tif"].wait(10)
        except subprocess.TimeoutExpired:
            pass  # It may wait for the first.
        imports["first.tif"].send_signal(signal.SIGCONT)
        succeeded = [name for name, process in imports.items() if process.wait(60) == 0]
    finally:
        for process in imports.values():
            process.kill()
    for name in succeeded:
        assert digest("map") == digest(name), f"these all ended with status 0: {succeeded}"


def test_a9_a_job_that_ends_with_bad_input_leaves_no_output_and_replaces_none(invoke):
    write_bytes_map("map.tif", noise(20, 20))
    write("old.csv", "the last good table")
    done = invoke("run", "map.tif", "--grid", 10, "--patches", "old.csv", "--polygons", "new.csv", "--overwrite",
               "--regions-out", "no-such-folder/regions.gpkg")
    assert done.returncode == 2
    assert (read("old.csv")[:19], os.path.exists("new.csv")) == (b"the last good table", False)


def test_a9_a_rerun_that_runs_out_of_room_keeps_the_old_outputs_together(invoke):
    write_bytes_map("old.tif", noise(60, 60, seed=1))
    write_bytes_map("new.tif", noise(60, 60, seed=2))
    outputs = ("--labels", "ids.tif", "--polygons", "patches.geojson", "--overwrite")
    invoke("run", "old.tif", *outputs, check=True)
    before = read("ids.tif"), read("patches.geojson")
    done = invoke("run", "new.tif", *outputs, limit=(resource.RLIMIT_FSIZE, 100_000))
    assert done.returncode != 0
    assert read("patches.geojson") == before[1]
    assert read("ids.tif") == before[0], "the ids are now those of another map than the polygons"


def test_a9_ctrl_c_leaves_nothing_of_an_import(invoke, patchcensus_path):
    words = "synth --size 40000x40000 --preset typical --to map --threads 1".split()
    process = subprocess.Popen([patchcensus_path, *words])
    try:
        while not (os.path.isdir("map") and any(name.endswith(".cells") for name in os.listdir("map"))):
            if any(name.startswith(".patchcensus") for name in os.listdir()):
                break  # It is being staged elsewhere.
            assert process.poll() is None
            time.sleep(0.01)
        process.send_signal(signal.SIGINT)
        assert process.wait(60) != 0
    finally:
        process.kill()
    assert [name for _, _, names in os.walk(".") for name in names] == []


def test_a12_focal_reads_a_map_in_strips_piece_by_piece(invoke):
    """The map has 123 MB of cells, and the job may have 700 MB."""
    invoke("synth", "tiled.tif", "--size", "60000x2048", "--preset", "sparse", check=True)
    gdal.Translate("strips.tif", "tiled.tif", creationOptions=["COMPRESS=PACKBITS"])  # GDAL's usual layout.
    job = ("out.tif", "--metric", "pland", "--class", 10, "--side", 3, "--threads", 2, "--overwrite")
    limit = (resource.RLIMIT_DATA, 700 << 20)
    invoke("focal", "tiled.tif", *job, limit=limit, check=True)
    done = invoke("focal", "strips.tif", *job, limit=limit)
    assert done.returncode == 0, done.stderr


def test_a13_synth_with_more_parts_than_tiles_does_not_crash(invoke):
    invoke("synth", "--tiles", "control", "--size", "100x100", "--part", "1/100", check=True)
    done = invoke("synth", "--tiles", "third", "--size", "100x100", "--part", "3/100")
    assert done.returncode == 0, done.stderr


def test_a16_a_warning_that_cannot_be_written_does_not_abort_the_program(invoke):
    write_bytes_map("map.tif", noise(10, 10))
    with open("/dev/full", "w") as full:
        invoke("run", "map.tif", stderr=full, check=True)
        with_a_warning = invoke("run", "map.tif", "--reclass", "99=1", stderr=full)
        with_an_error = invoke("run", "no-such-map.tif", stderr=full)
    assert with_a_warning.returncode == 0
    assert with_an_error.returncode == 2


def test_n54_regions_out_on_a_full_disk_is_an_error(invoke):
    """The disk fills before the rows of some class have been written."""
    cells = np.arange(3600, dtype=np.uint16).reshape(60, 60) // 400 + 1
    write_tiled_map("map.tif", cells, (4e6, 30, 0, 3e6, 0, -30), 3035)
    for kibibytes in 8, 24, 48, 72, 96:
        done = invoke("run", "map.tif", "--grid", 10, "--regions-out", "out.gpkg", limit=(resource.RLIMIT_FSIZE, kibibytes << 10))
        assert (done.returncode, os.listdir()) == (2, ["map.tif"]), done.stderr


def test_n63_an_import_claims_no_index_that_had_no_room(invoke):
    job = ("synth", "--size", "1500x1500", "--to")
    assert "and an index" in invoke(*job, "whole", check=True).stderr
    cells, index = (next(Path("whole").glob(each)).stat().st_size for each in ("*.cells", "index/*.index*"))
    assert cells < index
    said = invoke(*job, "cramped", check=True, limit=(resource.RLIMIT_FSIZE, cells)).stderr
    assert "and an index" not in said and "no room for the whole index" in said


def test_n64_an_import_for_regions_that_lacks_memory_has_failed(invoke):
    for megabytes in range(60, 250, 10):
        done = invoke("synth", "--size", "4000x4000", "--to", f"map-{megabytes}", "--for-regions", "--threads", 1,
                      limit=(resource.RLIMIT_AS, megabytes << 20))
        assert done.returncode != 3, done.stderr
        if done.returncode == 0:
            break
