"""A side file cannot make a node hold much memory."""

import pytest

from ..attacker import analyst, import_geotiff, tiff
from ..busy_cluster import GIB


@pytest.mark.parametrize("columns", [pytest.param(2, marks=pytest.mark.control), 200])
def test_y2_a_table_of_empty_cells_cannot_fill_a_workers_memory(small, columns):
    cluster = small()
    table = "<FieldDefn Type='2'/>" * columns + "".join(f'<Row index="{row}"><F>1</F></Row>' for row in range(74_000))
    xml = f'<PAMDataset><PAMRasterBand band="1"><GDALRasterAttributeTable>{table}</GDALRasterAttributeTable></PAMRasterBand></PAMDataset>'
    eve = analyst(cluster)
    for name in "abc":
        answer = import_geotiff(cluster, eve, name, {"m.tif": tiff(), "m.tif.aux.xml": xml.encode()})
        if answer.ok:
            cluster.wait(answer.json()["id"])
    assert cluster.peak_memory_bytes("worker-0") < GIB  # Its one task may have 384 MiB.
