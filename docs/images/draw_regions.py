"""Draws regions.png beside itself: the example of regions.md, from the program's own GeoPackages.

    /usr/bin/python3 docs/images/draw_regions.py build/patchcensus     (needs python3-matplotlib)
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from matplotlib import pyplot
from matplotlib.collections import PolyCollection
from osgeo import gdal, ogr

HERE = Path(__file__).resolve().parent
PROGRAM = Path(sys.argv[1]).resolve()


def run(folder, *words):
    subprocess.run([PROGRAM, *words], check=True, cwd=folder, stdout=subprocess.DEVNULL)


def regions_in(path):
    """Each region's fields, and its rings."""
    package = ogr.Open(path)
    for feature in package.GetLayer("regions"):
        rings = [np.array(ring.GetPoints()) for part in feature.geometry() for ring in part]
        yield feature.items(), rings


def draw_map(panel, path):
    land = gdal.Translate("", path, format="MEM", rgbExpand="rgb")
    x, width, _, y, _, height = land.GetGeoTransform()
    extent = (x, x + width * land.RasterXSize, y + height * land.RasterYSize, y)
    panel.imshow(land.ReadAsArray().transpose(1, 2, 0), extent=extent, alpha=0.75)
    return extent


with tempfile.TemporaryDirectory() as scratch:
    example = re.search(r"<<'END'\n(.*?)END", (HERE.parent / "guide/regions.md").read_text(), re.S)[1]
    Path(scratch, "wards.geojson").write_text(example)
    run(scratch, "synth", "land.tif", "--size", "1200x900", "--preset", "typical")
    run(
        scratch,
        "run",
        "land.tif",
        "--regions",
        "wards.geojson",
        "--region-field",
        "ward",
        "--reclass",
        "20=10,40=30,50=30,60=30,90=80,100=30",
        "--regions-out",
        "wards.gpkg",
    )
    run(
        scratch,
        "run",
        "land.tif",
        "--grid",
        "500m",
        "--regions-out",
        "grid.gpkg",
        "--metrics",
        "ed",
    )

    figure, (left, right) = pyplot.subplots(1, 2, figsize=(11, 4.1), layout="constrained")
    bounds = draw_map(left, f"{scratch}/land.tif")
    for (fields, rings), colour in zip(
        regions_in(f"{scratch}/wards.gpkg"), ("k", "#7b1fa2", "#0d47a1")
    ):
        for ring in rings:
            left.plot(*ring.T, color=colour, linewidth=2)
        left.text(
            *rings[0][0],
            f"{fields['region']}: {fields['np']:,} patches",
            color=colour,
            va="top",
            bbox={"facecolor": "white", "edgecolor": colour},
        )
    squares = list(regions_in(f"{scratch}/grid.gpkg"))
    shades = PolyCollection(
        [rings[0] for _, rings in squares],
        cmap="magma_r",
        array=[fields["ed"] for fields, _ in squares],
    )
    figure.colorbar(right.add_collection(shades), label="edge density (m/ha)")
    for panel, title in (left, "--regions wards.geojson"), (right, "--grid 500m"):
        panel.axis(bounds)
        panel.set(title=title, xticks=[], yticks=[], aspect=1)
    figure.savefig(HERE / "regions.png", dpi=90)
