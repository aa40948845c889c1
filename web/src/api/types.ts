// The documents of the HTTP API, as far as the page reads them. docs/openapi.json has the rest.
import type { Feature } from "geojson";
import type { CensusRequest } from "./requests";

export type { CensusRequest };

/** COL, ROW, COLS, ROWS. */
export type Rect = [number, number, number, number];

/** From a class to its new code, or to null for no data. */
export type Reclass = Record<string, number | "background" | null>;

export type Legend = NonNullable<CensusRequest["legend"]>;

export interface Caller {
  user: string;
  role: "query" | "analyst" | "admin";
}

export interface PageSettings {
  basemap_url: string;
  basemap_attribution: string;
}

export interface MapEntry {
  name: string;
  version: string;
  revision: number;
  owner: string;
  legend: Legend | null;
  /** The codes that the legend leaves out, if any. */
  legend_rules?: Record<string, "nodata" | "background">;
  size: [number, number];
  cell_size_m: [number, number] | null;
  bytes: number;
  warm: number;
  copies: number;
  imported: string;
}

export interface MapClass {
  class: number;
  name: string;
  colour: string;
}

export interface Layout {
  classes: MapClass[];
  /** The known products. */
  legends: {
    name: string;
    title: string;
    fits: boolean;
    no_data: number[];
    classes: Exclude<Legend, string>;
  }[];
  transform: number[];
  /** As WKT, and as a PROJ string. */
  crs: string;
  proj: string;
  warnings: string[];
  /** Whether the map spans 360 degrees, so that its last column touches its first. */
  wraps: boolean;
  import_rules?: string;
  picture_side: number;
  top_level: number;
}

export interface Metric {
  name: string;
  level: string;
  unit: string;
  title: string;
  definition: string;
  /** Such as "default" and "all". */
  sets: string[];
  needs_cores: boolean;
  /** If so, it is 0 for a class without cells. Any other metric is then undefined. */
  is_amount: boolean;
  /** What differs under that convention. */
  landscapemetrics?: Pick<Metric, "unit" | "title" | "definition">;
}

/** GeoJSON. */
export interface RegionFile {
  type: "FeatureCollection";
  crs?: { properties?: { name?: string } };
  features: Feature[];
}

/** Times are seconds from the job's start. */
export interface Part {
  rect: Rect;
  worker: string;
  start: number;
  end: number;
  retries: number;
  done: number;
}

/** The version of each mask, map of zones and saved set, by "maps/NAME" or "regions/NAME". */
export type Inputs = Record<string, string>;

export interface Job {
  id: string;
  state: "pending" | "done" | "failed";
  /** "import", or an analysis such as "census". */
  kind: string;
  user: string;
  raster: string;
  version: string;
  further_rasters?: { raster: string; version: string }[];
  inputs?: Inputs;
  /** If so, the job was done for each of those maps. */
  layers?: true;
  request: CensusRequest;
  request_omits?: (keyof CensusRequest)[];
  /** The page adds this: its result's `run.job`. */
  asRun?: CensusRequest;
  driver: string;
  takeovers: number;
  submitted: string;
  ended?: string;
  queue_position?: number;
  progress?: number;
  parts?: Part[];
  waiting_for?: string;
  reason?: string;
  cause?: string;
}

/** What a job and a query have in common. Only a job has an id and a time. */
export type Asked = Pick<
  Job,
  "kind" | "raster" | "request" | "request_omits" | "layers" | "inputs" | "asRun"
> & {
  id?: string;
  submitted?: string;
};

export interface Patch {
  class: number;
  row: number;
  col: number;
  cells: number;
  area_ha: number | null;
  perimeter_m: number | null;
}

/** A class, or a whole landscape. */
export interface Subject {
  patches: number;
  cells: number;
  background_cells?: number;
  metrics: Record<string, number | null>;
  /** These two are left out when a job has many regions. */
  histogram?: { min_cells: number; max_cells: number; patches: number; cells: number }[];
  largest_patches?: Patch[];
}

export interface ClassResult extends Subject {
  class: number;
  name?: string;
  colour?: string;
}

export interface Census {
  digest: string;
  landscape: Subject;
  classes: ClassResult[];
}

export interface Run {
  /** The request, with its window and its lengths in cells. */
  job?: CensusRequest;
  map?: { import_rules?: string };
  inputs?: Inputs;
  /** What the map's codes mean, and which it holds. */
  scheme?: { left_out?: number[] };
  held?: object;
  /** Of several maps: the codes that may be different land in two of them, and a sentence for each. */
  unlike_classes?: number[];
  why_unlike?: string[];
  seconds: number;
  core_seconds: number;
  tasks?: number;
  retries?: number;
  timeline?: Part[];
  absent_class?: Subject;
  grid?: { side_cells: number; window: Rect; cols?: number[]; rows?: number[] };
}

export interface RegionResult extends Census {
  region: string;
  warnings?: string[];
}

export type Result = { warnings: string[]; run: Run; patches_csv?: string } & (
  (Census & { regions?: undefined }) | { regions: RegionResult[]; digest?: undefined }
);

/** The result of a job on several maps. Each of `run.maps` has what differs in that map's `run`. */
export interface Layers {
  layers: (Result & { layer: string })[];
  run: Run & { maps: (Partial<Run> & { name: string; version: string })[] };
}

export interface Cluster {
  node: string;
  workers: string[];
  control_nodes: { name: string; reachable: boolean }[];
  /** Since the node started. */
  queries: {
    answered: number;
    refused: number;
    failed: number;
    wait_seconds: number[];
    answered_within: number[];
  };
  queue: { pending: number; running: number; by_user: Record<string, number>; max_pending: number };
}
