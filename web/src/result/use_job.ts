import { useMemo } from "preact/hooks";
import { get, jobPath } from "../api/client";
import type { CensusRequest, Job, Layers, Result } from "../api/types";
import { Groups } from "../map/classes";
import { Plane } from "../map/plane";
import { useLoad } from "../ui/use_load";
import { withAbsentClasses } from "./absent_classes";
import { askOtherTabs, drawnFor, lacksItsShapes } from "./drawn_for_jobs";

/**
 * A job's record may lack long options, and has its window in cells only if it was given so.
 * `request_omits` keeps the options that neither the whole request nor the result gives back.
 */
function asItRan(job: Job, whole?: CensusRequest, asRun?: CensusRequest): Job {
  const source = whole ?? asRun;
  const omitted = (job.request_omits ?? []).map((name) => [name, source?.[name]]);
  const request = {
    ...Object.fromEntries(omitted),
    ...job.request,
    ...drawnFor(job.id),
    // The cluster's note of the saved legends, which no request may have. `asRun` has the map's own.
    map_legends: undefined,
    ...(asRun && { window: asRun.window, bbox: undefined }),
  };
  return { ...job, request, asRun, request_omits: source ? undefined : job.request_omits };
}

/** What one of a job's maps would have given alone. */
export function layerOf(whole: Result | Layers, layer: number): Result {
  if (!("layers" in whole)) return withAbsentClasses(whole);
  const { layer: _, ...own } = whole.layers[layer];
  return withAbsentClasses({ ...own, run: { ...whole.run, ...whole.run.maps[layer] } });
}

export const mapsOf = (job: Job) => [
  { raster: job.raster, version: job.version },
  ...(job.further_rasters ?? []),
];

/**
 * Follows a job to its end. Each long poll returns the moment that it ends.
 * Of a job on several maps, `result` is for the one with that name, or else the first.
 */
export function useJob(id = "", layerName?: string) {
  let wait = 0;
  const poll = async () => {
    if (!id) return undefined;
    const job = await get<Job>(`${jobPath(id)}?parts=1&wait=${wait}`);
    wait = job.queue_position || job.waiting_for ? 1 : 0.2;
    return job;
  };
  const status = useLoad(id, poll, (job) => (job?.state === "pending" ? 0 : undefined));
  const job = status.value;
  const done = job?.state === "done";
  const loaded = useLoad(`${id} ${done}`, async () =>
    done ? get<Result | Layers>(`${jobPath(id)}/result`) : undefined,
  );
  const layer = Math.max(
    0,
    job?.layers ? mapsOf(job).findIndex(({ raster }) => raster === layerName) : 0,
  );
  const result = useMemo(() => loaded.value && layerOf(loaded.value, layer), [loaded.value, layer]);
  const isShortened = !!job?.request_omits;
  const whole = useLoad(`${id} ${isShortened}`, async () =>
    isShortened ? get<CensusRequest>(`${jobPath(id)}/request`) : undefined,
  );
  const isKnown = !isShortened || !!(whole.value ?? whole.error);
  const ran = job && isKnown ? asItRan(job, whole.value, result?.run.job) : undefined;
  const lacksShapes = !!ran && lacksItsShapes(ran.request);
  useLoad(`${id} ${lacksShapes}`, async (signal) => lacksShapes && askOtherTabs(id, signal));
  return {
    job: ran,
    result: isKnown ? result : undefined,
    all: loaded.value && "layers" in loaded.value ? loaded.value : undefined,
    map: job && mapsOf(job)[layer],
    error: status.error ?? loaded.error,
  };
}

/** A job outlives its map, so a result is shown with or without the plane. */
export function usePlaneOf(job?: Job) {
  const exists = job && (job.kind !== "import" || job.state === "done");
  const { value: plane, error } = useLoad(exists ? job.version : "", async () =>
    exists ? Plane.open(job.raster, job.version) : undefined,
  );
  return { plane, error, groups: new Groups(plane, job?.request) };
}
