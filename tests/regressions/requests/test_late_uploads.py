"""A late copy of an upload's manifest replaces the one that was confirmed, before an import or beneath it."""

import contextlib
import http.client
import json
import select
import threading
from pathlib import Path

import numpy as np
import pytest
from local_cluster import eventually

from ..small_maps import write_map


@pytest.mark.parametrize("lands", [pytest.param("never", marks=pytest.mark.control), "before", "during"])
def test_b70_a_late_file_of_an_upload_mixes_no_two_maps(small, bucket, invoke, lands):
    cluster = small(*bucket.options)
    stripes = np.tile(np.uint8([1, 2]), (100, 50))
    for name, cells, side in ("old", stripes, 30), ("new", stripes + 2, 10):
        write_map(Path(f"{name}.tif").absolute(), cells, (500_000, side, 0, 5_800_000, 0, -side))
        invoke("import", Path(f"{name}.tif").absolute(), "--to", name, check=True)
    upload = cluster.request("POST", "/v1/uploads").json()["id"]
    key, manifests = f"uploads/{upload}/manifest", {name: Path(name, "manifest").read_bytes() for name in ("old", "new")}
    held, go, reads = threading.Event(), threading.Event(), []

    def land():
        go.set()
        eventually(lambda: bucket.objects[key] == manifests["old"])

    def fault(method, name, access_key):
        if (method, name) == ("PUT", key) and not held.is_set():  # The bucket is slow with this one request.
            held.set()
            go.wait(100)
        elif (method, name) == ("GET", key) and lands == "during":
            reads.append(name)
            if len(reads) == 2:  # The control node has read it, and now the worker does.
                land()

    def send_cells(name):
        for file in Path(name).iterdir():
            if file.is_file() and file.name != "manifest":
                assert cluster.request("PUT", f"/v1/uploads/{upload}/{file.name}", data=file.read_bytes()).ok

    bucket.fault = fault
    first = "new" if lands == "never" else "old"  # The same bytes may be sent again.
    send_cells(first)
    with contextlib.closing(http.client.HTTPConnection(cluster.roster["servers"][0].removeprefix("http://"))) as impatient:
        impatient.request("PUT", f"/v1/{key}", manifests[first], {"Authorization": f"Bearer {cluster.roster['token']}"})
        assert held.wait(60)
        assert not select.select([impatient.sock], [], [], 2)[0]  # It gets no answer, and gives up.
    send_cells("new")
    assert cluster.request("PUT", f"/v1/{key}", data=manifests["new"]).status_code == 204
    if lands == "before":
        land()
    job = cluster.wait(cluster.submit({"name": "land", "upload": upload}, "/v1/maps"))
    assert job["state"] == ("done" if lands == "never" else "failed")
    if lands == "never":
        result = json.loads(cluster.run("submit", "land", "--wait", "--format", "json").stdout)
        assert {each["class"]: each["metrics"]["ca"] for each in result["classes"]} == {3: 50, 4: 50}
    go.set()
