"""Opens a labelled map and its patches in QGIS, checks that they agree, and draws them.

    sudo apt-get install python3-qgis qgis-providers
    /usr/bin/python3 tools/open_in_qgis.py picture.png ids.tif patches.gpkg [regions.gpkg]

It needs no display. QGIS is too large for `./dev test all`, so run this when the files' form changes.
"""

import os
import sys

from qgis import core
from qgis.analysis import QgsNativeAlgorithms
from qgis.PyQt.QtCore import QSize

SAMPLES = 2000


def opened(layer, crs=None):
    assert layer.isValid(), f"QGIS cannot open {layer.source()}"
    assert layer.crs().isValid(), f"{layer.source()} has no CRS"
    if crs:  # By parameters, as a GeoPackage forgets the name of a projection that has no code.
        assert layer.crs().toProj() == crs.toProj(), f"{layer.source()} has another CRS"
    return layer


def check_ids(labels, patches):
    """Each patch's point lies on a cell that holds its id."""
    cells = labels.dataProvider()
    assert cells.sourceHasNoDataValue(1) and cells.sourceNoDataValue(1) == 0
    step = max(1, patches.featureCount() // SAMPLES)
    sample = [patch for i, patch in enumerate(patches.getFeatures()) if i % step == 0]
    for patch in sample:
        found, _ = cells.sample(patch.geometry().asPoint(), 1)
        assert found == patch["id"], f"patch {patch['id']} lies on {found}"
    return len(sample)


def check_join(labels, patches):
    """QGIS counts the cells of each id, and joins the patches to those counts."""
    count = core.QgsApplication.processingRegistry().createAlgorithmById(
        "native:rasterlayeruniquevaluesreport")
    context = core.QgsProcessingContext()
    result, _ = count.run({"INPUT": labels, "BAND": 1, "OUTPUT_TABLE": "memory:"}, context,
                          core.QgsProcessingFeedback())
    counts = context.getMapLayer(result["OUTPUT_TABLE"])
    join = core.QgsVectorLayerJoinInfo()
    join.setJoinLayer(patches)
    join.setJoinFieldName("id")
    join.setTargetFieldName("value")
    join.setPrefix("")
    join.setUsingMemoryCache(True)
    counts.addJoin(join)
    assert counts.featureCount() == patches.featureCount()
    for row in counts.getFeatures():
        assert row["count"] == row["cells"], f"id {row['value']} joins to {row['cells']} cells"
    return result["NODATA_PIXEL_COUNT"]


def draw(layers, path):
    """In the styles that come with the files, from the top layer down."""
    settings = core.QgsMapSettings()
    settings.setLayers(layers)
    settings.setDestinationCrs(layers[-1].crs())
    settings.setOutputSize(QSize(900, 700))
    settings.setExtent(layers[-1].extent())
    job = core.QgsMapRendererSequentialJob(settings)
    job.start()
    job.waitForFinished()
    assert not job.errors() and job.renderedImage().save(path)


def main(picture, labels_path, patches_path, regions_path=None):
    labels = opened(core.QgsRasterLayer(labels_path))
    patches = opened(core.QgsVectorLayer(patches_path), labels.crs())
    print(f"{labels_path}: {labels.crs().userFriendlyIdentifier()}; "
          f"{check_ids(labels, patches)} ids sampled; {patches.featureCount()} patches joined; "
          f"{check_join(labels, patches)} cells of no-data")
    assert labels.renderer().type() == "singlebandpseudocolor", "the labelled map has no style"
    assert patches.renderer().type() == "graduatedSymbol", "the patches have no style"
    patches.setSubsetString("cells >= 1000")
    layers = [patches, labels]
    if regions_path:
        regions = opened(core.QgsVectorLayer(f"{regions_path}|layername=regions"), labels.crs())
        assert regions.renderer().type() == "graduatedSymbol", "the regions have no style"
        regions.setOpacity(0.4)
        layers.insert(0, regions)
    draw(layers, picture)


if __name__ == "__main__":
    os.environ["QT_QPA_PLATFORM"] = "offscreen"
    application = core.QgsApplication([], False)
    application.initQgis()
    algorithms = QgsNativeAlgorithms()
    application.processingRegistry().addProvider(algorithms)
    main(*sys.argv[1:])
