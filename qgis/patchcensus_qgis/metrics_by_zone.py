from typing import Any

from qgis.core import (
    QgsProcessingContext,
    QgsProcessingException,
    QgsProcessingParameterFileDestination,
    QgsProcessingParameterRasterLayer,
)

from .algorithm import OF_PATCH_TABLE, Algorithm
from .options import OPTIONS, parameter_for


class MetricsByZone(Algorithm):
    """Treats each square of a grid, or each value of a raster of zones, as a landscape of its own. It writes
    their metrics to a GeoPackage, with a layer for each class. A grid can also be written as a GeoTIFF,
    with a band for each metric."""

    NAME, TITLE = "metricsbyzone", "Metrics by grid or zone"

    def initAlgorithm(self, _config: Any = None) -> None:
        self.add_raster()
        of_grid = [OPTIONS["grid"], OPTIONS["grid_origin"]]
        for option in of_grid:
            self.addParameter(parameter_for(option, is_common=True))
        self.addParameter(QgsProcessingParameterRasterLayer("ZONES", "Or a raster of zones", optional=True))
        self.add_options(but=OF_PATCH_TABLE)
        self.options += of_grid
        self.addParameter(QgsProcessingParameterFileDestination("OUTPUT", self.TITLE, "GeoPackage (*.gpkg);;GeoTIFF (*.tif)"))

    def processAlgorithm(self, parameters: Any, context: Any, feedback: Any) -> dict[str, str]:
        flags = []
        if self.parameterAsRasterLayer(parameters, "ZONES", context) is not None:
            own_flags, zones = self.read_layer("ZONES", None, "--", parameters, context)
            if own_flags:
                raise QgsProcessingException("The zones are read as their file has them; turn on its no-data value.")
            flags.append(f"--regions={zones}")
        path = self.parameterAsFileOutput(parameters, "OUTPUT", context)
        self.take_census([*flags, f"--regions-out={path}"], parameters, context, feedback)
        if context.project():
            context.addLayerToLoadOnCompletion(path, QgsProcessingContext.LayerDetails(self.TITLE, context.project(), "OUTPUT"))
        return {"OUTPUT": path}
