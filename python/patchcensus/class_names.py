"""The names that a file gives its classes, for a copy of its cells. rasterio has no way to read them."""

import os
import shutil
import tempfile
from pathlib import Path
from typing import Any
from xml.etree import ElementTree


class ClassNames:
    """They travel as GDAL writes them, so the program reads them as it would in the file."""

    def __init__(self, dataset: Any, band: int) -> None:
        import rasterio.shutil

        with tempfile.TemporaryDirectory(prefix="patchcensus-") as folder:
            rasterio.shutil.copy(dataset, Path(folder, "view.vrt"), driver="VRT")
            described = ElementTree.fromstring(Path(folder, "view.vrt").read_text("utf-8", "replace"))
        own = described.findall("VRTRasterBand")[band - 1]
        items = ElementTree.Element("Metadata")
        items.extend(each for each in own.findall("Metadata/MDI") if each.get("key", "").startswith("CLASS_"))
        parts = [items, *own.findall("CategoryNames"), *own.findall("GDALRasterAttributeTable")]
        self.xml = "".join(ElementTree.tostring(each, encoding="unicode") for each in parts)
        self._source = dataset.name
        self.exist = len(items) > 0 or len(parts) > 1 or os.path.isfile(self._source + ".vat.dbf")

    @classmethod
    def in_attributes(cls, attributes: Any, codes: Any) -> "ClassNames | None":
        """rioxarray keeps a band's metadata, even through computing. So the names hold only if each of these codes
        has one, or if each named code is still there."""
        named, present = {key for key in attributes if str(key).startswith("CLASS_")}, {f"CLASS_{code:.0f}" for code in codes}
        if not (present <= named or named <= present) or {*codes} <= {0, 1}:
            return None
        items = ElementTree.Element("Metadata")
        for key in sorted(named):
            ElementTree.SubElement(items, "MDI", key=key).text = str(attributes[key])
        names = cls.__new__(cls)
        names.xml, names._source, names.exist = ElementTree.tostring(items, encoding="unicode"), "", True
        return names

    def copy_side_files(self, copy: Path) -> None:
        """ArcGIS keeps the names in a table that GDAL passes over."""
        for ending in ".vat.dbf", ".vat.cpg":
            if self._source and os.path.isfile(self._source + ending):
                shutil.copyfile(self._source + ending, f"{copy}{ending}")
