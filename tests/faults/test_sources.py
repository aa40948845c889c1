"""Whatever befalls a source while it is read, the map is one version of it, or there is an error.

Each fault strikes at a few moments, spread over the accesses of an undisturbed read. To try more,
or others, set SOURCE_FAULT_MOMENTS and SOURCE_FAULT_SEED.
"""

import itertools
import json
import os
import random
import shutil
import subprocess
import tempfile
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from osgeo import gdal, gdal_array

from cluster.local_cluster import Cluster
from faults.sources import faults, maps
from faults.sources.places import Places

MOMENTS = int(os.environ.get("SOURCE_FAULT_MOMENTS", 2))
SEED = os.environ.get("SOURCE_FAULT_SEED", "1")
FAULTS = [faults.OneError, faults.Outage, faults.CutAnswers, faults.ShortReads, faults.SlowReads,
          faults.Replaced, faults.Overwritten, faults.SwappedAndBack]
_numbers = itertools.count()


@pytest.fixture(scope="module")
def places():
    """In a folder with a short path, as a socket needs."""
    with tempfile.TemporaryDirectory() as scratch, Places(Path(scratch)) as offered:
        yield offered


def measured(outcome):
    """The digest covers every patch, and the metrics cover the size of a cell."""
    result = json.loads(outcome.stdout)
    return result["digest"], result["landscape"]["metrics"]


def check_reader(read, program, places, place, form, kinds, scratch):
    """`read(url, fault)` returns the finished process that failed, or else the one with the census."""
    name, versions = maps.write(form, scratch)
    prefix = "/vsizip/" if form is maps.archive else ""
    truths = [measured(subprocess.run([program, "verify", f"{prefix}{folder}/{name}", "--format=json"],
                                      capture_output=True, check=True)) for folder in versions]

    needless_errors = []

    def attempt(kind, moment):
        folder = places.folder / str(next(_numbers))
        shutil.copytree(versions[0], folder)
        places.fault = fault = kind(moment, versions, folder)
        url = f"{prefix}{folder}/" if prefix else f"{places.url(place)}{folder.name}/"
        outcome = read(url + name, fault)
        places.fault = faults.Fault()
        shutil.rmtree(folder)
        story = f"{kind.__name__} at access {moment} of {fault.accesses}: {outcome.stderr}"
        if outcome.returncode == 0:
            assert measured(outcome) in truths[: 2 if isinstance(fault, faults.Replaced) else 1], story
        else:
            assert (outcome.returncode, outcome.stdout) == (2, ""), story
            if fault.survivable:
                needless_errors.append(story)
        return fault

    accesses = attempt(faults.Fault, 0).accesses
    dice = random.Random(f"{SEED} {place} {form.__name__}")
    for kind in kinds:
        # Most accesses are to cells, so the first few, to headers and side files, get their own turn.
        moments = [dice.randrange(min(accesses, 12)),
                   *(int((part + dice.random()) / MOMENTS * accesses) for part in range(MOMENTS))]
        assert any([attempt(kind, moment).has_struck for moment in moments])
    assert not needless_errors


ON_THIS_MACHINE = [
    *(("file", form) for form in (maps.geotiff, maps.masked, maps.tiles, maps.mosaic, maps.resampled,
                                  maps.png, maps.netcdf, maps.archive)),
    *(("http", form) for form in (maps.geotiff, maps.masked, maps.mosaic, maps.netcdf)),
    *(("s3", form) for form in (maps.geotiff, maps.tiles, maps.mosaic)),
]


@pytest.mark.parametrize("place, form", ON_THIS_MACHINE)
def test_run_and_import_to_a_folder(patchcensus_path, places, place, form, tmp_path):
    ways = itertools.cycle(["run", "import"])

    def patchcensus(*words, **settings):
        return subprocess.run([patchcensus_path, *words], capture_output=True, text=True, timeout=300,
                              env=os.environ | places.environment() | settings)

    def read(url, fault):
        patience = {"PATCHCENSUS_OUTAGE_SECONDS": "0"} if type(fault) is faults.OutageBeyondPatience else {}
        if next(ways) == "run":
            # With a reclass, the census reads through a wrapper that looks for absent classes.
            return patchcensus("run", url, "--threads=2", "--reclass=3=3", "--format=json", **patience)
        folder = tmp_path / f"imported-{next(_numbers)}"
        outcome = patchcensus("import", url, "--threads=2", "--to", folder, **patience)
        assert folder.exists() == (outcome.returncode == 0)
        return outcome if outcome.returncode else patchcensus("run", folder, "--format=json")

    check_reader(read, patchcensus_path, places, place, form, [*FAULTS, faults.OutageBeyondPatience], tmp_path)


def test_an_error_from_the_disk_loses_no_region(patchcensus_path, places, tmp_path):
    maps.masked(tmp_path, 0)
    square = "POLYGON ((4000000 3000000, 4000100 3000000, 4000100 2999900, 4000000 3000000))"
    regions = places.folder / "regions.csv"
    regions.write_text("name,WKT\n" + "".join(f'r{number},"{square}"\n' for number in range(300)))

    def attempt(fault):
        places.fault = fault
        return subprocess.run([patchcensus_path, "run", tmp_path / "map.tif", "--regions", regions, "--format=csv"],
                              capture_output=True, env=os.environ | places.environment()).stdout

    whole = attempt(counter := faults.Fault())
    assert b"r299" in whole
    for moment in range(counter.accesses):
        assert attempt(faults.OneError(moment)) in (whole, b""), moment
    places.fault = faults.Fault()


@pytest.mark.parametrize("order", ["rows", "columns"])
def test_a_window_fetches_only_its_blocks_and_neighbours_together(patchcensus_path, places, order):
    """The window covers 4 x 4 of 32 x 32 blocks."""
    name = f"by-{order}.tif"
    cells = np.random.default_rng(1).integers(1, 4, (2048, 2048), np.uint8)
    options = ["TILED=YES", "BLOCKXSIZE=64", "BLOCKYSIZE=64", "COMPRESS=DEFLATE", "ZLEVEL=1"]
    file = gdal.GetDriverByName("GTiff").Create(str(places.folder / name), 2048, 2048, options=options)
    for a, b in itertools.product(range(0, 2048, 64), repeat=2):
        row, col = (a, b) if order == "rows" else (b, a)
        gdal_array.BandWriteArray(file.GetRasterBand(1), cells[row : row + 64, col : col + 64], col, row)
        file.FlushCache()
    del file

    def digest(source, *more):
        words = [patchcensus_path, "run", source, "--window=512,512,256,256", "--threads=1", "--format=json", *more]
        return measured(subprocess.run(words, capture_output=True, check=True, env=os.environ | places.environment()))

    places.ranges_served.clear()
    assert digest(places.url("http") + name, "--fill=none") == digest(places.folder / name)
    besides_headers = [size for size in places.ranges_served if size != 16 << 10]
    assert len(besides_headers) == 4
    assert sum(besides_headers) < 256 * 256

    places.ranges_served.clear()
    assert digest(places.url("http") + name) == digest(places.folder / name)
    # The same four reads, and one for each square of the sample for fill. Those in one row of blocks read ahead.
    of_sample = [size for size in places.ranges_served if size != 16 << 10]
    for size in besides_headers:
        of_sample.remove(size)
    assert len(of_sample) == 9 and len(places.ranges_served) == 4 + 4 + 9
    read_ahead = [size for size in of_sample if size == 128 << 10]
    assert len(read_ahead) == {"rows": 2, "columns": 4}[order]
    assert sum(besides_headers) + sum(of_sample) - sum(read_ahead) < 256 * 256


@pytest.fixture(scope="module")
def cluster(patchcensus_path, places, tmp_path_factory):
    made = Cluster(patchcensus_path, tmp_path_factory.mktemp("cluster") / "dir")
    allowed = json.dumps([places.url(place) for place in ("file", "http", "s3")])
    try:
        with mock.patch.dict(os.environ, places.environment()):
            made.up("--workers", 3, "--control-nodes", 1, "--set", f"import_url_prefixes={allowed}",
                    "--s3-endpoint", f"http://{places.endpoint}", "--s3-access-key=any", "--s3-secret-key=any")
        yield made
    finally:
        made.run("cluster", "down", "--dir", made.dir, check=False)
        shutil.rmtree(made.dir / "nodes", ignore_errors=True)


@pytest.mark.parametrize("place, form", [("file", maps.geotiff), ("file", maps.tiles), ("http", maps.geotiff),
                                         ("s3", maps.geotiff), ("s3", maps.tiles)])
def test_import_by_workers(cluster, places, place, form, tmp_path):
    def read(url, _):
        name = f"map-{next(_numbers)}"
        outcome = cluster.run("import", url, "--name", name, check=False)
        assert cluster.request("GET", f"/v1/maps/{name}").status_code == (404 if outcome.returncode else 200)
        return outcome if outcome.returncode else cluster.run("submit", name, "--wait", "--format=json")

    check_reader(read, cluster.program, places, place, form, [*FAULTS, faults.LongOutage], tmp_path)
