"""A tar file is read whole, or refused."""

import gzip
import tarfile
from pathlib import Path

import pytest
from osgeo import gdal

from ..small_maps import LAND, UTM, cells_by_class, census_or_none, write_map

NOTES = '<PAMDataset><PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand></PAMDataset>'
IS_CUT = pytest.mark.parametrize("is_cut", [pytest.param(False, marks=pytest.mark.control), True])


def pack(names, cut_within):
    with tarfile.open("maps.tar", "w", format=tarfile.GNU_FORMAT) as archive:
        for name in names:
            archive.add(name)
    if cut_within:
        with tarfile.open("maps.tar") as archive:
            member = archive.getmember(cut_within)
        Path("maps.tar").write_bytes(Path("maps.tar").read_bytes()[:member.offset_data + member.size // 2])
    return f"/vsitar/{Path('maps.tar').absolute()}/"


@IS_CUT
def test_l14_tiles_in_a_tar_file_that_is_cut_short(is_cut):
    for i in range(4):
        write_map(f"{i}.tif", LAND[:, 100 * i:100 * (i + 1)].copy(), (UTM[0] + 3000 * i, *UTM[1:]))
        gdal.Open(f"{i}.tif").BuildOverviews("NEAREST", [2, 4])
    names = [f"{i}.tif{ending}" for i in range(4) for ending in ("", ".ovr")]
    result = census_or_none(pack(names, is_cut and "1.tif.ovr"))
    assert (result and result["landscape"]["cells"]) == (None if is_cut else LAND.size)


@IS_CUT
def test_l14_a_side_file_beyond_the_cut_of_a_tar_file(is_cut):
    write_map("land.tif")
    Path("guide.pdf").write_bytes(bytes(100_000))
    Path("land.tif.aux.xml").write_text(NOTES)
    result = census_or_none(pack(["land.tif", "guide.pdf", "land.tif.aux.xml"], is_cut and "guide.pdf") + "land.tif")
    assert (result and sorted(cells_by_class(result))) == (None if is_cut else [2, 3, 4, 5])


def test_l14_a_damaged_header_hides_no_side_file():
    write_map("land.tif")
    Path("land.tif.aux.xml").write_text(NOTES)
    path = pack(["land.tif", "land.tif.aux.xml"], None) + "land.tif"
    Path("maps.tar").write_bytes(Path("maps.tar").read_bytes().replace(b"tif.aux.xml", b"tif.aUx.xmm"))
    assert census_or_none(path) is None


@pytest.mark.parametrize("letters", [pytest.param(80, marks=pytest.mark.control), 94])
def test_l14_a_long_name_hides_no_side_file(letters):
    name = write_map("x" * letters + ".tif")
    Path(f"{name}.aux.xml").write_text(NOTES)
    with tarfile.open("maps.tar", "w", format=tarfile.PAX_FORMAT) as archive:
        for each in Path().glob("x*"):
            archive.add(each)
    result = census_or_none(f"/vsitar/maps.tar/{Path(name).name}")
    assert (result and sorted(cells_by_class(result))) == (None if letters > 88 else [2, 3, 4, 5])


def test_l14_a_gzipped_tar_file_is_held_to_its_checksum():
    gdal.Translate("plain.tif", write_map("land.tif"))
    Path("guide.pdf").write_bytes(bytes(100_000))
    pack(["plain.tif", "guide.pdf"], None)
    whole = bytearray(gzip.compress(Path("maps.tar").read_bytes(), compresslevel=0))
    Path("maps.tar.gz").write_bytes(whole)
    assert census_or_none("/vsitar/maps.tar.gz/plain.tif")["landscape"]["cells"] == LAND.size
    whole[50_000] ^= 8
    Path("other.tar.gz").write_bytes(whole)
    assert census_or_none("/vsitar/other.tar.gz/plain.tif") is None
