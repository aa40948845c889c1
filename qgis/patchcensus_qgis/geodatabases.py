"""Tables that go into a geodatabase (.gdb), which is a folder with a few files for each table.

On a full disk, GDAL's own transaction can lose the old table or the list of all tables. So GDAL changes a copy in memory, which
has only the system tables and those to be replaced. The files that differ are written out, and only then take their places.
"""

import contextlib
import os
import shutil
import tempfile
import uuid
from pathlib import Path

from osgeo import gdal

from .databases import Database, check, open_tables

CATALOG = "a00000001"  # A table's files are named after its row in this one.


def is_geodatabase(path):
    return path.lower().endswith(".gdb") and not path.startswith("/vsi") and not (os.path.isfile(path) and os.path.getsize(path))


class Geodatabase(Database):
    def __init__(self, path):
        super().__init__(path)
        self._copy_path = f"/vsimem/patchcensus-{uuid.uuid4().hex}.gdb"
        self._originals = {}  # The bytes of each file that was copied, by its name.
        self._is_new = not os.path.isdir(path)

    def replace_table(self, name, source):
        self._check_room_for(source)
        with self._noticing_failures():
            if not self._is_new:
                self._copy_in(name)
            if gdal.VSIStatL(self._copy_path):
                self._file = open_tables(self._copy_path, gdal.OF_UPDATE | gdal.OF_VERBOSE_ERROR, with_hidden=False)
            else:
                self._file = gdal.GetDriverByName("OpenFileGDB").Create(self._copy_path, 0, 0, 0, gdal.GDT_Unknown)
            check(self._file is not None)
            self._replace(name, source)
            self._file = None

    def commit(self):
        files = {name: _bytes_of(f"{self._copy_path}/{name}") for name in gdal.ReadDir(self._copy_path) or []}
        with self._noticing_failures():
            if self._is_new:
                self._create(files)
            else:
                self._update(files)

    def abandon(self):
        self._file = None
        if gdal.VSIStatL(self._copy_path):
            gdal.RmdirRecursive(self._copy_path)

    def _copy_in(self, table):
        catalog = open_tables(os.path.join(self._path, f"{CATALOG}.gdbtable"), with_hidden=False)
        check(catalog is not None and catalog.GetLayerCount())
        stems = {f"a{row.GetFID():08x}" for row in catalog.GetLayer(0)
                 if row["Name"].startswith("GDB_") or row["Name"].lower() == table.lower()}
        gdal.Mkdir(self._copy_path, 0o700)
        for name in os.listdir(self._path):
            if name.partition(".")[0] in stems and name not in self._originals:
                self._originals[name] = Path(self._path, name).read_bytes()
                gdal.FileFromMemBuffer(f"{self._copy_path}/{name}", self._originals[name])

    def _create(self, files):
        path = os.path.realpath(self._path)
        with _written_out(files, os.path.dirname(path)) as (new, _):
            if os.path.isfile(path) and not os.path.getsize(path):
                os.remove(path)
            os.rename(new, path)

    def _update(self, files):
        """A new table's files come first and the old one's go last, so the catalog never names a table that is not there."""
        folder = Path(self._path)
        changed = {name: data for name, data in files.items() if data != self._originals.get(name)}
        arriving = sorted(changed, key=lambda name: (name in self._originals, name.startswith(CATALOG), name))
        with _written_out(changed, folder) as (new, old):
            for name in changed.keys() & self._originals:
                check(os.access(folder / name, os.W_OK))
                with contextlib.suppress(OSError):  # Not every file system has rights.
                    shutil.copymode(folder / name, new / name)
                _link_or_copy(folder / name, old / name)
            if any((folder / name).read_bytes() != data for name, data in self._originals.items()):
                raise RuntimeError("another program has changed it meanwhile")
            try:
                for name in arriving:
                    os.replace(new / name, folder / name)
            except BaseException:
                for name in reversed([name for name in arriving if not (new / name).exists()]):
                    if name in self._originals:
                        os.replace(old / name, folder / name)
                    else:
                        os.remove(folder / name)
                raise
        for name in self._originals.keys() - files.keys():
            with contextlib.suppress(OSError):  # Nothing refers to it any more.
                os.remove(folder / name)


@contextlib.contextmanager
def _written_out(files, place):
    """Yields a hidden folder that has them, and an empty one."""
    hidden = Path(tempfile.mkdtemp(prefix=".patchcensus-partial-", dir=place))
    try:
        for inner in "new", "old":
            (hidden / inner).mkdir()
        for name, data in files.items():
            with open(hidden / "new" / name, "wb") as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
        yield hidden / "new", hidden / "old"
    finally:
        shutil.rmtree(hidden, ignore_errors=True)


def _link_or_copy(source, target):
    try:
        os.link(source, target)
    except OSError:
        shutil.copy(source, target)


def _bytes_of(path):
    file = gdal.VSIFOpenL(path, "rb")
    try:
        return bytes(gdal.VSIFReadL(1, gdal.VSIStatL(path).size, file) or b"")
    finally:
        gdal.VSIFCloseL(file)
