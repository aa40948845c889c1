"""What the algorithms share: a raster, the options of a census, and tables of metrics."""

import os
import shutil
from typing import Any

from osgeo import gdal
from qgis.core import (
    QgsCoordinateReferenceSystem,
    QgsFeature,
    QgsField,
    QgsFields,
    QgsProcessing,
    QgsProcessingAlgorithm,
    QgsProcessingException,
    QgsProcessingParameterBand,
    QgsProcessingParameterFile,
    QgsProcessingParameterRasterLayer,
    QgsProcessingParameterVectorDestination,
    QgsProcessingUtils,
)
from qgis.PyQt.QtCore import QVariant

from .destinations import check_destinations
from .open_layers import differs_from_its_file
from .options import (
    OPTIONS,
    check_all_are_offered,
    check_order_of_bbox,
    flags_for,
    parameter_for,
    whole_number,
)
from .program import run_program

# Each algorithm deals with regions and outputs in its own way.
SET_APART = {"regions", "region", "region_field", "radii", "grid", "grid_origin", "geoparquet"}
SET_APART |= {name for name, option in OPTIONS.items() if "output" in option}
OF_PATCH_TABLE = {"min_area", "min_cells", "patch_classes", "patch_metrics", "largest", "at"}
FILL = {
    "name": "fill",
    "flag": "--fill",
    "type": "text",
    "help": "Padding that the file does not declare as no-data, such as 0. With none, every value is a class.",
}


class Algorithm(QgsProcessingAlgorithm):
    """A subclass has a NAME, a TITLE, and a docstring that is its help."""

    def name(self):
        return self.NAME

    def displayName(self):
        return self.TITLE

    def shortHelpString(self):
        return " ".join(self.__doc__.split())

    def createInstance(self):
        return type(self)()

    def prepareAlgorithm(self, parameters, context, _feedback):
        """Only here may a layer's cells be read. A map that is given by its path means the file, even if that is open."""
        self._outdated = set()
        for each in self.parameterDefinitions():
            if isinstance(each, QgsProcessingParameterBand):
                name = each.parentLayerParameterName()
                layer = self.parameterAsRasterLayer(parameters, name, context)
                is_path = isinstance(parameters.get(name), str) and os.path.exists(parameters[name])
                band = max(self.parameterAsInt(parameters, each.name(), context), 1)
                if layer is not None and layer.providerType() == "gdal" and not is_path and differs_from_its_file(layer, band):
                    self._outdated.add(name)
        return True

    def add_raster(self):
        self.addParameter(QgsProcessingParameterRasterLayer("INPUT", "Land-cover map", optional=True))
        folder = QgsProcessingParameterFile.Folder
        self.addParameter(QgsProcessingParameterFile("IMPORTED", "Or an imported map", folder, optional=True))
        self.addParameter(QgsProcessingParameterBand("BAND", "Band", None, "INPUT", optional=True))
        self.add_fill()

    def add_fill(self):
        self.addParameter(parameter_for(FILL, is_common=True))

    def add_options(self, but=frozenset()):
        self.options = [OPTIONS[name] for name in OPTIONS if name not in SET_APART | but]
        for option in self.options:
            self.addParameter(parameter_for(option))

    def add_patches_by_region(self) -> None:
        points = QgsProcessing.TypeVectorPoint
        self.addParameter(
            QgsProcessingParameterVectorDestination("PATCHES", "Patches", points, optional=True, createByDefault=False)
        )

    def stage_patches(self, parameters: Any, context: Any, publication: Any) -> tuple[list[str], dict[str, str]]:
        """The program's flags and the algorithm's outputs, which are empty unless that table is asked for."""
        path = self.parameterDefinition("PATCHES") and self.parameterAsOutputLayer(parameters, "PATCHES", context)
        return ([f"--patches={publication.stage(path)}"], {"PATCHES": path}) if path else ([], {})

    def take_census(self, more_flags, parameters, context, feedback, publication=None):
        flags = [flag for each in [*self.options, FILL] for flag in flags_for(each, self, parameters, context)]
        check_all_are_offered(self, parameters)
        raster = self.raster_words(parameters, context)
        name = "INPUT" if self.parameterDefinition("INPUT") else "BEFORE"
        if (layer := self.parameterAsRasterLayer(parameters, name, context)) is not None:
            check_order_of_bbox(flags, layer.extent())
        check_destinations(self, parameters, context)
        words = ["run", "--format=json", "--overwrite", *flags, *more_flags, *raster]
        result = run_program(words, feedback, publication.with_final_names if publication else str)
        for sentence in result["warnings"]:
            feedback.pushWarning(sentence)
        return result

    def raster_words(self, parameters, context):
        """The program's last words."""
        if self.parameterDefinition("IMPORTED") and (folder := self.parameterAsFile(parameters, "IMPORTED", context)):
            if self.parameterAsRasterLayer(parameters, "INPUT", context) is not None:
                raise QgsProcessingException("Give either a layer or an imported map.")
            return ["--", folder]
        flags, source = self.read_layer("INPUT", "BAND", "--", parameters, context)
        return [*flags, "--", source]

    def read_layer(self, name, band_name, flag_prefix, parameters, context):
        layer = self.parameterAsRasterLayer(parameters, name, context)
        return words_for_layer(layer, whole_number(band_name, parameters, context) or 0, flag_prefix, name in self._outdated)


def words_for_layer(layer, chosen_band, flag_prefix, is_outdated):
    """The flags and the file for a layer. The program reads the file, so what was changed in the
    layer's properties must be passed on."""
    if layer is None or layer.providerType() != "gdal":
        raise QgsProcessingException("The map must be a raster file; export it as a GeoTIFF.")
    band, file = max(chosen_band, 1), layer.dataProvider()
    if file.userNoDataValues(band):
        raise QgsProcessingException(
            "The layer has additional no-data values; remove them from its transparency, and "
            "give them under Fill instead, or under Reclass, as in 0=nodata."
        )
    source = layer.source()
    if is_outdated:
        raise QgsProcessingException(f"{source} has changed since its layer was opened; remove the layer and add it again.")
    if layer.crs().isValid() and layer.crs() != file.crs():
        source = view_of(source, outputSRS=layer.crs().toWkt(QgsCoordinateReferenceSystem.WKT_PREFERRED_GDAL))
    words = [f"{flag_prefix}band={band}"] if chosen_band > 0 else []
    if file.sourceHasNoDataValue(band) and not file.useSourceNoDataValue(band):
        words.append(f"{flag_prefix}nodata=none")
    return words, source


def view_of(source, **changes):
    """A VRT notes the type of its member's cells, so GDAL must find the one that it finds for the program.
    QGIS has told it to read every ASCII grid as Float64. It warns of an empty setting, and then ignores it."""
    path = QgsProcessingUtils.generateTempFilename("map.vrt")
    gdal.SetThreadLocalConfigOption("AAIGRID_DATATYPE", os.environ.get("AAIGRID_DATATYPE", ""))
    gdal.PushErrorHandler("CPLQuietErrorHandler")
    try:
        gdal.Translate(path, source, **changes)
    finally:
        gdal.PopErrorHandler()
        gdal.SetThreadLocalConfigOption("AAIGRID_DATATYPE", None)
    for ending in ".vat.dbf", ".vat.cpg":  # ArcGIS's names of the classes, which GDAL passes over.
        if os.path.isfile(source + ending):
            shutil.copyfile(source + ending, path + ending)
    return path


def write_table(sink, rows):
    fields = fields_for(rows)
    features = [QgsFeature(fields) for _ in rows]
    for feature, row in zip(features, rows):
        feature.setAttributes([row[column] for column in fields.names()])
    return sink.write(features, fields)


def fields_for(rows):
    """A column for each key of these dictionaries."""
    types = {}
    for row in rows:
        for name, value in row.items():
            types.setdefault(name, set()).update([] if value is None else [type(value)])
    fields = QgsFields()
    for name, found in types.items():
        number = QVariant.LongLong if found == {int} else QVariant.Double
        fields.append(QgsField(name, QVariant.String if str in found else number))
    return fields
