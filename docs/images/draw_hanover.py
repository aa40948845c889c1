"""Draws a real map beside its forest patches: the README's picture, and the end of `./dev demo`.

    /usr/bin/python3 docs/images/draw_hanover.py build/patchcensus build-samples/clc.tif OUT.png
"""

import json
import subprocess
import sys
import tempfile

import numpy as np
from matplotlib import colors, pyplot
from osgeo import gdal

FOREST = [23, 24, 25]
EXTENT_KM = 0, 50, 0, 50

program, source, picture = sys.argv[1:]

with tempfile.TemporaryDirectory() as folder:
    job = "--reclass", "24=23,25=23", "--labels", f"{folder}/area.tif", "--label-with", "area"
    result = json.loads(subprocess.check_output([program, "run", source, *job, "--format", "json"]))
    area_ha = gdal.Open(f"{folder}/area.tif").ReadAsArray()
forest = next(entry["metrics"] for entry in result["classes"] if entry["class"] == FOREST[0])

raster = gdal.Open(source)
cells = raster.ReadAsArray()
table = raster.GetRasterBand(1).GetColorTable()
palette = np.array([table.GetColorEntry(code)[:3] for code in range(table.GetCount())], np.uint8)

figure, (left, right) = pyplot.subplots(1, 2, figsize=(10.6, 5), layout="compressed")
left.imshow(palette[cells], extent=EXTENT_KM)
left.set_title("CORINE land cover around Hanover, 50 x 50 km")
patches = np.ma.masked_where(~np.isin(cells, FOREST), area_ha)
scale = colors.LogNorm(10, 10_000)
image = right.imshow(patches, extent=EXTENT_KM, norm=scale, cmap="viridis_r", interpolation="nearest")
right.set_title(f"Its {forest['np']} forest patches cover {forest['pland']:.1f}%")
figure.colorbar(image, label="Area of the patch (ha)", format="{x:,.0f}")
for axes in left, right:
    axes.set(xticks=[], yticks=[])
figure.savefig(picture, dpi=100)
