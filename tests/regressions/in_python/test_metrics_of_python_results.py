"""A result in Python names the metrics of its job, whatever the job's kind or its first region."""

import pytest

from ..small_maps import write_map

control = pytest.mark.control


@pytest.mark.parametrize("order", [pytest.param([0, 1], marks=control), [1, 0]], ids=str)
def test_n206_an_empty_first_region_hides_no_metric(in_python, order):
    write_map("land.tif")
    assert in_python(f"""
        import geopandas, shapely
        boxes = [shapely.box(x, 5_794_000, x + 3000, 5_797_000) for x in (500_000, 600_000)]
        plots = geopandas.GeoDataFrame(dict(name=["ashore", "at sea"]), geometry=boxes, crs=32632)
        answer = patchcensus.run("land.tif", regions=plots.iloc[{order}], metrics=["pland", "np"]).metrics
    """) == ["pland", "np"]


@pytest.mark.parametrize("options", [
    pytest.param('kind="density", forest=[1], side=5', marks=control),
    'kind="focal", metric="shdi", side=5', "grid=100, region_table=True"])
def test_n206_a_result_without_a_landscape_raises_only_our_errors(in_python, options):
    write_map("land.tif")
    assert in_python(f"""
        os.environ["MPLBACKEND"] = "agg"
        result = patchcensus.run("land.tif", {options})
        unless_refused(lambda: result.metrics)
        unless_refused(result.plot)
        answer = True
    """)
