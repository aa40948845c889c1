"""Written by `./dev generate`. To change an option, edit its declaration in src/."""

from __future__ import annotations

import os
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any, Literal, TypedDict, Union

if TYPE_CHECKING:
    from geopandas import GeoDataFrame

FilePath = Union[str, "os.PathLike[str]"]


class DeclaredOptions(TypedDict, total=False):
    """None means the default."""

    kind: Literal["census", "change", "density", "focal", "morphology", "rank"] | None
    """The analysis; by default a census."""
    connectivity: Literal[4, 8] | None
    """With 8, cells that meet at a corner belong to one patch. With 4 they do not. Default: 8."""
    reclass: Mapping[Any, int | str | None] | str | None
    """Regroups the classes, once: 10=1,20..40=2,80=nodata,9=background. Other classes stay as they
    are, unless there is a rule such as *=0. A range may be open, as in 30.., or lack its upper end,
    as in 0..<0.5."""
    group: Mapping[str, Any] | None
    """In place of a reclass, named groups of classes: forest=10,95 and other=*. They are numbered
    from 1, and a class in no group is no-data."""
    legend: Mapping[int, Any] | FilePath | None
    """Names and colours for the map's classes: a CSV file, a QGIS style, or one of worldcover,
    nlcd, corine, cci, dynamicworld, mapbiomas, esri, glc_fcs30d, tmf."""
    loss_year: str | None
    """Makes a layer for each of the years. Where this raster holds n > 0, the cell has that class
    from n years after the first on."""
    years: str | range | None
    """The years of the loss, such as 2000..2025."""
    burn: str | Iterable[str] | None
    """Where another raster has these values, or else any data, the cell gets that class, as in
    alerts.tif:1..=40. On a cluster, it names an imported map."""
    edits: GeoDataFrame | Mapping[str, Any] | FilePath | None
    """Polygons and lines that are burnt into the map in order, before the reclass. Each has a field
    class, and a line may have a width in metres. In a change, they edit the later map."""
    mask: str | None
    """Keeps only the cells where another raster has these values, such as dem.tif:..<500, or else
    any value but 0. On a cluster, it names an imported map."""
    barriers: GeoDataFrame | Mapping[str, Any] | FilePath | None
    """Lines or polygons, such as roads, that no patch crosses. The cells that they touch become
    background, unless they are no-data."""
    barrier_width: int | str | None
    """The whole width of the barriers' lines, such as 20m."""
    mmu: str | None
    """A minimum mapping unit, such as 0.5ha or 6cells. The map's smaller patches are replaced
    before anything is counted."""
    mmu_fill: int | str | None
    """What replaces them: nodata, which is the default, background, a class after the reclass, or
    in a census their largest neighbour."""
    window: Iterable[int] | None
    """Treats this rectangle of cells as the whole landscape: column, row, columns, rows."""
    bbox: Iterable[float] | None
    """A window in the map's own coordinates. It takes the cells whose centres lie within it."""
    regions: GeoDataFrame | FilePath | None
    """Polygons. Those with the same name are one region, which is a landscape of its own."""
    region_field: str | None
    """The field that names a region; by default "name"."""
    region: str | int | Iterable[str | int] | None
    """Counts only the regions with these names, out of a file or a set of regions."""
    invalid: Literal["refuse", "skip"] | None
    """What becomes of regions that are not valid; by default the job is refused."""
    region_table: bool | None
    """A table with a row for each map, region and class, in place of the result's regions. It takes
    millions of them."""
    radii: str | Iterable[str] | None
    """Takes points in place of polygons, and makes a region of the cells within each of these
    distances of each point: 500m,1km."""
    grid: int | str | None
    """Square regions with this side, in cells or with a unit: 500, 300m, 5km."""
    grid_origin: Iterable[float] | None
    """A point that the grid's lines pass through, in the map's own coordinates. On a projected map,
    a side in metres is then not rounded to cells."""
    metrics: str | Iterable[str] | None
    """Names, or the groups default, cores, measures and medians. The group all is the default ones
    with their medians, and everything is every metric. `patchcensus metrics` explains them."""
    medians: bool | None
    """Also reports exact medians."""
    count_boundary: bool | None
    """Counts no-data and the map's edge in te and ed."""
    contrast: Mapping[tuple[int, int], float] | None
    """Weights of pairs of classes, for cwed, teci and econ: 10:20=0.3. Other pairs weigh 1."""
    radius: int | str | None
    """How far prox, simi, connect and links look, in cells or with a unit: 10, 500m, 2km."""
    gap: int | str | None
    """Patches of a class that come within this distance count as one, in np, pd, lpi, mesh, eca,
    division, split and the statistics of area: 10, 500m, 2km."""
    similarity: Mapping[tuple[int, int], float] | None
    """Weights of pairs of classes, for simi: 10:20=0.5. Other pairs weigh 0."""
    max_classes: int | None
    """The number of possible classes, for rpr."""
    edge_depth: int | str | None
    """Also reports core areas, which lie this far inside patches: up to 100 steps from cell to
    cell, or a straight distance such as 100m. Naming a core metric implies 1."""
    convention: Literal["fragstats", "landscapemetrics"] | None
    """Whose definition holds where the two programs differ; by default FRAGSTATS's."""
    map_units: bool | None
    """Takes areas and lengths as they are on the map, however its projection distorts them, as
    FRAGSTATS does. A map in degrees is still measured on the ground."""
    tile: int | None
    """Labels the cells in tiles of at most this side. It never changes the answer."""
    no_reuse: bool | None
    """Uses no remembered summary or answer, for benchmarks. It never changes the answer."""
    patches: bool | None
    """A table of every patch."""
    polygons: bool | None
    """The patch table with each patch's outline, as a multipolygon."""
    links: bool | None
    """A table of the pairs of patches of one class that lie within the radius of each other, with
    their distances."""
    patch_metrics: str | Iterable[str] | None
    """More columns for the patch table and the polygons: names, or all."""
    min_area: float | None
    """Leaves patches of fewer hectares out of the tables. Metrics still count them."""
    min_cells: int | None
    """Leaves patches of fewer cells out of the tables."""
    patch_classes: Iterable[int] | None
    """Keeps only these classes in the tables."""
    geoparquet: bool | None
    """Gives each patch a point in the table's Parquet file: the centre of its first cell."""
    labels: Literal["id", "area", "cells", "circle", "contig", "econ", "enn", "group", "gyrate", "prox", "simi", "connect", "perim", "para", "shape", "frac", "core", "ncore", "cai", True, False] | None
    """A map in which each cell holds its patch's id, or else its area, its cells or a patch
    metric."""
    largest: int | None
    """Keeps only so many of the largest patches of each class, and of each region, in the
    tables."""
    at: GeoDataFrame | Mapping[str, Any] | FilePath | None
    """Points. The patch table then has a row for each, with its name and the whole patch beneath
    it."""
    fates: bool | None
    """A table of the patches of both maps, with each one's fate: lost, new, split, merged or
    continued."""
    forest: Iterable[int] | None
    """The classes that count as forest, after any reclass. Required."""
    side: int | None
    """The side of the square moving window, as an odd number of cells. Required."""
    measure: Literal["fad", "fac"] | None
    """What the map and the five classes show: density or clustering. Default: fad."""
    density: bool | None
    """A map with the percentage at each forest cell, and 101 at other cells with data."""
    metric: Literal["ca", "ta", "pland", "pr", "prd", "rpr", "shdi", "shei", "sidi", "siei", "msidi", "msiei", "te", "ed", "lsi", "nlsi", "pladj", "ai", "clumpy", "cwed", "teci", "iji", "contag", "ent", "joinent", "condent", "mutinf", "relmutinf", "np", "pd", "lpi", "mesh", "division", "split", "cohesion", "area_mn", "area_am", "area_sd", "area_cv", "area_ra", "area_md"] | None
    """The metric to map, such as pland, shdi, ed or mesh. Required."""
    of_class: int | None
    """The class whose metric it is. Without one, it is the landscape's."""
    stride: int | None
    """Takes a window only at every so many cells, for a coarser map that is quicker to make."""
    focal: bool | None
    """The map of the metric."""
    edge_width: int | str | None
    """The width of edges and perforations: up to 100 cells, or a length such as 100m. Default:
    1."""
    morphology: bool | None
    """A map of the classes: core 17, edge 3, perforation 5, islet 9, margin 1, core opening 100 and
    background 0."""
    to_class: int | None
    """The class that a candidate's cells get, before any reclass. Required."""


OPTION_TYPES = {
    "connectivity": "choice",
    "reclass": "reclass",
    "group": "groups",
    "legend": "legend",
    "loss_year": "text",
    "years": "years",
    "burn": "texts",
    "edits": "shapes",
    "mask": "text",
    "barriers": "shapes",
    "barrier_width": "distance",
    "mmu": "text",
    "mmu_fill": "class_or_word",
    "window": "window",
    "bbox": "bbox",
    "regions": "regions",
    "region_field": "text",
    "region": "region_names",
    "invalid": "choice",
    "region_table": "flag",
    "radii": "names",
    "grid": "distance",
    "grid_origin": "point",
    "metrics": "names",
    "medians": "flag",
    "count_boundary": "flag",
    "contrast": "weights",
    "radius": "distance",
    "gap": "distance",
    "similarity": "weights",
    "max_classes": "integer",
    "edge_depth": "distance",
    "convention": "choice",
    "map_units": "flag",
    "tile": "integer",
    "no_reuse": "flag",
    "patches": "flag",
    "polygons": "flag",
    "links": "flag",
    "patch_metrics": "names",
    "min_area": "number",
    "min_cells": "integer",
    "patch_classes": "classes",
    "geoparquet": "flag",
    "labels": "choice",
    "largest": "integer",
    "at": "shapes",
    "fates": "flag",
    "forest": "classes",
    "side": "integer",
    "measure": "choice",
    "density": "flag",
    "metric": "choice",
    "of_class": "integer",
    "stride": "integer",
    "focal": "flag",
    "edge_width": "distance",
    "morphology": "flag",
    "to_class": "integer",
}

OUTPUTS = {
    "region_table": "table",
    "patches": "table",
    "polygons": "table",
    "links": "table",
    "labels": "raster",
    "fates": "table",
    "density": "raster",
    "focal": "raster",
    "morphology": "raster",
}

# Those that each kind of job makes without being asked.
DEFAULT_OUTPUTS: dict[str, list[str]] = {"census": [], "change": [], "density": [], "focal": ["focal"], "morphology": [], "rank": []}

# The metrics that are 0 for a class without cells. Any other is then undefined.
AMOUNTS = [
    "ca", "pland", "np", "pd", "lpi", "mesh", "mesh_cbc", "eca", "te", "ed", "cwed", "tca",
    "cpland", "ndca", "dcad"
]
