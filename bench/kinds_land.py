"""The maps and shapes of kinds.py."""

import functools
import json
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from harness import patchcensus
from osgeo import gdal, osr

from regions import districts, plots, save

gdal.UseExceptions()

# The CRS and the side of a cell. Each map is centred on the origin, so it must state that its units are metres.
GRIDS = {
    "metres": ("+proj=laea +lat_0=48 +lon_0=10 +datum=WGS84", 10.0),
    "degrees": ("+proj=longlat +datum=WGS84", 1 / 12_000),
}
BAND_ROWS = 1024


@dataclass
class Land:
    source: str  # A GeoTIFF, or a preset of `synth`.
    unit: str
    side: int
    seed: int
    folder: Path

    def __str__(self) -> str:
        return f"{Path(self.source).stem}, {self.side:,}², {self.unit}"

    @functools.cached_property
    def original(self) -> gdal.Dataset:
        path = Path(self.source)
        if not path.is_file():
            path, side = self.folder / "synthetic.tif", min(self.side, 16_384)
            patchcensus("synth", path, "--size", f"{side}x{side}", "--preset", self.source, "--seed", self.seed)
        return gdal.Open(str(path))

    @functools.cached_property
    def classes(self) -> list[int]:
        """The most common first. The second is the habitat, as the first is often water."""
        band = self.original.GetRasterBand(1)
        counts = np.bincount(band.ReadAsArray()[::7].ravel())
        return [int(code) for code in np.argsort(-counts) if counts[code] and code != band.GetNoDataValue()]

    def mirrored(self, name: str, shift: int) -> Path:
        """Copies meet as mirror images, so that patches go on across the joins."""
        path, (crs, cell), side = self.folder / name, GRIDS[self.unit], self.side
        options = ["TILED=YES", "COMPRESS=DEFLATE", "BIGTIFF=IF_SAFER", "NUM_THREADS=ALL_CPUS"]
        copy = gdal.GetDriverByName("GTiff").Create(str(path), side, side, 1, gdal.GDT_Byte, options)
        copy.SetGeoTransform((-cell * side / 2, cell, 0, cell * side / 2, 0, -cell))
        copy.SetProjection(osr.GetUserInputAsWKT(crs))
        if self.unit == "metres":
            copy.SetMetadataItem("x#units", "m")
        if (no_data := self.original.GetRasterBand(1).GetNoDataValue()) is not None:
            copy.GetRasterBand(1).SetNoDataValue(no_data)
        cells = self.original.ReadAsArray()
        rows, cols = (np.pad(np.arange(n), (0, side), "symmetric")[shift : side + shift] for n in cells.shape)
        for top in range(0, side, BAND_ROWS):
            copy.GetRasterBand(1).WriteArray(cells[rows[top : top + BAND_ROWS]].take(cols, axis=1), 0, top)
        return path

    @functools.cached_property
    def file(self) -> Path:
        return self.mirrored("map.tif", 0)

    @functools.cached_property
    def later(self) -> Path:
        return self.mirrored("later.tif", 1)

    def shapes(self, name: str, count: int) -> Path:
        size = np.array([self.side, self.side], float)
        outlines = (districts if name == "districts" else plots)(size, count, np.random.default_rng(self.seed))
        return save(self.folder / f"{name}.fgb", outlines, size, gdal.Open(str(self.file)))

    @functools.cached_property
    def districts(self) -> Path:
        return self.shapes("districts", 16)

    @functools.cached_property
    def plots(self) -> Path:
        """One for every 2,500 cells, which makes 100,000 on a side of 16,000."""
        return self.shapes("plots", self.side**2 // 2500)

    @functools.cached_property
    def sites(self) -> Path:
        return self.shapes("sites", 100)

    @functools.cached_property
    def polygon(self) -> Path:
        return self.shapes("polygon", 1)

    def runs_and_patches(self, job: dict[str, object]) -> tuple[float, int]:
        """A run has two upright faces, and about half of all faces are upright."""
        asked = json.dumps({**job, "metrics": ["np", "perim_mn"]})
        result = json.loads(patchcensus("run", self.file, "--job", asked, "--format", "json"))
        metrics = result["landscape"]["metrics"]
        face_m = GRIDS[self.unit][1] * (111_000 if self.unit == "degrees" else 1)
        return metrics["np"] * metrics["perim_mn"] / face_m / 4, metrics["np"]
