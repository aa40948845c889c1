"""An import may make a class of the code that was its source's no-data."""

from ..described_maps import LAND, ask, call, land, tif
from ..small_maps import cells_by_class, counts_of


def test_n305_a_mask_keeps_the_zero_that_its_import_made():
    cover = land([10, 20, 30, 40])

    def outside_the_forest(nodata):
        source = tif(f"cover{nodata}.tif", cover, nodata)
        assert call("import", source, "--reclass", "10=1,*=0", "--to", f"forest{nodata}").returncode == 0
        result = ask("run", tif("land.tif", LAND, 255), "--mask", f"forest{nodata}:0")
        return result and cells_by_class(result)

    assert outside_the_forest(255) == counts_of(LAND[cover != 10])

    assert outside_the_forest(0) == counts_of(LAND[cover != 10])
