import os
from typing import Any

from qgis.core import (
    QgsProcessing,
    QgsProcessingException,
    QgsProcessingParameterEnum,
    QgsProcessingParameterFolderDestination,
    QgsProcessingParameterMultipleLayers,
)

from .algorithm import FILL, Algorithm, view_of, words_for_layer
from .open_layers import differs_from_its_file
from .options import OPTIONS, check_all_are_offered, flags_for, parameter_for
from .program import run_program


class UpdateMap(Algorithm):
    """Imports a map into a new folder, with some cells replaced by corrected tiles, and then by edits.
    Fill and Reclass are for the tiles. The other algorithms take the folder as an imported map."""

    NAME, TITLE = "updatemap", "New map from an old one"

    def initAlgorithm(self, _config: Any = None) -> None:
        self.add_raster()
        self.addParameter(QgsProcessingParameterMultipleLayers("TILES", "Tiles", QgsProcessing.TypeRaster, optional=True))
        self.options = [OPTIONS["edits"], OPTIONS["reclass"]]
        for option in self.options:
            self.addParameter(parameter_for(option, is_common=True))
        choices = ["Ask", "Keep the old cells", "Erase the old cells"]
        self.addParameter(QgsProcessingParameterEnum("TILE_NODATA", "Where a tile has no data", choices, defaultValue=0))
        self.addParameter(QgsProcessingParameterFolderDestination("OUTPUT", "New map"))

    def prepareAlgorithm(self, parameters: Any, context: Any, feedback: Any) -> bool:
        given = parameters.get("TILES")
        paths = [each for each in (given if isinstance(given, list) else [given]) if isinstance(each, str)]
        self._outdated_tiles = {
            layer.source()
            for layer in self.parameterAsLayerList(parameters, "TILES", context)
            if os.path.abspath(layer.source()) not in map(os.path.abspath, paths)
            if layer.providerType() == "gdal" and differs_from_its_file(layer, 1)
        }
        return bool(super().prepareAlgorithm(parameters, context, feedback))

    def file_of_tile(self, layer: Any) -> str:
        flags, source = words_for_layer(layer, 0, "--", layer.source() in self._outdated_tiles)
        return str(view_of(source, noData="none") if "--nodata=none" in flags else source)

    def processAlgorithm(self, parameters: Any, context: Any, feedback: Any) -> dict[str, str]:
        *own_flags, _, old = self.raster_words(parameters, context)
        if set(own_flags) - {"--band=1"}:
            raise QgsProcessingException("The old map is read as its file has it; export that band as a GeoTIFF first.")
        flags = [flag for each in [*self.options, FILL] for flag in flags_for(each, self, parameters, context)]
        flags += [[], ["--tile-nodata=keep"], ["--tile-nodata=erase"]][self.parameterAsEnum(parameters, "TILE_NODATA", context)]
        check_all_are_offered(self, parameters)
        tiles = [self.file_of_tile(layer) for layer in self.parameterAsLayerList(parameters, "TILES", context)]
        folder = self.parameterAsFileOutput(parameters, "OUTPUT", context)
        run_program(["import", f"--from={old}", f"--to={folder}", *flags, *(["--", *tiles] if tiles else [])], feedback, str)
        return {"OUTPUT": folder}
