"""A cluster's patch table is one Parquet file, which every control node serves by ranges."""

import random

import patchcensus
import pytest
import requests
from api_checks import problem, stored_files


def with_table(cluster, folder):
    """Gives the cluster a done job, and the bytes of its table."""
    cluster.wait(cluster.submit_synth("land", (3000, 2000), "percolation"))
    cluster.job = cluster.submit({"raster": "land", "connectivity": 4, "patches": True})
    cluster.wait(cluster.job)
    cluster.path = f"/v1/jobs/{cluster.job}/outputs/patches.parquet"
    cluster.table = cluster.request("GET", cluster.path).content
    cluster.csv = folder / "served.csv"
    cluster.csv.write_bytes(cluster.request("GET", f"/v1/jobs/{cluster.job}/patches").content)
    return cluster


@pytest.fixture(scope="module")
def shared(new_module_cluster, tmp_path_factory):
    return with_table(new_module_cluster("--set", "grain_side=512"), tmp_path_factory.mktemp("csv"))


def get_range(cluster, wanted, via="control-0", **headers):
    return cluster.request("GET", cluster.path, via, {"Range": f"bytes={wanted}", **headers})


def result_of(cluster):
    return patchcensus.Client(cluster.roster["servers"], cluster.roster["token"]).job(cluster.job).result()


def test_the_command_saves_the_served_file_and_other_readers_agree(shared, parquet_readers, tmp_path):
    shared.run("patches", shared.job, tmp_path / "p.parquet")
    shared.run("patches", shared.job, tmp_path / "p.csv")
    assert (tmp_path / "p.parquet").read_bytes() == shared.table
    assert (tmp_path / "p.csv").read_bytes() == shared.csv.read_bytes()
    table = parquet_readers("file", "p.parquet", shared.csv)
    assert table["groups"] > 3 and len(shared.table) < 10 * table["rows"]
    roster = shared.roster
    parquet_readers("client", ",".join(roster["servers"]), roster["token"], shared.job, shared.csv)


def test_workers_write_points_and_regions_on_request(shared, parquet_readers, tmp_path):
    job = "land", "--window", "0,0,900,700", "--grid", 300, "--geoparquet", "--keep-patches"
    job_id = shared.run("submit", *job).stdout.strip()
    for name in "p.parquet", "p.csv", "p.fgb":
        shared.run("patches", job_id, tmp_path / name, "--wait")
    table = parquet_readers("file", "p.parquet", "p.csv")
    x, width, _, y, _, height = table["metadata"]["patchcensus"]["transform"]
    assert table["points"] and table["metadata"]["geo"]["primary_column"] == "geometry"
    for row, col, _, _, *point in table["points"]:
        assert point == [x + width * (col + 0.5), y + height * (row + 0.5)]


def test_a_job_of_several_passes_has_one_footer(shared, parquet_readers, tmp_path):
    job = "land", "--window", "0,0,900,700", "--medians", "--keep-labels", "--keep-patches"
    job_id = shared.run("submit", *job).stdout.strip()
    for name in "p.parquet", "p.csv":
        shared.run("patches", job_id, tmp_path / name, "--wait")
    patches = shared.request("GET", f"/v1/jobs/{job_id}/result").json()["landscape"]["patches"]
    assert parquet_readers("file", "p.parquet", "p.csv")["rows"] == patches


def test_every_node_gives_any_range_of_the_same_file(shared):
    size, dice = len(shared.table), random.Random(1)
    ranges = [(0, 0), (1, 2), (3, 4), (0, size - 1), (size - 1, size - 1)]
    for first, last in ranges + [sorted(dice.sample(range(size), 2)) for _ in range(12)]:
        answer = get_range(shared, f"{first}-{last}", dice.choice(shared.names("control")))
        assert answer.status_code == 206 and answer.content == shared.table[first : last + 1]
        assert answer.headers["Content-Range"] == f"bytes {first}-{last}/{size}"
    assert get_range(shared, "-8").content == shared.table[-8:]
    assert str(size) in problem(get_range(shared, f"{size}-"), 416)

    head = shared.request("HEAD", shared.path, "control-2").headers
    assert (head["Content-Length"], head["Accept-Ranges"]) == (str(size), "bytes")
    assert get_range(shared, "9-", **{"If-Range": head["ETag"]}).content == shared.table[9:]
    assert get_range(shared, "9-", **{"If-Range": '"another"'}).content == shared.table


def test_duckdb_filters_the_table_in_place_and_fetches_little_of_it(shared, parquet_readers):
    url = shared.roster["servers"][1] + shared.path
    count, cells, fetched = parquet_readers("url", url, shared.roster["token"], "cells >= 100")
    sizes = [int(line.split(",")[3]) for line in shared.csv.read_text().splitlines()[1:]]
    large = [size for size in sizes if size >= 100]
    assert (count, cells) == (len(large), sum(large))
    assert fetched < len(shared.table) / 2


def test_a_damaged_part_is_named_and_leaves_no_file(shared, tmp_path):
    result = result_of(shared)
    parts = [file for file in stored_files(shared, f"results/{shared.job}") if file.name != "result"]
    footer = next(file for file in parts if file.read_bytes()[:-8].endswith(b"PAR1"))
    for file in {parts[0], parts[-1], footer}:
        whole = file.read_bytes()
        file.write_bytes(whole[:30] + bytes([whole[30] ^ 1]) + whole[31:])
        try:
            outcome = shared.run("patches", shared.job, tmp_path / "p.parquet", check=False)
            assert outcome.returncode == 1 and file.name in outcome.stderr
            with pytest.raises(patchcensus.Error, match=file.name):
                result.save("patches", tmp_path / "p.parquet")
            assert list(tmp_path.iterdir()) == []
            assert file.name in problem(shared.request("GET", shared.path + "?check=1"), 500)
            try:
                answer = shared.request("GET", shared.path)
                assert answer.status_code == 500 or len(answer.content) < int(answer.headers["Content-Length"])
            except requests.RequestException:
                pass
        finally:
            file.write_bytes(whole)


def test_downloads_go_round_a_node_that_is_frozen(cluster, tmp_path, monkeypatch):
    result = result_of(with_table(cluster, tmp_path))
    monkeypatch.setattr("patchcensus.ranges.RANGE_BYTES", 200_000)
    cluster.freeze("control-1")
    cluster.run("patches", cluster.job, tmp_path / "p.csv")
    result.save("patches", tmp_path / "p.parquet")
    cluster.thaw("control-1")
    assert (tmp_path / "p.csv").read_bytes() == cluster.csv.read_bytes()
    assert (tmp_path / "p.parquet").read_bytes() == cluster.table
