"""R and QGIS give the numbers of `run`."""

import json
import textwrap
from pathlib import Path

import numpy as np
import pytest

from ..qgis_scripts import run_in_qgis
from ..small_maps import collection, last_line_as_json, plot, write_map


def test_i7_polygons_that_share_an_id_get_their_own_metrics(tmp_path):
    write_map("land.tif")
    plots = [(f"plot {i}", plot(i, 900 * (i + 1))) for i in range(3)]
    Path("plain.geojson").write_text(json.dumps(collection(plots)))
    Path("merged.geojson").write_text(json.dumps(collection(plots, id=7)))
    plain, merged = run_in_qgis(tmp_path, """
        def areas(file):
            job = dict(INPUT="land.tif", POLYGONS=file, METRICS="ta", OUTPUT=core.QgsProcessing.TEMPORARY_OUTPUT)
            output = processing.run("patchcensus:metricsbypolygon", job)["OUTPUT"]
            layer = core.QgsVectorLayer(output) if isinstance(output, str) else output
            return [feature["ta"] for feature in layer.getFeatures()]
        print(json.dumps([areas("plain.geojson"), areas("merged.geojson")]), flush=True)
        os._exit(0)
    """)
    assert plain == [270, 540, 810]
    assert merged == plain


@pytest.fixture
def in_r(r_package):
    """Runs a script, and gives its variable `answer`."""

    def run(script, **environment):
        opening = "library(patchcensus)\n"
        closing = '\ncat(jsonlite::toJSON(answer, na = "null", null = "null", digits = NA), "\\n")'
        Path("script.R").write_text(opening + textwrap.dedent(script) + closing)
        return last_line_as_json(["Rscript", "script.R"], **environment)

    return run


AROUND_POINTS = """
    plots <- data.frame(name = c("A", "B"), x = c(503000, 508000), y = 5795000)
    plots <- sf::st_as_sf(plots, coords = c("x", "y"), crs = 32632)
    answer <- tryCatch(census(MAP, regions = plots, radii = c("500m", "1km"), metrics = "ta"),
                       error = conditionMessage)
    if (is.data.frame(answer)) answer <- as.character(answer$region[answer$level == "landscape"])
"""


def test_i8_buffers_keep_their_names_in_r(in_r):
    write_map("land.tif")
    names = in_r(AROUND_POINTS.replace("MAP", '"land.tif"'))
    assert [name and name[0] for name in names] == ["A", "A", "B", "B"], names


def test_i8_r_takes_points_on_a_cluster(in_r, shared_cluster):
    roster = shared_cluster.roster
    names = in_r(AROUND_POINTS.replace("MAP", 'cluster_map("land")'),
                 PATCHCENSUS_SERVER=",".join(roster["servers"]), PATCHCENSUS_TOKEN=roster["token"])
    assert len(names) == 4, names


def test_i9_a_named_bbox_is_read_by_its_names(in_r):
    write_map("land.tif")
    found = in_r("""
        land <- terra::rast("land.tif")
        corner <- terra::ext(500000, 503000, 5791000, 5794000)    # xmin, xmax, ymin, ymax
        area <- function(...) census(..., metrics = "ta")$value
        answer <- list(cropped = area(terra::crop(land, corner)),
                       boxed = tryCatch(area(land, bbox = as.vector(corner)), patchcensus_error = function(...) NULL))
    """)
    assert found["boxed"] == found["cropped"], found


def test_i21_lsm_p_shape_has_that_packages_definition_on_oblong_cells(in_r):
    cells = np.ones((5, 6), np.uint8)
    cells[2, 1:5] = 2  # 80 m by 50 m.
    write_map("land.tif", cells, (500_000, 20, 0, 5_800_000, 0, -50))
    (shape,) = in_r('answer <- tryCatch(lsm_p_shape("land.tif")$value[2], condition = function(...) NA)')
    assert shape == pytest.approx(0.25 * 260 / 4000**0.5)
