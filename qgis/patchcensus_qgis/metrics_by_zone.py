from typing import Any

from qgis.core import (
    QgsProcessingContext,
    QgsProcessingException,
    QgsProcessingParameterFileDestination,
    QgsProcessingParameterRasterLayer,
)

from .algorithm import Algorithm
from .options import OPTIONS, parameter_for
from .publication import Publication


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
        self.add_options(but={"at"})
        self.options += of_grid
        self.addParameter(QgsProcessingParameterFileDestination("OUTPUT", self.TITLE, "GeoPackage (*.gpkg);;GeoTIFF (*.tif)"))
        self.add_patches_by_region()

    def processAlgorithm(self, parameters: Any, context: Any, feedback: Any) -> dict[str, str]:
        flags = []
        if self.parameterAsRasterLayer(parameters, "ZONES", context) is not None:
            own_flags, zones = self.read_layer("ZONES", None, "--", parameters, context)
            if own_flags:
                raise QgsProcessingException("The zones are read as their file has them; turn on its no-data value.")
            flags.append(f"--regions={zones}")
        path = self.parameterAsFileOutput(parameters, "OUTPUT", context)
        with Publication() as publication:
            of_patches, outputs = self.stage_patches(parameters, context, publication)
            self.take_census([*flags, *of_patches, f"--regions-out={path}"], parameters, context, feedback, publication)
        if context.project():
            context.addLayerToLoadOnCompletion(path, QgsProcessingContext.LayerDetails(self.TITLE, context.project(), "OUTPUT"))
        return {"OUTPUT": path} | outputs
