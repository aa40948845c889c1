"""Whether a raster layer is still its file. The program reads the file, which may have been replaced since."""

import contextlib
import os
import time
from pathlib import Path

from osgeo import gdal
from qgis.core import QgsProviderRegistry, QgsRectangle

from .destinations import REMOTE
from .remote_files import ARCHIVE, versions_in_doubt

CELLS_PER_STRIP = 1 << 20
MOST_CELLS_FOR_EACH_JOB = 1 << 28  # Comparing them holds QGIS up for about 3 s, and for as long as they take to fetch.
WITHOUT_CELLS = (".aux.xml", ".ovr")  # QGIS writes its statistics and pyramids there, beside maps that have not changed.
FOUND_EQUAL = "patchcensus_found_equal"  # A provider's property: the band, and the version of the files.


def differs_from_its_file(layer, band):
    """Call it from the layer's own thread.

    QGIS does not say when it opened the file, so the layer is compared with a new reader. A large map takes long
    to read, so its cells are compared only once for each version of its files.

    But a server may give a new file the old length, date and even ETag. So a map on a server is compared each time.
    If it is too large for that, its layer is reloaded, and so shows what is counted.
    """
    if not (doubt := _doubt_about(layer.source())):
        return False
    name, version, is_remote = doubt
    own, fresh = layer.dataProvider(), QgsProviderRegistry.instance().createProvider("gdal", name)
    if not fresh.isValid() or not 1 <= band <= own.bandCount():
        return False
    # A CRS that was chosen for the layer is passed on, whatever the file says.
    if layer.crs() == own.crs() != fresh.crs() or _facts(own, band) != _facts(fresh, band):
        return True
    if version is None or own.property(FOUND_EQUAL) == repr((band, version)):
        if not is_remote:
            return False
        if own.xSize() * own.ySize() > MOST_CELLS_FOR_EACH_JOB:
            del fresh  # The layer could otherwise share its open files.
            layer.reload()
            layer.triggerRepaint()
            # As GDAL closes a VRT, it writes the layer's statistics into it. That is no new version of the cells.
            if version := _doubt_about(layer.source())[1]:
                own.setProperty(FOUND_EQUAL, repr((band, version)))
            return False
    resamples = own.isProviderResamplingEnabled()
    own.enableProviderResampling(False)
    try:
        if _cells_differ(own, fresh, band):
            return True
    finally:
        own.enableProviderResampling(resamples)
    own.setProperty(FOUND_EQUAL, repr((band, version)))
    return False


def _doubt_about(source):
    """None, or a name for the new reader, the version of the cells if that is in doubt, and whether some are on a server."""
    held = _open_files()
    dataset = None if REMOTE.search(source) and not _is_vrt(source) else _open(source)
    names = _names_behind(source, dataset)
    on_disk = _doubt_about_disk(source, names, held)
    remote = [name for name in names if REMOTE.search(name) and not name.endswith(WITHOUT_CELLS)]
    if not on_disk and not remote:
        return None
    name, version = on_disk or (source, None)
    on_servers = versions_in_doubt(remote, source, _start_of_qgis())
    return name, [version, on_servers] if on_servers else version, bool(remote)


def _doubt_about_disk(source, names, held):
    """The cells are beyond doubt if their files are older than QGIS and still the layer's. The rest never is, as a side file may be gone.

    `held` were open before we opened the source.
    """
    if not (names := [file for name in names if (file := _on_disk(name))]):
        return None
    files = [os.path.realpath(name) for name in names]
    statuses = [os.stat(name) for name in files]
    of_cells = [each for name, each in zip(files, statuses) if name == files[0] or not name.endswith(WITHOUT_CELLS)]
    holds_another = files[0] in _open_files() - held or any(f"{name} (deleted)" in held for name in files)
    # Under the same name, the netCDF driver would share the layer's file.
    respelt = source.replace(names[0], os.path.join(os.path.dirname(names[0]), ".", os.path.basename(names[0])), 1)
    if not holds_another and max(each.st_ctime for each in of_cells) < _start_of_qgis():
        return respelt, None
    return respelt, [(each.st_ino, each.st_size, each.st_ctime_ns) for each in of_cells]


def _is_vrt(name):
    return name.partition("?")[0].lower().endswith(".vrt")


def _open(name):
    try:
        return gdal.OpenEx(name, gdal.OF_RASTER)
    except RuntimeError:
        return None  # The program says why.


def _names_behind(source, dataset):
    """GDAL lists only one level of a VRT's members."""
    names = list((dataset and dataset.GetFileList()) or [source])
    seen = {os.path.realpath(source)}
    for name in names:  # It grows meanwhile.
        if _is_vrt(name) and (os.path.isfile(name) or REMOTE.search(name)) and os.path.realpath(name) not in seen:
            seen.add(os.path.realpath(name))
            names += (member.GetFileList() or []) if (member := _open(name)) else []
    return names


def _on_disk(name):
    """The file itself, or the archive that holds it."""
    if not ARCHIVE.match(name):
        return name if os.path.exists(name) else None
    path = Path(ARCHIVE.sub("", name).partition("}/")[0])
    return next((str(each) for each in (path, *path.parents) if os.path.isfile(each)), None)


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
    values = provider.sourceDataType(band), provider.bandScale(band), provider.bandOffset(band), nodata
    return provider.xSize(), provider.ySize(), provider.extent(), values


def _cells_differ(own, fresh, band):
    width, height, whole = own.xSize(), own.ySize(), own.extent()
    rows_per_strip = max(CELLS_PER_STRIP // width, 1)
    for top in range(0, height, rows_per_strip):
        rows = min(rows_per_strip, height - top)
        north, south = (whole.yMaximum() - whole.height() * row / height for row in (top, top + rows))
        strip = QgsRectangle(whole.xMinimum(), south, whole.xMaximum(), north)
        blocks = [each.block(band, strip, width, rows) for each in (own, fresh)]  # They own their bytes.
        if blocks[0].data() != blocks[1].data():
            return True
    return False
