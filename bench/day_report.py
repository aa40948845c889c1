"""The tables that day.py prints, from the records in its log."""

from statistics import median

from day_jobs import FIELDS
from harness import percentile

HEADINGS = (
    "kind | jobs | median, s | worst, s | target, s | | submit, s | compute, s | download, s "
    "| core-s | most from the store, MB | request, MB | result, MB"
)


def target_seconds(record):
    """The longest that a job should take. Cold jobs may also take 1.5 times a read of the cells."""
    if record["step"] in ("import", "cold"):
        return 6
    return 2 * record["run"]["core_seconds"] / record["cores"] + 0.5


def row_of(kind, records):
    """A job that was given up counts with the time that it had taken by then."""
    done = [record for record in records if "run" in record]
    waits = [record["wait"] for record in records]
    waited = f"{kind} | {len(records)} | {median(waits):.2f} | {max(waits):.2f}"
    given_up = f", {len(records) - len(done)} given up" if len(done) < len(records) else ""
    if not done:
        return f"{waited} | | **missed**{given_up}" + " |" * 7
    late = len(records) - sum(record["wait"] <= target_seconds(record) for record in done)
    runs = [record["run"] for record in done]
    cells = (
        waited,
        f"{median(map(target_seconds, done)):.2f}",
        f"**missed** by {late}{given_up}" if late else "met",
        f"{median(record['acknowledged'] for record in done):.2f}",
        f"{median(run['seconds'] for run in runs):.2f}",
        f"{median(record['wait'] - record['ended'] for record in done):.2f}",
        f"{median(run['core_seconds'] for run in runs):.1f}",
        f"{max(run['store_bytes_read'] for run in runs) / 1e6:,.1f}",
        f"{median(record['request_bytes'] for record in done) / 1e6:.1f}",
        f"{median(record['result_bytes'] for record in done) / 1e6:.1f}",
    )
    return " | ".join(cells)


def print_kinds(title, records):
    print(f"\n{title}, on {records[0]['cores']} cores:\n")
    print(f"| {HEADINGS} |\n|---" + "|--:" * HEADINGS.count("|") + "|")
    for kind in FIELDS:
        if of_kind := [record for record in records if record["kind"] == kind]:
            print(f"| {row_of(kind, of_kind)} |")


def print_import(record):
    print(
        f"\nImport of {record['map']}: {record['import_seconds']:.1f} s, "
        f"first answer after {record['first_answer_seconds']:.1f} s (target 30), "
        f"{record['map_bytes'] / 1e9:.2f} GB in the store (target: no more than its GeoTIFF)."
    )


def print_burst(records):
    jobs = [record for record in records if record["kind"] == "habitat"]
    windows = [record["wait"] for record in records if record["kind"] == "small window"]
    seconds = max(job["at"] + job["wait"] for job in jobs) - min(job["at"] for job in jobs)
    work = [job["run"]["core_seconds"] for job in jobs if "run" in job]
    print(
        f"\n{len(jobs)} habitat jobs at once from {jobs[0]['users']} users on {jobs[0]['cores']} cores: "
        f"{len(work)} done in {seconds:.2f} s (target 2 on 800 cores), "
        f"{sum(work) / seconds / jobs[0]['cores']:.0%} of the cores on useful work, "
        f"{sum(work) / max(len(work), 1):.1f} core-seconds each, "
        f"all acknowledged in {max(job['acknowledged'] for job in jobs):.2f} s.\n"
        f"{len(windows)} small windows meanwhile: median {median(windows):.2f} s, "
        f"p99 {percentile(windows, 0.99):.2f} s (target 0.3)."
    )


def print_steady(records):
    jobs = [record for record in records if record["kind"] != "small window"]
    seconds = max(job["at"] for job in jobs) - min(job["at"] for job in jobs)
    work = sum(job["run"]["core_seconds"] for job in jobs if "run" in job)
    waits = [job["wait"] for job in jobs]
    print(
        f"\n{len(jobs)} jobs in {seconds:.0f} s, which kept {work / seconds / jobs[0]['cores']:.0%} "
        f"of {jobs[0]['cores']} cores busy: median {median(waits):.2f} s, "
        f"p99 {percentile(waits, 0.99):.2f} s, worst {max(waits):.2f} s."
    )


def print_report(records):
    def groups(step, key):
        of_step = [record for record in records if record["step"] == step]
        for value in dict.fromkeys(record[key] for record in of_step):
            yield [record for record in of_step if record[key] == value]

    for record in records:
        if "import_seconds" in record:
            print_import(record)
    for step, title in (
        ("import", "The first jobs after an import"),
        ("cold", "The first jobs after every cache was lost"),
        ("day", "The day (a warm job should read under 10 MB from the store)"),
    ):
        for group in groups(step, "cores"):
            print_kinds(title, group)
    for group in groups("steady", "step_began"):
        print_steady(group)
    for group in groups("burst", "step_began"):
        print_burst(group)
