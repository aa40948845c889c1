"""R counts the maps of a list one by one, and the cluster compares their results."""

import pytest
import rasterio

from ..clients.test_client_options import signed_in  # noqa: F401
from ..in_python.test_what_objects_know import X, Y, halves, in_r, write_map

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("r_package", "signed_in")]


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def said(call):
    return in_r(f"tryCatch(toString(unique({call}$layer)), patchcensus_error = conditionMessage)")


@pytest.mark.parametrize("more", ["", ', legend = list("5" = "Bog")'])
def test_c413_a_saved_legend_is_compared_with_a_file(shared_cluster, more):
    write_map("named.tif", halves())
    shared_cluster.run("import", "named.tif", "--name", "saved", "--overwrite")
    with rasterio.open("named.tif", "r+") as file:
        file.update_tags(1, CLASS_21="forest", CLASS_41="town")
    for names, words in ({21: "Forest", 41: "Town"}, "1, 2"), ({21: "Town", 41: "Forest"}, "name their classes differently"):
        assert shared_cluster.request("PUT", "/v1/maps/saved/legend", json={"legend": names}).ok
        assert words in said(f'patch_table(list(cluster_map("saved"), "named.tif"), group = list(wood = 21){more})')


@pytest.mark.parametrize("option", ["at = site", 'region_set = "bare"', "edits = sf::st_sf(class = 41, geometry = plot$geometry)"])
def test_c413_shapes_without_a_crs_need_one_crs_on_any_cluster(shared_cluster, option):
    for name, epsg in ("zone32", 32632), ("zone33", 32633):
        write_map(f"{name}.tif", halves(), epsg=epsg)
        shared_cluster.run("import", f"{name}.tif", "--name", name, "--overwrite")
    ring = [[X, Y], [X + 500, Y], [X + 500, Y - 500], [X, Y]]
    bare = {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "map"}},
            "features": [{"type": "Feature", "properties": {"name": "plot"}, "geometry": {"type": "Polygon", "coordinates": [ring]}}]}
    assert shared_cluster.request("PUT", "/v1/regions/bare?overwrite=true", json=bare).ok
    assert "differ in their CRS" in said(f"""local({{
        site <- sf::st_sfc(sf::st_point(c({X + 105}, {Y - 105})))
        plot <- sf::st_sf(geometry = sf::st_buffer(site, 50))
        elsewhere <- cluster_map("zone33", rep(Sys.getenv("PATCHCENSUS_SERVER"), 2))
        patch_table(list(cluster_map("zone32"), elsewhere), {option})
    }})""")


def test_the_comparison_submits_no_job(shared_cluster):
    write_map("land.tif", halves())
    for name in "one", "two":
        shared_cluster.run("import", "land.tif", "--name", name, "--overwrite")

    def jobs():
        return {each["id"] for each in shared_cluster.request("GET", "/v1/jobs").json()["jobs"]}

    before = jobs()
    assert said('patch_table(list(cluster_map("one"), cluster_map("two")), group = list(wood = 21))') == "1, 2"
    assert len(jobs() - before) == 2
