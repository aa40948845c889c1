// Every request that the page sends is made from the form here, so that none drops an option unsaid.
import { OPTIONS_OF } from "../api/requests";
import type { CensusRequest } from "../api/types";
import type { OptionName } from "./link";

const names = (text: string) => text.split(/\s+/);

/** What asks for a file, or says what goes into one. */
const OF_FILES = names(`patches polygons links labels geoparquet patch_metrics patch_classes
  min_cells min_area largest at region_table`);
/** A moving window has metrics of its own, and another use for a `radius`. */
const OF_METRICS = names(`metrics medians edge_depth radius gap similarity contrast max_classes
  tile`);
const OF_REGIONS = names("regions region region_field invalid radii grid grid_origin");

/** Options that the cluster refuses unless the job has one of these metrics, or sets of them. */
const USERS: Record<string, RegExp> = {
  radius: /^(prox|simi|connect|measures|everything|all|links|patches)/,
  similarity: /^(simi|measures|everything|all)/,
  contrast: /^(cwed|teci|econ|default|measures|everything|all)/,
  max_classes: /^(rpr|default|everything|all)/,
};

function isUnused(name: string, request: CensusRequest): boolean {
  const { metrics, patch_metrics = [], labels, links, patches } = request;
  const asked = [
    ...(metrics?.length ? metrics : ["default"]),
    ...patch_metrics,
    ...[labels, links && "links", patches && "patches"].map(String),
  ];
  return name in USERS && !asked.some((each) => USERS[name].test(each));
}

/** For each use of the form, its kind of job, and the options that cannot change its answer. */
const USES = {
  job: ["census", []],
  query: ["census", OF_FILES],
  patch: [
    "census",
    [...OF_FILES, ...OF_REGIONS, "metrics", "medians", "gap", ...Object.keys(USERS)],
  ],
  change: ["change", OF_FILES],
  focal: ["focal", [...OF_FILES, ...OF_METRICS]],
  density: ["density", [...OF_FILES, ...OF_METRICS, "count_boundary", "convention"]],
} satisfies Record<string, [keyof typeof OPTIONS_OF, string[]]>;

export type Use = keyof typeof USES;

/** The caller must tell the reader of `untaken`: options that matter, but that this kind of job lacks. */
export function requestFor(
  use: Use,
  form: CensusRequest,
): { request: CensusRequest; untaken: OptionName[] } {
  const [kind, idle]: [keyof typeof OPTIONS_OF, string[]] = USES[use];
  // Only a mapping unit makes density find patches, and those are 8-way.
  const needsNoRule = use === "density" && (!form.mmu || form.connectivity === 8);
  const options = Object.entries(form).filter(
    ([name, value]) =>
      value !== undefined && !idle.includes(name) && !(name === "connectivity" && needsNoRule),
  );
  // An option that not even a census has is sent, for the cluster to refuse.
  const isTaken = (name: string) =>
    OPTIONS_OF[kind].includes(name) || !OPTIONS_OF.census.includes(name);
  const taken = options.filter(([name]) => isTaken(name));
  return {
    request: Object.fromEntries(
      taken.filter(([name]) => !isUnused(name, Object.fromEntries(taken))),
    ),
    untaken: options.map(([name]) => name as OptionName).filter((name) => !isTaken(name)),
  };
}
