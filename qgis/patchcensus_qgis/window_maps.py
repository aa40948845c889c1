from qgis.core import QgsProcessingParameterRasterDestination

from .algorithm import SET_APART, Algorithm
from .options import DECLARED, OPTIONS, parameter_for


class WindowMap(Algorithm):
    """Its NAME is that of a kind of job, and of that job's raster."""

    def initAlgorithm(self, _config=None):
        self.add_raster()
        set_apart = SET_APART | {self.NAME}
        self.options = [option for option in DECLARED[self.NAME] if option["name"] not in set_apart]
        for option in self.options:
            self.addParameter(parameter_for(option, is_common=option != OPTIONS.get(option["name"])))
        self.addParameter(QgsProcessingParameterRasterDestination("OUTPUT", self.TITLE))

    def processAlgorithm(self, parameters, context, feedback):
        path = self.parameterAsOutputLayer(parameters, "OUTPUT", context)
        self.take_census([f"--kind={self.NAME}", f"--{self.NAME}={path}"], parameters, context, feedback)
        return {"OUTPUT": path}


class Density(WindowMap):
    """Makes a raster in which each forest cell holds the percentage of forest in a square around it.
    Other cells with data hold 101."""

    NAME, TITLE = "density", "Forest area density"


class Focal(WindowMap):
    """Makes a raster in which each cell holds a metric of the window around it. Give either the side
    of a square or the radius of a circle."""

    NAME, TITLE = "focal", "Moving-window metric"


class Morphology(WindowMap):
    """Makes a raster that divides the forest into core, edge, perforation, islet and margin."""

    NAME, TITLE = "morphology", "Forest morphology"
