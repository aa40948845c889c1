"""Whether a file on a server may have been replaced since QGIS read it.

GDAL does not give the ETag that it has cached. So a file is likely to be the same only if the server says that it is older than
QGIS, and if its length and date are those that GDAL has cached.
"""

import re
import time
from email.utils import parsedate_to_datetime

from osgeo import gdal

ARCHIVE = re.compile(r"^(/vsi(zip|tar|gzip)/\{?)+")
END_OF_ARCHIVE = re.compile(r"(?<=\.zip)/|(?<=\.tar)/|(?<=\.tgz)/|(?<=\.gz)/|\}/", re.IGNORECASE)
ONLY_FROM_CACHE = 0x10  # VSI_STAT_CACHE_ONLY

_first_seen = {}  # The length and date that GDAL had cached for each file, before we asked the server.


def versions_in_doubt(names, source, start_of_qgis):
    """Of those of the files behind `source` that may have been replaced."""
    # GDAL has fetched all of a plain URL, and has kept nothing to compare.
    versions = {name: _version_in(_headers_of(f"/vsicurl/{name}")) for name in names if re.match("https?://", name)}
    paths = {path: name for name in names if (path := _file_that_holds(name))}
    for path, name in paths.items():  # A mosaic may have thousands of members, of which only those that GDAL has seen matter.
        if path not in _first_seen and (any(cached := _cached(path)) or name == source):
            _first_seen[path] = cached
    for path in paths.keys() & _first_seen:
        gdal.VSICurlPartialClearCache(path)
        headers = _headers_of(path)
        if not (current := gdal.VSIStatL(path)):
            gdal.VSICurlPartialClearCache(path)  # Or GDAL would remember that the file is missing.
            continue
        size, date = _first_seen[path]
        is_old = _age_in(headers) > time.time() - start_of_qgis + 2  # The server's times are in whole seconds.
        if is_old and size in (0, current.size) and (date in (0, current.mtime) or _is_as_listed(date, current.mtime)):
            _first_seen[path] = current.size, current.mtime
        else:
            versions[path] = _version_in(headers)
    return sorted(versions.items())


def _file_that_holds(name):
    """The name may be that of an archive's member, or of a subdataset."""
    if not (found := re.search(r'/vsi[^"]*', name)):
        return None
    if not ARCHIVE.match(found[0]):
        return found[0]
    return "/" + END_OF_ARCHIVE.split(ARCHIVE.sub("", found[0]))[0].lstrip("/")


def _cached(path):
    """The length and date. Each is 0 if GDAL does not know it."""
    status = gdal.VSIStatL(path, ONLY_FROM_CACHE)
    return (status.size, status.mtime) if status else (0, 0)


def _headers_of(path):
    try:
        return {key.lower(): value for key, value in (gdal.GetFileMetadata(path, "HEADERS") or {}).items()}
    except RuntimeError:
        return {}


def _age_in(headers):
    """In seconds, by the server's own clock. It is 0 if the server does not say."""
    try:
        return (parsedate_to_datetime(headers["date"]) - parsedate_to_datetime(headers["last-modified"])).total_seconds()
    except (KeyError, TypeError, ValueError):
        return 0


def _version_in(headers):
    """If the server names no version, it is never the same twice."""
    return [headers.get("content-length"), headers.get("etag") or headers.get("last-modified") or time.time()]


def _is_as_listed(cached, date):
    """GDAL may have the date from the folder's listing, where it is in whole minutes and the server's own time zone."""
    zone = cached - (date - date % 60)
    return zone % (15 * 60) == 0 and abs(zone) <= 14 * 3600
