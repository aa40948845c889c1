"""What a new user does after `pip install`. test_wheel.py runs this in a minimal Debian 13."""

import json
import os
import shutil
import subprocess
import sys
import urllib.request
from pathlib import Path

import patchcensus

PROGRAM = Path(sys.executable).with_name("patchcensus")
assert not any(map(shutil.which, ["patchcensus", "etcd", "nats-server", "gdalinfo"]))

# Conda and QGIS leave settings like these, for their own GDAL and PROJ.
os.environ |= {"PROJ_DATA": "/absent", "PROJ_LIB": "/absent", "GDAL_DATA": "/absent"}


def command(*words):
    done = subprocess.run([PROGRAM, *words], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert "version information" not in done.stderr
    return done.stdout


# The districts are in degrees and the map is not, so this needs PROJ's database.
JOB = {"regions": "districts.geojson", "region_field": "name"}
result = patchcensus.run("land.tif", **JOB)
command("run", "land.tif", "--patches", "patches.gpkg", "--labels", "labels.tif")
shifted = patchcensus.run("fine.tif", regions="plot.geojson", region_field="name")

command("cluster", "up", "--dir", "cluster", "--workers", "2")
roster = json.loads(Path("cluster/cluster.json").read_text())
os.environ |= {"PATCHCENSUS_SERVER": roster["servers"][0], "PATCHCENSUS_TOKEN": roster["token"]}
command("import", "land.tif", "--name", "land")
remote = json.loads(command("submit", "land", "--wait", "--format", "json"))
command("ledger", "backup", "ledger.backup", "--config", "cluster/config/control-0.json")
command("cluster", "down", "--dir", "cluster")

with subprocess.Popen([PROGRAM, "open", "land.tif", "--no-browser"], stdout=subprocess.PIPE) as page:
    address = page.stdout.readline().decode().strip()
    assert b"<title>" in urllib.request.urlopen(address).read()
    page.terminate()

print(json.dumps({"regions": result.document["regions"], "digest": remote["digest"],
                  "shifted_cells": shifted.document["regions"][0]["landscape"]["cells"]}))
