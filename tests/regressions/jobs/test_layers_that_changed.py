"""QGIS counts no other cells than those of the layer that it was given."""

import os
import subprocess
import time
import zipfile
from pathlib import Path

import numpy as np
import pytest

from ..servers import Site, serving
from ..small_maps import write_map
from ..in_qgis.test_qgis_publishing import in_qgis  # noqa: F401

ONES = np.ones((30, 40), "uint8")
EDITS = [pytest.param(False, marks=pytest.mark.control), True]
# The classes that the census finds, or None; and a class that the layer shows.
HELPERS = """
        from osgeo import gdal
        def counted(layer):
            if succeeds("census", INPUT=layer, CLASSES="out/classes.csv", LANDSCAPE="memory:"):
                return [int(row["class"]) for row in core.QgsVectorLayer("out/classes.csv").getFeatures()]
        def shown(layer, row=0):
            return layer.dataProvider().sample(core.QgsPointXY(500_015, 5_800_000 - 30 * row - 15), 1)[0]
"""


@pytest.mark.parametrize("is_edited", EDITS)
def test_z70_one_cell_of_a_large_map_is_edited_in_place(in_qgis, is_edited):  # noqa: F811
    write_map("large.tif", np.ones((4200, 4096), "uint8"), options=["COMPRESS=DEFLATE"])
    assert in_qgis(f"""{HELPERS}
        os.utime("large.tif")
        layer = core.QgsRasterLayer(os.path.abspath("large.tif"))
        answer = [shown(layer, 300), counted(layer)]
        file = gdal.Open("large.tif", gdal.GA_Update)
        file.WriteRaster(0, 300, 1, 1, bytes([1 + {is_edited}]))
        del file
        answer += [shown(layer, 300), counted(layer)]
    """) == [1, [1], 1, None if is_edited else [1]]


@pytest.mark.parametrize("is_edited", EDITS)
@pytest.mark.parametrize("source, file", [("/vsizip/{}/old.zip/map.tif", "zip"), ("{}/outer.vrt", "tif")], ids=["zip", "vrt"])
def test_z70_a_file_behind_the_layer_is_replaced(in_qgis, source, file, is_edited):  # noqa: F811
    for name, cells in ("old", ONES), ("new", ONES + is_edited):
        write_map(f"{name}.tif", cells)
        with zipfile.ZipFile(f"{name}.zip", "w") as archive:
            archive.write(f"{name}.tif", "map.tif")
    for name, member in ("inner.vrt", "old.tif"), ("outer.vrt", "inner.vrt"):
        subprocess.run(["gdalbuildvrt", "-q", name, member], check=True)
    assert in_qgis(f"""{HELPERS}
        layer = core.QgsRasterLayer({source.format(os.getcwd())!r})
        shown(layer)
        os.replace("new.{file}", "old.{file}")
        answer = [shown(layer), counted(layer)]
    """) == [1, None if is_edited else [1]]


def test_a70_statistics_beside_an_old_map_do_not_have_its_cells_compared(in_qgis):  # noqa: F811
    write_map("large.tif", np.ones((8192, 8192), "uint8"), options=["COMPRESS=NONE"])
    time.sleep(0.1)  # A process's start is known only to a tick of the clock.
    classes, megabytes_read = in_qgis(f"""{HELPERS}
        def bytes_read():
            return int(pathlib.Path("/proc/thread-self/io").read_text().split()[1])
        pathlib.Path("large.tif.aux.xml").write_text("<PAMDataset/>")
        layer = core.QgsRasterLayer(os.path.abspath("large.tif"))
        before = bytes_read()
        answer = [counted(layer), (bytes_read() - before) >> 20]
    """)
    assert classes == [1] and megabytes_read < 32


def replaced_on_a_server(in_qgis, cells):  # noqa: F811
    """What the layer then shows, and what two runs count. The server gives no dates."""
    old, new = (Path(write_map("map.tif", each)).read_bytes() for each in (ONES, cells))
    with serving(Site()) as site:
        site.before = lambda *_: site.files.update({"map.tif": new if os.path.exists("replaced") else old})
        return in_qgis(f"""{HELPERS}
        layer = core.QgsRasterLayer("/vsicurl/{site.url}/map.tif")
        assert shown(layer) == 1 and counted(layer) == [1]
        pathlib.Path("replaced").touch()
        answer = [shown(layer), counted(layer), counted(layer)]
        """)


@pytest.mark.parametrize("is_edited", EDITS)
def test_z70_a_map_on_a_server_is_replaced(in_qgis, is_edited):  # noqa: F811
    counted = None if is_edited else [1]
    assert replaced_on_a_server(in_qgis, np.full((60, 40), 2, "uint8") if is_edited else ONES) == [1, counted, counted]


def test_z71_a_map_on_a_server_is_replaced_by_one_of_its_length(in_qgis):  # noqa: F811
    assert replaced_on_a_server(in_qgis, ONES + 1) == [1, None, None]


LONG_AGO = 1_600_000_030  # 13 September 2020, 12:27:10 UTC
PLACES = {"plain": "/vsicurl/{}/map.tif", "zip": "/vsizip//vsicurl/{}/map.zip/map.tif", "vrt": "all.vrt", "url": "{}/map.tif"}


def files_with(cells):
    with zipfile.ZipFile("map.zip", "w") as archive:
        archive.write(write_map("map.tif", cells), "map.tif")
    return {name: Path(name).read_bytes() for name in ("map.tif", "map.zip")}


@pytest.mark.parametrize("is_edited", EDITS)
@pytest.mark.parametrize("place, new_date", [("plain", LONG_AGO + 1000), *((place, date) for place in PLACES for date in (None, LONG_AGO))])
def test_z71_also_before_the_first_job_and_behind_the_layer(in_qgis, place, new_date, is_edited):  # noqa: F811
    """The new file's date is now, one that was kept as it was copied, or the old file's (P80)."""
    old, new = files_with(ONES), files_with(ONES + is_edited)
    with serving(Site()) as site:
        def serve(*_):
            is_replaced = os.path.exists("replaced")
            site.files = new if is_replaced else old
            site.dates = dict.fromkeys(old, (new_date or int(os.path.getmtime("replaced"))) if is_replaced else LONG_AGO)

        site.before = serve
        subprocess.run(["gdalbuildvrt", "-q", "all.vrt", f"/vsicurl/{site.url}/map.tif"], check=True)
        assert in_qgis(f"""{HELPERS}
        layer = core.QgsRasterLayer({PLACES[place].format(site.url)!r})
        assert shown(layer) == 1
        pathlib.Path("replaced").touch()
        answer = [shown(layer), counted(layer), counted(layer)]
        """) == [1, *[None if is_edited else [1]] * 2]


@pytest.mark.control
@pytest.mark.parametrize("is_listed", [False, True])
def test_z71_a_large_old_map_on_a_server_is_not_fetched_to_be_compared(in_qgis, is_listed):  # noqa: F811
    """A listing has the date only to the minute."""
    files = {"maps/map.tif": Path(write_map("map.tif", ONES)).read_bytes()}
    if is_listed:
        files["maps/"] = b'<title>Index of /maps/</title>\n<a href="map.tif">map.tif</a>  13-Sep-2020 14:27  %d\r\n' % len(files["maps/map.tif"])
    with serving(Site()) as site:
        site.files, site.dates = files, {"maps/map.tif": LONG_AGO}
        assert in_qgis(f"""
        from osgeo import gdal
        from patchcensus_qgis import open_layers
        from patchcensus_qgis.open_layers import differs_from_its_file
        open_layers.MOST_CELLS_FOR_EACH_JOB = 100
        layer = core.QgsRasterLayer("/vsicurl/{site.url}/maps/map.tif")
        if {is_listed}:
            gdal.VSICurlClearCache()
            gdal.ReadDir("/vsicurl/{site.url}/maps")
        answer = layer.isValid() and not differs_from_its_file(layer, 1) and not layer.dataProvider().property("patchcensus_found_equal")
        """)


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("place", PLACES)
def test_p80_no_header_tells_of_the_new_map(in_qgis, place, is_large):  # noqa: F811
    """A small map is refused. The layer of a large one shows the new map from then on."""
    old, new = files_with(ONES), files_with(ONES + 1)
    with serving(Site()) as site:
        site.sends_etag, site.dates = False, dict.fromkeys(old, LONG_AGO)
        site.before = lambda *_: site.files.update(new if os.path.exists("replaced") else old)
        subprocess.run(["gdalbuildvrt", "-q", "all.vrt", f"/vsicurl/{site.url}/map.tif"], check=True)
        assert in_qgis(f"""{HELPERS}
        from patchcensus_qgis import open_layers
        if {is_large}:
            open_layers.MOST_CELLS_FOR_EACH_JOB = 100
        layer = core.QgsRasterLayer({PLACES[place].format(site.url)!r})
        assert counted(layer) == [1] and shown(layer) == 1
        pathlib.Path("replaced").touch()
        answer = [shown(layer), counted(layer), shown(layer)]
        """) == ([1, [2], 2] if is_large else [1, None, 1])


@pytest.mark.parametrize("is_removed", [pytest.param(False, marks=pytest.mark.control), True])
def test_t82_the_side_file_with_a_layers_no_data_is_removed(in_qgis, is_removed):  # noqa: F811
    Path("land.tif.aux.xml").write_text('<PAMDataset><PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand></PAMDataset>')
    time.sleep(0.1)
    hidden, classes = in_qgis(f"""{HELPERS}
        layer = core.QgsRasterLayer(os.path.abspath("land.tif"))
        if {is_removed}:
            os.remove("land.tif.aux.xml")
        answer = [layer.dataProvider().sourceNoDataValue(1), counted(layer)]
    """)
    assert hidden == 1 and classes == (None if is_removed else [2, 3, 4, 5])
