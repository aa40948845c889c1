"""Whether a raster layer is still its file. The program reads the file, which may have been replaced since."""

import contextlib
import os
import time
from pathlib import Path

from osgeo import gdal
from qgis.core import QgsProviderRegistry, QgsRectangle

from .destinations import REMOTE

CELLS_PER_STRIP = 1 << 20
SAMPLED_STRIPS = 16


def differs_from_its_file(layer, band):
    """Call it from the layer's own thread.

    QGIS does not say when it opened the file, so the layer is compared with a new reader. A large map takes long
    to read. All its cells are compared if the layer seems to hold another file, and otherwise only a sample.
    """
    if REMOTE.search(layer.source()):
        return False
    held = _open_files()
    try:
        dataset = gdal.OpenEx(layer.source(), gdal.OF_RASTER)
    except RuntimeError:
        dataset = None  # The program says why.
    names = [name for name in (dataset and dataset.GetFileList()) or [] if os.path.exists(name)]
    if not (files := [os.path.realpath(name) for name in names]):
        return False
    holds_another = files[0] in _open_files() - held or any(f"{name} (deleted)" in held for name in files)
    if not holds_another and max(os.stat(name).st_ctime for name in files) < _start_of_qgis():
        return False
    # Under the same name, the netCDF driver would share the layer's file.
    respelt = layer.source().replace(names[0], os.path.join(os.path.dirname(names[0]), ".", os.path.basename(names[0])), 1)
    own, fresh = layer.dataProvider(), QgsProviderRegistry.instance().createProvider("gdal", respelt)
    if not fresh.isValid() or not 1 <= band <= own.bandCount():
        return False
    # A CRS that was chosen for the layer is passed on, whatever the file says.
    has_other_crs = layer.crs() == own.crs() != fresh.crs()
    resamples = own.isProviderResamplingEnabled()
    own.enableProviderResampling(False)
    try:
        return has_other_crs or _facts(own, band) != _facts(fresh, band) or _cells_differ(own, fresh, band, holds_another)
    finally:
        own.enableProviderResampling(resamples)


def _open_files():
    names = set()
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            names.add(os.readlink(f"/proc/self/fd/{descriptor}"))
    return names


def _start_of_qgis():
    ticks_after_boot = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks_after_boot / os.sysconf("SC_CLK_TCK")


def _facts(provider, band):
    """The no-data value is text, since NaN does not equal itself."""
    nodata = provider.sourceHasNoDataValue(band) and repr(provider.sourceNoDataValue(band))
    return provider.xSize(), provider.ySize(), provider.extent(), provider.sourceDataType(band), nodata


def _cells_differ(own, fresh, band, is_thorough):
    width, height, whole = own.xSize(), own.ySize(), own.extent()
    rows_per_strip = max(CELLS_PER_STRIP // width, 1)
    tops = range(0, height, rows_per_strip)
    for top in tops if is_thorough else tops[:: -(-len(tops) // SAMPLED_STRIPS)]:
        rows = min(rows_per_strip, height - top)
        north, south = (whole.yMaximum() - whole.height() * row / height for row in (top, top + rows))
        strip = QgsRectangle(whole.xMinimum(), south, whole.xMaximum(), north)
        blocks = [each.block(band, strip, width, rows) for each in (own, fresh)]  # They own their bytes.
        if blocks[0].data() != blocks[1].data():
            return True
    return False
