"""Results as GeoDataFrames, in a notebook and as plots."""

import geopandas
import matplotlib
import numpy as np
import pandas as pd
import patchcensus
import pytest
from shapely.geometry import box

matplotlib.use("agg")
pytestmark = pytest.mark.filterwarnings("ignore::patchcensus.MapWarning")

CELLS = np.array([[1, 1, 2, 2, 2, 2],
                  [1, 2, 2, 2, 2, 0]])  # fmt: skip
PLACE = {"cell_size": 100, "origin": (4e6, 3e6), "crs": 3035, "nodata": 0}


@pytest.fixture(autouse=True)
def program(cli, patchcensus_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))


@pytest.fixture
def parks():
    """The two features called east are one region, and the last park is off the map."""
    shapes = [box(4e6 + x, 3e6 - 200, 4e6 + x + 200, 3e6) for x in (0, 200, 400, 900)]
    columns = {
        "name": ["<west>", "east", "east", "off"],
        "owner": ["Ann", "Bo", "Bo", "Cy"],
        "np": [1.5, 2.5, 3.5, 4.5],
    }
    return geopandas.GeoDataFrame(columns, geometry=shapes, crs=3035).to_crs(4326)


def test_regions_come_back_with_their_own_columns(parks):
    parks.to_file("parks.gpkg")
    for given in parks, "parks.gpkg":
        regions = patchcensus.run(CELLS, regions=given, **PLACE).regions
        assert regions.crs == parks.crs and list(regions.index) == ["<west>", "east", "off"]
        assert list(regions["owner"]) == ["Ann", "Bo", "Cy"] and list(regions["np"]) == [2, 1, 0]
        np.testing.assert_equal(list(regions["np_"]), [1.5, np.nan, 4.5])
        np.testing.assert_equal(list(regions["left_out"]), [0, 1 / 8, np.nan])
        assert list(regions.to_crs(3035).area.round(-1)) == [40_000, 80_000, 40_000]


def test_an_absent_class_has_a_row(cli, parks):
    result = patchcensus.run(CELLS, regions=parks, **PLACE)
    forest = result.for_class(1)
    np.testing.assert_equal(list(forest["pland"]), [75, 0, np.nan])
    np.testing.assert_equal(list(forest["area_mn"]), [3, np.nan, np.nan])
    assert isinstance(forest, geopandas.GeoDataFrame) and result.classes["np"].dtype == "int64"
    assert list(result.tidy().query("metric == 'ca' and `class` == 1")["value"]) == [3, 0]
    with pytest.raises(patchcensus.BadInput, match="one of: 1, 2"):
        result.for_class(3)


def test_outlines_and_links_lie_on_their_cells():
    result = patchcensus.run([[1, 1, 0, 1]], polygons=True, links=True, radius=2, **PLACE)
    outlines = result.polygons().set_index("id")
    assert outlines.crs == 3035 and outlines.geometry[1].equals(box(4e6, 3e6 - 100, 4e6 + 200, 3e6))
    assert [list(each.area) for each in result.polygons(chunksize=1)] == [[2e4], [1e4]]
    (link,) = result.links(geometry=True).itertuples()
    assert (link.from_id, link.to_id, link.distance_m, link.geometry.length) == (1, 4, 200, 200)
    nothing = patchcensus.run(CELLS, polygons=True, links=True, radius=2, min_cells=99, **PLACE)
    assert nothing.polygons().empty and nothing.polygons().crs == 3035
    assert nothing.links(geometry=True).empty


def test_squares_and_patches_lie_on_their_cells():
    result = patchcensus.run(CELLS, grid=4, patches=True, **PLACE)
    squares, points = result.regions, result.patches(geometry=True)
    assert list(squares.area / 1e4) == [8, 4] and squares.crs == points.crs == 3035
    assert all(squares.geometry[each.region].contains(each.geometry) for each in points.itertuples())
    assert (4e6 + 50, 3e6 - 50) in zip(points.geometry.x, points.geometry.y, strict=True)
    assert pd.concat(result.patches(2, geometry=True)).equals(points)
    with pytest.raises(patchcensus.BadInput, match="no polygons"):
        patchcensus.run(CELLS).for_class(1)


def test_a_notebook_shows_a_table_and_what_was_measured(parks):
    page = patchcensus.run(CELLS, **PLACE)._repr_html_()
    assert "<td>72.73</td>" in page and "100 x 100 metres; no-data value 0; no mask; 8.3%" in page
    page = patchcensus.run(CELLS, regions=parks, metrics="shdi", **PLACE)._repr_html_()
    assert "&lt;west&gt;" in page and "<west>" not in page and "Warning: " in page
    assert "100.0% of cells" in patchcensus.run(np.full((2, 2), np.nan), fill="none")._repr_html_()


def test_plots(parks):
    result = patchcensus.run(CELLS, **PLACE)
    assert [bar.get_width() for bar in result.plot("ca").patches] == [3, 8]
    assert [line.get_ydata()[-1] for line in result.plot_sizes().lines] == [100, 100]
    by_region = patchcensus.run(CELLS, regions=parks, **PLACE)
    assert list(by_region.plot(of_class=1).collections[0].get_array()) == [75, 0]
    by_region.plot().figure.savefig("map.png")
    with pytest.raises(patchcensus.BadInput, match="Choose a metric"):
        by_region.plot("pland")
