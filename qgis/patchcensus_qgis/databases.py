"""Tables that go into a file of several tables, such as a GeoPackage. Its other tables stay as they are."""

import contextlib
import errno
import os
import tempfile

from osgeo import gdal, ogr
from qgis.core import QgsProcessingException

DRIVERS = {".gpkg": "GPKG", ".sqlite": "SQLite", ".db": "SQLite", ".gdb": "OpenFileGDB"}
NO_KEY = "no_key_of_patchcensus_"  # Before a column's name, it keeps the GeoPackage on the way from renumbering it.


def is_database(path):
    """Or will be, once it is made."""
    if not os.path.isfile(path) or not os.path.getsize(path):
        return os.path.splitext(path)[1].lower() in DRIVERS
    with open(path, "rb") as file:
        return file.read(16) == b"SQLite format 3\0"


def open_tables(path, flags=0, with_hidden=True):
    """None if GDAL cannot. In a plain SQLite file, it hides its own tables and those that have no shapes."""
    gdal.PushErrorHandler("CPLQuietErrorHandler")
    try:
        driver = gdal.IdentifyDriverEx(path, gdal.OF_VECTOR)
        options = ["LIST_ALL_TABLES=YES"] if with_hidden and driver and driver.GetDescription() == "SQLite" else []
        return driver and gdal.OpenEx(path, gdal.OF_VECTOR | flags, open_options=options)
    except RuntimeError:
        return None
    finally:
        gdal.PopErrorHandler()


def names_of_tables(file):
    """In small letters, since most formats ignore the case."""
    return [file.GetLayer(index).GetName().lower() for index in range(file.GetLayerCount() if file else 0)]


class Database:
    """Nothing in it changes until commit()."""

    def __init__(self, path):
        self._path, self._file, self._is_new = path, None, False
        self._added_bytes = 0
        self._reader, self._wait_ms = None, 0

    def replace_table(self, name, source):
        """`source` is the path of a file with one table."""
        self._check_room_for(source)
        with self._noticing_failures():
            if self._file is None:
                self._begin()
            self._replace(name, source)

    def commit(self):
        with self._noticing_failures():
            if self._reader is not None:
                self._stop_reading()
                _execute(self._file, f"PRAGMA busy_timeout = {self._wait_ms}")
            check(self._file.CommitTransaction() == ogr.OGRERR_NONE)
        self._file, self._is_new = None, False

    def abandon(self):
        """Does nothing after commit()."""
        with contextlib.suppress(RuntimeError):
            if self._file is not None and self._has_driver("GPKG", "SQLite"):  # GDAL would finish its work as it closes.
                _execute(self._file, "PRAGMA query_only = ON")
        with contextlib.suppress(RuntimeError):
            if self._file is not None:
                self._file.RollbackTransaction()
        self._file = None
        with contextlib.suppress(RuntimeError):
            if self._reader is not None:
                self._stop_reading()
        if self._is_new:
            with contextlib.suppress(RuntimeError):
                (gdal.RmdirRecursive if os.path.isdir(self._path) else gdal.Unlink)(self._path)

    def _check_room_for(self, source):
        self._added_bytes += gdal.VSIStatL(source).size
        self._check_room()

    def _check_room(self):
        """So that a full disk is noticed before any output appears. There must be room for the journal too."""
        if self._path.startswith("/vsi"):
            return
        try:
            with tempfile.TemporaryFile(dir=os.path.dirname(os.path.realpath(self._path))) as trial:
                os.posix_fallocate(trial.fileno(), 0, 3 * self._added_bytes)
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
                raise self._cannot_write(error.strerror) from error

    def _begin(self):
        status = gdal.VSIStatL(self._path)
        if status and (status.size or status.IsDirectory()):
            self._file = open_tables(self._path, gdal.OF_UPDATE | gdal.OF_VERBOSE_ERROR, with_hidden=False)
        else:
            if status:
                gdal.Unlink(self._path)
            self._is_new = True
            driver = gdal.GetDriverByName(DRIVERS[os.path.splitext(self._path)[1].lower()])
            self._file = driver.Create(self._path, 0, 0, 0, gdal.GDT_Unknown)
        check(self._file is not None)
        if self._has_driver("GPKG", "SQLite"):
            _execute(self._file, "PRAGMA secure_delete = FAST")  # Else the journal gets all of the old table.
            _execute(self._file, "PRAGMA cache_spill = OFF")
            _execute(self._file, "PRAGMA temp_store = MEMORY")
        check(self._file.StartTransaction(True) == ogr.OGRERR_NONE)
        if self._has_driver("GPKG") and not self._is_new:
            self._forbid_other_commits()

    def _has_driver(self, *names):
        return self._file.GetDriver().GetDescription() in names

    def _forbid_other_commits(self):
        """On a full disk SQLite ends the transaction, but the driver of GeoPackages goes on without one, and drops the old table.

        Nothing can be committed while another connection reads. In WAL mode it can, but there nothing is written before
        our commit, since the changed pages stay in memory.
        """
        # This changes no table. It only waits for any other writer, which could not finish once we read.
        _execute(self._file, "PRAGMA incremental_vacuum(1)")
        self._wait_ms = _execute(self._file, "PRAGMA busy_timeout")
        _execute(self._file, "PRAGMA busy_timeout = 0")
        self._reader = open_tables(self._path, gdal.OF_UPDATE)  # Or a file that has only rasters would not open.
        check(self._reader is not None)
        check(self._reader.StartTransaction() == ogr.OGRERR_NONE)
        _execute(self._reader, "SELECT count(*) FROM sqlite_master")

    def _stop_reading(self):
        reader, self._reader = self._reader, None
        reader.RollbackTransaction()

    def _replace(self, name, source):
        self._file.GetLayerByName(name)  # A hidden table is listed from now on.
        if name.lower() in (names := names_of_tables(self._file)):
            check(self._file.DeleteLayer(names.index(name.lower())) == ogr.OGRERR_NONE)
        file = open_tables(source)
        self._copy(file.GetLayer(0), name)

    def _copy(self, rows, name):
        offered = self._file.GetDriver().GetMetadataItem("DS_LAYER_CREATIONOPTIONLIST")
        options = ["LAUNDER=NO"] if "LAUNDER" in offered else []
        table = self._file.CreateLayer(name, rows.GetSpatialRef(), rows.GetGeomType(), options)
        check(table is not None)
        if table.GetName() != name:
            raise RuntimeError(f"its format cannot name a table {name}")
        for field in rows.schema:
            column = field.GetName().removeprefix(NO_KEY)
            # In SQLite, GDAL shows a column of that name only if it is the key.
            if self._has_driver("SQLite") and column.lower() == "ogc_fid" and not _can_be_key(rows, column):
                column += "_"
            copy = ogr.FieldDefn(column, field.GetType())
            copy.SetSubType(field.GetSubType())
            copy.SetWidth(field.GetWidth())
            check(table.CreateField(copy) == ogr.OGRERR_NONE)
        for row in rows:
            copy = ogr.Feature(table.GetLayerDefn())
            copy.SetFromWithMap(row, True, list(range(row.GetFieldCount())))
            check(table.CreateFeature(copy) == ogr.OGRERR_NONE)
        check(table.SyncToDisk() == ogr.OGRERR_NONE)  # Its spatial index would otherwise be made after the commit.

    @contextlib.contextmanager
    def _noticing_failures(self):
        """GDAL raises only if another plug-in has asked for that, and some failures it only reports."""
        failures = []
        gdal.PushErrorHandler(lambda level, _number, text: failures.append(text) if level >= gdal.CE_Failure else None)
        try:
            yield
        except RuntimeError as error:
            failures.append(str(error))
        except OSError as error:
            failures.append(error.strerror or str(error))
        finally:
            gdal.PopErrorHandler()
        if failures:
            raise self._cannot_write(failures[0].rpartition(") failed: ")[2])

    def _cannot_write(self, reason):
        return QgsProcessingException(f"{self._path} cannot be written ({reason}); mend that, or choose another place.")


def _can_be_key(rows, column):
    values = [row[column] for row in rows]
    rows.ResetReading()
    return all(type(each) is int and each >= 0 for each in values) and len(set(values)) == len(values)


def _execute(file, statement):
    """Gives the first value, if there is one."""
    if (rows := file.ExecuteSQL(statement)) is None:
        return None
    row = rows.GetNextFeature()
    value = row and row.GetField(0)
    file.ReleaseResultSet(rows)
    return value


def check(has_worked):
    if not has_worked:
        raise RuntimeError(gdal.GetLastErrorMsg() or "it may be read-only, damaged or in use")
