#!/usr/bin/python3
"""Times a map's pictures at each level, and a census while others pan as fast as they can.

    bench/pictures.py MAP_NAME      with PATCHCENSUS_SERVER and PATCHCENSUS_TOKEN set
"""

import multiprocessing
import os
import random
import statistics
import sys
import time

import requests

SERVER, OTHER_SERVER, *_ = os.environ["PATCHCENSUS_SERVER"].split(",")
PANNERS = 12  # The connections of two browsers.


def connect():
    session = requests.Session()
    session.headers["Authorization"] = f"Bearer {os.environ['PATCHCENSUS_TOKEN']}"
    return session


def timed(call):
    start = time.perf_counter()
    response = call()
    response.raise_for_status()
    return 1000 * (time.perf_counter() - start), response


def draw_any(session, about, level, server=SERVER):
    across, down = (random.randrange(side) // (about["picture_side"] << level) for side in about["size"])
    return timed(lambda: session.get(f"{server}{about['path']}/pictures/{level}/{across}/{down}"))


def pan(about, server, stop, drawn):
    random.seed()
    session = connect()
    while not stop.is_set():
        draw_any(session, about, random.randrange(about["top_level"] + 1), server)
        with drawn.get_lock():
            drawn.value += 1


def census(session, name):
    """Of one window, which is quick enough to show any delay in the control node."""
    job = session.post(f"{SERVER}/v1/jobs", json={"raster": name, "window": [0, 0, 256, 256]}).json()
    response = session.get(f"{SERVER}/v1/jobs/{job['id']}?wait=600")
    assert response.json()["state"] == "done", response.text
    return response


def spread(times):
    return f"median {statistics.median(times):6.1f} ms, p90 {statistics.quantiles(times, n=10)[-1]:6.1f}, worst {max(times):6.1f}"


def time_censuses(session, about, label, servers):
    stop, drawn = multiprocessing.Event(), multiprocessing.Value("i")
    crowd = [multiprocessing.Process(target=pan, args=(about, each, stop, drawn)) for each in servers]
    start = time.perf_counter()
    for panner in crowd:
        panner.start()
    waits = [timed(lambda: census(session, about["name"]))[0] for _ in range(100)]
    stop.set()
    for panner in crowd:
        panner.join()
    rate = drawn.value / (time.perf_counter() - start)
    print(f"census, {rate:4.0f} pictures/s from {label:12}: {spread(waits)}")


def main():
    session = connect()
    about = session.get(f"{SERVER}/v1/maps/{sys.argv[1]}").json()
    about["path"] = f"/v1/maps/{about['name']}/{about['version']}"
    about.update(session.get(f"{SERVER}{about['path']}/layout").json())
    for level in range(about["top_level"], -1, -1):
        times, responses = zip(*(draw_any(session, about, level) for _ in range(40)))
        size = statistics.mean(int(each.headers["Content-Length"]) for each in responses)
        print(f"level {level:2}: {spread(times)}, {size / 1000:3.0f} KB")
    # On one machine the panners take time themselves. Sending them to another node shows how much.
    crowds = {"no node": [], "another node": [OTHER_SERVER] * PANNERS, "its node": [SERVER] * PANNERS}
    for label, servers in list(crowds.items()) * 3:
        time_censuses(session, about, label, servers)


if __name__ == "__main__":
    main()
