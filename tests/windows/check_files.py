"""Names, and what a run leaves behind."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from local_cluster import eventually
from osgeo import gdal


def hidden():
    return sorted(Path().glob(".*"))


def digest(windows, *words):
    return json.loads(windows.run("run", *words, "--format=json").stdout)["digest"]


@pytest.mark.parametrize("names", [("out.csv", "OUT.CSV"), ("łąka.csv", "ŁĄKA.csv"), ("out.csv", ".\\Out.csv")])
def test_names_that_differ_in_case_are_one_file(windows, names):
    refused = windows.run("run", "clc.tif", "--patches", names[0], "--polygons", names[1], "--overwrite", status=2)
    assert "Two outputs" in refused.stderr
    assert os.listdir() == ["clc.tif"]


def test_an_output_does_not_replace_the_map_in_another_case(windows):
    before = Path("clc.tif").read_bytes()
    windows.run("run", "clc.tif", "--labels", "CLC.TIF", "--overwrite", status=2)
    assert Path("clc.tif").read_bytes() == before


@pytest.mark.parametrize("name", ["Łąka", "森林 2020", "🌲", "a.b [1] 100%"])
def test_any_name_works_and_nothing_else_stays(windows, name):
    os.mkdir(name)
    shutil.copy("clc.tif", f"{name}/{name}.tif")
    for _ in range(2):
        windows.run("run", f"{name}\\{name}.tif", f"--labels={name}\\{name}_.tif", "--polygons", f"{name}\\{name}.shp",
                    "--patches", f"{name}\\{name}.csv", "--overwrite")
    assert {f"{name}.csv", f"{name}.shp", f"{name}.dbf", f"{name}_.tif"} < set(os.listdir(name))
    assert not list(Path(name).glob(".*"))
    windows.run("import", f"{name}\\{name}.tif", "--to", f"{name}\\new\\{name}")
    assert digest(windows, f"{name}\\new\\{name}") == digest(windows, "clc.tif")


def test_a_mosaic_finds_the_tiles_beside_it(windows):
    os.mkdir("tiles")
    gdal.Translate("tiles/clc.tif", "clc.tif", srcWin=[0, 0, 500, 500])
    gdal.BuildVRT("tiles/all.vrt", ["tiles/clc.tif"]).FlushCache()
    expected = digest(windows, "tiles/clc.tif")
    assert expected != digest(windows, "clc.tif")
    whole = "Z:" + str(Path.cwd()).replace("/", "\\")
    for name in "tiles\\all.vrt", f"{whole}\\tiles\\all.vrt", f"{whole}\\tiles", "tiles\\[a-c]l*.tif":
        assert digest(windows, name) == expected, name


def test_a_failed_run_leaves_nothing(windows):
    os.truncate("clc.tif", os.path.getsize("clc.tif") // 2)
    windows.run("run", "clc.tif", "--labels", "labels.tif", "--polygons", "outlines.gpkg", "--patches", "patches.csv", status=2)
    assert os.listdir() == ["clc.tif"]


@pytest.fixture
def endless_run(windows):
    gdal.Translate("huge.vrt", "clc.tif", width=900_000, height=900_000).FlushCache()
    words = ["run", "huge.vrt", "--threads=1", "--patches=never.csv"]
    with subprocess.Popen([*windows.program, *words], stdin=subprocess.DEVNULL) as run:
        try:
            eventually(lambda: list(Path().glob(".*/new/never.csv")), seconds=120)
            yield run
        finally:
            run.kill()


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGINT])
def test_the_next_run_clears_what_a_cancelled_one_left(windows, endless_run, ending):
    in_use = hidden()
    windows.run("run", "clc.tif", "--patches=beside.csv")
    assert hidden() == in_use
    endless_run.send_signal(ending)
    endless_run.wait()
    windows.run("run", "clc.tif", "--patches=next.csv")
    assert sorted(os.listdir()) == ["beside.csv", "clc.tif", "huge.vrt", "next.csv"]


def test_files_that_a_cancelled_run_had_set_aside_stay(windows, endless_run):
    aside = hidden()[0] / "old/mine.csv"
    aside.write_text("mine")
    endless_run.kill()
    endless_run.wait()
    windows.run("run", "clc.tif", "--patches=next.csv")
    assert aside.read_text() == "mine"


def test_a_failing_stderr_changes_no_outcome(windows):
    with open("/dev/full", "wb") as full:
        assert subprocess.run([*windows.program, "run", "absent.tif"], stdin=subprocess.DEVNULL, stderr=full).returncode == 2


@pytest.mark.parametrize("words", [["open", "clc.tif"], ["cluster", "up", "--dir", "nodes"], ["worker", "--help"]])
def test_the_commands_of_nodes_say_that_they_need_linux(windows, words):
    assert "need Linux" in windows.run(*words, status=2).stderr
