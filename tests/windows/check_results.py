"""Every number and file equals that of Linux's program with the same GDAL."""

import shutil
from pathlib import Path

import pytest
from arm.compare import COMMANDS, outcome


@pytest.fixture
def linux(patchcensus_path, venv_bin, tmp_path):
    (libraries,) = venv_bin.parent.glob("lib/*/site-packages/rasterio.libs")
    bundle = tmp_path / "lib/patchcensus"
    bundle.mkdir(parents=True)
    (tmp_path / "bin").mkdir()
    (bundle / "libgdal.so").symlink_to(*libraries.glob("libgdal-*"))
    for data in "gdal_data", "proj_data":
        (bundle / data).symlink_to(libraries.with_name("rasterio") / data)
    yield ["env", f"LD_LIBRARY_PATH={libraries}", shutil.copy(patchcensus_path, tmp_path / "bin")]
    shutil.rmtree(tmp_path / "bin")


def without_side_files(values):
    """GDAL ends their lines as the system does."""
    return {name: None if name.endswith(".aux.xml") else value for name, value in values.items()}


@pytest.mark.parametrize("command", COMMANDS, ids=lambda command: command[:40])
def test_equals_linux(windows, linux, samples, command):
    inputs = {"land": str(Path("land.tif").resolve()), "imported": str(Path("imported").resolve()), "samples": samples}
    outcome(linux, ["synth", inputs["land"], "--size", "1500x1100"])
    outcome(linux, ["import", inputs["land"], "--to", inputs["imported"]])
    words = [word.format(**inputs) for word in command.split()]
    expected = without_side_files(outcome(linux, words))
    assert expected
    assert without_side_files(outcome(windows.program, words)) == expected
