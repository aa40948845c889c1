"""The checks of `./dev wine`. Their files are not named test_*, so that no other command collects them."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

PREFIX = Path(__file__).resolve().parents[2] / "build-windows/wine"
VENV = PREFIX / "drive_c/venv"
SETTINGS = {"WINEPREFIX": str(PREFIX), "WINEDEBUG": "-all", "LC_ALL": "C.UTF-8", "DISPLAY": "", "MPLBACKEND": "agg",
            "WINEDLLOVERRIDES": "mscoree,mshtml,winedbg.exe=;ucrtbase=n,b"}


class Windows:
    program = ("wine", str(VENV / "Lib/site-packages/patchcensus_program/patchcensus.exe"))
    command = ("wine", str(VENV / "Scripts/patchcensus.exe"))

    def run(self, *words, status=0):
        done = subprocess.run([*self.program, *words], input="", capture_output=True, text=True, timeout=300)
        assert done.returncode == status, done.stderr
        return done

    def python(self, script):
        Path("script.py").write_text(script)
        done = subprocess.run(["wine", VENV / "Scripts/python.exe", "script.py"], input="", capture_output=True, text=True, timeout=600)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout


@pytest.fixture(scope="session")
def idle_program():
    """Wine's services then start once, and hold no pipe of a test."""
    with subprocess.Popen(["wine", "cmd"], env=os.environ | SETTINGS, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          stderr=subprocess.DEVNULL) as idle:
        idle.stdout.read(1)
        yield


@pytest.fixture
def windows(idle_program, samples, tmp_path, monkeypatch):
    """It works in a new folder that holds clc.tif."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("PATCHCENSUS", raising=False)
    shutil.copy(samples / "clc.tif", tmp_path)
    for name, value in SETTINGS.items():
        monkeypatch.setenv(name, value)
    return Windows()
