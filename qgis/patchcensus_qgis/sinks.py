"""The tables that QGIS writes for us, with the care that the program takes over its own."""

import contextlib
import os
import re
import uuid

from osgeo import gdal
from qgis.core import (
    QgsCoordinateReferenceSystem,
    QgsFeatureSink,
    QgsProcessingContext,
    QgsProcessingException,
    QgsProcessingFeatureSourceDefinition,
    QgsProcessingOutputLayerDefinition,
    QgsProcessingParameterFeatureSource,
    QgsProcessingParameterRasterDestination,
    QgsProcessingParameterRasterLayer,
    QgsProviderRegistry,
    QgsWkbTypes,
)

from .publication import files_of_layer

# As in the program's src/base/csv.cpp.
FORMULA = re.compile(r"""(?:^|(?<=;))(?=['" ]*[=+\-@])""")
SIGNED_NUMBER = re.compile(r"[+-](\d+\.?\d*|\.\d+)([eE][+-]?\d+)?")
REMOTE = re.compile(r"/vsi(curl|s3|gs|az|adls|oss|swift)|https?://")


def check_sinks(algorithm, parameters, context):
    """No output may replace a file of an input, or of another output."""
    owners = {}
    existing = []
    for each in algorithm.destinationParameterDefinitions():
        destination = _destination(parameters.get(each.name()), context)
        for path in files_of_layer(destination) if destination else []:
            if (other := owners.setdefault(os.path.realpath(path), each.name())) != each.name():
                raise QgsProcessingException(f"{other} and {each.name()} would both write {path}; give each its own name.")
            # The program puts a raster in place itself, and makes this check then.
            if not isinstance(each, QgsProcessingParameterRasterDestination) and os.path.exists(path):
                existing.append((path, each.name()))
    inputs = _with_files_behind(_input_files(algorithm, parameters, context)) if existing else []
    for path, name in existing:
        if any(os.path.samefile(path, file) for file in inputs):
            raise QgsProcessingException(f"{path} is a file of the input; choose another name for {name}.")


class Sink:
    """One table. Make it before the job, so that a folder that cannot be written is noticed then."""

    def __init__(self, algorithm, name, parameters, context, publication):
        self._algorithm, self._name, self._context = algorithm, name, context
        self._value = parameters.get(name)
        self._publication = publication
        is_appended = isinstance(self._value, QgsProcessingOutputLayerDefinition) and self._value.useRemapping()
        path = None if is_appended else _destination(self._value, context)
        self._staged = path and not path.startswith("/vsi") and publication.stage(path)

    def write(self, features, fields, like=None):
        """`like` is a source whose kind of geometry and CRS they have. Returns where they go."""
        kind, crs = (like.wkbType(), like.sourceCrs()) if like else (QgsWkbTypes.NoGeometry, QgsCoordinateReferenceSystem())
        if not self._staged:
            return self._fill(self._value, features, fields, kind, crs)
        # QGIS does not notice every failed write, so it writes to memory, and we copy that.
        memory = f"/vsimem/patchcensus-{uuid.uuid4().hex}"
        folder, file = os.path.split(self._staged)
        in_memory = QgsProcessingOutputLayerDefinition(f"{memory}/{file}")
        in_memory.createOptions = getattr(self._value, "createOptions", {})
        if file.lower().endswith((".shp", ".dbf")):  # In another encoding, names may become question marks.
            in_memory.createOptions = in_memory.createOptions | {"fileEncoding": "UTF-8"}
        gdal.Mkdir(memory, 0o700)
        try:
            written = self._fill(in_memory, features, fields, kind, crs)
            if lost := _what_is_lost(written.partition("|")[0], features, crs):
                raise QgsProcessingException(f"The format of {file} would lose {lost}; end the name with .gpkg.")
            _copy_out(memory, folder)
        finally:
            gdal.RmdirRecursive(memory)
        destination = self._publication.with_final_names(written.replace(memory, folder))
        if project := getattr(self._value, "destinationProject", None):
            title = self._value.destinationName or self._algorithm.parameterDefinition(self._name).description()
            self._context.addLayerToLoadOnCompletion(destination, QgsProcessingContext.LayerDetails(title, project, self._name))
        return destination

    def _fill(self, value, features, fields, kind, crs):
        """The sink is closed as this returns."""
        parameters = {self._name: value}
        sink, destination = self._algorithm.parameterAsSink(
            parameters, self._name, self._context, fields, kind, crs, QgsFeatureSink.RegeneratePrimaryKey
        )
        for feature in features:
            if destination.lower().endswith(".csv"):
                feature.setAttributes([_without_formulas(each) for each in feature.attributes()])
            if not sink.addFeature(feature):
                raise QgsProcessingException(self._algorithm.writeFeatureError(sink, parameters, self._name))
        return destination


def _what_is_lost(path, features, crs):
    """None also for a format that GDAL cannot read back."""
    gdal.PushErrorHandler("CPLQuietErrorHandler")
    try:
        dataset = gdal.OpenEx(path, gdal.OF_VECTOR) if gdal.IdentifyDriverEx(path, gdal.OF_VECTOR) else None
        rows = list(dataset.GetLayer(0)) if dataset and dataset.GetLayerCount() else []
    except RuntimeError:
        return None
    finally:
        gdal.PopErrorHandler()
    if dataset and len(rows) < len(features):
        return "rows"
    shapes = [shape for row in rows if (shape := row.GetGeometryRef()) and not shape.IsEmpty()]
    if not shapes or not crs.isValid() or path.lower().endswith(".csv"):
        return None
    # GeoJSON drops a CRS that has no code, and its readers then take metres for degrees.
    stated = dataset.GetLayer(0).GetSpatialRef()
    own_west = min(each.geometry().boundingBox().xMinimum() for each in features if not each.geometry().isEmpty())
    is_unmoved = abs(min(shape.GetEnvelope()[0] for shape in shapes) - own_west) < 1e-5
    return "the polygons' CRS" if not stated or (stated.IsGeographic() and not crs.isGeographic() and is_unmoved) else None


def _copy_out(memory, folder):
    for name in gdal.ReadDirRecursive(memory) or []:
        if name.endswith("/"):
            os.mkdir(os.path.join(folder, name))
            continue
        source = gdal.VSIFOpenL(f"{memory}/{name}", "rb")
        try:
            with open(os.path.join(folder, name), "wb") as file:
                while piece := gdal.VSIFReadL(1, 1 << 20, source):
                    file.write(piece)
                file.flush()
                os.fsync(file.fileno())
        finally:
            gdal.VSIFCloseL(source)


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
