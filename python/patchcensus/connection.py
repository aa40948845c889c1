"""Asks whichever control node answers. Only requests that may safely be repeated come here."""

import contextlib
import io
import itertools
import os
import random
import threading
import time
import uuid
import zlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import requests

from .errors import BadInput, Denied, Error, NotFound, Unavailable
from .geojson import encode
from .retries import RetryBudget, pause_seconds

FIRST_PATIENCE_SECONDS = 0.6
FIRST_PATIENCE_WITHOUT_BUDGET_SECONDS = 2.4
MOST_PATIENCE_SECONDS = 30.0
STAY_AFTER_FAILURE_SECONDS = 60
# An acknowledged job outlives any outage, so it is worth waiting for longer than a new one.
OUTAGE_SECONDS = 300
SLOWEST_BYTES_PER_SECOND = 20_000
QUICKLY_SENT_BYTES = 64 << 10
MOST_BUFFERED_BYTES = 6 << 20
PROBE_TIMEOUT = 5.0, 5.0
ERRORS: dict[int, type[Error]] = {401: Denied, 403: Denied, 404: NotFound, 410: NotFound}

# A job that a restore of the ledger has undone runs again, and its rows may come in another order.
CHANGED_MEANWHILE = "The job's file changed while it was being fetched, as it may when a cluster is restored; fetch it again."


class Connection:
    def __init__(self, servers: Sequence[str], token: str, ca_file: str, retry_seconds: float):
        self.servers = servers
        self.token = token
        self.ca_file = ca_file
        self._retry_seconds = retry_seconds
        self._favourite = 0
        self._stay_until = 0.0
        self._budget = RetryBudget()
        self._sessions: dict[int, requests.Session] = {}

    def ask(
        self,
        method: str,
        path: str,
        takes_seconds: float = 0,
        retry_seconds: float = 0,
        unless: threading.Event | None = None,
        can_be_checked: bool = False,
        **more: Any,
    ) -> requests.Response:
        """Stays with the node that answers, and grows more patient each time that all have failed.

        Another thread can end the retries by setting `unless`. A stream cannot say why it breaks off,
        so if it `can_be_checked`, a node is then asked to look for damage.
        """
        give_up = time.monotonic() + max(retry_seconds, self._retry_seconds)
        patience = FIRST_PATIENCE_WITHOUT_BUDGET_SECONDS if self._budget.is_spent else FIRST_PATIENCE_SECONDS
        pauses = map(pause_seconds, itertools.count())
        if "Idempotency-Key" in more.get("headers", {}):
            more["auth"] = self._signer_that_numbers_tries()
        refusal = ""  # A node's own words say more than another's silence.
        breaks = 0
        while True:
            pause, silence = 0.0, ""
            for step in range(len(self.servers)):
                server = (self._favourite + step) % len(self.servers)
                url = self.servers[server]
                if step > 0:
                    self._stay_until = time.monotonic() + STAY_AFTER_FAILURE_SECONDS
                    if not self._budget.on_failure():
                        time.sleep(next(pauses))
                try:
                    response = self._ask_node(method, url, path, (patience, takes_seconds + patience), more)
                except requests.RequestException as error:
                    silence = f"No control node answers; check the address {url} ({error})."
                    breaks += isinstance(error, requests.exceptions.ChunkedEncodingError)
                    continue
                if response.status_code not in (429, 502, 503, 504):
                    self._favourite = server
                    self._budget.on_success()
                    return _checked(response)
                refusal = _sentence_of(response)
                if response.status_code == 429:  # All nodes share one queue.
                    pause = _retry_after(response) * random.uniform(1, 1.5)
                    break
            if can_be_checked and breaks > 1:
                breaks = 0
                with contextlib.suppress(Unavailable):
                    self.ask("GET", path + "?check=1", takes_seconds=max(0, give_up - time.monotonic()))
            self._budget.on_failure()
            pause = max(pause, next(pauses))
            if time.monotonic() + pause > give_up or (unless and unless.is_set()):
                raise Unavailable(refusal or silence)
            time.sleep(pause)
            patience = min(2 * patience, MOST_PATIENCE_SECONDS)

    def move_on(self) -> None:
        """Turns to the next node, unless one has lately failed to answer."""
        if time.monotonic() > self._stay_until:
            self._favourite += 1

    def starting_further(self, steps: int) -> "Connection":
        """A new one, which first tries the node that comes `steps` after this one's current node."""
        other = Connection(self.servers, self.token, self.ca_file, self._retry_seconds)
        other._favourite = self._favourite + steps
        other._budget = self._budget
        return other

    def download(self, path: str) -> Iterator[bytes]:
        """Every node sends the same bytes, so a broken stream goes on from another."""
        taken = taken_checksum = 0
        fruitless = itertools.count()
        while True:
            taken_before, seen, checksum = taken, 0, 0
            with self.ask("GET", path, takes_seconds=10, retry_seconds=OUTAGE_SECONDS, stream=True) as response:
                try:
                    for piece in _whole_stream(response):
                        old, news = piece[: taken - seen], piece[taken - seen :]
                        seen, checksum = seen + len(old), zlib.crc32(old, checksum)
                        if seen == taken and checksum != taken_checksum:
                            raise Error(CHANGED_MEANWHILE)
                        if news:
                            seen = taken = seen + len(news)
                            checksum = taken_checksum = zlib.crc32(news, checksum)
                            yield news
                    if seen < taken:
                        raise Error(CHANGED_MEANWHILE)
                    return
                except requests.RequestException as error:
                    broken = error
            self._favourite += 1
            if taken > taken_before:
                fruitless = itertools.count()
            elif next(fruitless) >= len(self.servers):
                # The cause seems to be in the file, and then a node can name it.
                self.ask("GET", path + "?check=1", takes_seconds=600, stream=True).close()
                raise Unavailable(
                    f"The download keeps breaking off; try it again later ({broken})."
                )

    def _ask_node(
        self, method: str, url: str, path: str, timeout: tuple[float, float], more: dict[str, Any]
    ) -> requests.Response:
        """We cannot see how much of a body has arrived, as the kernel or a tunnel may hold megabytes.
        So if a large one fails on a node that answers a small request, the line is given its time."""
        if "json" not in more:
            return self._send(method, url + path, timeout, more)
        try:
            body = encode(more["json"])
        except (TypeError, ValueError) as error:
            raise _cannot_be_made(url + path, error) from error
        headers = {"Content-Type": "application/json", **more.get("headers", {})}

        def send_within(seconds: tuple[float, float]) -> requests.Response:
            # As a file, the body is timed piece by piece, each with the time for connecting.
            as_file = {"json": None, "data": io.BytesIO(body), "headers": headers}
            return self._send(method, url + path, seconds, more | as_file)

        try:
            return send_within(timeout)
        except requests.RequestException:
            if len(body) <= QUICKLY_SENT_BYTES:
                raise
            # Left unread, it closes its connection. On that one, urllib3 1.x would send with the probe's timeout.
            with self._send("GET", url + "/v1/me", PROBE_TIMEOUT, {"stream": True}) as probe:
                if not probe.ok:
                    raise
        seconds = timeout[1] + min(len(body), MOST_BUFFERED_BYTES) / SLOWEST_BYTES_PER_SECOND
        return send_within((seconds, seconds))

    def _send(
        self, method: str, url: str, timeout: tuple[float, float], more: dict[str, Any]
    ) -> requests.Response:
        try:
            verify = self.ca_file or True
            return self._session().request(method, url, timeout=timeout, verify=verify, **more)
        except requests.exceptions.SSLError as error:
            if "CERTIFICATE_VERIFY_FAILED" not in str(error):
                raise
            raise BadInput(
                f"The certificate of {url} is not trusted; give the cluster's ca.pem as ca_file, "
                "and use the host's name as the cluster knows it."
            ) from error
        except (TypeError, ValueError) as error:
            raise _cannot_be_made(url, error) from error

    def _session(self) -> requests.Session:
        """One for each process. Forks that shared a socket would read each other's answers."""
        if os.getpid() not in self._sessions:
            session = requests.Session()
            session.auth = self._sign  # As a mere header, the token would lose to ~/.netrc.
            session.hooks["response"].append(_insist_on_length)
            self._sessions[os.getpid()] = session
        return self._sessions[os.getpid()]

    def _sign(self, request: requests.PreparedRequest) -> requests.PreparedRequest:
        request.headers["Authorization"] = f"Bearer {self.token}"
        return request

    def _signer_that_numbers_tries(self) -> Callable[[requests.PreparedRequest], requests.PreparedRequest]:
        """Once a retry has been refused, an earlier try that arrives late then makes no job."""
        call, numbers = uuid.uuid4().hex, itertools.count(1)

        def sign(request: requests.PreparedRequest) -> requests.PreparedRequest:
            request.headers["Patchcensus-Try"] = f"{call}/{next(numbers)}"
            return self._sign(request)

        return sign


def _cannot_be_made(url: str, error: Exception) -> BadInput:
    return BadInput(f"The request to {url} cannot be made ({error}).")


def _insist_on_length(response: requests.Response, **_: Any) -> None:
    """Left alone, urllib3 1.x takes a body that a dying node cut short for the whole."""
    response.raw.enforce_content_length = True
    # And Python takes the end of the stream for the end of the head. Our answers say their length.
    headers = response.headers
    says_length = headers.get("Content-Length", "").isdigit() or response.raw.chunked
    if response.status_code == 206 and "/" not in headers.get("Content-Range", ""):
        says_length = False
    if not says_length and response.status_code != 204 and not response.content:
        raise requests.ConnectionError("the answer broke off")
    if not says_length and response.content and headers.get("Content-Type", "").startswith("application/json"):
        try:
            response.json()
        except ValueError as error:
            raise requests.exceptions.ChunkedEncodingError("the answer broke off") from error


def _whole_stream(response: requests.Response) -> Iterator[bytes]:
    """Behind a proxy, a stream that broke off may just end. Its headers say how long it is."""
    found = {"File-Bytes": 0, "Patch-Count": -1}  # The first line is no patch.
    for piece in response.iter_content(1 << 20):
        found["File-Bytes"] += len(piece)
        found["Patch-Count"] += piece.count(b"\n")
        yield piece
    for header, count in found.items():
        if response.headers.get(header, str(count)) != str(count):
            raise requests.ConnectionError(f"{header} was not met")


def _checked(response: requests.Response) -> requests.Response:
    if response.ok:
        return response
    otherwise = BadInput if response.status_code < 500 else Error
    raise ERRORS.get(response.status_code, otherwise)(_sentence_of(response))


def _retry_after(response: requests.Response) -> int:
    seconds = response.headers.get("Retry-After", "")
    return int(seconds) if seconds.isdigit() else 1


def _sentence_of(response: requests.Response) -> str:
    try:
        return str(response.json()["detail"])
    except (requests.RequestException, ValueError, KeyError, TypeError):
        return f"{response.url} answered {response.status_code}; check that it is a control node."
