"""Makes the wheel for Windows: the Python package, and the program with its libraries as a second package.

    build-venv/bin/python deploy/wheel/build_windows_wheel.py BUILD_FOLDER FOLDER

Windows looks for a program's libraries beside it, so they cannot all go into Scripts. The command there is launcher.py.
"""

import re
import shutil
import sys
import tempfile
from pathlib import Path

from build_wheel import DATUM_GRIDS, HERE, run_module, unpack_python_package
from licences import gather_listed_licences

TAG = "py3-none-win_amd64"


def add_program(build: Path, home: Path) -> None:
    wheels = build / "root/wheels"
    shutil.copytree(wheels / "rasterio.libs", home)
    for data in ("gdal_data", "proj_data"):
        shutil.copytree(wheels / "rasterio" / data, home / data)
    for grid in DATUM_GRIDS:
        shutil.copy(Path("/usr/share/proj", grid), home / "proj_data")
    shutil.copy(build / "patchcensus.exe", home)
    shutil.copy(HERE / "launcher.py", home / "__init__.py")


def library_name(file: Path) -> str:
    """libcurl for libcurl-f27f….dll, and libtiff for tiff-64fb….dll."""
    return "lib" + re.sub(r"^lib|-[0-9a-f]{32}$", "", file.stem)


def main(build: Path, folder: Path) -> None:
    with tempfile.TemporaryDirectory(prefix="patchcensus-wheel-") as scratch:
        tree = unpack_python_package(Path(scratch))
        (about,) = tree.glob("*.dist-info")
        add_program(build, home := tree / "patchcensus_program")
        (about / "licenses").mkdir(exist_ok=True)
        libraries = [library_name(file) for file in home.glob("*.dll")]
        gather_listed_licences(libraries, about / "licenses", "bundled_windows.txt", "NOTICE_WINDOWS.txt")
        (about / "entry_points.txt").write_text("[console_scripts]\npatchcensus = patchcensus_program:main\n")
        (about / "WHEEL").write_text(f"Wheel-Version: 1.0\nRoot-Is-Purelib: false\nTag: {TAG}\n")
        folder.mkdir(parents=True, exist_ok=True)
        for old in folder.glob("patchcensus-*.whl"):
            old.unlink()
        run_module("wheel", "pack", "--dest-dir", folder, tree)
        print(folder / f"{about.stem}-{TAG}.whl")


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
