"""`store check` reads every kind of object, and goes on past one for which the bucket fails."""

import json
import re
from pathlib import Path

from cluster.test_store_check import WARDS, check, metric
from local_cluster import eventually

from ..operator_steps import QUICK_COLLECTOR, A, answer, ledger
from ..small_maps import write_map
from ..upgrades.test_across_releases import farms

SOURCE = Path(__file__).parents[3] / "src"
LONG = {"raster": "land", "patches": True, "patch_classes": list(range(1, 10_000))}

# Every format of the program is either in one of these lists, or is damaged by the test below.
NEVER_AN_OBJECT = {"rec", "ask", "saw", "pls", "fnd", "see", "qry", "chi", "fld", "rng", "die"}
MADE_AGAIN_BY_EACH_ATTEMPT = {"til", "med", "pts", "tre", "sub", "dat"}
OF_STORED_INDEXES = {"his", "hip", "hit", "tab", "tbh", "tbn"}  # The cluster builds those again by itself.


def fill(cluster, tmp_path):
    for name, size, seed in ("land", (900, 900), 1), ("later", (900, 900), 2), ("large", (4096, 4096), 3):
        cluster.wait(cluster.submit_synth(name, size, seed=seed))
    many = farms(tmp_path / "farms.geojson", 10_500)
    cluster.run("regions", "add", "paged", many)
    assert answer(cluster, "PUT", "/v1/regions/sent", json=json.loads(many.read_text())).ok
    for request in [
        LONG,
        {"raster": "land", "labels": "id"},
        {"raster": "land", "grid": 6},
        {"raster": "land", "regions": WARDS, "metrics": ["enn_mn", "area_md"]},
        {"raster": "land", "regions": WARDS, "region_table": True},
        {"raster": "land", "kind": "morphology", "forest": [10]},
        {"raster": ["land", "later"], "kind": "change"},
        {"raster": ["land", "large"], "regions": WARDS},
    ]:
        assert cluster.wait(cluster.submit(request))["state"] == "done", request
    cluster.down()
    ledger(cluster, "restore", "--from-disk")
    ledger(cluster, "take-over")
    cluster.up()
    cluster.run("trash")
    cluster.kill(*cluster.names("worker"))
    upload = answer(cluster, "POST", "/v1/uploads").json()["id"]
    file = Path(write_map(tmp_path / "sea.tif")).read_bytes()
    assert answer(cluster, "PUT", f"/v1/uploads/{upload}/sea.tif/0", data=file).ok
    cluster.submit({"name": "sea", "upload": upload, "files": [{"name": "sea.tif", "bytes": len(file)}]}, "/v1/maps")


def format_of(content):
    return content[2:5].decode("latin-1")


def test_every_format_that_stays_in_the_store_is_checked(small, bucket, tmp_path):
    cluster = small(*bucket.options, "--set", "store_check_objects=0")
    fill(cluster, tmp_path)
    assert check(cluster) == (0, {})
    whole = bucket.objects.copy()

    def is_needed(name):
        """An ended job's polygons stay in their upload only for the sake of backups."""
        folder = name.rpartition("/")[0]
        if name.startswith("uploads/") and name.endswith((".regions", ".page")):
            return f"{folder}/geojson" in whole
        return not name.startswith(("ledger/", "identity/")) and format_of(whole[name]) not in MADE_AGAIN_BY_EACH_ATTEMPT

    needed = [name for name in whole if whole[name] and is_needed(name)]
    formats = {tag for file in SOURCE.rglob("*.[ch]*") for tag in re.findall(r'"PC([a-z]{3})\d{3}"', file.read_text())}
    assert {format_of(whole[name]) for name in needed} == formats - NEVER_AN_OBJECT - MADE_AGAIN_BY_EACH_ATTEMPT - OF_STORED_INDEXES
    heads = [name for name in needed if name.endswith(("/manifest", "/result", "/geojson"))]
    directories = [name for name in needed if name.endswith(".directory")]
    for names in heads, directories, set(needed) - {*heads, *directories}:  # A damaged object hides those that it names.
        bucket.objects.update({name: whole[name][:-1] + bytes([whole[name][-1] ^ 1]) for name in names})
        assert check(cluster) == (1, dict.fromkeys(names, "damaged"))
        bucket.objects.update({name: whole[name] for name in names})
    for name in "held", "kept":
        del bucket.objects[name]
    assert check(cluster) == (1, {"held": "missing", "kept": "missing"})


def test_a_long_request_is_lost_within_its_time_and_merely_gone_after_it(small):
    cluster = small()
    cluster.wait(cluster.submit_synth("land"))
    job = cluster.wait(cluster.submit(LONG))["id"]
    (file,) = cluster.dir.glob("store/uploads/*/request")
    file.unlink()
    assert check(cluster) == (1, {f"uploads/{file.parent.name}/request": "missing"})
    assert answer(cluster, "GET", f"/v1/jobs/{job}/request").status_code == 500
    cluster.run("trash", "purge", job)
    assert check(cluster) == (0, {})
    assert answer(cluster, "GET", f"/v1/jobs/{job}/request").status_code == 410


def test_the_background_check_goes_on_past_an_object_for_which_the_bucket_fails(small, bucket):
    cluster = small(*bucket.options, *QUICK_COLLECTOR)
    failing, lost = (cluster.wait(cluster.submit_synth(name))["id"] for name in "ab")
    cluster.kill(A)
    bucket.fault = lambda _, name, __: name.startswith(f"maps/{failing}/") and name.endswith("manifest") and (500, "InternalError")
    del bucket.objects[next(name for name in list(bucket.objects) if lost in name and name.endswith(".cells"))]
    cluster.start(A)
    eventually(lambda: metric(cluster, 'store_losses{flaw="missing"}') == 1)
