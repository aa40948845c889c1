from qgis.core import (
    QgsProcessing,
    QgsProcessingParameterBand,
    QgsProcessingParameterFeatureSink,
    QgsProcessingParameterRasterLayer,
    QgsProcessingParameterVectorDestination,
)

from .algorithm import SET_APART, Algorithm, write_table
from .options import DECLARED, parameter_for
from .publication import Publication
from .sinks import Sink

DATES = ("before", "after")
TABLES = ("transitions", "differences")


class Change(Algorithm):
    """Compares two land-cover maps on one grid. It gives the area that went from each class to each
    other, and each metric's difference. It can also list the patches of both maps with their fates,
    each as a point on its first cell."""

    NAME, TITLE = "change", "Change between two maps"

    def initAlgorithm(self, _config=None):
        for date in DATES:
            name = date.upper()
            self.addParameter(QgsProcessingParameterRasterLayer(name, f"Map {date}"))
            self.addParameter(QgsProcessingParameterBand(f"{name}_BAND", "Its band", None, name, optional=True))
        self.add_fill()
        offered = [option for option in DECLARED[self.NAME] if option["name"] not in SET_APART]
        self.options = [option for option in offered if "output" not in option]
        for option in self.options:
            self.addParameter(parameter_for(option))
        for name in TABLES:
            self.addParameter(QgsProcessingParameterFeatureSink(name.upper(), name.title(), QgsProcessing.TypeVector))
        self.addParameter(
            QgsProcessingParameterVectorDestination(
                "FATES", "Patches' fates", QgsProcessing.TypeVectorPoint, optional=True, createByDefault=False
            )
        )

    def raster_words(self, parameters, context):
        (flags, before), (more_flags, after) = (
            self.read_layer(date.upper(), f"{date.upper()}_BAND", f"--{date}-", parameters, context)
            for date in DATES
        )
        return [*flags, *more_flags, "--", before, after]

    def processAlgorithm(self, parameters, context, feedback):
        fates = self.parameterAsOutputLayer(parameters, "FATES", context)
        with Publication() as publication:
            sinks = {name: Sink(self, name.upper(), parameters, context, publication) for name in TABLES}
            flags = ["--kind=change", *([f"--fates={publication.stage(fates)}"] if fates else [])]
            result = self.take_census(flags, parameters, context, feedback, publication)
            tables = {name.upper(): write_table(sinks[name], result[name]) for name in TABLES}
        return tables | ({"FATES": fates} if fates else {})
