from processing.core.ProcessingConfig import ProcessingConfig, Setting
from qgis.core import QgsApplication, QgsProcessingProvider

from .census import Census
from .change import Change
from .metrics_by_polygon import MetricsByPolygon
from .metrics_by_zone import MetricsByZone
from .patch_map import PatchMap
from .program import PROGRAM_SETTING
from .rank import Rank
from .update_map import UpdateMap
from .window_maps import Density, Focal, Morphology


class Provider(QgsProcessingProvider):
    def id(self):
        return "patchcensus"

    def name(self):
        return "patchcensus"

    def load(self):
        ProcessingConfig.settingIcons[self.name()] = self.icon()
        title = "The program, if it is not on the PATH"
        ProcessingConfig.addSetting(Setting(self.name(), PROGRAM_SETTING, title, ""))
        ProcessingConfig.readSettings()
        self.refreshAlgorithms()
        return True

    def unload(self):
        ProcessingConfig.removeSetting(PROGRAM_SETTING)

    def loadAlgorithms(self):
        for algorithm in (Census, MetricsByPolygon, MetricsByZone, PatchMap, Density, Focal, Morphology, Change, Rank, UpdateMap):
            self.addAlgorithm(algorithm())

    def supportedOutputRasterLayerExtensions(self):
        return ["tif"]

    def supportsNonFileBasedOutput(self):
        return False


class Plugin:
    def initProcessing(self):
        self.provider = Provider()
        QgsApplication.processingRegistry().addProvider(self.provider)

    def initGui(self):
        self.initProcessing()

    def unload(self):
        QgsApplication.processingRegistry().removeProvider(self.provider)
