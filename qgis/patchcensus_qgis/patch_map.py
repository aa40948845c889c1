from qgis.core import QgsProcessingParameterRasterDestination

from .algorithm import OF_PATCH_TABLE, Algorithm
from .options import OPTIONS, parameter_for


class PatchMap(Algorithm):
    """Makes a raster in which each cell holds a metric of its patch, such as the area in hectares, or
    else the patch's id."""

    NAME, TITLE = "patchmap", "Patch-metric map"

    def initAlgorithm(self, _config=None):
        self.add_raster()
        self.addParameter(parameter_for(OPTIONS["labels"], "What each cell holds", "area"))
        self.add_options(but=OF_PATCH_TABLE | {"metrics", "medians"})
        self.options.append(OPTIONS["labels"])
        self.addParameter(QgsProcessingParameterRasterDestination("OUTPUT", "Patch-metric map"))

    def processAlgorithm(self, parameters, context, feedback):
        path = self.parameterAsOutputLayer(parameters, "OUTPUT", context)
        self.take_census([f"--labels={path}", "--metrics=np"], parameters, context, feedback)
        return {"OUTPUT": path}
