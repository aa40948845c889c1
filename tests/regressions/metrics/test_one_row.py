"""An array of one row or column has no cell size but the stored one, which may be out of date."""

from ..small_maps import write_map


def test_p50_a_coarsened_row_does_not_keep_the_old_height(in_python):
    write_map("land.tif")
    found = in_python("""
        import rioxarray
        from rasterio.transform import from_origin
        from rasterio.windows import Window
        land = rioxarray.open_rasterio("land.tif").isel(x=slice(40), y=slice(20))
        row = land.coarsen(y=20).max()
        arrays = {
            "row": row,
            "odd row": land.isel(y=slice(5)).coarsen(y=5).max(),
            "column": land.coarsen(x=40).max(),
            "cell": land.coarsen(x=40, y=20).max(),
            "slice": land.isel(y=[5]),
            "computed window": land.rio.isel_window(Window(0, 5, 40, 1)) + 1,
            "placed row": row.rio.write_transform(from_origin(500_000, 5_800_000, 30, 600)),
        }
        answer = {name: unless_refused(lambda: round(patchcensus.run(array, nodata="none").landscape["ta"].item(), 6))
                  for name, array in arrays.items()}
    """)
    assert found == {"row": None, "odd row": None, "column": None, "cell": None,
                     "slice": 3.6, "computed window": 3.6, "placed row": 72}


def test_p50_one_coordinate_that_is_left_shows_a_stale_geotransform(in_python):
    write_map("land.tif")
    assert in_python("""
        import rioxarray
        from rasterio.transform import from_origin
        land = rioxarray.open_rasterio("land.tif")
        coarse = land.coarsen(x=10, y=10).max()
        placed = coarse.drop_vars("y").rio.write_transform(from_origin(500_000, 5_800_000, 300, 300))
        arrays = land.drop_vars("y"), coarse.drop_vars("y"), coarse.drop_vars("x"), placed
        answer = [unless_refused(lambda: round(patchcensus.run(array, nodata="none").landscape["ta"].item(), 6)) for array in arrays]
    """) == [10_800, None, None, 10_800]


def test_u51_the_advice_for_one_row_gives_its_true_area(in_python):
    write_map("land.tif")
    assert in_python("""
        import rioxarray
        from affine import Affine
        row = rioxarray.open_rasterio("land.tif").isel(x=slice(40), y=slice(20)).coarsen(y=20).max()
        WIDTH, HEIGHT, WEST, NORTH = 30, 600, 500_000, 5_800_000
        try:
            patchcensus.run(row, nodata="none")
        except patchcensus.BadInput as error:
            advice = str(error).partition("as with ")[2].removesuffix(".")
        answer = round(patchcensus.run(eval("row" + advice), nodata="none").landscape["ta"].item(), 6)
    """) == 72


def test_n71_a_row_that_is_cut_from_netcdf_keeps_its_height(in_python):
    write_map("land.tif")
    found = in_python("""
        import rioxarray, xarray
        first = rioxarray.open_rasterio("land.tif").isel(band=0, x=slice(40), y=slice(20)).rename("land")
        first.to_netcdf("land.nc")
        first.coarsen(y=5).max().to_netcdf("stale.nc")
        land, stale = (xarray.open_dataset(name, decode_coords="all")["land"] for name in ("land.nc", "stale.nc"))
        arrays = {
            "row": land.isel(y=[5]),
            "computed row": land.isel(y=[5]) + 1,  # It looks just like the odd row.
            "column": land.isel(x=[7]),
            "cell": land.isel(x=[7], y=[5]),
            "odd row": land.isel(y=slice(5)).coarsen(y=5).max(),
            "lowest of five rows": land.isel(y=slice(5)).coarsen(y=5, coord_func="min").max(),
            "row of a stale file": stale.isel(y=[1]),
        }
        answer = {name: unless_refused(lambda: round(patchcensus.run(array).landscape["ta"].item(), 6))
                  for name, array in arrays.items()}
    """)
    assert found == {"row": 3.6, "computed row": None, "column": 1.8, "cell": 0.09,
                     "odd row": None, "lowest of five rows": None, "row of a stale file": None}
