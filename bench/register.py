#!/usr/bin/python3
"""Counts every farm of the observatory's country in every year, into a table, on the cluster in PATCHCENSUS_SERVER or one that it starts here.

It also picks single farms from that set, and compares their answers with their rows of a table.
"""

import argparse
import contextlib
import csv
import json
import multiprocessing
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from observatory_cluster import Cluster, Programs, cluster_in_environment, local_cluster, run
from observatory_load import map_name
from observatory_mix import OFFICIAL_RECLASS
from observatory_places import Country

FARMS_AT_ONCE = 20_000


def rows_of_farms(country: Country, first: int) -> str:
    farms = map(country.farm, range(first, min(first + FARMS_AT_ONCE, country.farm_count)))
    rows = []
    for feature in json.loads(country.geojson(farms))["features"]:
        ring = ",".join(f"{x} {y}" for x, y in feature["geometry"]["coordinates"][0])
        rows.append(f'{feature["properties"]["name"]},"POLYGON(({ring}))"\n')
    return "".join(rows)


def write_farms(country: Country, scratch: Path) -> Path:
    starts = range(0, country.farm_count, FARMS_AT_ONCE)
    text, package = scratch / "farms.csv", scratch / "farms.gpkg"
    with text.open("w") as file, ProcessPoolExecutor(mp_context=multiprocessing.get_context("fork")) as pool:
        file.write("name,WKT\n")
        file.writelines(pool.map(rows_of_farms, [country] * len(starts), starts))
    run("ogr2ogr", "-a_srs", "EPSG:4326", "-select", "name", "-lco", "SPATIAL_INDEX=NO", package, text)
    text.unlink()
    return package


def timed(cluster: Cluster, what: str, *words: object) -> str:
    start = time.monotonic()
    output = run(*words, env=cluster.env())
    print(f"{what}: {time.monotonic() - start:.1f} s", flush=True)
    return output


def check_sample(program: Path, cluster: Cluster, country: Country, year: int, scratch: Path) -> None:
    client, table = cluster.client(), scratch / "table.csv"
    request = {"raster": map_name(country, year), "regions": "farms", "reclass": OFFICIAL_RECLASS, "metrics": ["ed"]}
    job = client.post("/v1/jobs", request | {"region_table": True})
    client.wait(job)
    run(program, "download", job, "region_table", table, env=cluster.env())
    names = {f"farm{number}" for number in random.Random(1).choices(range(country.farm_count), k=200)}
    with table.open() as file:
        found = {(row[1], row[3]): row[6] for row in csv.reader(file) if row[1] in names}
    for name in names:
        (region,) = json.loads(client.fetch("POST", "/v1/query", request | {"region": name}))["regions"]
        for each in region["classes"]:
            if float(found[name, str(each["class"])]) != each["metrics"]["ed"]:
                raise SystemExit(f"The table and a query differ for {name}.")


def peaks_in_mib(folder: Path) -> dict[str, int]:
    peaks: dict[str, int] = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            if words[1] in ("worker", "control") and any(str(folder) in word for word in words):
                peak = int((process / "status").read_text().split("VmHWM:")[1].split()[0]) >> 10
                peaks[words[1]] = max(peaks.get(words[1], 0), peak)
        except (OSError, IndexError):
            continue
    return peaks


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--side", type=int, default=15_500, help="of the maps: 155000 has 7.5 million farms")
    parser.add_argument("--years", type=int, default=40)
    parser.add_argument("--no-check", action="store_true", help="for further runs on one cluster")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[1] / "build/patchcensus")
    arguments = parser.parse_args()
    program, country, years = arguments.program, Country(arguments.side), range(1985, 1985 + arguments.years)
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        given = cluster_in_environment()
        with contextlib.nullcontext(given) if given else local_cluster(program, scratch / "cluster", arguments.workers, []) as cluster:
            cluster.add_maps(Programs(program, program), country, years, scratch)
            if all(each["name"] != "farms" for each in cluster.client().call("GET", "/v1/regions")["regions"]):
                timed(cluster, f"Adding {country.farm_count:,} farms", program, "regions", "add", "farms", write_farms(country, scratch))
            if not arguments.no_check:
                check_sample(program, cluster, country, years[-1], scratch)
            maps = [map_name(country, year) for year in years]
            cluster.wait_for_indexes(maps, 120)
            reclass = ",".join(f"{old}={new}" for old, new in OFFICIAL_RECLASS.items())
            job = ["--region-set", "farms", "--reclass", reclass, "--keep-region-table", "--wait", "--format", "json"]
            result = json.loads(timed(cluster, f"Counting them in {len(years)} years", program, "submit", *maps, *job))
            rows = sum(layer["region_table"]["rows"] for layer in result["layers"])
            print(f"{rows:,} rows; the nodes' peaks in MiB, imports included: {peaks_in_mib(scratch)}")
            print(f"{1e6 * result['run']['core_seconds'] / country.farm_count / len(years):.1f} core-microseconds a landscape")


if __name__ == "__main__":
    main()
