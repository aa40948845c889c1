"""The area of an array that is made from an opened map, in a process that has no other arrays in memory."""

from .in_python.test_what_objects_know import clipped


def hectares_of(in_python, array, write=clipped, layer=".squeeze(drop=True)", is_kept=True, digits=None):
    """`array` is an expression in `land`. None if it is refused."""
    write()
    hectares = in_python(f"""
        import gc, rioxarray, xarray
        land = rioxarray.open_rasterio("land.tif", masked=True){layer}
        (array,), options = (lambda *maps, **options: (maps, options))({array})
        land = land if {is_kept} else None
        gc.collect()
        answer = unless_refused(lambda: patchcensus.run(array, **options).landscape["ta"].item())
    """)
    return hectares if hectares is None or digits is None else round(hectares, digits)
