"""All the files of one algorithm, which appear together or not at all.

It follows the program's rules, which src/raster/publishing explains.
"""

import os
import shutil
import tempfile

from qgis.core import QgsProcessingException

from .databases import Database
from .geodatabases import Geodatabase, is_geodatabase

# The files that make up one layer, as in the program's src/raster/publishing/output_names.cpp.
# Each row has its extensions, those that take their place, and the endings that follow the name.
PARTS_OF_LAYERS = [
    (".shp .dbf", ".shp .shx .dbf .prj .cpg .qpj .qix .sbn .sbx .idm", ""),
    (".gpkg .sqlite .db", "", "-wal -shm -journal .aux.xml"),
    (".gml", ".gml .xsd .gfs .resolved.gml", ""),
    (".tab", ".tab .dat .map .id .ind", ""),
    (".mif .mid", ".mif .mid", ""),
]


def files_of_layer(path):
    """Its main file comes first."""
    stem, extension = os.path.splitext(path)
    if extension.lower() == ".xml":  # QGIS writes PDS4, whose rows lie in a folder.
        return [path, *(os.path.join(stem, os.path.basename(stem) + each) for each in (".csv", ".vrt"))]
    for own, others, endings in PARTS_OF_LAYERS:
        if extension.lower() in own.split():
            parts = [(stem, each) for each in others.split()] + [(path, "")] + [(path, each) for each in endings.split()]
            return list(dict.fromkeys(start + spelling for start, end in parts for spelling in (end, end.upper())))
    return [path]


class Publication:
    """Its files take their places as the `with` block ends, unless that raises."""

    def __init__(self):
        self._folders = {}  # A hidden one beside each output.
        self._databases = {}

    def __enter__(self):
        return self

    def __exit__(self, _kind, error, _trace):
        try:
            if error is None:
                self._publish()
        except OSError as failure:
            error = failure
        finally:
            for database in self._databases.values():
                database.abandon()
            for folder in self._folders.values():
                shutil.rmtree(folder, ignore_errors=True)
        if isinstance(error, OSError):
            raise QgsProcessingException(
                f"The outputs cannot be written ({self.with_final_names(str(error))}); choose a folder that exists, "
                "is writable and has room."
            ) from error

    def stage(self, path):
        """Where to write that output. Call it before the work, which then is not done in vain."""
        if path not in self._folders:
            for name in files_of_layer(path):
                if os.path.exists(name) and not os.path.isfile(name):
                    raise QgsProcessingException(f"{name} exists and is not a plain file; choose another name.")
            self._folders[path] = tempfile.mkdtemp(prefix=".patchcensus-partial-", dir=_folder_of(path))
            for inner in "new", "old":
                os.mkdir(os.path.join(self._folders[path], inner))
        return os.path.join(self._folders[path], "new", os.path.basename(path))

    def database(self, path):
        return self._databases.setdefault(os.path.realpath(path), (Geodatabase if is_geodatabase(path) else Database)(path))

    def with_final_names(self, text):
        for path, folder in self._folders.items():
            text = text.replace(os.path.join(folder, "new"), _folder_of(path))
        return text

    def _publish(self):
        renames = [each for path in self._folders for each in self._renames_for(path)]
        done = []
        try:
            for move, source, target in renames:
                move(source, target)
                done.append((source, target))
            for database in self._databases.values():  # Last, since a commit cannot be taken back.
                database.commit()
        except BaseException:
            folders, self._folders = self._folders, {}  # They stay if the old files cannot leave them.
            for source, target in reversed(done):
                os.replace(target, source)
            self._folders = folders
            raise
        for path in self._folders:
            _flush(_folder_of(path))

    def _renames_for(self, path):
        """The main file leaves first and arrives last, so that no mixture can be opened."""
        new, old = (os.path.join(self._folders[path], inner) for inner in ("new", "old"))
        names = files_of_layer(os.path.basename(path))
        made = []
        for name in os.listdir(new):
            if os.path.isdir(os.path.join(new, name)) and os.path.isdir(os.path.join(_folder_of(path), name)):
                os.mkdir(os.path.join(old, name))  # The folder stays, with whatever else it holds.
                made += [os.path.join(name, each) for each in os.listdir(os.path.join(new, name))]
            else:
                made.append(name)
        made.sort(key=lambda name: -names.index(name) if name in names else -len(names))
        place = {name: os.path.join(_folder_of(path), name) for name in names + made}
        for name in made:
            if name not in names and os.path.lexists(place[name]):
                raise QgsProcessingException(f"{place[name]} is in the way; remove it, or choose another name.")
        leaving = [name for name in names if os.path.lexists(place[name])]
        set_aside = _link_or_move if len(made) == 1 and leaving == made else os.replace
        return [*((set_aside, place[name], os.path.join(old, name)) for name in leaving),
                *((os.replace, os.path.join(new, name), place[name]) for name in made)]


def _link_or_move(source, target):
    """So that an output of one file is never absent. Not every file system has hard links."""
    try:
        os.link(source, target, follow_symlinks=False)
    except OSError:
        os.replace(source, target)


def _folder_of(path):
    return os.path.realpath(os.path.dirname(path))


def _flush(folder):
    try:
        descriptor = os.open(folder, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    except OSError:
        pass  # Not every system can flush a folder.
