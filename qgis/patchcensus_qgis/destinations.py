"""Where an algorithm's outputs go, and that none of them replaces an input or another output."""

import contextlib
import os
import re
import uuid

from osgeo import gdal
from qgis.core import (
    QgsCoordinateReferenceSystem,
    QgsDataSourceUri,
    QgsFields,
    QgsProcessingException,
    QgsProcessingFeatureSourceDefinition,
    QgsProcessingOutputLayerDefinition,
    QgsProcessingParameterFeatureSink,
    QgsProcessingParameterFeatureSource,
    QgsProcessingParameterRasterDestination,
    QgsProcessingParameterRasterLayer,
    QgsProcessingUtils,
    QgsProviderRegistry,
    QgsWkbTypes,
)

from .databases import is_database
from .publication import files_of_layer

REMOTE = re.compile(r"/vsi(curl|s3|gs|az|adls|oss|swift)|https?://")


def check_destinations(algorithm, parameters, context):
    """No output may replace a file of an input, or of another output."""
    owners = {}
    existing = []
    for each in algorithm.destinationParameterDefinitions():
        destination = file_of_destination(parameters.get(each.name()), context)
        if not isinstance(each, QgsProcessingParameterFeatureSink):
            if provider := provider_and_place(parameters.get(each.name()), context)[0]:
                raise QgsProcessingException(f"{each.name()} needs a file of its own; give its name without {provider}:.")
        elif destination:
            destination = as_qgis_completes(destination, context)
        destination = destination or _file_lost_to_table(parameters.get(each.name()), context)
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
    _check_tables(algorithm, parameters, context, owners)


def _file_lost_to_table(value, context):
    """Before QGIS writes a table into a file that is no database, it deletes that file."""
    table = table_of_destination(value, context)
    return table[0] if table and os.path.isfile(table[0]) and not is_database(table[0]) else None


def _check_tables(algorithm, parameters, context, owners):
    """Saving to a GeoPackage or another database replaces one table. `owners` are the outputs that take whole files."""
    taken = {}
    for each in algorithm.parameterDefinitions():
        if isinstance(each, QgsProcessingParameterFeatureSource):
            taken[_table_of_layer(_vector_layer(algorithm, each.name(), parameters, context))] = each.name()
    for each in algorithm.destinationParameterDefinitions():
        if table := table_of_destination(parameters.get(each.name()), context):
            replaces = not is_appended(parameters.get(each.name()))
            other = owners.get(table[0]) or (taken.setdefault(table, each.name()) if replaces else each.name())
            if other != each.name():
                raise QgsProcessingException(f"{each.name()} and {other} are both in {table[0]}, and one would replace "
                                             "the other; give each its own name.")


def _table_of_layer(layer):
    """As table_of_destination gives it."""
    if layer is None:
        return None
    if layer.providerType() != "ogr":
        return _table_at(layer.providerType(), QgsDataSourceUri(layer.source()))
    parts = QgsProviderRegistry.instance().decodeUri("ogr", layer.source())
    if not (name := parts.get("layerName")):
        file = gdal.OpenEx(parts["path"], gdal.OF_VECTOR) if os.path.isfile(parts["path"]) else None
        name = file.GetLayer(parts.get("layerId") or 0).GetName() if file else ""
    return os.path.realpath(parts["path"]), name.lower()


def _table_at(provider, uri):
    """SQLite ignores the case of names. A server's host is left out, since it has many spellings."""
    if not uri.table():
        return None
    if provider == "spatialite":
        return os.path.realpath(uri.database()), uri.table().lower()
    return f"the database {uri.database() or uri.service()}", uri.schema() or "public", uri.table()


def provider_and_place(value, context):
    """The provider is empty if the destination is only a path."""
    if isinstance(value, QgsProcessingOutputLayerDefinition):
        value = value.sink
    if hasattr(value, "valueAsString"):
        value = value.valueAsString(context.expressionContext())[0]
    text = str(value or "")
    provider, colon, place = text.partition(":")
    if colon and provider in [*QgsProviderRegistry.instance().providerList(), "postgis"]:
        return provider, place.removeprefix("//")
    # An old geodatabase is a folder, which cannot be replaced as a file can.
    return "ogr" if text.lower().endswith(".gdb") and os.path.isdir(text) else "", text


def is_appended(value):
    return isinstance(value, QgsProcessingOutputLayerDefinition) and value.useRemapping()


def file_and_table(place):
    """Of what follows `ogr:`. The table is empty if none is named."""
    uri, parts = QgsDataSourceUri(place), QgsProviderRegistry.instance().decodeUri("ogr", place)
    path, table = (uri.database(), uri.table()) if uri.database() else (parts["path"], parts.get("layerName") or "")
    if not table and is_database(path):
        table, extension = os.path.splitext(os.path.basename(path))
        table = re.sub(r"\W|^(?=\d)", "_", table) if extension.lower() == ".gdb" else table
    return path, table


def table_of_destination(value, context):
    """The database and the table, if the destination is a table among others."""
    provider, place = provider_and_place(value, context)
    if provider == "ogr":
        path, table = file_and_table(place)
        return (os.path.realpath(path), table.lower()) if is_database(path) else None
    return _table_at(provider, QgsDataSourceUri(place)) if provider not in ("", "memory") else None


def file_of_destination(value, context):
    """None if it replaces no file, as a temporary layer or one that is added to a database."""
    provider, path = provider_and_place(value, context)
    if provider not in ("", "ogr") or path in ("", "TEMPORARY_OUTPUT") or table_of_destination(value, context):
        return None
    if provider:
        return file_and_table(path)[0]
    return path if os.path.splitext(path)[1] else f"{path}.gpkg"


def as_qgis_completes(path, context):
    """QGIS writes classes.json as classes.json.geojson, and plots.v2 as plots.v2.gpkg. Its rules differ
    with the format and the version, so it is given an empty table to write in memory."""
    trial = f"/vsimem/patchcensus-{uuid.uuid4().hex}/table{os.path.splitext(path)[1]}"
    gdal.PushErrorHandler("CPLQuietErrorHandler")
    try:
        gdal.Mkdir(os.path.dirname(trial), 0o700)
        written = QgsProcessingUtils.createFeatureSink(
            trial, context, QgsFields(), QgsWkbTypes.Point, QgsCoordinateReferenceSystem("EPSG:4326")
        )[1]
    except QgsProcessingException:
        written = trial  # If the real table fails too, QGIS says why then.
    finally:
        gdal.RmdirRecursive(os.path.dirname(trial))
        gdal.PopErrorHandler()
    return path + written.partition("|")[0][len(trial):]


def _vector_layer(algorithm, name, parameters, context):
    value = parameters.get(name)
    source = value.source if isinstance(value, QgsProcessingFeatureSourceDefinition) else value
    return algorithm.parameterAsVectorLayer({name: source}, name, context)


def _input_files(algorithm, parameters, context):
    files = []
    for each in algorithm.parameterDefinitions():
        name, layer = each.name(), None
        if name == "LEGEND":
            files.append(algorithm.parameterAsString(parameters, name, context).strip())
        elif isinstance(each, QgsProcessingParameterRasterLayer):
            layer = algorithm.parameterAsRasterLayer(parameters, name, context)
            files += [layer.source()] if layer is not None and layer.providerType() == "gdal" else []
        elif isinstance(each, QgsProcessingParameterFeatureSource):
            layer = _vector_layer(algorithm, name, parameters, context)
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
