"""A map on a server gives one version of its cells, or an error."""

import re
from pathlib import Path

import pytest
from osgeo import gdal
from sample_maps import land, save

from ..small_maps import BLOBS, PLAIN, cells_by_class, counts_of, here, result_or_none


def two_versions(cli, site):
    """Two files of one size, and their digests. The first is on the site."""
    cells = [land(1500, 1500, codes=codes, seed=seed) for seed, codes in enumerate([(1, 2), (3, 4)])]
    files = [save(f"{number}.tif", each, options=PLAIN) for number, each in enumerate(cells)]
    contents = [Path(file).read_bytes() for file in files]
    site.files["map.tif"] = contents[0]
    return contents, [cli.census(file)["digest"] for file in files]


def replace_halfway(site, old, new, and_back=False):
    site.files["map.tif"] = old

    def before(name, first):
        if name == "map.tif" and first > len(old) // 2:
            site.files[name] = new
        elif and_back:
            site.files["map.tif"] = old

    site.before = before


def test_k12_a_file_that_changes_on_a_server_without_etags_gives_no_mixture(cli, site):
    contents, digests = two_versions(cli, site)
    replace_halfway(site, *contents)
    assert result_or_none(cli, f"{site.url}/map.tif", "--threads", 1) is None, "with an ETag it is noticed"
    site.sends_etag = False
    replace_halfway(site, *contents)
    result = result_or_none(cli, f"{site.url}/map.tif", "--threads", 1)
    assert result is None, f"counted {cells_by_class(result)}"


def test_k13_a_remote_file_that_changes_beneath_a_warped_vrt_gives_no_mixture(cli, site):
    contents, digests = two_versions(cli, site)
    gdal.BuildVRT(here("mosaic.vrt"), [here("0.tif")], VRTNodata=99)
    gdal.Warp(here("warped.vrt"), here("mosaic.vrt"), format="VRT")
    text = Path("mosaic.vrt").read_text()
    Path("mosaic.vrt").write_text(re.sub(r'"1">0.tif', f'"0">/vsicurl/{site.url}/map.tif', text))
    assert cli.census("warped.vrt")["digest"] == digests[0]
    replace_halfway(site, *contents)
    assert result_or_none(cli, "mosaic.vrt", "--threads", 1) is None, "without the warp it is noticed"
    replace_halfway(site, *contents)
    result = result_or_none(cli, "warped.vrt", "--threads", 1)
    assert result is None, f"counted {cells_by_class(result)}"


@pytest.mark.parametrize("fault", ["a shifted range", "another version for a while"])
def test_k14_each_answer_through_vsicurl_is_checked(cli, site, fault):
    contents, digests = two_versions(cli, site)
    assert cli.census(f"/vsicurl/{site.url}/map.tif")["digest"] == digests[0]
    if fault == "a shifted range":
        site.shift = 100  # Its Content-Range says so.
    else:
        replace_halfway(site, *contents, and_back=True)  # Its ETag says so.
    assert result_or_none(cli, f"{site.url}/map.tif", "--threads", 1) is None, "a plain URL is checked"
    result = result_or_none(cli, f"/vsicurl/{site.url}/map.tif", "--threads", 1)
    assert result is None, f"counted {cells_by_class(result)}"


def test_k15_a_side_file_that_the_server_withholds_is_not_taken_for_absent(cli, site):
    """This server says 404 for what it lacks, so its 403 is about a file that is there."""
    site.files["map.tif"] = Path(save("map.tif", BLOBS)).read_bytes()
    site.files["map.tif.aux.xml"] = (
        b'<PAMDataset><PAMRasterBand band="1"><NoDataValue>4</NoDataValue></PAMRasterBand></PAMDataset>')
    assert 4 not in cells_by_class(cli.census(f"{site.url}/map.tif"))
    site.forbidden = {"map.tif.aux.xml"}
    result = result_or_none(cli, f"{site.url}/map.tif")
    assert result is None, f"counted {cells_by_class(result)}"


def test_k16_the_gaps_of_a_remote_vrt_are_no_class_whatever_its_name(cli, site):
    tile = land(60, 90, codes=(1, 2))
    members = [save(here("west.tif"), tile), save(here("east.tif"), tile, at=(4e6 + 5400, 3e6))]
    gdal.BuildVRT(here("inner.vrt"), members)
    gdal.BuildVRT(here("outer.vrt"), [here("inner.vrt")])
    site.files = {name: Path(name).read_bytes() for name in ("west.tif", "east.tif", "inner.vrt")}
    site.files["inner.tif"] = site.files["inner.vrt"]
    results = []
    for name in "inner.vrt", "inner.tif":
        Path("top.vrt").write_text(Path("outer.vrt").read_text().replace('"1">inner.vrt', f'"0">{site.url}/{name}'))
        results.append(result_or_none(cli, "top.vrt"))
    assert cells_by_class(results[0]) == counts_of(tile, tile)
    assert results[1] is None


@pytest.mark.parametrize("shift", [pytest.param(0, marks=pytest.mark.control), 100])
def test_v1_each_answer_from_a_bucket_has_the_range_that_was_asked_for(cli, site, monkeypatch, shift):
    contents, digests = two_versions(cli, site)
    site.files = {"bucket/map.tif": contents[0]}
    site.shift = shift  # Its Content-Range says so.
    for name, value in {"AWS_S3_ENDPOINT": site.url.removeprefix("http://"), "AWS_HTTPS": "NO",
                        "AWS_VIRTUAL_HOSTING": "FALSE", "AWS_NO_SIGN_REQUEST": "YES"}.items():
        monkeypatch.setenv(name, value)
    result = result_or_none(cli, "s3://bucket/map.tif", "--threads", 1)
    assert (result and result["digest"]) == (None if shift else digests[0])
