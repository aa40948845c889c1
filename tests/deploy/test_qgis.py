"""The plug-in, installed from its ZIP file into a new profile of a headless QGIS."""

import csv
import os
import shutil
import sys
import zipfile
from pathlib import Path

import pytest
from support.commands import ROOT, output_of


@pytest.fixture
def in_qgis(patchcensus_path, samples, tmp_path):
    plugins = tmp_path / "profiles/default/python/plugins"
    archive = output_of(sys.executable, ROOT / "qgis/build_plugin.py", tmp_path).strip()
    zipfile.ZipFile(archive).extractall(plugins)
    shutil.copy(samples / "clc.tif", tmp_path)
    environment = os.environ | {
        "PATCHCENSUS": str(patchcensus_path),
        "PATH": "/usr/bin",  # QGIS must start Debian's Python.
        "PLUGINS": str(plugins),
        "QGIS_CUSTOM_CONFIG_PATH": str(tmp_path),
        "QT_QPA_PLATFORM": "offscreen",
        "TMPDIR": str(tmp_path),
    }
    return lambda *command: output_of(*command, cwd=tmp_path, env=environment)


def test_the_algorithms(in_qgis):
    # In a process of its own, since QGIS changes GDAL's settings.
    checks = Path(__file__).with_name("in_qgis.py")
    in_qgis(sys.executable, "-m", "pytest", "--tb=short", "--noconftest", "-p", "no:cacheprovider", checks)


def test_qgis_process_takes_a_census(in_qgis, tmp_path):
    # Debian 12 wraps the command in a script that does not work.
    command = shutil.which("qgis_process.bin") or "qgis_process"
    in_qgis(command, "plugins", "enable", "patchcensus_qgis")
    in_qgis(command, "run", "patchcensus:census", "--", "INPUT=clc.tif", "GROUP=forest=23..25; other=*",
            f"CLASSES={tmp_path}/classes.csv", f"LANDSCAPE={tmp_path}/landscape.csv")
    with open(tmp_path / "classes.csv", encoding="utf-8-sig") as file:
        assert {row["class"]: row["np"] for row in csv.DictReader(file)}["1"] == "158"
