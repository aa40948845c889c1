"""The Python package against a real cluster, with TLS."""

import contextlib
import io
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import geopandas
import pandas as pd
import patchcensus
import pytest
from api_checks import start_workers, stop_workers, stored_files
from local_cluster import eventually
from osgeo import gdal
from shapely.geometry import box

EXAMPLE = Path(__file__).parents[2] / "python" / "examples" / "forest_fragments.py"


def client_of(cluster, **more):
    roster = cluster.roster
    return patchcensus.Client(roster["servers"], roster["token"], roster["ca_file"], **more)


@pytest.fixture(scope="module")
def shared(new_module_cluster, patchcensus_path):
    """A cluster that has the map "land", which is also the file `shared.map`."""
    cluster = new_module_cluster("--tls", "--set", "grain_side=256")
    cluster.map = cluster.dir.with_name("land.tif")
    cluster.run("synth", cluster.map, "--size", "1500x1000", "--preset", "typical")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATCHCENSUS", str(patchcensus_path))
        client_of(cluster).import_map(cluster.map, "land")
        yield cluster


def by_place(table):
    return table.sort_values(list(table.columns), ignore_index=True)


def assert_same_tables(first, second):
    for one, other in [
        (first.classes, second.classes),
        (first.landscape, second.landscape),
        (first.tidy(), second.tidy()),
        (by_place(first.patches()), by_place(second.patches())),
    ]:
        pd.testing.assert_frame_equal(one, other, check_exact=True)


def boxes_on(map_file, windows):
    raster = gdal.Open(str(map_file))
    place = lambda col, row: gdal.ApplyGeoTransform(raster.GetGeoTransform(), col, row)
    shapes = [box(*place(c, r + h), *place(c + w, r)) for c, r, w, h in windows.values()]
    return geopandas.GeoDataFrame(
        {"park": list(windows)}, geometry=shapes, crs=raster.GetProjection()
    )


def test_the_same_arguments_give_the_same_tables_here_and_there(shared, tmp_path):
    options = dict(
        connectivity=4,
        reclass={20: 10, 80: None},
        window=(100, 50, 1200, 900),
        metrics=["default", "medians"],
        patches=True,
        min_cells=2,
        edge_depth=2,
        labels="area",
    )
    there = client_of(shared).run("land", **options)
    here = patchcensus.run(shared.map, **options)
    assert there.digest == here.digest
    assert_same_tables(there, here)
    assert there.classes["tca"].sum() > there.patches()["core_ha"].max() > 0
    pd.testing.assert_frame_equal(pd.concat(there.patches(chunksize=999)), there.patches())

    for name, result in (("here.tif", here), ("there.tif", there)):
        result.save("labels", tmp_path / name)
    first, second = (gdal.Open(str(path)).ReadAsArray() for path in tmp_path.glob("*.tif"))
    assert (first == second).all()
    first, second = (path.read_text() for path in tmp_path.glob("*.qml"))
    assert first == second


@pytest.mark.parametrize("form", ["own", "degrees", "nameless CRS", "no CRS", "index", "file"])
def test_rectangular_regions_equal_windows_here_and_there(shared, form, tmp_path):
    windows = {"NA": (10, 20, 300, 200), 'Öst, "007"': (200, 100, 400, 300)}
    parks = boxes_on(shared.map, windows)
    parks.to_file(tmp_path / "parks.gpkg")
    regions = {
        "own": parks,
        "degrees": parks.to_crs(4326),
        "nameless CRS": parks.to_crs("+proj=laea +lat_0=47.1 +lon_0=3.3 +datum=WGS84"),
        "no CRS": geopandas.GeoDataFrame(parks[["park"]], geometry=list(parks.geometry)),
        "index": parks.set_index("park"),
        "file": tmp_path / "parks.gpkg",
    }[form]
    options = dict(regions=regions, region_field="park", patches=True)
    there = client_of(shared).run("land", **options)
    assert_same_tables(there, patchcensus.run(shared.map, **options))
    for name, window in windows.items():
        alone = patchcensus.run(shared.map, window=window)
        assert there.digest[name] == alone.digest
        pd.testing.assert_frame_equal(there.classes.loc[name].query("cells > 0"), alone.classes)
    assert there.patches()["region"].value_counts().to_dict() == there.landscape["np"].to_dict()
    forest = parks.join(there.classes.xs(10, level="class")["mesh"], on="park")
    assert list(there.for_class(10)["mesh"]) == list(forest["mesh"]) and forest["mesh"].all()


def test_grids_and_kept_sets_of_regions(shared, tmp_path):
    client = client_of(shared)
    options = dict(grid=500, patches=True, metrics="np,ed")
    squares = client.run("land", **options)
    assert_same_tables(squares, patchcensus.run(shared.map, **options))
    assert list(squares.landscape.index) == ["r0c0", "r0c1", "r0c2", "r1c0", "r1c1", "r1c2"]

    parks = boxes_on(shared.map, {"corner": (0, 0, 500, 500), "abroad": (-900, 0, 9, 9)})
    shared.request("PUT", "/v1/regions/parks", data=parks.to_crs(4326).to_json())
    kept = client.run("land", region_set="parks", region_field="park")
    assert kept.digest["corner"] == squares.digest["r0c0"]
    assert kept.landscape.loc["abroad", "cells"] == 0
    assert kept.regions.area["corner"] == pytest.approx(squares.regions.area["r0c0"], rel=1e-4)
    with pytest.raises(patchcensus.BadInput, match="set region_field to one of: park"):
        client.run("land", regions=parks, region_field="reserve")


def test_the_list_of_jobs_goes_beyond_one_page(shared, monkeypatch):
    client = client_of(shared)
    jobs = [client.submit("land", window=(0, 0, 1, 1)) for _ in range(5)]
    for job in jobs:
        job.result()
    ask = client._connection.ask

    def in_pages_of_two(*words, params):
        """The cluster's own pages hold 500."""
        return ask(*words, params=params | {"limit": min(params["limit"], 2)})

    monkeypatch.setattr(client._connection, "ask", in_pages_of_two)
    assert list(client.jobs(limit=5).index) == [job.id for job in reversed(jobs)]
    assert len(client.jobs(limit=5000)) >= 5


def test_a_downloaded_table_makes_the_same_points_as_a_local_run(shared, tmp_path):
    parks = boxes_on(shared.map, {'a, "b" c': (10, 20, 900, 800)})
    parks.to_file(tmp_path / "parks.gpkg")
    job = "--regions", tmp_path / "parks.gpkg", "--region-field", "park", "--edge-depth", 1
    shared.run("run", shared.map, *job, "--patches", tmp_path / "here.gpkg")
    shared.run("import", shared.map, "--name", "gone")
    job_id = shared.run("submit", "gone", *job, "--keep-patches").stdout.strip()
    shared.run("maps", "delete", "gone")
    shared.run("patches", job_id, tmp_path / "there.gpkg", "--wait")

    here, there = (geopandas.read_file(tmp_path / f"{name}.gpkg") for name in ("here", "there"))
    assert here.crs == there.crs == parks.crs and there.within(parks.geometry[0]).all()
    pd.testing.assert_frame_equal(by_place(here.to_wkt()), by_place(there.to_wkt()))
    table = by_place(client_of(shared).job(job_id).result().patches())
    pd.testing.assert_frame_equal(
        by_place(there.to_wkt().drop(columns="geometry")), table, check_dtype=False
    )


def test_exceptions_carry_the_servers_sentence(shared):
    client, roster = client_of(shared), shared.roster
    assert "land" in client.maps().index
    with pytest.raises(patchcensus.NotFound, match="^There is no map named sea;"):
        client.run("sea")
    with pytest.raises(patchcensus.BadInput, match="window"):
        client.run("land", window=(0, 0, 9999, 1))
    with pytest.raises(patchcensus.NotFound, match="--keep-patches"):
        client.run("land").patches(chunksize=10)
    with pytest.raises(patchcensus.Denied):
        patchcensus.Client(roster["servers"], "wrong", roster["ca_file"]).maps()
    with pytest.raises(patchcensus.BadInput, match="ca.pem"):
        patchcensus.Client(roster["servers"], roster["token"]).maps()


def test_a_damaged_table_is_an_error_and_never_a_shorter_table(shared):
    job = client_of(shared).submit("land", patches=True)
    result = job.result()
    parts = [file for file in stored_files(shared, f"results/{job.id}") if file.name != "result"]
    assert len(parts) > 1
    for part in parts[:3]:
        whole = part.read_bytes()
        part.write_bytes(whole[:-1])
        with pytest.raises(patchcensus.Error, match=part.name):
            result.patches()
        part.write_bytes(whole)


def test_the_example_runs(shared, tmp_path):
    roster = shared.roster
    environment = os.environ | {
        "PATCHCENSUS_SERVER": ",".join(roster["servers"]),
        "PATCHCENSUS_TOKEN": roster["token"],
        "PATCHCENSUS_CA_FILE": roster["ca_file"],
        "PYTHONPATH": str(EXAMPLE.parents[1]),
        "PATH": f"{shared.program.parent}:{os.environ['PATH']}",
        "MPLBACKEND": "agg",
    }
    subprocess.run([sys.executable, EXAMPLE], env=environment, cwd=tmp_path, check=True)


def test_a_frozen_node_gets_the_submission_too_and_there_is_still_one_job(cluster):
    cluster.wait(cluster.submit_synth("land"))
    client = client_of(cluster)
    cluster.freeze("control-0")
    assert client.run("land").landscape["cells"].item() == 64 * 64
    cluster.thaw("control-0")
    cluster.wait_until_all_vote()
    cluster.wait(cluster.submit_synth("later"))
    assert list(client.jobs()["kind"]).count("census") == 1


def test_a_download_goes_on_from_another_node_and_an_outage_is_reported(cluster):
    cluster.wait(cluster.submit_synth("land", (2000, 1000), "checkerboard"))
    client = client_of(cluster, retry_seconds=3)
    result = client_of(cluster).run("land", connectivity=4, patches=True)
    places = []
    for chunk in result.patches(chunksize=100_000):
        if not places:
            cluster.kill("control-0")
        places.append(chunk["row"] * 2000 + chunk["col"])
    assert pd.concat(places).sort_values(ignore_index=True).equals(pd.Series(range(2_000_000)))

    cluster.kill("control-1")
    with pytest.raises(patchcensus.Unavailable, match="majority"):
        client.maps()


def test_waiting_refusal_and_cancelling(new_cluster):
    cluster = new_cluster("--set", "max_pending_jobs_per_user=1", workers=1)
    cluster.wait(cluster.submit_synth("land"))
    stop_workers(cluster)
    client = client_of(cluster)

    def interrupt_once_submitted():
        eventually(lambda: "Too few workers" in bar.getvalue())
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    with contextlib.redirect_stderr(io.StringIO()) as bar, pytest.raises(KeyboardInterrupt):
        threading.Thread(target=interrupt_once_submitted).start()
        client.run("land", progress=True)
    with pytest.raises(patchcensus.JobFailed, match="cancelled by admin") as raised:
        client.job(client.jobs().index[0]).result()
    assert raised.value.cause == "cancelled"

    first = client.submit("land", key="first")
    assert client.submit("land", key="first").id == first.id
    with pytest.raises(TimeoutError, match="Too few workers"):
        first.result(timeout=0)
    with pytest.raises(patchcensus.Unavailable, match="You have 1 pending jobs"):
        client_of(cluster, retry_seconds=0).submit("land")
    with ThreadPoolExecutor() as pool:
        second = pool.submit(client_of(cluster).run, "land")
        start_workers(cluster)
        assert second.result().digest == first.result().digest
