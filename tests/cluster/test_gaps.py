"""Patches joined across gaps, against SciPy and PROJ, however the job is run."""

import json

import numpy as np
import pytest
from api_checks import census
from distance_oracle import KINDS, Land, Patches
from program import read_csv
from scipy import ndimage, sparse, spatial
from test_distances import random_cases

METRICS = "np,pd,lpi,mesh,eca,split,area_mn,area_am,area_sd,area_ra,area_md"


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    return new_module_cluster("--control-nodes", 1, "--set", "grain_side=8", "--set", "fan_in=3")


def metrics_of(areas_ha, total_ha):
    squares = (areas_ha**2).sum()
    return {"np": len(areas_ha), "pd": 100 * len(areas_ha) / total_ha, "lpi": 100 * areas_ha.max() / total_ha,
            "mesh": squares / total_ha, "eca": np.sqrt(squares), "split": total_ha**2 / squares, "area_mn": areas_ha.mean(),
            "area_am": squares / areas_ha.sum(), "area_sd": areas_ha.std(), "area_ra": np.ptp(areas_ha),
            "area_md": np.median(areas_ha)}


@pytest.mark.parametrize("kind", KINDS)
def test_groups_and_their_metrics(cluster, tmp_path, kind):
    table = tmp_path / "patches.csv"
    for land, dice, start in random_cases(cluster, tmp_path, kind):
        gap_m = round(land.cell_side_m() * dice.uniform(0.5, 9)) + 0.37
        job = (*start, "--gap", f"{gap_m}m", "--metrics", METRICS)
        result = census(cluster, *job)
        if start[0] == "submit":
            name = cluster.run(*(word for word in job if word != "--wait"), "--keep-patches").stdout.strip()
            cluster.run("patches", name, table, "--wait", "--overwrite")
        else:
            cluster.run(*job, "--patches", table, "--overwrite")

        patches = Patches(land, gap_m)
        _, group = sparse.csgraph.connected_components((patches.apart <= gap_m) & (patches.codes[:, None] == patches.codes))
        ids = np.array([row * land.cells.shape[1] + col + 1 for row, col in patches.first])
        assert {int(row["id"]): int(row["group"]) for row in read_csv(table)} == {
            own: ids[group == each].min() for own, each in zip(ids, group, strict=True)}
        for subject in (result["landscape"], *result["classes"]):
            chosen = patches.codes == subject.get("class", patches.codes)
            areas_ha = np.bincount(group[chosen], patches.area_m2[chosen] / 1e4)
            expected = metrics_of(areas_ha[areas_ha > 0], patches.area_m2.sum() / 1e4)
            for name in ("area_sd", "area_ra"):  # Differences of areas are no more exact than the areas.
                assert subject["metrics"].pop(name) == pytest.approx(expected.pop(name), abs=1e-7 * areas_ha.max())
            assert subject["metrics"] == pytest.approx(expected, rel=1e-6)
            assert subject["patches"] == chosen.sum()


@pytest.fixture(scope="module")
def scattered(tmp_path_factory):
    """Wider than a tile, with gaps far beyond what --radius may be."""
    dice = np.random.default_rng(1)
    cells = ndimage.binary_dilation(dice.random((1200, 1500)) < 4e-5, iterations=2).astype(np.uint8)
    folder = tmp_path_factory.mktemp("scattered")
    source = Land(np.where(cells, 1, 2).astype(np.uint8), 3035, (4e6, 3e6), (10, 10), False).save(folder / "land.tif")
    return cells, source


@pytest.mark.parametrize("gap", [1, 60, 150, 400])
def test_wide_gaps(cluster, scattered, gap):
    cells, source = scattered
    tree = spatial.cKDTree(np.argwhere(cells))
    near = tree.sparse_distance_matrix(tree, max(gap, 1.5), output_type="coo_matrix")
    sizes = np.bincount(sparse.csgraph.connected_components(near)[1])
    found = census(cluster, "run", source, "--gap", gap, "--fill", "none", "--metrics", METRICS)["classes"][0]["metrics"]
    assert found == pytest.approx(metrics_of(sizes / 100, cells.size / 100))


def test_a_cluster_equals_run_with_regions_years_and_edits(cluster, tmp_path):
    sources = []
    for year in (1, 2):
        land = Land.random("square", np.random.default_rng(5))
        land.cells = np.roll(land.cells, year, axis=0)
        sources.append(land.save(tmp_path / f"year{year}.tif"))
        cluster.run("import", sources[-1], "--name", f"year{year}", "--overwrite")
    ring = [land.xy(*place) for place in ((2, 2), (2, 20), (4, 20), (4, 2), (2, 2))]
    (tmp_path / "edit.geojson").write_text(json.dumps({
        "type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "EPSG:3035"}},
        "features": [{"type": "Feature", "properties": {"class": 1}, "geometry": {"type": "Polygon", "coordinates": [ring]}}]}))
    job = ("--gap", "100m", "--grid", 11, "--edits", tmp_path / "edit.geojson", "--metrics", "np,mesh,area_sd")
    plain = [census(cluster, "verify", source, *job)["regions"] for source in sources]
    assert plain[0] != census(cluster, "verify", sources[0], *job[2:])["regions"]
    for start in (("run", *sources), ("query", "year1", "year2"), ("submit", "year1", "year2", "--wait")):
        assert [layer["regions"] for layer in census(cluster, *start, *job)["layers"]] == plain

    ranked = ("--candidates", tmp_path / "edit.geojson", "--to-class", 1, "--gap", "100m", "--metrics", "np,eca")
    assert census(cluster, "rank", sources[0], *ranked) == census(cluster, "verify", sources[0], "--kind", "rank", *ranked)


@pytest.mark.parametrize(("kind", "words", "message"), [
    ("town", ("--gap", 3), "give --gap in metres"),
    ("square", ("--gap", 0), "a length such as 300m"),
    ("square", ("--gap", 3, "--grid", 5, "--metrics", "mesh_cbc"), "leave out mesh_cbc or --gap"),
    ("square", ("--label-with", "group", "--labels", "unused.tif"), "group needs --gap"),
])
def test_refusals(cluster, tmp_path, kind, words, message):
    source = Land.random(kind, np.random.default_rng(0)).save(tmp_path / "land.tif")
    assert message in cluster.run("run", source, *words, check=False).stderr
