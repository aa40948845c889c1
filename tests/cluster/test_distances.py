"""Patch metrics, links and buffers against an oracle that has none of our code, however they are run."""

import json

import geopandas
import numpy as np
import pytest
from api_checks import census
from distance_oracle import CONTRAST, KINDS, SIMILARITY, Land, Patches, cells_in_buffer

# Each check runs the program in all of these ways, on a map of its own.
WAYS = ("odd tiles", "one tile", "an import", "verify", "a cluster")


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    return new_module_cluster("--control-nodes", 1, "--set", "grain_side=8", "--set", "fan_in=3")


def random_cases(cluster, folder, kind):
    """A map, dice, and the words that begin a job on it."""
    for number, way in enumerate(WAYS):
        dice = np.random.default_rng([KINDS.index(kind), number])
        land = Land.random(kind, dice)
        source = land.save(folder / f"{number}.tif")
        tile = "--tile", dice.choice([1, 3, 5, 7, 11])
        if way == "an import":
            cluster.run("import", source, "--to", folder / "imported")
        if way == "a cluster":
            cluster.run("import", source, "--name", "land", "--overwrite")
        start = {
            "odd tiles": ("run", source, *tile),
            "one tile": ("run", source),
            "an import": ("run", folder / "imported", *tile),
            "verify": ("verify", source),
            "a cluster": ("submit", "land", "--wait"),
        }[way]
        yield land, dice, (*start, "--map-units") if land.map_units else start


@pytest.mark.parametrize("kind", KINDS)
def test_patch_metrics_and_links(cluster, tmp_path, kind):
    patches, links = tmp_path / "patches.csv", tmp_path / "links.csv"
    for land, dice, start in random_cases(cluster, tmp_path, kind):
        radius_m = round(land.cell_side_m() * dice.uniform(2, 12)) + 0.37
        job = (*start, "--radius", f"{radius_m}m", "--similarity", f"1:2={SIMILARITY}", "--convention", "landscapemetrics",
               "--contrast", f"1:2={CONTRAST}", "--edge-depth", 1, "--patch-metrics", "all")
        if start[0] == "submit":
            job = cluster.run(*(word for word in job if word != "--wait"), "--keep-patches", "--keep-links").stdout.strip()
            cluster.run("patches", job, patches, "--wait", "--overwrite")
            cluster.run("download", job, "links", links, "--overwrite")
        else:
            cluster.run(*job, "--patches", patches, "--links", links, "--overwrite")
        expected = Patches(land, radius_m)
        expected.check_links(links, expected.check_table(patches))


@pytest.mark.parametrize("kind", KINDS)
def test_buffers(cluster, tmp_path, kind):
    for land, dice, start in random_cases(cluster, tmp_path, kind):
        rows, cols = land.cells.shape
        places = zip(dice.uniform(-0.5, rows - 0.5, 4), (*dice.uniform(0, cols, 2), -0.3, cols - 0.8))
        points = {f"p{i}": land.xy(*place) for i, place in enumerate(places)}
        if kind == "several turns":  # A file of points may not have such longitudes.
            points = {name: (x % 360, y) for name, (x, y) in points.items()}
        features = [{"type": "Feature", "properties": {"name": name}, "geometry": {"type": "Point", "coordinates": at}}
                    for name, at in points.items()]
        crs = {"type": "name", "properties": {"name": f"EPSG:{land.epsg}"}}
        (tmp_path / "points.geojson").write_text(json.dumps({"type": "FeatureCollection", "crs": crs, "features": features}))
        radii = [round(land.cell_side_m() * cells) + 1 for cells in (0.3, 3, 9, 40)]
        result = census(cluster, *start, "--points", tmp_path / "points.geojson", "--metrics", "np",
                        "--radii", ",".join(f"{radius}m" for radius in radii))
        found = {each["region"]: {one["class"]: one["cells"] for one in each["classes"] if one["cells"]}
                 for each in result["regions"]}
        assert found == {f"{name} {radius}m": cells_in_buffer(land, at, radius) for name, at in points.items() for radius in radii}


@pytest.mark.parametrize("cols", [50, 51])
def test_a_link_is_drawn_the_short_way_round_on_a_map_that_is_short_of_a_turn(cluster, tmp_path, cols):
    """A turn is 51.4 columns, so the wider map wraps."""
    cells = np.zeros((2, cols), np.uint8)
    cells[0, 0] = cells[0, 49] = 1
    source = Land(cells, 4326, (-180, 14), (7, 7), wraps=cols == 51).save(tmp_path / "map.tif")
    cluster.run("run", source, "--radius", "2000km", "--links", tmp_path / "run.gpkg")
    cluster.run("import", source, "--name", "land", "--overwrite")
    job = cluster.run("submit", "land", "--radius", "2000km", "--keep-links").stdout.strip()
    cluster.run("download", job, "links", tmp_path / "cluster.gpkg", "--wait")
    for name in ("run", "cluster"):
        (line,) = geopandas.read_file(tmp_path / f"{name}.gpkg").geometry
        assert np.array(line.coords) == pytest.approx(np.array([(-176.5, 10.5), (-193.5, 10.5)]))
