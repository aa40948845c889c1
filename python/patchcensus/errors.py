"""What can go wrong, sorted by what to do about it. The text is the program's own sentence."""

from .text import printable


class Error(Exception):
    """Any failure of patchcensus."""

    def __str__(self) -> str:
        return printable(super().__str__())  # The sentence may quote another user.


class BadInput(Error, ValueError):
    """The request or a file is wrong, and trying again will not mend it."""


class Denied(BadInput):
    """The token is unknown, or its user may not do that."""


class NotFound(BadInput):
    """The cluster has no such map or job, or the result has expired."""


class Unavailable(Error):
    """The cluster is full or out of reach, and stayed so while the client kept trying."""


class JobFailed(Error):
    """The job ended without a result. `cause` is "cancelled", "bad_input", "damaged" or "other"."""

    def __init__(self, reason: str, job_id: str = "", cause: str = "other") -> None:
        super().__init__(reason)
        self.job_id = job_id
        self.cause = cause
