"""Results by region that are too large to hold: they go round the control nodes, and are streamed."""

import hashlib
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from api_checks import problem, stored_files
from local_cluster import eventually
from sample_regions import save_noise

GRID = ("--grid", 40)


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    """With 250 classes in each of 676 squares, its job's result has about 140 MB."""
    settings = ("--set", "grain_side=200", "--set", "fan_in=4", "--set", "pools=2")
    cluster = new_module_cluster(*settings, workers=3)
    cluster.map = save_noise(cluster.dir.parent / "many.tif", 1024)
    cluster.run("import", cluster.map, "--name", "many")
    cluster.job = cluster.run("submit", "many", *GRID).stdout.strip()
    assert cluster.wait(cluster.job)["state"] == "done"
    cluster.expected = cluster.run("run", cluster.map, *GRID, "--format", "json").stdout.encode()
    return cluster


def without_run(text):
    return hashlib.sha256(text[: text.rindex(b'"run":')]).hexdigest()


def download(cluster):
    response = cluster.request("GET", f"/v1/jobs/{cluster.job}/result")
    if response.status_code in (429, 503):
        return None
    assert int(response.headers["File-Bytes"]) == len(response.content) > 64 << 20
    return without_run(response.content)


def test_many_readers_get_the_bytes_of_run_and_cost_less_than_a_copy_each(cluster):
    expected = cluster.expected
    with ThreadPoolExecutor(4) as readers:
        digests = readers.map(lambda _: eventually(lambda: download(cluster)), range(4))
        assert set(digests) == {without_run(expected)}
    assert cluster.peak_memory_bytes("control-0") < 3 * len(expected)
    printed = cluster.run("result", cluster.job, "--format", "json").stdout.encode()
    assert without_run(printed) == without_run(expected)


def test_curl_gets_the_same_text_in_each_coding(cluster, tmp_path):
    roster, path = cluster.roster, tmp_path / "result"
    curl = ["curl", "-sSf", "--noproxy", "*", "--compressed", "--oauth2-bearer", roster["token"]]
    curl += ["-o", path, "-w", "%{size_download} %header{content-encoding}"]
    curl += [f"{roster['servers'][0]}/v1/jobs/{cluster.job}/result", "-H"]
    for accepted, coding in ("gzip, zstd", "zstd"), ("zstd;q=0, gzip;q=0.5", "gzip"), ("br", ""):
        told = subprocess.check_output([*curl, f"Accept-Encoding: {accepted}"], text=True)
        sent, used = told.split(" ")
        assert used == coding and (int(sent) < path.stat().st_size / 2) == bool(coding)
        assert without_run(path.read_bytes()) == without_run(cluster.expected)


def curl_in_http_1_0(cluster, path):
    """It does not decode chunks, as no client of that version need."""
    return subprocess.run(["curl", "-sSf", "--noproxy", "*", "--http1.0", "--raw", "-H", "Connection: keep-alive",
                           "--oauth2-bearer", cluster.roster["token"], cluster.roster["servers"][0] + path],
                          capture_output=True)


def test_a_client_of_http_1_0_gets_no_chunks(cluster):
    done = curl_in_http_1_0(cluster, f"/v1/jobs/{cluster.job}/result")
    assert done.returncode == 0 and without_run(done.stdout) == without_run(cluster.expected)


def test_a_result_that_lacks_a_part_is_never_taken_for_whole(cluster):
    path = f"/v1/jobs/{cluster.job}/result"
    assert cluster.request("GET", path + "?check=1").status_code == 204
    for part in stored_files(cluster, f"results/{cluster.job}"):
        if part.suffix != ".entries":
            continue
        hidden = part.rename(cluster.dir / "hidden")
        try:
            assert part.name in problem(cluster.request("GET", path), 500)
        except requests.exceptions.ChunkedEncodingError:
            # The part is on a later page, so the answer had begun.
            assert part.name in problem(cluster.request("GET", path + "?check=1"), 500)
            failed = cluster.run("result", cluster.job, check=False)
            assert failed.returncode == 1 and part.name in failed.stderr and not failed.stdout
            assert curl_in_http_1_0(cluster, path).returncode != 0
            return
        finally:
            hidden.rename(part)
    pytest.fail("every part was on the first page")
