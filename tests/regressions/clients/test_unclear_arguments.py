"""Arguments of Python and R that cannot be taken as they are meant."""

import geopandas
import patchcensus
import pytest
from shapely.geometry import Point

from ..in_python.test_what_objects_know import X, Y, halves, in_r, write_map


def test_c215_a_point_without_a_name_does_not_get_that_of_another():
    write_map("land.tif", halves())

    def names_of(*names):
        points = geopandas.GeoDataFrame({"name": names}, geometry=[Point(X + 5, Y - 5), Point(X + 905, Y - 5)], crs=32632)
        return patchcensus.run("land.tif", at=points, patches=True).patches()["name"].tolist()

    assert names_of("7", None) == ["7", "2"]
    assert names_of("2", "2") == ["2", "2"]
    for names in ("2", None), (None, "1"):
        with pytest.raises(patchcensus.BadInput, match="has no name"):
            names_of(*names)


@pytest.mark.parametrize("file", ["sites.csv", "sites.gpkg", "sites.geojson"])
def test_c215_nor_does_a_point_in_a_file(invoke, file):
    write_map("land.tif", halves())
    for name, status in ("7", 0), ("2", 2):
        points = geopandas.GeoDataFrame({"name": [name, None]}, geometry=2 * [Point(X + 5, Y - 5)], crs=32632).to_crs(4326)
        if file.endswith(".csv"):
            points.assign(lon=points.geometry.x, lat=points.geometry.y).drop(columns="geometry").to_csv(name + file, index=False)
        else:
            points.to_file(name + file)
        done = invoke("run", "land.tif", "--at", name + file, "--patches", f"{name}.csv")
        assert done.returncode == status and ("Feature 2 of the points has no name" in done.stderr) == bool(status), done.stderr


def test_c215_a_layer_of_regions_needs_regions():
    write_map("land.tif", halves())
    with pytest.raises(patchcensus.BadInput, match="region_layer"):
        patchcensus.run("land.tif", region_layer="parks")


def test_c215_a_length_of_the_package_units_is_refused_in_our_own_words(r_package):
    write_map("land.tif", halves())
    assert in_r('census("land.tif", grid = units::set_units(500, m))') == "refused"
