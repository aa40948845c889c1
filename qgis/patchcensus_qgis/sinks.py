"""The tables that QGIS writes for us, with the care that the program takes over its own.

QGIS writes no file itself, however the destination is spelt: it misses failed writes, and with `ogr:` it may choose the wrong
format or table. It writes into memory, and that is checked and published. Only appended rows and other providers are left to it.
"""

import contextlib
import math
import os
import re
import uuid
from pathlib import Path

from osgeo import gdal, osr
from qgis.core import (
    NULL,
    QgsCoordinateReferenceSystem,
    QgsFeatureSink,
    QgsFields,
    QgsProcessingContext,
    QgsProcessingException,
    QgsProcessingOutputLayerDefinition,
    QgsWkbTypes,
)

from .databases import NO_KEY, Database, is_database, names_of_tables, open_tables
from .destinations import (
    as_qgis_completes,
    file_and_table,
    file_of_destination,
    is_appended,
    provider_and_place,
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
        self._provider, self._place = provider_and_place(self._value, context)
        self._path = self._table = self._staged = None
        if is_appended(self._value):
            return
        if self._provider == "ogr":
            self._path, self._table = file_and_table(self._place)
            if not os.path.splitext(self._path)[1] and not is_database(self._path):
                raise QgsProcessingException(f"ogr:{self._place} names no file of a known format; end the name with .gpkg.")
        if path := file_of_destination(self._value, context):
            self._path = path
            self._staged = not path.startswith("/vsi") and publication.stage(as_qgis_completes(path, context))

    def write(self, features, fields, like=None):
        """`like` is a source whose kind of geometry and CRS they have. Returns where they go."""
        kind, crs = (like.wkbType(), like.sourceCrs()) if like else (QgsWkbTypes.NoGeometry, QgsCoordinateReferenceSystem())
        if self._staged and like and not self._provider and self._staged.lower().endswith(".sqlite"):  # QGIS would drop the CRS.
            database = Database(self._staged)
            try:
                self._copy_into(database, Path(self._staged).stem, features, fields, kind, crs)
                database.commit()
            finally:
                database.abandon()
            destination = self._publication.with_final_names(self._staged)
        elif self._staged:
            destination = self._write_file(features, fields, kind, crs)
        elif self._table and is_database(self._path):
            self._copy_into(self._publication.database(self._path), self._table, features, fields, kind, crs)
            destination = f"{self._path}|layername={self._table}"
        else:
            return self._leave_to_qgis(features, fields, kind, crs)
        if project := getattr(self._value, "destinationProject", None):
            title = self._value.destinationName or self._algorithm.parameterDefinition(self._name).description()
            self._context.addLayerToLoadOnCompletion(destination, QgsProcessingContext.LayerDetails(title, project, self._name))
        return destination

    def _copy_into(self, database, table, features, fields, kind, crs):
        fields = QgsFields(fields)
        if not self._path.lower().endswith(".gpkg") and (key := fields.lookupField("fid")) >= 0:
            fields.rename(key, NO_KEY + fields[key].name())
        with self._in_memory("table.gpkg", features, fields, kind, crs) as written:
            database.replace_table(table, written.partition("|")[0])

    def _write_file(self, features, fields, kind, crs):
        folder = os.path.dirname(self._staged)
        with self._in_memory(os.path.basename(self._path), features, fields, kind, crs) as written:
            path = written.partition("|")[0]
            if self._provider:
                self._check_names(path, self._publication.with_final_names(self._staged))
            _copy_out(os.path.dirname(path), folder)
        return self._publication.with_final_names(written.replace(os.path.dirname(path), folder))

    def _check_names(self, new, old):
        """`ogr:` asks for one table to be replaced, but only in a database can the others stay."""
        names = names_of_tables(open_tables(new))
        if self._table and self._table.lower() not in names:
            raise QgsProcessingException(f"{old} cannot hold a table named {self._table}; choose a GeoPackage.")
        if others := [name for name in names_of_tables(open_tables(old)) if name not in names]:
            raise QgsProcessingException(f"{old} would lose its table {others[0]}; choose a new file, or a GeoPackage.")

    @contextlib.contextmanager
    def _in_memory(self, file, features, fields, kind, crs):
        memory = f"/vsimem/patchcensus-{uuid.uuid4().hex}"
        value = QgsProcessingOutputLayerDefinition(f"{memory}/{file}")
        options = getattr(self._value, "createOptions", {})
        if file.lower().endswith((".shp", ".dbf")):  # In another encoding, names may become question marks.
            options = options | {"fileEncoding": "UTF-8"}
        value.createOptions = options | ({"layerName": self._table} if self._table and self._staged else {})
        gdal.Mkdir(memory, 0o700)
        try:
            written = self._fill(value, features, fields, kind, crs)
            if written.endswith(".shp") and not gdal.VSIStatL(written):  # Without shapes, there is only the table.
                written = written.removesuffix(".shp") + ".dbf"
            if lost := _what_is_lost(written.partition("|")[0], features, fields, crs):
                advice = "reproject the polygons to a CRS that has a code" if file.lower().endswith(".gpkg") else "end the name with .gpkg"
                raise QgsProcessingException(f"The format of {os.path.basename(self._path)} would lose {lost}; {advice}.")
            yield written
        finally:
            gdal.RmdirRecursive(memory)

    def _leave_to_qgis(self, features, fields, kind, crs):
        """It does not always say that rows which it appends to a file were lost."""
        if not is_appended(self._value) or self._provider not in ("", "ogr") or (before := _rows_in(self._place)) is None:
            return self._fill(self._value, features, fields, kind, crs)
        destination = self._fill(self._value, features, fields, kind, crs)
        if (_rows_in(self._place) or 0) < before + len(features):
            raise QgsProcessingException(f"Not all rows could be added to {self._place}; make room, or choose another place.")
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


def _rows_in(place):
    path, table = file_and_table(place)
    file = open_tables(path)
    layer = file and (file.GetLayerByName(table) if table else file.GetLayer(0))
    return None if layer is None else layer.GetFeatureCount()


def _what_is_lost(path, features, fields, crs):
    """None also for a format that GDAL cannot read back."""
    dataset = open_tables(path, with_hidden=False)
    if dataset and dataset.GetDriver().GetDescription() == "SQLite" and not dataset.GetLayerCount():
        return None
    gdal.PushErrorHandler("CPLQuietErrorHandler")
    try:
        rows = list(dataset.GetLayer(0)) if dataset and dataset.GetLayerCount() else []
    except RuntimeError:
        return None
    finally:
        gdal.PopErrorHandler()
    if dataset and len(rows) < len(features):
        return "rows"
    if rows and (column := _column_with_nulls_filled(rows, features, fields)):
        return f"the nulls in {column}"
    shapes = [shape for row in rows if (shape := row.GetGeometryRef()) and not shape.IsEmpty()]
    if not shapes or not crs.isValid() or path.lower().endswith(".csv"):
        return None
    # GeoJSON drops a CRS that has no code, and its readers then take metres for degrees.
    stated = dataset.GetLayer(0).GetSpatialRef()
    own_west = min(each.geometry().boundingBox().xMinimum() for each in features if not each.geometry().isEmpty())
    is_unmoved = abs(min(shape.GetEnvelope()[0] for shape in shapes) - own_west) < 1e-5
    return "the polygons' CRS" if not stated or (is_unmoved and _has_other_unit(stated, crs)) else None


def _column_with_nulls_filled(rows, features, fields):
    """MapInfo has 0 for an undefined number. Some formats sort the rows, so the nulls are only counted."""
    for place, field in enumerate(fields):
        index = rows[0].GetFieldIndex(field.name())
        if field.isNumeric() and index >= 0 and field.name().lower() != "fid":
            nulls = sum(each[place] in (None, NULL) for each in features)
            if nulls and sum(row.GetFieldAsString(index) in ("", "nan") for row in rows) < nulls:
                return field.name()
    return None


def _has_other_unit(stated, crs):
    """Some drivers give a UTM zone in feet the code of that zone in metres."""
    if stated.IsGeographic():
        return not crs.isGeographic()
    own = osr.SpatialReference(crs.toWkt(QgsCoordinateReferenceSystem.WKT_PREFERRED_GDAL))
    return bool(own.IsProjected()) and not math.isclose(own.GetLinearUnits(), stated.GetLinearUnits(), rel_tol=1e-7)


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
