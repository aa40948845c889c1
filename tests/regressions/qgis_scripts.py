"""Runs a script in QGIS, with the plug-in loaded."""

import sys
import textwrap
from pathlib import Path

from .small_maps import ROOT, last_line_as_json

OPENING = f"""
import json, os, sys, numpy
from qgis import core
application = core.QgsApplication([], False)
application.initQgis()
sys.path += [application.pkgDataPath() + "/python/plugins", {str(ROOT / "qgis")!r}]
import processing
processing.core.Processing.Processing.initialize()
from patchcensus_qgis.provider import Plugin
plugin = Plugin()
plugin.initProcessing()
"""


def run_in_qgis(folder, script):
    """The JSON on its last line. QGIS keeps its own files in `folder`."""
    Path("script.py").write_text(OPENING + textwrap.dedent(script))
    return last_line_as_json([sys.executable, "script.py"], PATH="/usr/bin", QT_QPA_PLATFORM="offscreen",
                             QGIS_CUSTOM_CONFIG_PATH=str(folder), TMPDIR=str(folder))
