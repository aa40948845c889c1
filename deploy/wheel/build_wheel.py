"""Makes the wheel: the Python package, the program, and all that the program needs.

    build-venv/bin/python deploy/wheel/build_wheel.py PROGRAM FOLDER

pip installs the program as PREFIX/bin/patchcensus, and the rest in PREFIX/lib/patchcensus, where
src/base/bundle.h looks for it. journal/the-wheel.md says why it is made this way.
"""

import json
import platform
import shutil
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path

import elf
from licences import gather_licences

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
CACHE = ROOT / "build-wheel"
SERVERS = ["/usr/bin/etcd", "/usr/bin/etcdctl", "/usr/sbin/nats-server"]
# rasterio brings no grids for changes of datum. These are the ones that Debian's PROJ uses, so that
# polygons land on the same cells with either. They are in the public domain.
DATUM_GRIDS = ["BETA2007.gsb", "ntf_r93.gsb", "nzgd2kgrid0005.gsb"]
# Every system that the manylinux standard covers has these.
SYSTEM_LIBRARIES = {"ld-linux-x86-64", "libc", "libgcc_s", "libm", "libstdc++", "libz"}


def run_module(*words):
    return subprocess.check_output([sys.executable, "-m", *words], text=True)


def unpack_python_package(scratch):
    # setuptools leaves files beside its sources, and would pack stale ones the next time.
    leftovers = shutil.ignore_patterns("build", "*.egg-info")
    sources = shutil.copytree(ROOT / "python", scratch / "python", ignore=leftovers)
    run_module("pip", "wheel", "--no-deps", "--no-build-isolation", "--wheel-dir", scratch, sources)
    (pure,) = scratch.glob("*.whl")
    zipfile.ZipFile(pure).extractall(scratch / "wheel")
    return scratch / "wheel"


def add_gdal(bundle, scratch):
    for_any_python = ["--python-version=3.11", "--platform=manylinux_2_28_x86_64", "--no-deps"]
    run_module("pip", "install", *for_any_python, "--no-compile", "--root-user-action=ignore",
               "--target", scratch / "gdal", "--requirement", HERE / "rasterio.txt")
    shutil.copytree(scratch / "gdal/rasterio.libs", bundle)
    for data in ("gdal_data", "proj_data"):
        shutil.copytree(scratch / "gdal/rasterio" / data, bundle / data)
    for grid in DATUM_GRIDS:
        shutil.copy(Path("/usr/share/proj", grid), bundle / "proj_data")
    (gdal,) = bundle.glob("libgdal-*")
    gdal.rename(bundle / "libgdal.so")


def add_with_libraries(source, target, bundle, debians):
    """Takes a library from Debian only if GDAL did not bring it. With two copies of OpenSSL or
    libcurl in one process, the dynamic linker would mix their functions."""
    subprocess.run(["strip", "-o", target, source], check=True)
    elf.relax_versions(target)
    for needed in elf.needed_by(target):
        name = elf.library_name(needed)
        if ours := [file.name for file in bundle.iterdir() if elf.library_name(file.name) == name]:
            elf.patchelf("--replace-needed", needed, *ours, target)
        elif name not in SYSTEM_LIBRARIES:
            add_with_libraries(debians[needed], bundle / needed, bundle, debians)


def point_to_the_bundle(program, bundle):
    # Unlike RUNPATH, RPATH comes before whatever conda or a module has put in LD_LIBRARY_PATH.
    elf.patchelf("--force-rpath", "--set-rpath", "$ORIGIN/../lib/patchcensus", program)
    elf.patchelf("--force-rpath", "--set-rpath", "$ORIGIN", *bundle.glob("*.so*"))


def pack(tree, about, folder):
    """auditwheel finds the oldest systems that have all that the wheel asks for."""
    draft_tag = "py3-none-linux_x86_64"
    (about / "WHEEL").write_text(f"Wheel-Version: 1.0\nRoot-Is-Purelib: false\nTag: {draft_tag}\n")
    folder.mkdir(exist_ok=True)
    for old in folder.glob("patchcensus-*.whl"):
        old.unlink()
    run_module("wheel", "pack", "--dest-dir", folder, tree)
    draft = folder / f"{about.stem}-{draft_tag}.whl"
    systems = json.loads(run_module("auditwheel", "show", "--json", draft))["overall_tag"]
    return folder / run_module("wheel", "tags", "--remove", "--platform-tag", systems, draft).strip()


def main(program, folder):
    if platform.machine() != "x86_64":
        raise SystemExit("The wheel can be made only for x86-64; use ./dev package.")
    with tempfile.TemporaryDirectory(prefix="patchcensus-wheel-") as name:
        scratch = Path(name)
        tree = unpack_python_package(scratch)
        (about,) = tree.glob("*.dist-info")
        prefix = about.with_suffix(".data") / "data"
        bundle = prefix / "lib/patchcensus"
        add_gdal(bundle, scratch)
        installed = prefix / "bin/patchcensus"
        installed.parent.mkdir()
        add_with_libraries(program, installed, bundle, elf.paths_of_libraries(program))
        point_to_the_bundle(installed, bundle)
        for server in SERVERS:
            shutil.copy(server, bundle)
        (about / "licenses").mkdir(exist_ok=True)
        libraries = [elf.library_name(file.name) for file in bundle.glob("*.so*")]
        gather_licences(libraries, about / "licenses", CACHE)
        print(pack(tree, about, Path(folder)))


if __name__ == "__main__":
    main(*sys.argv[1:])
