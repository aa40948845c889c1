"""Python knows the file behind a map under each of its names, and in each format."""

from pathlib import Path

import pytest
from cli.conftest import cli_of_wheel  # noqa: F401

from ..small_maps import here, write_map
from ..mosaics.test_other_mosaics import as_index, as_stac, beneath_a_vrt

control = pytest.mark.control


@pytest.mark.parametrize("raster", [
    pytest.param("warp", marks=control), "open_rasterio(warp)",
    "open_rasterio('GTIFF_DIR:1:' + name)", "open_rasterio('file://' + os.path.abspath(name))",
    "open_rasterio(f'vrt://{name}?bands=1')"])
def test_t27_save_spares_the_file_within_a_name(in_python, raster):
    before = Path(write_map("land (1).tif")).read_bytes()
    assert "is an input" in in_python(f"""
        import rasterio
        from rasterio.vrt import WarpedVRT
        from rioxarray import open_rasterio
        name = "land (1).tif"
        warp = WarpedVRT(rasterio.open(name), nodata=0)
        result = patchcensus.run({raster}, labels="id")
        result.save("labels", "ids.tif")
        try:
            answer = str(result.save("labels", name, overwrite=True))
        except patchcensus.BadInput as error:
            answer = str(error)
    """)
    assert Path("land (1).tif").read_bytes() == before


@pytest.mark.parametrize("tool", ["gdalwarp -q -of VRT tile.img map.vrt", "gdalbuildvrt -q map.vrt tile.img"])
def test_t29_a_large_vrt_is_not_counted_from_a_new_source_that_is_no_geotiff(in_python, tool):
    held, counted = in_python(f"""
        import rasterio, subprocess
        def make(code):
            subprocess.run(f"gdal_create -q -outsize 11600 11600 -burn {{code}} -a_nodata 0 -a_srs EPSG:32632 "
                           "-co COMPRESSED=YES -a_ullr 5e5 5.8e6 6e5 5.7e6 tile.img".split(), check=True)
        make(1)
        subprocess.run({tool.split()}, check=True)
        dataset = rasterio.open(os.path.abspath("map.vrt"))
        dataset.read(1, window=((0, 1), (0, 1)))
        os.rename("tile.img", "old.img")
        make(2)
        counted = unless_refused(lambda: patchcensus.run(dataset).classes.index.tolist())
        answer = dataset.read(1, window=((9000, 9001), (9000, 9001)))[0].tolist(), counted
    """)
    assert held == [1] and counted == held


@pytest.mark.parametrize("join", [as_index, as_stac, lambda tiles: beneath_a_vrt(as_stac(tiles))])
def test_e51_save_spares_the_tiles_of_any_mosaic(in_python, cli_of_wheel, monkeypatch, join):  # noqa: F811
    tile = write_map(here("tile.tif"), nodata=255)
    before = Path(tile).read_bytes()
    monkeypatch.setenv("PATCHCENSUS", str(cli_of_wheel.path))
    assert "is an input" in in_python(f"""
        result = patchcensus.run({join([tile])!r}, labels="id")
        result.save("labels", "ids.tif")
        try:
            answer = str(result.save("labels", "tile.tif", overwrite=True))
        except patchcensus.BadInput as error:
            answer = str(error)
    """)
    assert Path(tile).read_bytes() == before
