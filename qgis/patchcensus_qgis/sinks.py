"""The tables that QGIS writes for us, with the care that the program takes over its own."""

import contextlib
import os
import re

from osgeo import gdal
from qgis.core import (
    QgsCoordinateReferenceSystem,
    QgsFeatureSink,
    QgsProcessingException,
    QgsProcessingFeatureSourceDefinition,
    QgsProcessingOutputLayerDefinition,
    QgsProcessingParameterFeatureSink,
    QgsProcessingParameterFeatureSource,
    QgsProcessingParameterRasterLayer,
    QgsProviderRegistry,
    QgsWkbTypes,
)

# As in the program's src/base/csv.cpp.
FORMULA = re.compile(r"""(?:^|(?<=;))(?=['" ]*[=+\-@])""")
SIGNED_NUMBER = re.compile(r"[+-](\d+\.?\d*|\.\d+)([eE][+-]?\d+)?")
REMOTE = re.compile(r"/vsi(curl|s3|gs|az|adls|oss|swift)|https?://")

# The files that make up one layer, as in the program's src/raster/publishing/output_names.cpp.
PARTS_OF_LAYERS = [
    ((".shp", ".dbf"), ".shp .shx .dbf .prj .cpg .qpj .qix .sbn .sbx .idm"),
    ((".gml",), ".gml .xsd .gfs"),
    ((".tab",), ".tab .dat .map .id .ind"),
    ((".mif", ".mid"), ".mif .mid"),
]


def check_sinks(algorithm, parameters, context):
    """QGIS would replace the whole of an input's file, or of another output's."""
    owners = {}
    existing = []
    for each in algorithm.destinationParameterDefinitions():
        for path in _files_of_layer(_destination(parameters.get(each.name()), context)):
            if (other := owners.setdefault(os.path.realpath(path), each.name())) != each.name():
                raise QgsProcessingException(f"{other} and {each.name()} would both write {path}; give each its own name.")
            if isinstance(each, QgsProcessingParameterFeatureSink) and os.path.exists(path):
                existing.append((path, each.name()))
    inputs = _with_files_behind(_input_files(algorithm, parameters, context)) if existing else []
    for path, name in existing:
        if any(os.path.samefile(path, file) for file in inputs):
            raise QgsProcessingException(f"{path} is a file of the input; choose another name for {name}.")


def write_features(algorithm, name, features, fields, parameters, context, like=None):
    """`like` is a source whose kind of geometry and CRS they have. Returns where they went."""
    kind, crs = (like.wkbType(), like.sourceCrs()) if like else (QgsWkbTypes.NoGeometry, QgsCoordinateReferenceSystem())
    sink, destination = algorithm.parameterAsSink(
        parameters, name, context, fields, kind, crs, QgsFeatureSink.RegeneratePrimaryKey
    )
    for feature in features:
        if destination.lower().endswith(".csv"):
            feature.setAttributes([_without_formulas(each) for each in feature.attributes()])
        if not sink.addFeature(feature):
            raise QgsProcessingException(algorithm.writeFeatureError(sink, parameters, name))
    return destination


def _without_formulas(value):
    """A spreadsheet would run a name such as =1+1."""
    return FORMULA.sub("'", value) if isinstance(value, str) and not SIGNED_NUMBER.fullmatch(value) else value


def _destination(value, context):
    """None if it replaces no file, as a temporary layer or one that is added to a database."""
    if isinstance(value, QgsProcessingOutputLayerDefinition):
        value = value.sink
    if hasattr(value, "valueAsString"):
        value = value.valueAsString(context.expressionContext())[0]
    path = str(value or "").removeprefix("ogr:")
    if path in ("", "TEMPORARY_OUTPUT") or path.startswith("memory:") or re.search(r"\btable=[\"']", path):
        return None
    return path if os.path.splitext(path)[1] else f"{path}.gpkg"  # As QGIS completes it.


def _files_of_layer(path):
    if path is None:
        return []
    stem, extension = os.path.splitext(path)
    endings = [ending for own, parts in PARTS_OF_LAYERS if extension.lower() in own for ending in parts.split()]
    return [path, *(stem + spelling for ending in endings for spelling in (ending, ending.upper()))]


def _input_files(algorithm, parameters, context):
    files = []
    for each in algorithm.parameterDefinitions():
        name, value, layer = each.name(), parameters.get(each.name()), None
        if name == "LEGEND":
            files.append(algorithm.parameterAsString(parameters, name, context).strip())
        elif isinstance(each, QgsProcessingParameterRasterLayer):
            layer = algorithm.parameterAsRasterLayer(parameters, name, context)
            files += [layer.source()] if layer is not None and layer.providerType() == "gdal" else []
        elif isinstance(each, QgsProcessingParameterFeatureSource):
            source = value.source if isinstance(value, QgsProcessingFeatureSourceDefinition) else value
            layer = algorithm.parameterAsVectorLayer({name: source}, name, context)
        if layer is not None:
            files.append(QgsProviderRegistry.instance().decodeUri(layer.providerType(), layer.source()).get("path"))
    return [file for file in files if file]


def _with_files_behind(names):
    """With their side files, and the members of a VRT at any depth. GDAL lists only one level."""
    found, waiting = set(), list(names)
    gdal.PushErrorHandler("CPLQuietErrorHandler")
    while waiting:
        name = waiting.pop()
        name = os.path.abspath(name) if os.path.exists(name) else name
        if name not in found and not REMOTE.search(name):
            found.add(name)
            with contextlib.suppress(RuntimeError):  # Most side files are no datasets.
                waiting += (dataset.GetFileList() or []) if (dataset := gdal.OpenEx(name)) else []
    gdal.PopErrorHandler()
    return [name for name in found if os.path.exists(name)]
