#!/usr/bin/env python3
"""A national observatory: one place in many years, asked by a crowd. See docs/explanation/observatory.md.

  mix        the whole mix at --rate; the last third of the time is a peak
  windows    windows of 256 x 256 cells at --rate, each with a new reclass
  polygons   single small polygons at --rate, from 200 users
  farm       one farm in all years, one at a time; then the same from the command line and from Python
  lender     10,000 plots in three years, one list at a time
  whole      a whole map with a new reclass, one at a time, for the control nodes' processor time
  edit       the country after a new road, one at a time
  rank       2,000 candidates for planting, one list at a time, as jobs
  collection imports a new collection, which has one more year; run it beside the mix
  prepare    only gives the cluster its maps and places

With --overload, the first three take --rate for the cluster's capacity, and send five times that for --seconds.

It uses the cluster in PATCHCENSUS_SERVER, with an admin's PATCHCENSUS_TOKEN, or else starts one here.
The headline figure is on the last line. A wrong answer ends the run with an error.
"""

import argparse
import contextlib
import itertools
import multiprocessing
import os
import random
import resource
import socket
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import observatory_report as report
from harness import PROGRAM, options_of
from observatory_check import Checker, choose_sample
from observatory_cluster import Cluster, Programs, cluster_in_environment, local_cluster, run
from observatory_http import serve_blanks
from observatory_load import Load, Target, map_name
from observatory_mix import Askers, Phase, Question, arrivals, the_mix
from observatory_places import Country

AT_A_RATE = ("mix", "windows", "polygons")
ONE_AT_A_TIME = {"farm": 50, "lender": 3, "whole": 30, "edit": 20, "rank": 3}  # How many.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("mode", nargs="?", default="mix", choices=[*AT_A_RATE, *ONE_AT_A_TIME, "collection", "prepare"])
    add("--side", type=int, default=15_500, help="of the maps: 15500 is 240 M cells, 49000 is 2.4 G and 155000 is 24 G")
    add("--years", type=int, default=40)
    add("--rate", type=float, default=200, help="questions a second")
    add("--seconds", type=float, default=30)
    add("--overload", action="store_true", help="--rate for a third of --seconds, five times it for those, and then half of it")
    add("--warm-up", type=float, default=5, help="seconds of load before those")
    add("--count", type=int, help="of the questions that go one at a time")
    add("--patience", type=float, default=30, help="seconds until a question is given up")
    add("--settle", type=float, default=60, help="the most seconds to wait for the workers' indexes")
    add("--check", type=int, default=5, help="answers of each kind")
    add("--imported", type=Path, help="where to keep an import of the last year, which checks answers over 2.5 G cells")
    add("--timeline", type=float, metavar="SECONDS", help="also print the waits in steps of this length")
    add("--seed", type=int, default=random.randrange(10**6), help="of the questions; by default a new one")
    add("--senders", type=int, default=4, help="processes")
    add("--inline-farms", action="store_true", help="send a farm's polygon in place of its name in a stored set")
    add("--no-mesh", action="store_true", help="leave mesh_cbc out of the mix, which makes it easier")
    add("--jobs", action="store_true", help="one job for each year, as for a program that has no queries")
    add("--program", type=Path, default=PROGRAM, help="the one to measure, which may be 0.3.0")
    add("--maker", type=Path, default=PROGRAM, help="the program that writes GeoTIFFs of the maps")
    add("--dir", type=Path, help="keeps the local cluster, with its maps, for further runs")
    add("--workers", type=int, default=8, help="of a new local cluster; they divide the cores between them")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of a new local cluster")
    add("--empty-server", action="store_true", help="in place of a cluster, to measure the senders")
    arguments = parser.parse_args()
    if not 1000 <= arguments.side <= 200_000 or min(arguments.years, arguments.rate, arguments.senders) <= 0:
        parser.error("--side is from 1000 to 200000, and --years, --rate and --senders are above 0.")
    return arguments


def phases_of(arguments: argparse.Namespace) -> list[Phase]:
    rate, seconds = arguments.rate, arguments.seconds
    if not arguments.overload:
        return [Phase("all", rate, 0, seconds)]
    ends = list(itertools.accumulate([0, seconds / 3, seconds, 5, seconds / 3]))
    rates = {"at capacity": rate, "five times that": 5 * rate, "the next 5 s": rate / 2, "afterwards": rate / 2}
    return [Phase(*each, *times) for each, times in zip(rates.items(), itertools.pairwise(ends), strict=True)]


def plan(arguments: argparse.Namespace, askers: Askers) -> list[Question]:
    phases = [Phase("warm-up", arguments.rate, -arguments.warm_up, 0), *phases_of(arguments)]
    times: Iterator[float] = (due for each in phases for due in arrivals(each.rate, each.start, each.end, askers.dice))
    if arguments.mode == "mix":
        return the_mix(askers, times, peak_begins=phases[-1].end * (1 if arguments.overload else 2 / 3))
    make = {
        "windows": askers.tiny_window,
        "polygons": askers.small_polygon,
        "farm": askers.farm_in_all_years,
        "lender": lambda: askers.plots(10_000),
        "whole": askers.whole_map,
        "edit": askers.new_road,
        "rank": askers.candidates,
    }[arguments.mode]
    if arguments.mode in ONE_AT_A_TIME:  # The first is the warm-up.
        times = iter([-1] + [0] * (arguments.count or ONE_AT_A_TIME[arguments.mode]))
    return [replace(make(), due=due) for due in times]


@contextlib.contextmanager
def empty_server(processes: int) -> Iterator[list[str]]:
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(processes)]
    servers = [multiprocessing.get_context("fork").Process(target=serve_blanks, args=(each,)) for each in listeners]
    for server in servers:
        server.start()
    try:
        yield [f"http://127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    finally:
        for server in servers:
            server.terminate()


def measure_senders(arguments: argparse.Namespace, country: Country, questions: list[Question]) -> None:
    with empty_server(arguments.senders) as servers:
        target = Target(country, servers, defaultdict(str), has_queries=True, patience=arguments.patience)
        load = Load(target, questions, set(), arguments.senders)
        asked = [pair for pair in zip(questions, load.run(), strict=True) if pair[0].due >= 0]
    report.print_load(asked, phases_of(arguments)[-1].end)
    print(f"They took {1000 * load.cpu_seconds / len(questions):.3f} ms of processor time a question.")
    print(report.headline(f"{arguments.mode} at {arguments.rate:g} a second, to an empty server", asked, 0.99))


def cluster_for(arguments: argparse.Namespace, scratch: Path) -> contextlib.AbstractContextManager[Cluster]:
    if cluster := cluster_in_environment(arguments.dir):
        return contextlib.nullcontext(cluster)
    options = [word for setting in arguments.set for word in ("--set", setting)]
    return local_cluster(arguments.program, arguments.dir or scratch / "cluster", arguments.workers, options)


def prepare(arguments: argparse.Namespace, programs: Programs, cluster: Cluster, askers: Askers, scratch: Path) -> None:
    country, began = askers.country, time.monotonic()
    years = askers.years[-1:] if arguments.mode in ("windows", "polygons", "whole", "edit", "rank") else askers.years
    cluster.add_maps(programs, country, years, scratch)
    if programs.has_queries() and arguments.mode in ("mix", "farm", "prepare"):
        cluster.add_places(country, programs, scratch)
        print(f"The first pick from a stored set took up to {cluster.open_sets(country, years[-1]):.2f} s.")
    warm = cluster.wait_for_indexes([map_name(country, year) for year in years], arguments.settle)
    print(f"Prepared in {time.monotonic() - began:.0f} s. {warm.count(1)} of {len(warm)} maps are indexed.", flush=True)


def time_command_line(program: Path, cluster: Cluster, askers: Askers, count: int) -> str:
    waits = []
    for question in (askers.farm_in_all_years() for _ in range(count)):
        farm, maps = question.places[0], [map_name(askers.country, year) for year in question.years]
        words = ["--region-set", farm.stored_in, "--region", farm.name, *options_of({"connectivity": 8, **question.options})]
        began = time.monotonic()
        run(program, "query", *maps, *words, "--format", "json", env=cluster.env())
        waits.append(time.monotonic() - began)
    return f"From the command line: p50 {report.seconds(waits, 0.5)} s, worst {report.seconds(waits, 1)} s"


def time_python(cluster: Cluster, askers: Askers, count: int) -> str:
    sys.path.append(str(Path(__file__).parent.parent / "python"))
    try:
        import patchcensus
    except ImportError as error:
        return f"From Python: not timed ({error})"
    client, waits = patchcensus.Client(",".join(cluster.servers), cluster.token), []
    for question in (askers.farm_in_all_years() for _ in range(count)):
        farm, maps = question.places[0], [map_name(askers.country, year) for year in question.years]
        began = time.monotonic()
        client.query(maps, region_set=farm.stored_in, region=[farm.name], **question.options)
        waits.append(time.monotonic() - began)
    return f"From Python: p50 {report.seconds(waits, 0.5)} s, worst {report.seconds(waits, 1)} s"


def measure(arguments: argparse.Namespace, programs: Programs, cluster: Cluster, askers: Askers, scratch: Path) -> None:
    mode, questions = arguments.mode, plan(arguments, askers)
    sample = choose_sample(questions, arguments.check, askers.dice)
    with cluster.tokens_for(sorted({question.account for question in questions})) as tokens:
        has_queries = programs.has_queries() and not arguments.jobs and mode != "rank"
        target = Target(askers.country, cluster.servers, tokens, has_queries, arguments.inline_farms, arguments.patience)
        load = Load(target, questions, sample, arguments.senders if mode in AT_A_RATE else None)
        resting = cluster.usage()
        time.sleep(5 if mode == "whole" else 0)
        before = cluster.usage()
        print(f"The load begins at {time.strftime('%T')}.", flush=True)
        outcomes = load.run()
        after = cluster.usage()
        cluster.cancel(job for outcome in outcomes for job in outcome.abandoned_jobs)
    asked = [pair for pair in zip(questions, outcomes, strict=True) if pair[0].due >= 0]
    if not asked:
        raise SystemExit("No question fell within --seconds; raise that or --rate.")
    report.print_waits(asked)
    report.print_failures(asked)
    if mode in AT_A_RATE:
        report.print_load(asked, phases_of(arguments)[-1].end)
    if mode == "mix" and has_queries:
        report.print_costs(asked, phases_of(arguments)[-1].end)
    if arguments.timeline:
        report.print_timeline(asked, arguments.timeline)
    report.print_usage(before, after, load.cpu_seconds, len(questions))
    if mode == "farm" and has_queries:
        print(time_command_line(programs.tested, cluster, askers, len(asked)))
        print(time_python(cluster, askers, len(asked)))
    sys.stdout.flush()
    os.nice(19)  # So that the next run may begin meanwhile.
    checker = Checker(programs, askers, scratch, arguments.imported or scratch / "imported")
    print(checker.check(questions, outcomes, arguments.check))
    if arguments.overload and mode in AT_A_RATE:
        report.print_overload(asked, phases_of(arguments))
    elif mode == "mix":
        title = f"Up to a town, at {arguments.rate:g} a second{', without mesh_cbc' * arguments.no_mesh}"
        print(report.headline(title, report.up_to_a_town(asked), 0.99))
    elif mode in AT_A_RATE:
        print(report.headline(f"{mode} at {arguments.rate:g} a second", asked, 0.99))
    else:
        print(report.headline(f"{mode}, one at a time", asked, 0.5))
    if mode == "whole" and cluster.folder:
        print(f"The control nodes' time above rest: {report.control_ms(resting, before, after, len(questions)):.1f} ms")


def import_collection(programs: Programs, cluster: Cluster, askers: Askers, scratch: Path) -> None:
    """The years after the last stand in for it, since no two years share a pack."""
    years, began = range(askers.years.stop, askers.years.stop + len(askers.years) + 1), time.monotonic()
    added = cluster.add_maps(programs, askers.country, years, scratch)
    print(f"{added} maps were imported in {time.monotonic() - began:.0f} s")


def main() -> None:
    arguments = parse_arguments()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    country = Country(arguments.side)
    askers = Askers(country, arguments.years, random.Random(arguments.seed), asks_for_mesh=not arguments.no_mesh)
    print(
        f"{arguments.years} maps of {arguments.side**2 / 1e6:,.0f} M cells; {len(country.states)} states, "
        f"{len(country.towns):,} towns and {country.farm_count:,} farms; seed {arguments.seed}",
        flush=True,
    )
    if arguments.empty_server:
        return measure_senders(arguments, country, plan(arguments, askers))
    programs = Programs(arguments.program, arguments.maker)
    with tempfile.TemporaryDirectory() as scratch, cluster_for(arguments, Path(scratch)) as cluster:
        prepare(arguments, programs, cluster, askers, Path(scratch))
        if arguments.mode == "collection":
            import_collection(programs, cluster, askers, Path(scratch))
        elif arguments.mode != "prepare":
            measure(arguments, programs, cluster, askers, Path(scratch))


if __name__ == "__main__":
    main()
