"""The atlas's maps: nine years of 10 m cells in degrees, with WorldCover's 11 classes.

One piece of land, real or synthetic, is changed from year to year, and mirrored over a square of any side. Its
period is no multiple of a block, so no two blocks of a map are equal. Each year is a VRT, which `verify` reads too.
"""

import contextlib
import itertools
import json
import math
import random
import shutil
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy
from numpy.typing import NDArray
from observatory_cluster import run
from observatory_places import Point
from osgeo import gdal
from scipy import ndimage

Cells = NDArray[numpy.uint8]

CLASSES = [10, 20, 30, 40, 50, 60, 70, 80, 90, 95, 100]
YEARS = range(2017, 2026)
STEP_DEG, MIDDLE_LONGITUDE = 1 / 12_000, -60  # The map's middle lies on the equator.
CELL_M = 9.22  # At most; cells narrow by 1% at the edge of the largest map.

# In real series 0.5 to 1.3% of the cells change in a year, nearly everywhere (journal/synthetic-series.md).
MOVED_SHARE, CLEARED_SHARE = 0.009, 0.003
SPOT_ROWS, SPOT_COLS = 4, 8

GEOTIFF = ["TILED=YES", "COMPRESS=ZSTD", "ZSTD_LEVEL=1"]
gdal.UseExceptions()


def with_all_classes(cells: Cells, dice: numpy.random.Generator) -> Cells:
    """The piece's codes become WorldCover's. Each class that it lacks takes some small patches of the second commonest."""
    counts = numpy.bincount(cells.ravel(), minlength=256)
    by_count = [code for code in numpy.argsort(-counts, kind="stable") if counts[code]]
    spare = [code for code in CLASSES if not counts[code]]
    table = numpy.zeros(256, numpy.uint8)
    for code in by_count:
        table[code] = code if code in CLASSES else spare.pop() if spare else CLASSES[0]
    cells = table[cells]
    patches, count = ndimage.label(cells == table[by_count[1]])
    is_small = numpy.bincount(patches.ravel()) < 10_000
    for code in spare:
        cells[(is_small & (dice.random(count + 1) < 0.03))[patches]] = code
    return cells


def years_of(land: Cells, dice: numpy.random.Generator) -> Iterator[Cells]:
    """Edges move in small spots, as a classifier's doubts make them. Clearings appear, and stay."""
    rows, cols = land.shape
    cells = land.copy()
    for _ in YEARS:
        yield cells
        cells = cells.copy()
        for shift in (0, 1), (1, 0), (0, -1), (-1, 0):
            moved = numpy.roll(land, shift, (0, 1))  # Of the unmoved land, or edges would fray more each year.
            spots = dice.random((rows // SPOT_ROWS + 1, cols // SPOT_COLS + 1)) < MOVED_SHARE / 4 / (moved != cells).mean()
            numpy.copyto(cells, moved, where=spots.repeat(SPOT_ROWS, 0).repeat(SPOT_COLS, 1)[:rows, :cols])
        cleared = 0
        while cleared < CLEARED_SHARE * land.size:
            height, width = (int(3 * 20 ** dice.random()) for _ in range(2))
            row, col = dice.integers(rows - height), dice.integers(cols - width)
            clearing = numpy.s_[row : row + height, col : col + width]
            old, new = land[row, col], dice.choice([30, 40, 40, 50])
            is_cleared = (land[clearing] == old) & (old != new)
            land[clearing][is_cleared] = cells[clearing][is_cleared] = new
            cleared += int(is_cleared.sum())


def outline(middle: Point, radius: float, corners: int, dice: random.Random) -> list[Point]:
    """A winding border within that radius, which never crosses itself."""
    waves = [(count, 0.3 / count, dice.uniform(0, math.tau)) for count in (2, 5, 17, 61, 233) if 2 * count < corners]
    angles = (math.tau * corner / corners for corner in range(corners))
    arms = ((angle, radius * (0.76 + sum(size * math.sin(count * angle + turn) for count, size, turn in waves))) for angle in angles)
    return [(middle[0] + arm * math.cos(angle), middle[1] + arm * math.sin(angle)) for angle, arm in arms]


@dataclass(frozen=True)
class World:
    folder: Path
    side: int

    def name(self, year: int) -> str:
        return f"atlas_{year}"

    def raster(self, year: int) -> Path:
        return self.folder / f"{year}.vrt"

    def transform(self) -> list[float]:
        return [MIDDLE_LONGITUDE - STEP_DEG * self.side / 2, STEP_DEG, 0, STEP_DEG * self.side / 2, 0, -STEP_DEG]

    def feature(self, name: str, points: Sequence[Point]) -> dict[str, Any]:
        """A point, or a polygon of several."""
        west, _, _, north, _, _ = self.transform()
        ring = [[round(west + col * STEP_DEG, 6), round(north - row * STEP_DEG, 6)] for col, row in points]
        kind, coordinates = ("Point", ring[0]) if len(ring) == 1 else ("Polygon", [[*ring, ring[0]]])
        return {"type": "Feature", "properties": {"name": name}, "geometry": {"type": kind, "coordinates": coordinates}}

    def countries(self) -> list[dict[str, Any]]:
        """Of about 50,000 square kilometres each, if the map has room for one."""
        across, dice = max(1, self.side // 36_000), random.Random(1)
        step = self.side / across
        middles = [((col + 0.5) * step, (row + 0.5) * step) for row in range(across) for col in range(across)]
        return [self.feature(f"country{number}", outline(middle, step / 2, 4000, dice)) for number, middle in enumerate(middles)]

    def draw(self, program: Path, land: Path | None) -> str:
        """Writes the years, unless they are there. Returns what they are like."""
        note = self.folder / "world.json"
        wanted = {"side": self.side, "land": land.name if land else "synthetic land"}
        if not note.exists():
            self.folder.mkdir(parents=True, exist_ok=True)
            note.write_text(json.dumps(wanted | {"changed": self._write_years(program, land)}))
        made = json.loads(note.read_text())
        if made != made | wanted:
            raise SystemExit(f"{self.folder} holds another world, {made}. Use another --dir.")
        return f"{len(YEARS)} years of {self.side**2 / 1e9:.1f} G cells of {made['land']}; {made['changed']:.1%} change in a year"

    @contextlib.contextmanager
    def published(self, year: int) -> Iterator[Path]:
        """The year as a folder of GeoTIFF tiles, which workers can import. It lasts only as long as it is needed."""
        (folder := self.folder / f"tiles{year}").mkdir(exist_ok=True)
        piece, (west, _, _, north, _, _) = gdal.Open(str(self.folder / f"{year}.tif")), self.transform()
        of_size: dict[tuple[int, int], Path] = {}
        for col, row, cols, rows in self._tiles(piece.RasterXSize, piece.RasterYSize):
            path = folder / f"{row}_{col}.tif"
            if (first := of_size.setdefault((cols, rows), path)) == path:
                gdal.Translate(str(path), piece, srcWin=[0, 0, cols, rows], noData=0, outputSRS="EPSG:4326", creationOptions=GEOTIFF)
            else:
                shutil.copy(first, path)
            gdal.Open(str(path), gdal.GA_Update).SetGeoTransform([west + col * STEP_DEG, STEP_DEG, 0, north - row * STEP_DEG, 0, -STEP_DEG])
        try:
            yield folder
        finally:
            shutil.rmtree(folder)

    def _tiles(self, cols: int, rows: int) -> Iterator[tuple[int, int, int, int]]:
        for row, col in itertools.product(range(0, self.side, rows), range(0, self.side, cols)):
            yield col, row, min(cols, self.side - col), min(rows, self.side - row)

    def _write_years(self, program: Path, land: Path | None) -> float:
        if not land:
            size = f"{min(4769, self.side // 3 | 1)}x{min(4226, self.side // 3 | 1)}"
            run(program, "synth", land := self.folder / "land.tif", "--preset", "typical", "--size", size, "--overwrite")
        dice = numpy.random.default_rng(1)
        years = list(years_of(with_all_classes(gdal.Open(str(land)).ReadAsArray().astype(numpy.uint8), dice), dice))
        for year, cells in zip(YEARS, years, strict=True):
            self._write_year(year, numpy.block([[cells, cells[:, ::-1]], [cells[::-1], cells[::-1, ::-1]]]))
        return float((years[-1] != years[-2]).mean())

    def _write_year(self, year: int, cells: Cells) -> None:
        rows, cols = cells.shape
        piece = gdal.GetDriverByName("GTiff").Create(str(self.folder / f"{year}.tif"), cols, rows, 1, gdal.GDT_Byte, GEOTIFF)
        piece.GetRasterBand(1).WriteArray(cells)
        piece.FlushCache()
        sources = "".join(
            f'<SimpleSource><SourceFilename relativeToVRT="1">{year}.tif</SourceFilename><SourceBand>1</SourceBand>'
            f'<SrcRect xOff="0" yOff="0" xSize="{width}" ySize="{height}"/>'
            f'<DstRect xOff="{col}" yOff="{row}" xSize="{width}" ySize="{height}"/></SimpleSource>\n'
            for col, row, width, height in self._tiles(cols, rows)
        )
        self.raster(year).write_text(
            f'<VRTDataset rasterXSize="{self.side}" rasterYSize="{self.side}"><SRS>EPSG:4326</SRS>'
            f"<GeoTransform>{','.join(map(repr, self.transform()))}</GeoTransform>"
            f'<VRTRasterBand dataType="Byte" band="1"><NoDataValue>0</NoDataValue>\n{sources}</VRTRasterBand></VRTDataset>\n'
        )


def collection(features: Sequence[dict[str, Any]]) -> dict[str, Any]:
    return {"type": "FeatureCollection", "features": list(features)}
