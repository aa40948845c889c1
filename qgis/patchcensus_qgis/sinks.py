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
    QgsProcessingOutputLayerDefinition,
    QgsVectorLayer,
    QgsWkbTypes,
)

from .destinations import (
    as_qgis_completes,
    file_of_destination,
    provider_and_place,
    table_of_destination,
    with_table_named,
)

# As in the program's src/base/csv.cpp.
FORMULA = re.compile(r"""(?:^|(?<=;))(?=['" ]*[=+\-@])""")
SIGNED_NUMBER = re.compile(r"[+-](\d+\.?\d*|\.\d+)([eE][+-]?\d+)?")


class Sink:
    """One table. Make it before the job, so that a folder that cannot be written is noticed then."""

    def __init__(self, algorithm, name, parameters, context, publication):
        self._algorithm, self._name, self._context = algorithm, name, context
        self._value = parameters.get(name)
        self._publication = publication
        is_appended = isinstance(self._value, QgsProcessingOutputLayerDefinition) and self._value.useRemapping()
        self._is_appended = is_appended
        if not is_appended:
            self._value = with_table_named(self._value, context)
        # With a provider's name before it, a file is added to, and keeps its other tables.
        is_added = is_appended or provider_and_place(self._value, context)[0]
        self._path = None if is_added else file_of_destination(self._value, context)
        is_on_disk = self._path and not self._path.startswith("/vsi")
        self._staged = is_on_disk and publication.stage(as_qgis_completes(self._path, context))

    def write(self, features, fields, like=None):
        """`like` is a source whose kind of geometry and CRS they have. Returns where they go."""
        kind, crs = (like.wkbType(), like.sourceCrs()) if like else (QgsWkbTypes.NoGeometry, QgsCoordinateReferenceSystem())
        if not self._staged:
            is_in_file = provider_and_place(self._value, self._context)[0] == "ogr"
            table = is_in_file and table_of_destination(self._value, self._context)
            if table and not self._is_appended:
                _drop_hidden_table(*table)
            written = self._fill(self._value, features, fields, kind, crs)
            # The rows are committed as the sink is closed, and QGIS says nothing if that fails.
            if table and QgsVectorLayer(written).featureCount() < len(features):
                raise QgsProcessingException(f"{written} could not be written whole; make room, or choose another place.")
            return written
        # QGIS does not notice every failed write, so it writes to memory, and we copy that.
        memory = f"/vsimem/patchcensus-{uuid.uuid4().hex}"
        folder, file = os.path.dirname(self._staged), os.path.basename(self._path)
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


def _drop_hidden_table(path, table):
    """In a .sqlite file, GDAL hides a table without shapes, so QGIS adds to it where it should replace it."""
    if not path.lower().endswith(".sqlite") or not os.path.isfile(path):
        return
    with contextlib.suppress(RuntimeError):  # QGIS then says why it cannot write there.
        file = gdal.OpenEx(path, gdal.OF_VECTOR | gdal.OF_UPDATE, ["SQLite"], ["LIST_ALL_TABLES=YES"])
        for index in range(file.GetLayerCount() if file else 0):
            layer = file.GetLayer(index)
            if layer.GetName().lower() == table and not layer.GetGeometryColumn():
                file.DeleteLayer(index)
                return


def _what_is_lost(path, features, crs):
    """None also for a format that GDAL cannot read back."""
    options = ["LIST_ALL_TABLES=YES"] if path.lower().endswith(".sqlite") else []  # Else one without shapes is hidden.
    gdal.PushErrorHandler("CPLQuietErrorHandler")
    try:
        dataset = gdal.OpenEx(path, gdal.OF_VECTOR, open_options=options) if gdal.IdentifyDriverEx(path, gdal.OF_VECTOR) else None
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
