import { get, jobPath } from "../api/client";
import type { CensusRequest, Job, Result } from "../api/types";
import { Groups } from "../map/classes";
import { Plane } from "../map/plane";
import { useLoad } from "../ui/use_load";

/** A region without forest has 0% forest. JSON leaves such rows out, and every table needs them. */
function withAbsentClasses(result: Result): Result {
  const regions = result.regions?.filter(({ classes }) => classes?.length > 0) ?? [];
  const codes = new Set(regions.flatMap(({ classes }) => classes.map((each) => each.class)));
  const absent = [...codes]
    .sort((a, b) => a - b)
    .map((code) => ({
      ...result.run.absent_class!,
      class: code,
      histogram: [],
      largest_patches: [],
    }));
  for (const region of regions) {
    const present = new Map(region.classes.map((each) => [each.class, each]));
    region.classes = absent.map((none) => present.get(none.class) ?? none);
  }
  return result;
}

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
    ...(asRun && { window: asRun.window, bbox: undefined }),
  };
  return { ...job, request, request_omits: source ? undefined : job.request_omits };
}

/** Follows a job to its end. Each long poll returns the moment that it ends. */
export function useJob(id = "") {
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
  const result = useLoad(`${id} ${done}`, async () =>
    done ? withAbsentClasses(await get(`${jobPath(id)}/result`)) : undefined,
  );
  const isShortened = !!job?.request_omits;
  const whole = useLoad(`${id} ${isShortened}`, async () =>
    isShortened ? get<CensusRequest>(`${jobPath(id)}/request`) : undefined,
  );
  const isKnown = !isShortened || !!(whole.value ?? whole.error);
  return {
    job: job && isKnown ? asItRan(job, whole.value, result.value?.run.job) : undefined,
    result: isKnown ? result.value : undefined,
    error: status.error ?? result.error,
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
