from qgis.core import (
    QgsFeature,
    QgsProcessing,
    QgsProcessingException,
    QgsProcessingParameterFeatureSink,
    QgsProcessingParameterVectorDestination,
)

from .algorithm import Algorithm, fields_for

LAYERS = {
    "patches": QgsProcessing.TypeVectorPoint,
    "polygons": QgsProcessing.TypeVectorPolygon,
    "links": QgsProcessing.TypeVectorLine,
}


class Census(Algorithm):
    """Labels every patch of a land-cover map, and reports the metrics of each class and of the whole
    landscape. It can also list the patches, each as a point on its first cell or as a polygon, and
    the links between the patches that lie within the radius of each other."""

    NAME, TITLE = "census", "Census"

    def initAlgorithm(self, _config=None):
        self.add_raster()
        self.add_options()
        for name, title in [("CLASSES", "Class metrics"), ("LANDSCAPE", "Landscape metrics")]:
            self.addParameter(QgsProcessingParameterFeatureSink(name, title, QgsProcessing.TypeVector))
        for name, shape in LAYERS.items():
            self.addParameter(
                QgsProcessingParameterVectorDestination(
                    name.upper(), name.capitalize(), shape, optional=True, createByDefault=False
                )
            )

    def processAlgorithm(self, parameters, context, feedback):
        paths = {name: self.parameterAsOutputLayer(parameters, name.upper(), context) for name in LAYERS}
        flags = [f"--{name}={path}" for name, path in paths.items() if path]
        result = self.take_census(flags, parameters, context, feedback)
        classes = [
            {"class": each["class"], "name": each.get("name", ""), **each["metrics"]}
            for each in result["classes"]
        ]
        return {
            "CLASSES": self._write("CLASSES", classes, parameters, context),
            "LANDSCAPE": self._write("LANDSCAPE", [result["landscape"]["metrics"]], parameters, context),
            **{name.upper(): path for name, path in paths.items() if path},
        }

    def _write(self, name, rows, parameters, context):
        fields = fields_for(rows)
        sink, destination = self.parameterAsSink(parameters, name, context, fields)
        for row in rows:
            feature = QgsFeature(fields)
            feature.setAttributes([row[column] for column in fields.names()])
            if not sink.addFeature(feature):
                raise QgsProcessingException(self.writeFeatureError(sink, parameters, name))
        return destination
