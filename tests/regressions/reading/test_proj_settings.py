"""Y21: the transformations in PROJ_AUX_DB count on a cluster as they do in `run`, and did in 0.2.0."""

import json
import sqlite3
from pathlib import Path

import numpy as np
import pytest
from osgeo import osr

from ..attacker import named_features
from ..small_maps import write_map
from ..security.test_sandbox import local_result_of, result_of


def write_own_transformation(path):
    """From DHDN to ETRS89. It claims to be more accurate than EPSG's, and differs by metres."""
    (main,) = [file for folder in osr.GetPROJSearchPaths() if (file := Path(folder, "proj.db")).exists()][:1]
    db = sqlite3.connect(path)
    db.execute("attach ? as m", [str(main)])
    for (sql,) in db.execute("select sql from m.sqlite_master where type in ('table', 'view') and name not like 'sqlite%'").fetchall():
        db.execute(sql)
    db.executescript("""
        insert into metadata select * from m.metadata where key like 'DATABASE.LAYOUT%';
        insert into helmert_transformation_table select * from m.helmert_transformation_table where code = 1776;
        update helmert_transformation_table set code = 99999, accuracy = 0.01, ty = ty + 10, name = 'ours';
        insert into usage select * from m.usage where object_code = 1776 and object_table_name = 'helmert_transformation';
        update usage set code = 999999, object_code = 99999;""")
    db.close()


@pytest.mark.parametrize("has_own", [pytest.param(False, marks=pytest.mark.control), True])
def test_y21_polygons_are_placed_by_the_operators_own_transformation(small, monkeypatch, has_own):
    if has_own:
        write_own_transformation("aux.db")
        monkeypatch.setenv("PROJ_AUX_DB", str(Path("aux.db").resolve()))
    write_map("m.tif", np.random.default_rng(1).integers(1, 4, (600, 600), np.uint8), (3568400, 1, 0, 5763600, 0, -1), "EPSG:31467")
    ring = [[9.998, 51.999], [10, 51.999], [10, 52], [9.998, 52], [9.998, 51.999]]
    regions = named_features([("a", {"type": "Polygon", "coordinates": [ring]})], "EPSG:4258")
    Path("regions.geojson").write_text(json.dumps(regions))
    cluster = small()
    cluster.run("import", "m.tif", "--name", "m")
    assert result_of(cluster, {"raster": "m", "regions": regions})["regions"] == local_result_of("m.tif", "--regions=regions.geojson")["regions"]
