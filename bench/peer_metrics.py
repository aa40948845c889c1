"""The peers of kinds.py:  peer_metrics.py FUNCTION GEOTIFF CORES FOREST_CLASS

Each prints class,metric,value, or else makes a map, which it only holds in memory. Each imports its
own libraries, so that it pays for no others.
"""

import sys


def from_landschaft(raster, cores, **options):
    import landschaft

    table = landschaft.landscape_metrics(raster, n_threads=cores, **options)
    table[["class", "metric", "value"]].to_csv(sys.stdout, index=False)


def landscapemetrics(raster, cores):
    """Reading in blocks is its faster and leaner mode."""
    from_landschaft(raster, cores, level=["class", "landscape"], block_rows="auto")


def radius(raster, cores):
    """It cannot read in blocks for these."""
    what = [f"lsm_{level}_{name}" for level in "cl" for name in ("prox_mn", "connect")]
    from_landschaft(raster, cores, what=what, extras=True, convention="fragstats",
                    search_radius=100, connect_threshold=100)


def print_values(values):
    print("class,metric,value", *(f",{name},{value}" for name, value in values.items()), sep="\n")


def shapes(raster, _cores):
    import pylandstats

    land = pylandstats.Landscape(raster, nodata=0)  # It fails on a file that names none.
    print_values({
        "np": land.number_of_patches(),
        "ed": land.edge_density(),
        "lpi": land.largest_patch_index(),
        "mesh": land.effective_mesh_size(),
        "area_mn": land.area_mn(),
        "frac_mn": land.fractal_dimension_mn(),
    })


def count(raster, _cores):
    """It takes 0 for the background, so the map's no-data must be 0."""
    import cc3d
    import numpy as np
    import rasterio

    labels = cc3d.connected_components(rasterio.open(raster).read(1), connectivity=8)
    areas = np.bincount(labels.ravel())[1:]
    print_values({"np": len(areas), "lpi": 100 * areas.max() / areas.sum()})


def forest_of(raster):
    import numpy as np
    import rasterio

    file, kinds = rasterio.open(raster), np.ones(256, np.uint8)
    kinds[int(sys.argv[4])] = 2
    if file.nodata is not None:
        kinds[int(file.nodata)] = 0
    return kinds[file.read(1)]


def density(raster, cores):
    import landschaft

    landschaft.fad(forest_of(raster), 27, n_threads=cores)


def morphology(raster, cores):
    import landschaft

    landschaft.spa(forest_of(raster), 6, n_threads=cores)


def focal(raster, cores):
    import landschaft

    landschaft.window_metrics(raster, 51, what=["lsm_l_ed"], n_threads=cores)


if __name__ == "__main__":
    globals()[sys.argv[1]](sys.argv[2], int(sys.argv[3]))
