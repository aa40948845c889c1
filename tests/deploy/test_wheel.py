"""The wheel, installed where there is nothing but Python."""

import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from osgeo import gdal
from support.commands import ROOT, output_of


def make_minimal_debian(folder):
    # The root's apt treats dates as this machine's does.
    options = [f"--aptopt={line}" for line in output_of("apt-config", "dump").splitlines()
               if line.startswith("Acquire::Check-")]
    output_of("mmdebstrap", "--variant=apt", "--include=python3-venv", *options, "trixie", folder)


def run_inside(root, script):
    """With no network, and in a namespace of processes that ends when the script does."""
    prepare = 'ip link set lo up && mount --rbind /dev "$0/dev" && mount -t proc proc "$0/proc"'
    enter = 'exec chroot "$0" env -i -C /root PATH=/usr/bin sh -ec "$1"'
    isolated = ["unshare", "--mount", "--net", "--pid", "--kill-child"]
    return output_of(*isolated, "sh", "-c", f"{prepare} && {enter}", root, script)


def write_map_and_districts(program, folder):
    output_of(program, "synth", folder / "land.tif", "--size", "600x400")
    outline = gdal.Info(str(folder / "land.tif"), format="json")["wgs84Extent"]
    corners = outline["coordinates"][0]
    half = {"type": "Polygon", "coordinates": [[*corners[:3], corners[0]]]}
    feature = {"type": "Feature", "properties": {"name": "half"}, "geometry": half}
    districts = {"type": "FeatureCollection", "features": [feature]}
    (folder / "districts.geojson").write_text(json.dumps(districts))


def write_map_and_plot_of_another_datum(folder):
    """The plot is in Gauss-Kruger. Without PROJ's grid for Germany, its edges move by some cells."""
    fine = gdal.GetDriverByName("GTiff").Create(str(folder / "fine.tif"), 1000, 1000)
    fine.SetGeoTransform((547_700, 0.1, 0, 5_794_700, 0, -0.1))
    fine.SetProjection("EPSG:32632")
    del fine
    ring = [[3_547_840, 5_796_530], [3_548_000, 5_796_530], [3_548_000, 5_796_700], [3_547_840, 5_796_700]]
    plot = {"type": "Feature", "properties": {"name": "plot"},
            "geometry": {"type": "Polygon", "coordinates": [ring + ring[:1]]}}
    crs = {"type": "name", "properties": {"name": "EPSG:31467"}}
    (folder / "plot.geojson").write_text(json.dumps({"type": "FeatureCollection", "crs": crs, "features": [plot]}))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make and enter a Debian root")
def test_the_wheel_needs_nothing_but_python(patchcensus_path, venv_bin, tmp_path):
    root, wheels = tmp_path / "debian", tmp_path / "wheels"
    with ThreadPoolExecutor() as side:
        debian = side.submit(make_minimal_debian, root)
        builder = ROOT / "deploy/wheel/build_wheel.py"
        wheel = Path(output_of(venv_bin / "python", builder, patchcensus_path, wheels).strip())
        tag = wheel.stem.rpartition("-")[2]
        assert tag.startswith("manylinux_")
        if os.confstr("CS_GNU_LIBC_VERSION") == "glibc 2.36":
            assert tag == "manylinux_2_34_x86_64", "the manual promises this of Debian 12's build"
        platforms = [f"--platform={name}" for name in
                     (tag, "manylinux_2_28_x86_64", "manylinux2014_x86_64")]
        output_of(venv_bin / "pip", "download", "--python-version=3.13", "--only-binary=:all:",
                  *platforms, "--constraint", ROOT / "tools/requirements.txt", "-d", wheels, wheel)
        debian.result()

    home = root / "root"
    shutil.move(wheels, home)
    shutil.copy(Path(__file__).with_name("in_minimal_debian.py"), home)
    write_map_and_districts(patchcensus_path, home)
    write_map_and_plot_of_another_datum(home)
    found = json.loads(run_inside(root, f"""
        python3 -m venv venv
        venv/bin/pip install --quiet --no-compile --no-index --find-links wheels wheels/{wheel.name}
        venv/bin/python in_minimal_debian.py"""))

    census = [patchcensus_path, "run", home / "land.tif", "--format=json"]
    assert found["digest"] == json.loads(output_of(*census))["digest"]
    regions = json.loads(output_of(*census, "--regions", home / "districts.geojson"))["regions"]
    assert found["regions"] == regions and regions[0]["classes"]
    shifted = output_of(patchcensus_path, "run", home / "fine.tif", "--regions", home / "plot.geojson", "--format=json")
    assert 0 < found["shifted_cells"] == json.loads(shifted)["regions"][0]["landscape"]["cells"] < 1000 * 1000
    shutil.rmtree(root)
