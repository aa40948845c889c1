import shutil

import pytest

pytest.register_assert_rewrite("program")

from program import Program  # noqa: E402


@pytest.fixture
def cli(patchcensus_path, tmp_path, monkeypatch):
    """The program. It and the test both work in a new, empty folder."""
    monkeypatch.chdir(tmp_path)
    return Program(patchcensus_path)


@pytest.fixture
def cli_of_wheel(cli, venv_bin, tmp_path, monkeypatch):
    """The same, laid out with rasterio's GDAL as deploy/wheel/build_wheel.py does."""
    (libraries,) = venv_bin.parent.glob("lib/*/site-packages/rasterio.libs")
    bundle, program = tmp_path / "wheel/lib/patchcensus", tmp_path / "wheel/bin/patchcensus"
    bundle.mkdir(parents=True)
    program.parent.mkdir()
    shutil.copy(cli.path, program)
    (bundle / "libgdal.so").symlink_to(*libraries.glob("libgdal-*"))
    for data in "gdal_data", "proj_data":
        (bundle / data).symlink_to(libraries.with_name("rasterio") / data)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(libraries))
    yield Program(program)
    program.unlink()
