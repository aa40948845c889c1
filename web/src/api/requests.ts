// Written by `./dev generate`. To change an option, edit its declaration in src/.
import type { Reclass, Rect, RegionFile } from "./types";

export interface CensusRequest {
  kind?: "census";
  /** With 8, cells that meet at a corner belong to one patch. With 4 they do not. Default: 8. */
  connectivity?: 4 | 8;
  /** Regroups the classes, once: 10=1,20..40=2,80=nodata,9=background. Other classes stay as they are, unless there is a rule such as *=0. A range may be open, as in 30.., or lack its upper end, as in 0..<0.5. */
  reclass?: Reclass;
  /** In place of a reclass, named groups of classes: forest=10,95 and other=*. They are numbered from 1, and a class in no group is no-data. */
  group?: { name: string; classes: (number | string)[] }[];
  /** Names and colours for the map's classes: a CSV file, a QGIS style, or one of worldcover, nlcd, corine, cci, dynamicworld, mapbiomas, esri, glc_fcs30d, tmf. */
  legend?: string | Record<string, { name?: string; colour?: string }>;
  /** Makes a layer for each of the years. Where this raster holds n > 0, the cell has that class from n years after the first on. */
  loss_year?: string;
  /** The years of the loss, such as 2000..2025. */
  years?: string;
  /** Where another raster has these values, or else any data, the cell gets that class, as in alerts.tif:1..=40. On a cluster, it names an imported map. */
  burn?: string | string[];
  /** Polygons and lines that are burnt into the map in order, before the reclass. Each has a field class, and a line may have a width in metres. In a change, they edit the later map. */
  edits?: object | string;
  /** Keeps only the cells where another raster has these values, such as dem.tif:..<500, or else any value but 0. On a cluster, it names an imported map. */
  mask?: string;
  /** Lines or polygons, such as roads, that no patch crosses. The cells that they touch become background, unless they are no-data. */
  barriers?: object | string;
  /** The whole width of the barriers' lines, such as 20m. */
  barrier_width?: number | string;
  /** A minimum mapping unit, such as 0.5ha or 6cells. The map's smaller patches are replaced before anything is counted. */
  mmu?: string;
  /** What replaces them: nodata, which is the default, background, a class after the reclass, or in a census their largest neighbour. */
  mmu_fill?: number | string;
  /** Treats this rectangle of cells as the whole landscape: column, row, columns, rows. */
  window?: Rect;
  /** A window in the map's own coordinates. It takes the cells whose centres lie within it. */
  bbox?: [number, number, number, number];
  /** Polygons. Those with the same name are one region, which is a landscape of its own. */
  regions?: RegionFile | string;
  /** The field that names a region; by default "name". */
  region_field?: string;
  /** Counts only the regions with these names, out of a file or a set of regions. */
  region?: string | string[];
  /** What becomes of regions that are not valid; by default the job is refused. */
  invalid?: "refuse" | "skip";
  /** A table with a row for each map, region and class, in place of the result's regions. It takes millions of them. */
  region_table?: boolean;
  /** Takes points in place of polygons, and makes a region of the cells within each of these distances of each point: 500m,1km. */
  radii?: string[];
  /** Square regions with this side, in cells or with a unit: 500, 300m, 5km. */
  grid?: number | string;
  /** A point that the grid's lines pass through, in the map's own coordinates. On a projected map, a side in metres is then not rounded to cells. */
  grid_origin?: [number, number];
  /** Names, or the groups default, cores, measures and medians. The group all is the default ones with their medians, and everything is every metric. `patchcensus metrics` explains them. */
  metrics?: string[];
  /** Also reports exact medians. */
  medians?: boolean;
  /** Counts no-data and the map's edge in te and ed. */
  count_boundary?: boolean;
  /** Weights of pairs of classes, for cwed, teci and econ: 10:20=0.3. Other pairs weigh 1. */
  contrast?: Record<string, number>;
  /** How far prox, simi, connect and links look, in cells or with a unit: 10, 500m, 2km. */
  radius?: number | string;
  /** Patches of a class that come within this distance count as one, in np, pd, lpi, mesh, eca, division, split and the statistics of area: 10, 500m, 2km. */
  gap?: number | string;
  /** Weights of pairs of classes, for simi: 10:20=0.5. Other pairs weigh 0. */
  similarity?: Record<string, number>;
  /** The number of possible classes, for rpr. */
  max_classes?: number;
  /** Also reports core areas, which lie this far inside patches: up to 100 steps from cell to cell, or a straight distance such as 100m. Naming a core metric implies 1. */
  edge_depth?: number | string;
  /** Whose definition holds where the two programs differ; by default FRAGSTATS's. */
  convention?: "fragstats" | "landscapemetrics";
  /** Takes areas and lengths as they are on the map, however its projection distorts them, as FRAGSTATS does. A map in degrees is still measured on the ground. */
  map_units?: boolean;
  /** Labels the cells in tiles of at most this side. It never changes the answer. */
  tile?: number;
  /** Uses no remembered summary or answer, for benchmarks. It never changes the answer. */
  no_reuse?: boolean;
  /** A table of every patch. */
  patches?: boolean;
  /** The patch table with each patch's outline, as a multipolygon. */
  polygons?: boolean;
  /** A table of the pairs of patches of one class that lie within the radius of each other, with their distances. */
  links?: boolean;
  /** More columns for the patch table and the polygons: names, or all. */
  patch_metrics?: string[];
  /** Leaves patches of fewer hectares out of the tables. Metrics still count them. */
  min_area?: number;
  /** Leaves patches of fewer cells out of the tables. */
  min_cells?: number;
  /** Keeps only these classes in the tables. */
  patch_classes?: number[];
  /** Gives each patch a point in the table's Parquet file: the centre of its first cell. */
  geoparquet?: boolean;
  /** A map in which each cell holds its patch's id, or else its area, its cells or a patch metric. */
  labels?: "id" | "area" | "cells" | "circle" | "contig" | "econ" | "enn" | "group" | "gyrate" | "prox" | "simi" | "connect" | "perim" | "para" | "shape" | "frac" | "core" | "ncore" | "cai" | true | false;
  /** Keeps only so many of the largest patches of each class, and of each region, in the tables. */
  largest?: number;
  /** Points. The patch table then has a row for each, with its name and the whole patch beneath it. */
  at?: object | string;
}

export interface ChangeRequest {
  kind: "change";
  /** With 8, cells that meet at a corner belong to one patch. With 4 they do not. Default: 8. */
  connectivity?: 4 | 8;
  /** Regroups the classes, once: 10=1,20..40=2,80=nodata,9=background. Other classes stay as they are, unless there is a rule such as *=0. A range may be open, as in 30.., or lack its upper end, as in 0..<0.5. */
  reclass?: Reclass;
  /** In place of a reclass, named groups of classes: forest=10,95 and other=*. They are numbered from 1, and a class in no group is no-data. */
  group?: { name: string; classes: (number | string)[] }[];
  /** Names and colours for the map's classes: a CSV file, a QGIS style, or one of worldcover, nlcd, corine, cci, dynamicworld, mapbiomas, esri, glc_fcs30d, tmf. */
  legend?: string | Record<string, { name?: string; colour?: string }>;
  /** Where another raster has these values, or else any data, the cell gets that class, as in alerts.tif:1..=40. On a cluster, it names an imported map. */
  burn?: string | string[];
  /** Polygons and lines that are burnt into the map in order, before the reclass. Each has a field class, and a line may have a width in metres. In a change, they edit the later map. */
  edits?: object | string;
  /** Keeps only the cells where another raster has these values, such as dem.tif:..<500, or else any value but 0. On a cluster, it names an imported map. */
  mask?: string;
  /** A minimum mapping unit, such as 0.5ha or 6cells. The map's smaller patches are replaced before anything is counted. */
  mmu?: string;
  /** What replaces them: nodata, which is the default, background, a class after the reclass, or in a census their largest neighbour. */
  mmu_fill?: number | string;
  /** Treats this rectangle of cells as the whole landscape: column, row, columns, rows. */
  window?: Rect;
  /** A window in the map's own coordinates. It takes the cells whose centres lie within it. */
  bbox?: [number, number, number, number];
  /** Names, or the groups default, cores, measures and medians. The group all is the default ones with their medians, and everything is every metric. `patchcensus metrics` explains them. */
  metrics?: string[];
  /** Also reports exact medians. */
  medians?: boolean;
  /** Counts no-data and the map's edge in te and ed. */
  count_boundary?: boolean;
  /** Weights of pairs of classes, for cwed, teci and econ: 10:20=0.3. Other pairs weigh 1. */
  contrast?: Record<string, number>;
  /** How far prox, simi, connect and links look, in cells or with a unit: 10, 500m, 2km. */
  radius?: number | string;
  /** Patches of a class that come within this distance count as one, in np, pd, lpi, mesh, eca, division, split and the statistics of area: 10, 500m, 2km. */
  gap?: number | string;
  /** Weights of pairs of classes, for simi: 10:20=0.5. Other pairs weigh 0. */
  similarity?: Record<string, number>;
  /** The number of possible classes, for rpr. */
  max_classes?: number;
  /** Also reports core areas, which lie this far inside patches: up to 100 steps from cell to cell, or a straight distance such as 100m. Naming a core metric implies 1. */
  edge_depth?: number | string;
  /** Whose definition holds where the two programs differ; by default FRAGSTATS's. */
  convention?: "fragstats" | "landscapemetrics";
  /** Takes areas and lengths as they are on the map, however its projection distorts them, as FRAGSTATS does. A map in degrees is still measured on the ground. */
  map_units?: boolean;
  /** Labels the cells in tiles of at most this side. It never changes the answer. */
  tile?: number;
  /** Polygons. Those with the same name are one region, which is a landscape of its own. */
  regions?: RegionFile | string;
  /** The field that names a region; by default "name". */
  region_field?: string;
  /** Counts only the regions with these names, out of a file or a set of regions. */
  region?: string | string[];
  /** What becomes of regions that are not valid; by default the job is refused. */
  invalid?: "refuse" | "skip";
  /** Takes points in place of polygons, and makes a region of the cells within each of these distances of each point: 500m,1km. */
  radii?: string[];
  /** Square regions with this side, in cells or with a unit: 500, 300m, 5km. */
  grid?: number | string;
  /** A point that the grid's lines pass through, in the map's own coordinates. On a projected map, a side in metres is then not rounded to cells. */
  grid_origin?: [number, number];
  /** Uses no remembered summary or answer, for benchmarks. It never changes the answer. */
  no_reuse?: boolean;
  /** A table of the patches of both maps, with each one's fate: lost, new, split, merged or continued. */
  fates?: boolean;
}

export interface DensityRequest {
  kind: "density";
  /** The classes that count as forest, after any reclass. Required. */
  forest: number[];
  /** The side of the square moving window, as an odd number of cells. Required. */
  side: number;
  /** What the map and the five classes show: density or clustering. Default: fad. */
  measure?: "fad" | "fac";
  /** A map with the percentage at each forest cell, and 101 at other cells with data. */
  density?: boolean;
  /** Regroups the classes, once: 10=1,20..40=2,80=nodata,9=background. Other classes stay as they are, unless there is a rule such as *=0. A range may be open, as in 30.., or lack its upper end, as in 0..<0.5. */
  reclass?: Reclass;
  /** In place of a reclass, named groups of classes: forest=10,95 and other=*. They are numbered from 1, and a class in no group is no-data. */
  group?: { name: string; classes: (number | string)[] }[];
  /** Names and colours for the map's classes: a CSV file, a QGIS style, or one of worldcover, nlcd, corine, cci, dynamicworld, mapbiomas, esri, glc_fcs30d, tmf. */
  legend?: string | Record<string, { name?: string; colour?: string }>;
  /** Where another raster has these values, or else any data, the cell gets that class, as in alerts.tif:1..=40. On a cluster, it names an imported map. */
  burn?: string | string[];
  /** Polygons and lines that are burnt into the map in order, before the reclass. Each has a field class, and a line may have a width in metres. In a change, they edit the later map. */
  edits?: object | string;
  /** Keeps only the cells where another raster has these values, such as dem.tif:..<500, or else any value but 0. On a cluster, it names an imported map. */
  mask?: string;
  /** A minimum mapping unit, such as 0.5ha or 6cells. The map's smaller patches are replaced before anything is counted. */
  mmu?: string;
  /** What replaces them: nodata, which is the default, background, a class after the reclass, or in a census their largest neighbour. */
  mmu_fill?: number | string;
  /** The part of the map to answer for. Moving windows still see beyond it. */
  window?: Rect;
  /** A window in the map's own coordinates. It takes the cells whose centres lie within it. */
  bbox?: [number, number, number, number];
  /** Takes areas and lengths as they are on the map, however its projection distorts them, as FRAGSTATS does. A map in degrees is still measured on the ground. */
  map_units?: boolean;
  /** Uses no remembered summary or answer, for benchmarks. It never changes the answer. */
  no_reuse?: boolean;
  /** Polygons. Those with the same name are one region. Moving windows see across its border. */
  regions?: RegionFile | string;
  /** The field that names a region; by default "name". */
  region_field?: string;
  /** Counts only the regions with these names, out of a file or a set of regions. */
  region?: string | string[];
  /** What becomes of regions that are not valid; by default the job is refused. */
  invalid?: "refuse" | "skip";
  /** Takes points in place of polygons, and makes a region of the cells within each of these distances of each point: 500m,1km. */
  radii?: string[];
  /** Square regions with this side, in cells or with a unit: 500, 300m, 5km. */
  grid?: number | string;
  /** A point that the grid's lines pass through, in the map's own coordinates. On a projected map, a side in metres is then not rounded to cells. */
  grid_origin?: [number, number];
}

export interface FocalRequest {
  kind: "focal";
  /** The metric to map, such as pland, shdi, ed or mesh. Required. */
  metric: "ca" | "ta" | "pland" | "pr" | "prd" | "rpr" | "shdi" | "shei" | "sidi" | "siei" | "msidi" | "msiei" | "te" | "ed" | "lsi" | "nlsi" | "pladj" | "ai" | "clumpy" | "cwed" | "teci" | "iji" | "contag" | "ent" | "joinent" | "condent" | "mutinf" | "relmutinf" | "np" | "pd" | "lpi" | "mesh" | "division" | "split" | "cohesion" | "area_mn" | "area_am" | "area_sd" | "area_cv" | "area_ra" | "area_md";
  /** The class whose metric it is. Without one, it is the landscape's. */
  of_class?: number;
  /** The side of the square moving window, as an odd number of cells. */
  side?: number;
  /** The radius of a round moving window, in cells or with a unit: 500m. */
  radius?: number | string;
  /** Takes a window only at every so many cells, for a coarser map that is quicker to make. */
  stride?: number;
  /** The map of the metric. */
  focal?: boolean;
  /** Regroups the classes, once: 10=1,20..40=2,80=nodata,9=background. Other classes stay as they are, unless there is a rule such as *=0. A range may be open, as in 30.., or lack its upper end, as in 0..<0.5. */
  reclass?: Reclass;
  /** In place of a reclass, named groups of classes: forest=10,95 and other=*. They are numbered from 1, and a class in no group is no-data. */
  group?: { name: string; classes: (number | string)[] }[];
  /** Names and colours for the map's classes: a CSV file, a QGIS style, or one of worldcover, nlcd, corine, cci, dynamicworld, mapbiomas, esri, glc_fcs30d, tmf. */
  legend?: string | Record<string, { name?: string; colour?: string }>;
  /** Where another raster has these values, or else any data, the cell gets that class, as in alerts.tif:1..=40. On a cluster, it names an imported map. */
  burn?: string | string[];
  /** Polygons and lines that are burnt into the map in order, before the reclass. Each has a field class, and a line may have a width in metres. In a change, they edit the later map. */
  edits?: object | string;
  /** Keeps only the cells where another raster has these values, such as dem.tif:..<500, or else any value but 0. On a cluster, it names an imported map. */
  mask?: string;
  /** A minimum mapping unit, such as 0.5ha or 6cells. The map's smaller patches are replaced before anything is counted. */
  mmu?: string;
  /** What replaces them: nodata, which is the default, background, a class after the reclass, or in a census their largest neighbour. */
  mmu_fill?: number | string;
  /** The part of the map to answer for. Moving windows still see beyond it. */
  window?: Rect;
  /** A window in the map's own coordinates. It takes the cells whose centres lie within it. */
  bbox?: [number, number, number, number];
  /** Takes areas and lengths as they are on the map, however its projection distorts them, as FRAGSTATS does. A map in degrees is still measured on the ground. */
  map_units?: boolean;
  /** Uses no remembered summary or answer, for benchmarks. It never changes the answer. */
  no_reuse?: boolean;
  /** With 8, cells that meet at a corner belong to one patch. With 4 they do not. Default: 8. */
  connectivity?: 4 | 8;
  /** Counts no-data and the map's edge in te and ed. */
  count_boundary?: boolean;
  /** Weights of pairs of classes, for cwed, teci and econ: 10:20=0.3. Other pairs weigh 1. */
  contrast?: Record<string, number>;
  /** The number of possible classes, for rpr. */
  max_classes?: number;
  /** Whose definition holds where the two programs differ; by default FRAGSTATS's. */
  convention?: "fragstats" | "landscapemetrics";
}

export interface MorphologyRequest {
  kind: "morphology";
  /** The classes that count as forest, after any reclass. Required. */
  forest: number[];
  /** The width of edges and perforations: up to 100 cells, or a length such as 100m. Default: 1. */
  edge_width?: number | string;
  /** A map of the classes: core 17, edge 3, perforation 5, islet 9, margin 1, core opening 100 and background 0. */
  morphology?: boolean;
  /** With 8, cells that meet at a corner belong to one patch. With 4 they do not. Default: 8. */
  connectivity?: 4 | 8;
  /** Regroups the classes, once: 10=1,20..40=2,80=nodata,9=background. Other classes stay as they are, unless there is a rule such as *=0. A range may be open, as in 30.., or lack its upper end, as in 0..<0.5. */
  reclass?: Reclass;
  /** In place of a reclass, named groups of classes: forest=10,95 and other=*. They are numbered from 1, and a class in no group is no-data. */
  group?: { name: string; classes: (number | string)[] }[];
  /** Names and colours for the map's classes: a CSV file, a QGIS style, or one of worldcover, nlcd, corine, cci, dynamicworld, mapbiomas, esri, glc_fcs30d, tmf. */
  legend?: string | Record<string, { name?: string; colour?: string }>;
  /** Where another raster has these values, or else any data, the cell gets that class, as in alerts.tif:1..=40. On a cluster, it names an imported map. */
  burn?: string | string[];
  /** Polygons and lines that are burnt into the map in order, before the reclass. Each has a field class, and a line may have a width in metres. In a change, they edit the later map. */
  edits?: object | string;
  /** Keeps only the cells where another raster has these values, such as dem.tif:..<500, or else any value but 0. On a cluster, it names an imported map. */
  mask?: string;
  /** A minimum mapping unit, such as 0.5ha or 6cells. The map's smaller patches are replaced before anything is counted. */
  mmu?: string;
  /** What replaces them: nodata, which is the default, background, a class after the reclass, or in a census their largest neighbour. */
  mmu_fill?: number | string;
  /** Treats this rectangle of cells as the whole landscape: column, row, columns, rows. */
  window?: Rect;
  /** A window in the map's own coordinates. It takes the cells whose centres lie within it. */
  bbox?: [number, number, number, number];
  /** Takes areas and lengths as they are on the map, however its projection distorts them, as FRAGSTATS does. A map in degrees is still measured on the ground. */
  map_units?: boolean;
  /** Labels the cells in tiles of at most this side. It never changes the answer. */
  tile?: number;
  /** Uses no remembered summary or answer, for benchmarks. It never changes the answer. */
  no_reuse?: boolean;
}

export interface RankRequest {
  kind: "rank";
  /** The class that a candidate's cells get, before any reclass. Required. */
  to_class: number;
  /** The candidates, which are polygons. They may be given as candidates too. */
  regions?: RegionFile | string;
  /** The field that names a region; by default "name". */
  region_field?: string;
  /** Counts only the regions with these names, out of a file or a set of regions. */
  region?: string | string[];
  /** What becomes of regions that are not valid; by default the job is refused. */
  invalid?: "refuse" | "skip";
  /** With 8, cells that meet at a corner belong to one patch. With 4 they do not. Default: 8. */
  connectivity?: 4 | 8;
  /** Regroups the classes, once: 10=1,20..40=2,80=nodata,9=background. Other classes stay as they are, unless there is a rule such as *=0. A range may be open, as in 30.., or lack its upper end, as in 0..<0.5. */
  reclass?: Reclass;
  /** In place of a reclass, named groups of classes: forest=10,95 and other=*. They are numbered from 1, and a class in no group is no-data. */
  group?: { name: string; classes: (number | string)[] }[];
  /** Names and colours for the map's classes: a CSV file, a QGIS style, or one of worldcover, nlcd, corine, cci, dynamicworld, mapbiomas, esri, glc_fcs30d, tmf. */
  legend?: string | Record<string, { name?: string; colour?: string }>;
  /** Where another raster has these values, or else any data, the cell gets that class, as in alerts.tif:1..=40. On a cluster, it names an imported map. */
  burn?: string | string[];
  /** Polygons and lines that are burnt into the map in order, before the reclass. Each has a field class, and a line may have a width in metres. In a change, they edit the later map. */
  edits?: object | string;
  /** Keeps only the cells where another raster has these values, such as dem.tif:..<500, or else any value but 0. On a cluster, it names an imported map. */
  mask?: string;
  /** Lines or polygons, such as roads, that no patch crosses. The cells that they touch become background, unless they are no-data. */
  barriers?: object | string;
  /** The whole width of the barriers' lines, such as 20m. */
  barrier_width?: number | string;
  /** Treats this rectangle of cells as the whole landscape: column, row, columns, rows. */
  window?: Rect;
  /** A window in the map's own coordinates. It takes the cells whose centres lie within it. */
  bbox?: [number, number, number, number];
  /** Names, or the groups default, cores, measures and medians. The group all is the default ones with their medians, and everything is every metric. `patchcensus metrics` explains them. */
  metrics?: string[];
  /** Counts no-data and the map's edge in te and ed. */
  count_boundary?: boolean;
  /** Weights of pairs of classes, for cwed, teci and econ: 10:20=0.3. Other pairs weigh 1. */
  contrast?: Record<string, number>;
  /** Patches of a class that come within this distance count as one, in np, pd, lpi, mesh, eca, division, split and the statistics of area: 10, 500m, 2km. */
  gap?: number | string;
  /** The number of possible classes, for rpr. */
  max_classes?: number;
  /** Also reports core areas, which lie this far inside patches: up to 100 steps from cell to cell, or a straight distance such as 100m. Naming a core metric implies 1. */
  edge_depth?: number | string;
  /** Whose definition holds where the two programs differ; by default FRAGSTATS's. */
  convention?: "fragstats" | "landscapemetrics";
  /** Takes areas and lengths as they are on the map, however its projection distorts them, as FRAGSTATS does. A map in degrees is still measured on the ground. */
  map_units?: boolean;
  /** Labels the cells in tiles of at most this side. It never changes the answer. */
  tile?: number;
  /** Uses no remembered summary or answer, for benchmarks. It never changes the answer. */
  no_reuse?: boolean;
}

export const OPTIONS_OF: Record<keyof typeof CHOICES, string[]> = {
  census: ["connectivity", "reclass", "group", "legend", "loss_year", "years", "burn", "edits", "mask", "barriers", "barrier_width", "mmu", "mmu_fill", "window", "bbox", "regions", "region_field", "region", "invalid", "region_table", "radii", "grid", "grid_origin", "metrics", "medians", "count_boundary", "contrast", "radius", "gap", "similarity", "max_classes", "edge_depth", "convention", "map_units", "tile", "no_reuse", "patches", "polygons", "links", "patch_metrics", "min_area", "min_cells", "patch_classes", "geoparquet", "labels", "largest", "at"],
  change: ["connectivity", "reclass", "group", "legend", "burn", "edits", "mask", "mmu", "mmu_fill", "window", "bbox", "metrics", "medians", "count_boundary", "contrast", "radius", "gap", "similarity", "max_classes", "edge_depth", "convention", "map_units", "tile", "regions", "region_field", "region", "invalid", "radii", "grid", "grid_origin", "no_reuse", "fates"],
  density: ["forest", "side", "measure", "density", "reclass", "group", "legend", "burn", "edits", "mask", "mmu", "mmu_fill", "window", "bbox", "map_units", "no_reuse", "regions", "region_field", "region", "invalid", "radii", "grid", "grid_origin"],
  focal: ["metric", "of_class", "side", "radius", "stride", "focal", "reclass", "group", "legend", "burn", "edits", "mask", "mmu", "mmu_fill", "window", "bbox", "map_units", "no_reuse", "connectivity", "count_boundary", "contrast", "max_classes", "convention"],
  morphology: ["forest", "edge_width", "morphology", "connectivity", "reclass", "group", "legend", "burn", "edits", "mask", "mmu", "mmu_fill", "window", "bbox", "map_units", "tile", "no_reuse"],
  rank: ["to_class", "regions", "region_field", "region", "invalid", "connectivity", "reclass", "group", "legend", "burn", "edits", "mask", "barriers", "barrier_width", "window", "bbox", "metrics", "count_boundary", "contrast", "gap", "max_classes", "edge_depth", "convention", "map_units", "tile", "no_reuse"],
};

export const CHOICES = {"census": {"connectivity": [4, 8], "invalid": ["refuse", "skip"], "convention": ["fragstats", "landscapemetrics"], "labels": ["id", "area", "cells", "circle", "contig", "econ", "enn", "group", "gyrate", "prox", "simi", "connect", "perim", "para", "shape", "frac", "core", "ncore", "cai", true, false]}, "change": {"connectivity": [4, 8], "convention": ["fragstats", "landscapemetrics"], "invalid": ["refuse", "skip"]}, "density": {"measure": ["fad", "fac"], "invalid": ["refuse", "skip"]}, "focal": {"metric": ["ca", "ta", "pland", "pr", "prd", "rpr", "shdi", "shei", "sidi", "siei", "msidi", "msiei", "te", "ed", "lsi", "nlsi", "pladj", "ai", "clumpy", "cwed", "teci", "iji", "contag", "ent", "joinent", "condent", "mutinf", "relmutinf", "np", "pd", "lpi", "mesh", "division", "split", "cohesion", "area_mn", "area_am", "area_sd", "area_cv", "area_ra", "area_md"], "connectivity": [4, 8], "convention": ["fragstats", "landscapemetrics"]}, "morphology": {"connectivity": [4, 8]}, "rank": {"invalid": ["refuse", "skip"], "connectivity": [4, 8], "convention": ["fragstats", "landscapemetrics"]}} as const;
