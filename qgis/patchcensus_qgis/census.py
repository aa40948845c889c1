from qgis.core import (
    QgsProcessing,
    QgsProcessingParameterFeatureSink,
    QgsProcessingParameterVectorDestination,
)

from .algorithm import Algorithm, write_table
from .publication import Publication
from .sinks import Sink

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
        paths = {name: path for name, path in paths.items() if path}
        with Publication() as publication:
            sinks = [Sink(self, name, parameters, context, publication) for name in ("CLASSES", "LANDSCAPE")]
            flags = [f"--{name}={publication.stage(path)}" for name, path in paths.items()]
            result = self.take_census(flags, parameters, context, feedback, publication)
            classes = [
                {"class": each["class"], "name": each.get("name", ""), **each["metrics"]}
                for each in result["classes"]
            ]
            return {
                "CLASSES": write_table(sinks[0], classes),
                "LANDSCAPE": write_table(sinks[1], [result["landscape"]["metrics"]]),
                **{name.upper(): path for name, path in paths.items()},
            }
