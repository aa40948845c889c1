"""Draws the three pictures of edits.md beside itself, from what that page's commands write.

/usr/bin/python3 docs/images/draw_recipes.py build/patchcensus     (needs python3-matplotlib and the samples)
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import geopandas
import numpy as np
import pandas as pd
from matplotlib import colors, pyplot
from osgeo import gdal

HERE = Path(__file__).resolve().parent


def run_recipes(program: Path) -> None:
    page = (HERE.parent / "guide/edits.md").read_text()
    commands = re.findall(r"^```sh\n(.*?)^```", page, re.S | re.M) + re.findall(r"^\$ ((?:.*\\\n)*.*)", page, re.M)
    environment = os.environ | {"PATH": f"{program.parent}:{os.environ['PATH']}"}
    for command in commands:
        subprocess.run(["bash", "-ec", command], check=True, env=environment)


def draw_raster(panel: Any, path: str, values: Any, **style: Any) -> Any:
    raster = gdal.Open(path)
    x, width, _, y, _, height = raster.GetGeoTransform()
    extent = (x, x + width * raster.RasterXSize, y + height * raster.RasterYSize, y)
    image = panel.imshow(values, extent=extent, interpolation="nearest", **style)
    panel.set(xticks=[], yticks=[], autoscale_on=False)
    return image


def draw_mesh() -> None:
    figure, (left, right) = pyplot.subplots(1, 2, figsize=(9.4, 4.1), layout="constrained")
    land = gdal.Translate("", "clc.tif", format="MEM", rgbExpand="rgb").ReadAsArray()
    draw_raster(left, "clc.tif", land.transpose(1, 2, 0))
    geopandas.read_file("roads.geojson").to_crs(3035).plot(ax=left, color="k")
    mesh = draw_raster(right, "mesh.tif", gdal.Open("mesh.tif").ReadAsArray()[0] / 100, cmap="YlGn")
    figure.colorbar(mesh, label="effective mesh size (km²)")
    figure.savefig(HERE / "mesh-with-roads.png", dpi=80)


def draw_ranking() -> None:
    figure, panel = pyplot.subplots(figsize=(6.2, 4.4), layout="constrained")
    draw_raster(panel, "clc.tif", np.isin(gdal.Open("clc.tif").ReadAsArray(), (23, 24, 25)), cmap="Greens", vmax=2.5)
    sites = geopandas.read_file("ranked.gpkg", layer="class_1")
    sites["gain"] = sites["eca"] - sites["eca"].min()
    best = sites.nlargest(40, "gain")
    best.plot("gain", ax=panel, cmap="plasma_r", legend=True, legend_kwds={"label": "gain in eca (ha)"})
    west, south, east, north = sites.total_bounds
    panel.set(xlim=(west, east), ylim=(south, north), title="Forest, and the 40 best of 750 squares")
    figure.savefig(HERE / "ranking.png", dpi=80)


def draw_loss() -> None:
    figure, panel = pyplot.subplots(figsize=(5.4, 4.9), layout="constrained")
    raster = gdal.Open("plum_island.tif")
    before, _, after = raster.ReadAsArray()
    fates = np.isin(before, (1, 2, 3)).astype(int) + (before == 1) + ((before == 1) & (after != 1))
    draw_raster(panel, "plum_island.tif", fates, cmap=colors.ListedColormap(["white", "#e5e5e5", "#8fc78f", "#d62728"]))
    plots = pd.read_csv("plots.csv")
    centres = geopandas.GeoSeries.from_xy(plots["lon"], plots["lat"], crs=4326).to_crs(raster.GetProjection())
    centres.buffer(500).boundary.plot(ax=panel, color="k")
    for name, centre in zip(plots["name"], centres, strict=True):
        panel.text(centre.x + 900, centre.y, name, weight="bold")
    panel.set(title="Forest of 1985: kept (green) and lost by 1999 (red)")
    figure.savefig(HERE / "forest-loss.png", dpi=90)


if __name__ == "__main__":
    chosen = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(shutil.copytree(HERE.parents[1] / "build-samples", scratch, dirs_exist_ok=True))
        run_recipes(chosen)
        draw_mesh()
        draw_ranking()
        draw_loss()
