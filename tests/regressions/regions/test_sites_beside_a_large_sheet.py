"""The check for times among a sheet's coordinates does not hold the other sheets in memory."""

import subprocess
from pathlib import Path

from osgeo import gdal


def add_sheet(book: Path, name: str, text: str) -> None:
    (table := book.with_suffix(".csv")).write_text(text)
    opened = gdal.OpenEx(str(table), gdal.OF_VECTOR, open_options=["AUTODETECT_TYPE=YES"])
    gdal.VectorTranslate(str(book), opened, format="XLSX", layerName=name, accessMode="update" if book.exists() else None)


def test_f602_another_sheet_costs_sites_little_memory(patchcensus_path: Path, tmp_path: Path) -> None:
    book = tmp_path / "survey.xlsx"

    def peak_megabytes() -> float:
        words = ["/usr/bin/time", "-f", "%M", patchcensus_path, "shapes", book, "--points", "--region-layer", "sites"]
        return int(subprocess.run(words, capture_output=True, check=True).stderr.split()[-1]) / 1000

    add_sheet(book, "sites", "name,lon,lat\nowl,9.5,52.3\n")
    alone = peak_megabytes()
    add_sheet(book, "counts", ",".join("abcdefghijklmnopqrst") + "\n" + ("7," * 19 + "7\n") * 40_000)
    assert peak_megabytes() - alone < 150
