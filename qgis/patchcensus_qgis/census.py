from qgis.core import (
    QgsProcessing,
    QgsProcessingParameterFeatureSink,
    QgsProcessingParameterVectorDestination,
)

from .algorithm import Algorithm


class Census(Algorithm):
    """Labels every patch of a land-cover map, and reports the metrics of each class and of the whole
    landscape. It can also list the patches, each as a point on its first cell."""

    NAME, TITLE = "census", "Census"

    def initAlgorithm(self, _config=None):
        self.add_raster()
        self.add_options()
        for name, title in [("CLASSES", "Class metrics"), ("LANDSCAPE", "Landscape metrics")]:
            self.addParameter(QgsProcessingParameterFeatureSink(name, title, QgsProcessing.TypeVector))
        self.addParameter(
            QgsProcessingParameterVectorDestination(
                "PATCHES", "Patches", QgsProcessing.TypeVectorPoint, optional=True, createByDefault=False
            )
        )

    def processAlgorithm(self, parameters, context, feedback):
        patches = self.parameterAsOutputLayer(parameters, "PATCHES", context)
        flags = [f"--patches={patches}"] if patches else []
        result = self.take_census(flags, parameters, context, feedback)
        classes = [
            {"class": each["class"], "name": each.get("name", ""), **each["metrics"]}
            for each in result["classes"]
        ]
        return {
            "CLASSES": self.write_table("CLASSES", classes, parameters, context),
            "LANDSCAPE": self.write_table("LANDSCAPE", [result["landscape"]["metrics"]], parameters, context),
            **({"PATCHES": patches} if patches else {}),
        }
