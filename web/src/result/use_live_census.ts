// Runs the census that the form describes: by itself while that is quick, and else on request.
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { cancel, newKey, pause, submit } from "../api/client";
import type { CensusRequest, Job, Result } from "../api/types";
import type { Plane } from "../map/plane";
import { useLoad } from "../ui/use_load";
import { useJob } from "./use_job";

const PAUSE_BEFORE_RUNNING_MS = 200;
const QUICK_SECONDS = 3;
// A laptop counts this many in that time. Each finished job corrects the guess.
const QUICK_CELLS = 4e9;

const serials = new WeakMap<object, number>();
let nextSerial = 0;

/** Polygons are too large to compare, so each file stands for itself by a number. */
function keyOf({ regions, ...rest }: CensusRequest): string {
  if (typeof regions === "object" && !serials.has(regions)) serials.set(regions, nextSerial++);
  const options = Object.entries(rest).filter(([, value]) => value !== undefined);
  return JSON.stringify([
    typeof regions === "object" ? serials.get(regions) : regions,
    options.sort(),
  ]);
}

/** Files take room in the store, and a link may ask for any. So such a job waits for the button. */
function keepsFiles({ kind = "census", patches, polygons, links, labels }: CensusRequest): boolean {
  return kind !== "census" || !!(patches || polygons || links || labels);
}

/** `request` is undefined while the form is incomplete. */
export function useLiveCensus(plane: Plane, request?: CensusRequest) {
  const key = request ? keyOf(request) : "";
  const [, , cols, rows] = request?.window ?? plane.whole;
  const presentKey = useRef(key);
  presentKey.current = key;
  const quickCells = useRef(QUICK_CELLS);
  const doneJobs = useRef(new Map<string, string>());
  // A saved set may be replaced, so its job holds only until the form changes.
  const namesASet = typeof request?.regions === "string";
  useEffect(() => () => void (namesASet && doneJobs.current.delete(key)), [key]);
  const latest = useRef<{ job: Job; result: Result }>();
  const [asked, setAsked] = useState({ key: "", times: 0 });

  const quick = cols * rows <= quickCells.current && !!request && !keepsFiles(request);
  const automatic = asked.key !== key;
  const wanted = !!request && (quick || !automatic || doneJobs.current.has(key));
  // While the cluster is out of reach, useLoad tries again, which must not make a second job.
  const once = useMemo(newKey, [key, asked.times]);
  const started = useLoad(`${key} ${asked.times}`, async (signal) => {
    if (!wanted || doneJobs.current.has(key)) return doneJobs.current.get(key);
    if (automatic) await pause(PAUSE_BEFORE_RUNNING_MS);
    signal.throwIfAborted();
    const job = await submit(plane.map.name, request, once);
    plane.checkVersionOf(job);
    const { id } = job;
    // Nobody will read a job that started by itself, once the form has changed again.
    const drop = () => {
      if (automatic && presentKey.current !== key && !doneJobs.current.has(key)) {
        cancel(id).catch(() => {});
      }
    };
    signal.aborted ? drop() : signal.addEventListener("abort", drop);
    return id;
  });
  const { job, result, error } = useJob(started.value);

  if (job && result && latest.current?.result !== result) {
    latest.current = { job, result };
    doneJobs.current.set(key, job.id);
    quickCells.current =
      result.run.seconds <= QUICK_SECONDS
        ? Math.max(quickCells.current, cols * rows)
        : Math.min(quickCells.current, (cols * rows * QUICK_SECONDS) / result.run.seconds);
  }
  const problem = started.error ?? error ?? (job?.reason ? new Error(job.reason) : undefined);
  return {
    /** The last job that gave a result. It may be for an earlier state of the form. */
    shown: latest.current,
    job,
    current: !!result,
    running: wanted && !result && !problem,
    problem,
    run: () => setAsked(({ times }) => ({ key, times: times + 1 })),
  };
}
