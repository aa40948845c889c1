"""An edge of over 180 degrees fails a pending job on a tiny map too, and near a pole."""

import pytest

from .small_maps import write_map
from .test_across_releases import Releases, land
from .test_pending_as_fresh import isle, result_of, shapes


@pytest.mark.control
def test_r404_a_pending_long_edge_fails_where_it_is_short(new_cluster, program_of_7bab56d9, tmp_path):
    releases = Releases(new_cluster, program_of_7bab56d9, "--control-nodes", 1)
    cluster = releases.cluster
    maps = {"tiny": (land(1, 12, 12), (725_000, 1300, 0, 8_127_000, 0, -1300), "EPSG:32760"),
            "pole": (land(1, 600, 600), (-390_000, 1300, 0, 390_000, 0, -1300), "EPSG:3031")}
    for name, layout in maps.items():
        cluster.run("import", write_map(tmp_path / f"{name}.tif", *layout), "--name", name)
    cluster.kill("worker-0")

    def requests(east):
        return [{"raster": "pole", "barriers": shapes("LineString", [[179.2, -88.5], [east, -88.5]], crs=None)},
                {"raster": "pole", "edits": isle(179.2, east, -88.8, -88.2)}]

    sound = [*requests(200), {"raster": "tiny", "edits": isle(179.2, 179.3, -17.02, -16.98)}]
    refused = [*requests(-179.2), {"raster": "tiny", "edits": isle(179.2, -179.2, -17.02, -16.98)}]
    sound_jobs, refused_jobs = list(map(cluster.submit, sound)), list(map(cluster.submit, refused))
    releases.upgrade()
    assert ["round the Earth" in result_of(cluster, job) for job in refused_jobs] == [True] * 3
    assert [result_of(cluster, job) for job in sound_jobs] == [result_of(cluster, cluster.submit(each)) for each in sound]
