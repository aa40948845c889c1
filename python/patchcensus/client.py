"""A census on a cluster."""

from __future__ import annotations

import contextlib
import os
import re
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, cast
from urllib.parse import quote

import pandas as pd

from .arrays import CellSize
from .changes import Change
from .connection import OUTAGE_SECONDS, Connection
from .edits import as_geojson, for_a_cluster, shapes_in
from .errors import BadInput, Error, JobFailed, Unavailable
from .layers import Layers
from .local import import_by_program, import_corrections, whole_if_possible
from .names import change_name, condition_for, new_key
from .options import FilePath, ImportOptions, JobOptions, flags_of, flags_of_import, request_of
from .program import call_program, find_program
from .progress import progress_bar
from .ranges import download_by_ranges
from .regions import Regions, geojson_to_keep
from .result import KeptFiles, Result, parse_result, warn_of
from .shapes import import_geopandas
from .text import printable

if TYPE_CHECKING:
    from geopandas import GeoDataFrame
    from typing_extensions import Unpack

# A node that freezes under a poll is noticed only when the poll is overdue, so they are short while
# the job may end soon.
SHORT_POLL_SECONDS, LONG_POLL_SECONDS = 0.25, 2
NEAR_THE_FRONT = 8
LONGEST_QUERY_SECONDS = 61
URL_SCHEMES = "http://", "https://", "s3://", "file://"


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
        """Takes a census of the map of that name. An interrupt cancels it. See `JobOptions`.

        A list of names, or a pattern such as "cover_*", gives `Layers`.
        """
        job = self.submit(name, region_set=region_set, **options)
        try:
            return job.result(progress=progress)
        except KeyboardInterrupt:
            with contextlib.suppress(Error):
                job.cancel()
            raise

    def query(
        self,
        name: str | Sequence[str],
        *,
        region_set: str | None = None,
        visitor: str | None = None,
        explain: bool = False,
        **options: Unpack[JobOptions],
    ) -> Result:
        """As `run`, but in one request, and the cluster keeps nothing. Its only output is `patches`.

        A portal names the `visitor` who asks, so that its visitors take turns within its share.
        With `explain`, the result's `run` has the route of each map and a timeline.
        """
        request, regions = _request_for(name, region_set, options, self._connection)
        if explain:
            request["explain"] = True
        # A node gets all the time that a query may take, so it must first show that it is not frozen.
        if len(self._connection.servers) > 1:
            self._connection.ask("GET", "/healthz")
        headers = {} if visitor is None else {"Patchcensus-Visitor": str(visitor).encode()}
        answer = self._connection.ask("POST", "/v1/query", LONGEST_QUERY_SECONDS, json=request, headers=headers)
        shapes = Regions.fetched_by(_no_shapes) if region_set else None if "radii" in request else regions
        document = parse_result(answer.content)
        files = _InlineFiles(document.pop("patches_csv", None))
        return _type_of(document, request.get("kind"))(document, files, shapes)

    def change(
        self, before: str, after: str, *, progress: bool | None = None, **options: Unpack[JobOptions]
    ) -> Change:
        """Compares the maps of these names, as `patchcensus.change` does."""
        options["kind"] = "change"
        return cast(Change, self.run([before, after], progress=progress, **options))

    def rank(self, name: str | Sequence[str], candidates: Any, *, to_class: int, **more: Any) -> Result:
        """Tries each polygon in turn, as `patchcensus.rank` does."""
        return self.run(name, kind="rank", regions=candidates, to_class=to_class, **more)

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
        request, regions = _request_for(name, region_set, options, self._connection)
        status = self._connection.ask(
            "POST",
            "/v1/jobs",
            takes_seconds=0 if regions is None and not shapes_in(options) else 20,
            json=request,
            headers={"Idempotency-Key": key} if key else new_key(),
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

    def usage(self, since: str = "30d", until: str = "0d") -> pd.DataFrame:
        """What you have used, or for an admin each user. Give dates such as "2027-01-31", or how long ago."""
        answer = self._connection.ask("GET", "/v1/usage", takes_seconds=5, params={"since": since, "until": until})
        return _table(answer.json()["users"], "user")

    def maps(self) -> pd.DataFrame:
        listed = self._connection.ask("GET", "/v1/maps", params={"partial": "true"}).json()
        warn_of([f"The map {each['name']} is left out, as the store is too full to confirm it; delete and purge it or another."
                 for each in listed.get("unconfirmed", [])])
        return _table(listed["maps"], "name")

    def import_map(
        self,
        raster: Any,
        name: str,
        *,
        band: int | str | None = None,
        nodata: int | str | None = None,
        fill: float | str | list[float] | None = None,
        reclass: Mapping[Any, int | None] | str | None = None,
        group: Mapping[str, Any] | None = None,
        legend: Mapping[int, Any] | FilePath | None = None,
        cell_size: CellSize | None = None,
        origin: tuple[float, float] | None = None,
        crs: Any = None,
        overwrite: bool = False,
        progress: bool | None = None,
        **more: Unpack[ImportOptions],
    ) -> None:
        """Gives the cluster anything that `patchcensus.run` takes as one map, or a URL.

        The workers fetch a URL themselves. All else needs the program.
        `reclass`, `group` and `legend` are as in a job, but change the imported map for good.
        """
        options: dict[str, Any] = {"reclass": reclass, "group": group, "legend": legend, **more}
        may_be_a_list = re.search(r"(json|\.txt|/search)(\?|$)|/collections/|\*", raster) if isinstance(raster, str) else None
        of_classes: Any = {} if find_program() else {"reclass": reclass, "group": group, "legend": legend}
        is_plain = "*" not in name and not may_be_a_list and all(options[key] is None for key in options.keys() - of_classes)
        place = cell_size, origin, crs
        is_url = isinstance(raster, str) and raster.startswith(URL_SCHEMES)
        if is_url and is_plain and not isinstance(band, str) and all(each is None for each in place):
            source = {"url": raster} | ({} if band is None else {"band": int(band)})
            fills = ",".join(map(str, fill)) if isinstance(fill, (list, tuple)) else fill
            values = {"nodata": whole_if_possible(nodata), "fill": fills}
            source |= {key: str(value) for key, value in values.items() if value is not None}
            source |= request_of(of_classes, self._connection)
            source |= condition_for(self._connection, "maps", name) | {"name": name, "overwrite": overwrite}
            status = self._connection.ask("POST", "/v1/maps", json=source, headers=new_key()).json()
            Job(self._connection, status["id"]).wait_for_import(progress)
            return
        flags = flags_of_import(options) | {"name": name, "overwrite": overwrite or None}
        import_by_program(raster, band, nodata, fill, place, flags, progress, self._environment())

    def update_map(
        self,
        old: str,
        new: str,
        tiles: Any = (),
        *,
        edits: Any = None,
        reclass: Mapping[Any, int | None] | str | None = None,
        nodata: float | str | None = None,
        fill: float | str | list[float] | None = None,
        tile_nodata: str | None = None,
        overwrite: bool = False,
        progress: bool | None = None,
        **more: Unpack[ImportOptions],
    ) -> None:
        """As `patchcensus.update_map`, with the names of the cluster's maps. It needs the program."""
        flags = {"from": old, "name": new, "tile_nodata": tile_nodata, "overwrite": overwrite or None}
        flags |= flags_of_import({"reclass": reclass, **more})
        import_corrections(flags, tiles, edits, nodata, fill, progress, self._environment())

    def index(
        self,
        name: str | Sequence[str],
        *,
        reclass: Mapping[Any, int | None] | str | None = None,
        group: Mapping[str, Any] | None = None,
        region_set: str | Sequence[str] | None = None,
        region_field: str | None = None,
        wait: bool = True,
        progress: bool | None = None,
    ) -> Job:
        """Builds the stored indexes that these maps lack.

        `reclass` or `group` declares a legend. The large regions of each `region_set` get tables too.
        """
        request = request_of({"reclass": reclass, "group": group, "region_field": region_field}, self._connection)
        if region_set is not None:
            request["region_set"] = region_set if isinstance(region_set, str) else list(region_set)
        request["raster"] = name if isinstance(name, str) else list(name)
        status = self._connection.ask("POST", "/v1/indexes", json=request, headers=new_key()).json()
        job = Job(self._connection, status["id"])
        if wait:
            job.wait_for_import(progress)
        return job

    def delete_map(self, name: str) -> None:
        """Moves it to the trash, from which `patchcensus trash restore` brings it back."""
        change_name(self._connection, "DELETE", "maps", name)

    def region_sets(self) -> pd.DataFrame:
        return _table(self._connection.ask("GET", "/v1/regions").json()["regions"], "name")

    def add_regions(
        self,
        regions: Any,
        name: str,
        *,
        region_field: str | None = None,
        region_layer: str | None = None,
        overwrite: bool = False,
        private: bool = False,
    ) -> None:
        """Keeps polygons and their names for `region_set`.

        Only you and admins see a `private` set, and the jobs that use it.
        """
        if isinstance(regions, (str, os.PathLike)) and find_program():
            flags = {"region_field": region_field, "region_layer": region_layer, "overwrite": overwrite or None}
            words = ["regions", "add", *flags_of(flags | {"private": private or None}), "--", name, os.fspath(regions)]
            call_program(words, False, self._environment())
            return
        geojson = geojson_to_keep(Regions(regions, region_field, region_layer))
        self._put_set(name, geojson, overwrite, private)

    def add_shapes(self, shapes: Any, name: str, *, use: str, overwrite: bool = False, private: bool = False) -> None:
        """Keeps lines and polygons, which a job can then name as its `use`: "edits" or "barriers"."""
        self._put_set(name, as_geojson(use, shapes), overwrite, private)

    def _put_set(self, name: str, geojson: Any, overwrite: bool, private: bool) -> None:
        params = {"overwrite": "true" if overwrite else "false"} | ({"private": "true"} if private else {})
        change_name(self._connection, "PUT", "regions", name, params, takes_seconds=20, json=geojson)

    def regions(self, name: str) -> GeoDataFrame:
        """The polygons of a set, as it is now."""
        geojson = self._connection.ask("GET", f"/v1/regions/{quote(name, safe='')}", takes_seconds=20).json()
        crs = (geojson.get("crs") or {}).get("properties", {}).get("name", "EPSG:4326")
        return import_geopandas().GeoDataFrame.from_features(geojson, crs=None if crs == "map" else crs)

    def delete_regions(self, name: str) -> None:
        """Moves a set to the trash. Jobs keep their regions."""
        change_name(self._connection, "DELETE", "regions", name)

    def _environment(self) -> dict[str, str]:
        return {
            "PATCHCENSUS_SERVER": ",".join(self._connection.servers),
            "PATCHCENSUS_TOKEN": self._connection.token,
            "PATCHCENSUS_CA_FILE": self._connection.ca_file,
        }


class _InlineFiles(KeptFiles):
    has_parquet = False

    def __init__(self, patches_csv: str | None) -> None:
        self._patches_csv = patches_csv

    def read(self, name: str) -> Iterator[bytes]:
        if name != "patches.csv" or self._patches_csv is None:
            raise BadInput("A query keeps no outputs, and gives `patches()` only with patches=True; use Client.run.")
        return iter([self._patches_csv.encode()])


def _no_shapes() -> dict[str, Any]:
    raise BadInput("A query does not return a set's polygons; join its tables to Client.regions(name).")


def _request_for(
    name: str | Sequence[str], region_set: str | None, options: JobOptions, cluster: Connection
) -> tuple[dict[str, Any], Regions | None]:
    is_list = isinstance(name, Iterable) and not isinstance(name, str)
    request = request_of(options, cluster) | {"raster": list(name) if is_list else name}
    request |= {option: for_a_cluster(option, value) for option, value in shapes_in(options).items()}
    if regions := Regions.of_job(options):
        if region_set:
            raise BadInput("Give either regions or a region_set.")
        request["regions"] = regions.geojson()
        warn_of(regions.warnings)
    elif region_set is not None:
        request["regions"] = region_set
    return request, regions


def _type_of(document: dict[str, Any], kind: str | None) -> type[Result]:
    return Layers if "layers" in document else Change if kind == "change" else Result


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
            answer = self._connection.ask("GET", self._path + "/result", takes_seconds, _patience(give_up), can_be_checked=True)
        except Unavailable as error:
            raise Unavailable(f'{error} The job goes on; see Client.job("{self.id}").') from error
        document = parse_result(answer.content)
        # The polygons come in the coordinates of the first map.
        crs = document["run"]["map"]["crs"] if "layers" in document else None
        stored = Regions.fetched_by(self._fetch_regions, crs or None)
        return _type_of(document, status["kind"])(document, self, self._regions or stored)

    def wait_for_import(self, progress: bool | None = None) -> None:
        """An import or an index job has no result. One that fails on a bad file is `BadInput`."""
        status = self._wait(None, progress)
        if status["state"] == "failed" and status["cause"] == "bad_input":
            raise BadInput(status["reason"])
        if status["state"] == "failed":
            raise JobFailed(status["reason"], self.id, status["cause"])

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
