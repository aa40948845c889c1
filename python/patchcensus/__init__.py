"""Exact landscape metrics of land-cover maps, as pandas tables.

    patchcensus.run("landcover.tif", connectivity=4).classes    # on this machine
    patchcensus.Client().run("survey", connectivity=4).classes  # on a cluster

Both take the keywords of `JobOptions`.
"""

from .changes import Change
from .client import Client, Job
from .errors import BadInput, Denied, Error, JobFailed, NotFound, Unavailable
from .layers import Layers
from .local import change, import_map, rank, run, update_map
from .options import JobOptions
from .result import MapWarning, Result
from .text import to_csv

__all__ = [
    "BadInput",
    "Change",
    "Client",
    "Denied",
    "Error",
    "Job",
    "JobFailed",
    "JobOptions",
    "Layers",
    "MapWarning",
    "NotFound",
    "Result",
    "Unavailable",
    "change",
    "import_map",
    "rank",
    "run",
    "to_csv",
    "update_map",
]
