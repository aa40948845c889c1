from qgis.core import (
    QgsCoordinateReferenceSystem,
    QgsFeature,
    QgsProcessing,
    QgsProcessingException,
    QgsProcessingParameterFeatureSink,
    QgsProcessingParameterFeatureSource,
    QgsProcessingParameterNumber,
    QgsProcessingUtils,
    QgsVectorFileWriter,
    QgsWkbTypes,
)

from .algorithm import Algorithm, fields_for
from .features import features_in_order
from .options import whole_number
from .publication import Publication
from .sinks import Sink


class MetricsByPolygon(Algorithm):
    """Treats each polygon as a landscape of its own, made of the cells whose centres lie inside it, and
    adds its metrics to the polygon's attributes. Name a class to get that class's metrics instead. The
    polygons may overlap, and be in any CRS. The table of patches numbers them from 1, in the layer's order."""

    NAME, TITLE = "metricsbypolygon", "Metrics by polygon"

    def initAlgorithm(self, _config=None):
        self.add_raster()
        polygons = QgsProcessing.TypeVectorPolygon
        self.addParameter(QgsProcessingParameterFeatureSource("POLYGONS", "Polygons", [polygons]))
        self.addParameter(QgsProcessingParameterNumber("CLASS", "Class, after any reclass", optional=True))
        self.add_options(but={"at"})
        self.addParameter(QgsProcessingParameterFeatureSink("OUTPUT", "Metrics by polygon", polygons))
        self.add_patches_by_region()

    def processAlgorithm(self, parameters, context, feedback):
        with Publication() as publication:
            sink = Sink(self, "OUTPUT", parameters, context, publication)
            flags, outputs = self.stage_patches(parameters, context, publication)
            return {"OUTPUT": sink.write(*self.measured_polygons(flags, parameters, context, feedback, publication))} | outputs

    def measured_polygons(self, flags, parameters, context, feedback, publication):
        """The features, their fields, and the source that they came from."""
        code = whole_number("CLASS", parameters, context)
        source = self.parameterAsSource(parameters, "POLYGONS", context)
        chosen = features_in_order(self, parameters, "POLYGONS", context)
        # By their places, since the ids in a GeoJSON file or a virtual layer may repeat.
        features = {f"feature {place}": each for place, each in enumerate(chosen, 1)}
        file = _write_regions(features, source.sourceCrs(), context)
        flags = [*flags, f"--regions={file}"]
        if source.sourceCrs().isValid():  # The file's driver may have guessed at another.
            flags.append(f"--region-crs={source.sourceCrs().toWkt(QgsCoordinateReferenceSystem.WKT_PREFERRED_GDAL)}")
        result = self.take_census(flags, parameters, context, feedback, publication)
        regions = result["regions"]
        for region in regions:
            for sentence in region.get("warnings", []):
                feedback.pushWarning(f"{region['region']}: {sentence}")
        if code is None:
            rows = {region["region"]: region["landscape"]["metrics"] for region in regions}
        else:
            rows = _rows_of_class(result, code)

        metrics = fields_for(rows.values())
        fields = QgsProcessingUtils.combineFields(source.fields(), metrics)
        for region, feature in features.items():
            row = rows.get(region, {})
            feature.setAttributes(feature.attributes() + [row.get(name) for name in metrics.names()])
        return list(features.values()), fields, source


def _write_regions(features, crs, context):
    path = QgsProcessingUtils.generateTempFilename("regions.gpkg")
    fields = fields_for([{"name": ""}])
    options = QgsVectorFileWriter.SaveVectorOptions()
    options.driverName = "GPKG"
    file = QgsVectorFileWriter.create(path, fields, QgsWkbTypes.Unknown, crs, context.transformContext(), options)
    for name, feature in features.items():
        if not feature.hasGeometry():
            continue
        region = QgsFeature(fields)
        region.setGeometry(feature.geometry())
        region["name"] = name
        if not file.addFeature(region):
            raise QgsProcessingException(f"Cannot write {path} ({file.errorMessage()}).")
    del file  # This is how it is closed.
    return path


def _rows_of_class(result, code):
    """A polygon that lacks the class has none of it, but one without cells has no figures at all."""
    rows = {}
    for region in result["regions"]:
        found = [each for each in region["classes"] if each["class"] == code]
        if region["classes"] or region["landscape"].get("background_cells"):
            rows[region["region"]] = (found or [result["run"]["absent_class"]])[0]["metrics"]
    return rows
