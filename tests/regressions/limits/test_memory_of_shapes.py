"""Edits and barriers take memory once for each grid, and are charged for it."""

import csv
from pathlib import Path

from local_cluster import eventually, peak_bytes_of

from ..heavy_shapes import add_maps, collection, store_roads

MIB = 1 << 20
PLOT = collection({"type": "Polygon", "coordinates": [[[-200, -100], [200, -100], [200, 300], [-200, 300], [-200, -100]]]})
TABLE = {"regions": PLOT, "metrics": ["mesh"], "region_table": True, "barriers": "roads"}


def peak(cluster, node):
    return peak_bytes_of(cluster.pids(node)[0])


def rows_of(cluster, request):
    job = cluster.submit(request)
    status = cluster.wait(job)
    assert status["state"] == "done", status
    return list(csv.DictReader(cluster.request("GET", f"/v1/jobs/{job}/outputs/region_table.csv").text.splitlines()))


def test_a103_a_table_of_forty_years_holds_its_roads_once(small):
    cluster = small()
    add_maps(cluster, [(200, 200)] * 39 + [(230, 170)])
    store_roads(cluster, 500_000, 800)
    alone = {name: rows_of(cluster, TABLE | {"raster": [name]}) for name in ("y17", "y39")}
    before = {node: peak(cluster, node) for node in ("control-0", "worker-0")}
    rows = rows_of(cluster, TABLE | {"raster": "y*"})
    for name, expected in alone.items():
        assert expected and [row for row in rows if row["layer"] == name] == expected
    for node, earlier in before.items():
        assert peak(cluster, node) < earlier + 200 * MIB, "an index for each map takes 500 MiB"


def test_a103_a_table_whose_grids_would_not_fit_a_worker_fails_and_says_why(small):
    cluster = small("--set", f"task_memory_bytes={64 * MIB}")
    add_maps(cluster, [(200 + i, 200) for i in range(8)])
    store_roads(cluster, 700_000, 800)
    status = cluster.wait(cluster.submit(TABLE | {"raster": "y*"}))
    assert status["state"] == "failed" and "a job for the maps of each grid" in status["reason"]
    assert rows_of(cluster, TABLE | {"raster": "y00"})


def test_a107_a_worker_frees_the_barriers_of_a_job_that_has_ended(small):
    cluster = small()
    add_maps(cluster, [(200, 200)])
    store_roads(cluster, 2_700_000, 900)

    def heap_bytes():
        return 1024 * int(Path(f"/proc/{cluster.pids('worker-0')[0]}/status").read_text().split("RssAnon:")[1].split()[0])

    before = heap_bytes()
    assert cluster.wait(cluster.submit({"raster": "y00", "barriers": "roads"}))["state"] == "done"
    eventually(lambda: heap_bytes() < before + 40 * MIB)  # Their vertices alone take 41.


def test_a104_a_query_holds_its_barriers_once_for_each_grid_in_any_order_of_its_maps(small):
    cluster = small()
    names = add_maps(cluster, [(200 + i % 2, 200) for i in range(60)])
    store_roads(cluster, 200_000, 900)

    def ask(maps):
        body = {"raster": maps, "barriers": "roads", "metrics": ["np"], "regions": PLOT, "no_reuse": True}
        layers = eventually(lambda: cluster.request("POST", "/v1/query", json=body)).json()["layers"]
        return {layer["layer"]: layer["regions"] for layer in layers}

    grid_by_grid = ask(names[::2] + names[1::2])
    before = peak(cluster, "control-0")
    assert ask(names) == grid_by_grid
    assert peak(cluster, "control-0") < before + 250 * MIB, "a copy for each map takes 400 MiB"


def test_a104_a_query_on_160_maps_of_two_grids_keeps_to_the_memory_for_requests(small):
    cluster = small("--set", f"request_memory_bytes={1024 * MIB}")
    names = add_maps(cluster, [(200 + i % 2, 200) for i in range(160)])
    store_roads(cluster, 200_000, 900)
    for maps in (names[::2] + names[1::2], names):
        body = {"raster": maps, "barriers": "roads", "metrics": ["np"], "regions": PLOT, "no_reuse": True}
        assert len(eventually(lambda body=body: cluster.request("POST", "/v1/query", json=body)).json()["layers"]) == 160
        assert peak(cluster, "control-0") < 1024 * MIB


def test_a111_reading_a_jobs_request_does_not_hold_its_barriers_but_checks_them(small):
    cluster = small()
    add_maps(cluster, [(200, 200)])
    store_roads(cluster, 2_700_000, 900)
    job = cluster.submit({"raster": "y00", "barriers": "roads", "metrics": ["np"]})
    assert cluster.wait(job)["state"] == "done"
    cluster.kill("control-0")
    cluster.start("control-0")
    cluster.wait(job)
    cluster.wait_until_all_vote()
    Path(f"/proc/{cluster.pids('control-0')[0]}/clear_refs").write_text("5")  # Forgets the peak of its start.
    before = peak(cluster, "control-0")
    assert '"np"' in eventually(lambda: cluster.request("GET", f"/v1/jobs/{job}/request")).text
    assert peak(cluster, "control-0") < before + 40 * MIB

    (stored,) = cluster.dir.glob("store/uploads/*/request")
    with stored.open("r+b") as file:
        file.seek(30 * MIB)
        file.write(b"damage")
    refused = cluster.request("GET", f"/v1/jobs/{job}/request")
    assert refused.status_code == 500 and "does not match its checksum" in refused.text
