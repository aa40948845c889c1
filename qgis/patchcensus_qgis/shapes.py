"""A layer of edits, barriers or points, as a file for the program. Only its chosen features count."""

import base64
import json
from pathlib import Path
from typing import Any

from qgis.core import NULL, QgsCoordinateReferenceSystem, QgsProcessingUtils, QgsWkbTypes


def file_of_shapes(source: Any, chosen: list[Any]) -> str:
    fields = [name for name in source.fields().names() if name.lower() in ("class", "width", "name")]
    features = [
        {
            "type": "Feature",
            "properties": {name: each[name] for name in fields if each[name] != NULL},
            "geometry": _geometry(each.geometry()),
        }
        for each in chosen
    ]
    crs = source.sourceCrs()
    name = crs.toWkt(QgsCoordinateReferenceSystem.WKT_PREFERRED_GDAL) if crs.isValid() else "map"
    layer = {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": name}}, "features": features}
    path = Path(QgsProcessingUtils.generateTempFilename("layer.shapes"))
    path.write_text(json.dumps(layer, default=str))
    return str(path)


def _geometry(shape: Any) -> Any:
    if shape.isEmpty():
        return None
    if QgsWkbTypes.flatType(shape.wkbType()) == QgsWkbTypes.GeometryCollection:
        return {"type": "GeometryCollection", "geometries": [_geometry(part) for part in shape.asGeometryCollection()]}
    if shape.type() == QgsWkbTypes.PointGeometry:
        return json.loads(shape.asJson())
    shape.convertToStraightSegment(0.00175)  # A tenth of a degree, as the program follows arcs.
    shape.get().dropZValue()
    shape.get().dropMValue()
    return {"type": "WKB", "base64": base64.b64encode(bytes(shape.asWkb())).decode()}
