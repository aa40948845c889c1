"""Leaves the plug-in in FOLDER, as the ZIP file that QGIS installs:  build_plugin.py FOLDER"""

import sys
import zipfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
NAME = "patchcensus_qgis"

target = Path(sys.argv[1]) / f"{NAME}.zip"
with zipfile.ZipFile(target, "w", zipfile.ZIP_DEFLATED) as archive:
    for file in [*sorted((HERE / NAME).glob("*.*")), HERE.parent / "LICENSE"]:
        archive.write(file, f"{NAME}/{file.name}")
print(target)
