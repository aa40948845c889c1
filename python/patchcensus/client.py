"""A census on a cluster."""

from __future__ import annotations

import contextlib
import json
import os
import time
import uuid
from collections.abc import Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, cast
from urllib.parse import quote

import pandas as pd

from .changes import Change
from .connection import OUTAGE_SECONDS, Connection
from .errors import BadInput, Error, JobFailed, Unavailable
from .options import FilePath, JobOptions, flags_of, request_of
from .program import call_program
from .progress import progress_bar
from .ranges import download_by_ranges
from .regions import Regions, geojson_of
from .result import Result
from .text import printable

if TYPE_CHECKING:
    from typing_extensions import Unpack

# A node that freezes under a poll is noticed only when the poll is overdue, so they are short while
# the job may end soon.
SHORT_POLL_SECONDS, LONG_POLL_SECONDS = 0.25, 2
NEAR_THE_FRONT = 8


class Client:
    """Talks to a cluster, through whichever of its control nodes answers.

    `url` lists them, in a sequence or with commas. The first three arguments default to
    PATCHCENSUS_SERVER, PATCHCENSUS_TOKEN and PATCHCENSUS_CA_FILE. While the cluster is full or out
    of reach, a request is repeated for `retry_seconds`. That never makes a second job.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        ca_file: FilePath | None = None,
        *,
        retry_seconds: float = 30,
    ) -> None:
        url = url or os.getenv("PATCHCENSUS_SERVER") or ""
        urls = url.split(",") if isinstance(url, str) else url
        servers = [each.strip().rstrip("/") for each in urls if each.strip()]
        token = (token or os.getenv("PATCHCENSUS_TOKEN") or "").strip()
        if not servers or not token:
            raise BadInput(
                "Give a url and a token, or set PATCHCENSUS_SERVER and PATCHCENSUS_TOKEN."
            )
        authority = os.fspath(ca_file or os.getenv("PATCHCENSUS_CA_FILE") or "")
        if authority and not os.path.exists(authority) and any(each.startswith("https:") for each in servers):
            raise BadInput(f"The ca_file {authority} does not exist; give the cluster's ca.pem.")
        self._connection = Connection(servers, token, authority, retry_seconds)

    def run(
        self,
        name: str | Sequence[str],
        *,
        region_set: str | None = None,
        progress: bool | None = None,
        **options: Unpack[JobOptions],
    ) -> Result:
        """Takes a census of the map of that name. An interrupt cancels it. See `JobOptions`."""
        job = self.submit(name, region_set=region_set, **options)
        try:
            return job.result(progress=progress)
        except KeyboardInterrupt:
            with contextlib.suppress(Error):
                job.cancel()
            raise

    def change(
        self, before: str, after: str, *, progress: bool | None = None, **options: Unpack[JobOptions]
    ) -> Change:
        """Compares the maps of these names, as `patchcensus.change` does."""
        options["kind"] = "change"
        return cast(Change, self.run([before, after], progress=progress, **options))

    def submit(
        self,
        name: str | Sequence[str],
        *,
        region_set: str | None = None,
        key: str | None = None,
        **options: Unpack[JobOptions],
    ) -> Job:
        """Returns once the job cannot be lost. `region_set` names regions that the cluster keeps.

        One `key` makes one job, so a script that is run again can find its jobs again. With
        `kind="change"`, give two names.
        """
        request = request_of(options) | {"raster": name}
        if regions := Regions.of_job(options):
            if region_set:
                raise BadInput("Give either regions or a region_set.")
            request["regions"] = geojson_of(regions)
        elif region_set:
            request["regions"] = region_set
        status = self._connection.ask(
            "POST",
            "/v1/jobs",
            takes_seconds=0 if regions is None else 20,
            json=request,
            headers={"Idempotency-Key": key or uuid.uuid4().hex},
        ).json()
        # A job runs on the node that accepted it, and the next node may have a free slot.
        if "queue_position" in status:
            self._connection.move_on()
        shapes = None if "radii" in request else regions
        return Job(self._connection, status["id"], shapes)

    def job(self, job_id: str) -> Job:
        """One that was submitted earlier, by anyone and from anywhere."""
        return Job(self._connection, job_id)

    def jobs(self, limit: int = 100) -> pd.DataFrame:
        """Your newest jobs."""
        jobs: list[dict[str, Any]] = []
        after = ""
        while True:  # The cluster gives them a page at a time.
            asked = {"limit": limit - len(jobs), "after": after}
            page = self._connection.ask("GET", "/v1/jobs", params=asked).json()
            jobs += page["jobs"]
            after = page.get("next")
            if not after or len(jobs) >= limit:
                return _table(jobs, "id")

    def maps(self) -> pd.DataFrame:
        return _table(self._connection.ask("GET", "/v1/maps").json()["maps"], "name")

    def import_map(
        self,
        raster: FilePath,
        name: str,
        *,
        band: int | str | None = None,
        nodata: int | str | None = None,
        fill: float | str | None = None,
        reclass: Mapping[Any, int | None] | str | None = None,
        group: Mapping[str, Any] | None = None,
        legend: Mapping[int, Any] | FilePath | None = None,
        overwrite: bool = False,
        progress: bool | None = None,
    ) -> None:
        """Gives the cluster a file, a folder of tiles or a URL. This needs the program.

        `reclass`, `group` and `legend` are as in a job, but change the imported map for good.
        """
        if not isinstance(raster, (str, os.PathLike)):
            raise BadInput(
                f"import_map takes a path or a URL, not a {type(raster).__name__}; "
                "save the map as a GeoTIFF, and import that."
            )
        classes = request_of({"reclass": reclass, "group": group, "legend": legend})
        flags = {"name": name, "band": band, "nodata": nodata, "fill": fill, "overwrite": overwrite or None}
        flags["job"] = json.dumps(classes)
        environment = {
            "PATCHCENSUS_SERVER": ",".join(self._connection.servers),
            "PATCHCENSUS_TOKEN": self._connection.token,
            "PATCHCENSUS_CA_FILE": self._connection.ca_file,
        }
        call_program(["import", *flags_of(flags), "--", os.fspath(raster)], progress, environment)


class Job:
    def __init__(self, connection: Connection, job_id: str, regions: Regions | None = None) -> None:
        self.id = job_id
        self._regions = regions
        self._connection = connection
        self._path = "/v1/jobs/" + quote(job_id, safe="")

    def status(self) -> dict[str, Any]:
        """Its "state" is "pending", "done" or "failed"."""
        return dict(self._connection.ask("GET", self._path).json())

    def result(self, timeout: float | None = None, progress: bool | None = None) -> Result:
        """Waits for it. After `timeout` seconds there is a TimeoutError, and the job goes on."""
        give_up = None if timeout is None else time.monotonic() + timeout
        try:
            status = self._wait(give_up, progress)
            if status["state"] == "failed":
                raise JobFailed(status["reason"], self.id, status["cause"])
            may_be_large = {"region_field", "grid"} & status["request"].keys()
            takes_seconds = 0.4 if may_be_large else 0  # For each piece of it, not for the whole.
            answer = self._connection.ask("GET", self._path + "/result", takes_seconds, _patience(give_up))
        except Unavailable as error:
            raise Unavailable(f'{error} The job goes on; see Client.job("{self.id}").') from error
        stored = Regions.fetched_by(self._fetch_regions)
        result_type = Change if status["kind"] == "change" else Result
        return result_type(answer.json(), self, self._regions or stored)

    def cancel(self) -> None:
        self._connection.ask("POST", self._path + "/cancel")

    def read(self, name: str) -> Iterator[bytes]:
        """The bytes of an output, such as "patches.parquet", "patches.csv" or "labels.tif"."""
        path = f"{self._path}/outputs/{quote(name, safe='')}"
        if name.endswith((".csv", ".qml")):
            return self._connection.download(path)
        return download_by_ranges(self._connection, path)

    def __repr__(self) -> str:
        return f"<Job {self.id}>"

    def _fetch_regions(self) -> dict[str, Any]:
        answer = self._connection.ask("GET", self._path + "/regions", takes_seconds=20, retry_seconds=OUTAGE_SECONDS)
        return dict(answer.json())

    def _wait(self, give_up: float | None, progress: bool | None) -> dict[str, Any]:
        with progress_bar(self.id, progress) as bar:
            began, poll_seconds = time.monotonic(), SHORT_POLL_SECONDS
            while True:
                status: dict[str, Any] = self._connection.ask(
                    "GET",
                    f"{self._path}?wait={poll_seconds}",
                    takes_seconds=poll_seconds,
                    retry_seconds=_patience(give_up),
                ).json()
                if status["state"] != "pending":
                    return status
                if give_up is not None and time.monotonic() > give_up:
                    raise TimeoutError(
                        f"The job {self.id} is still pending. {_news(status)}".strip()
                    )
                poll_seconds = SHORT_POLL_SECONDS if give_up else _next_poll_seconds(status, time.monotonic() - began)
                bar.set_postfix_str(_news(status), refresh=False)
                bar.update(round(100 * status.get("progress", 0)) - bar.n)


def _next_poll_seconds(status: dict[str, Any], waited_seconds: float) -> float:
    """Polls grow with the wait, or a long queue's clients would keep the nodes from shortening it."""
    if status.get("queue_position", 0) > NEAR_THE_FRONT:
        return round(min(max(waited_seconds / 2, LONG_POLL_SECONDS), 10), 2)
    return round(min(max(waited_seconds / 8, SHORT_POLL_SECONDS), 1), 2)


def _patience(give_up: float | None) -> float:
    return OUTAGE_SECONDS if give_up is None else min(give_up - time.monotonic(), OUTAGE_SECONDS)


def _news(status: dict[str, Any]) -> str:
    place = status.get("queue_position")
    waiting_for = printable(status.get("waiting_for", ""))
    return waiting_for or (f"It has place {place} in the queue." if place else "")


def _table(rows: list[dict[str, Any]], index: str) -> pd.DataFrame:
    return pd.DataFrame(rows, columns=None if rows else [index]).set_index(index)
