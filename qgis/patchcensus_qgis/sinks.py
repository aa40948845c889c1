"""The tables that QGIS writes for us, with the care that the program takes over its own."""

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


def check_sinks(algorithm, parameters, context):
    """QGIS would replace the whole of an input's file. Adding a layer to a GeoPackage does no harm."""
    inputs = _input_files(algorithm, parameters, context)
    for each in algorithm.parameterDefinitions():
        if isinstance(each, QgsProcessingParameterFeatureSink):
            path = _destination(parameters.get(each.name()), context)
            if os.path.exists(path) and any(os.path.samefile(path, file) for file in inputs):
                raise QgsProcessingException(f"{path} is a file of the input; choose another name for {each.name()}.")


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
    if isinstance(value, QgsProcessingOutputLayerDefinition):
        value = value.sink
    if hasattr(value, "valueAsString"):
        value = value.valueAsString(context.expressionContext())[0]
    path = str(value or "").removeprefix("ogr:")
    return path if os.path.splitext(path)[1] else f"{path}.gpkg"  # As QGIS completes it.


def _input_files(algorithm, parameters, context):
    files = []
    for each in algorithm.parameterDefinitions():
        name, value = each.name(), parameters.get(each.name())
        if isinstance(each, QgsProcessingParameterRasterLayer):
            layer = algorithm.parameterAsRasterLayer(parameters, name, context)
            if layer is not None and layer.providerType() == "gdal" and (dataset := gdal.Open(layer.source())):
                files += dataset.GetFileList() or []
        elif isinstance(each, QgsProcessingParameterFeatureSource):
            source = value.source if isinstance(value, QgsProcessingFeatureSourceDefinition) else value
            layer = algorithm.parameterAsVectorLayer({name: source}, name, context)
        else:
            continue
        if layer is not None:
            files.append(QgsProviderRegistry.instance().decodeUri(layer.providerType(), layer.source()).get("path"))
    return [file for file in files if file and os.path.exists(file)]
