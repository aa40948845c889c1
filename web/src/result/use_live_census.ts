// The census that the form describes. A query follows each change, and a job is made on request.
import { useMemo, useState } from "preact/hooks";
import { newKey, submit } from "../api/client";
import { checkSameInputs, keyOfInputs } from "../api/named_inputs";
import { query } from "../api/query";
import { withLegendOf } from "../api/saved_legends";
import type { Asked, CensusRequest, Job, Result } from "../api/types";
import { requestFor } from "../form/request";
import type { Plane } from "../map/plane";
import { useFollowing } from "../ui/use_following";
import { useLoad } from "../ui/use_load";
import { keepDrawn } from "./drawn_for_jobs";
import { layerOf, useJob } from "./use_job";

export interface Shown {
  asked: Asked;
  result: Result;
  /** One of these two: the job that keeps it, or the answer to a query. */
  job?: Job;
  text?: string;
}

const serials = new WeakMap<object, number>();
let nextSerial = 0;

/** Polygons are too large to compare, so each file stands for itself by a number. */
export function keyOf({ regions, ...rest }: CensusRequest): string {
  if (typeof regions === "object" && !serials.has(regions)) serials.set(regions, nextSerial++);
  const options = Object.entries(rest).filter(([, value]) => value !== undefined);
  return JSON.stringify([
    typeof regions === "object" ? serials.get(regions) : regions,
    options.sort(),
  ]);
}

/** Nothing is asked while `request` is undefined. The answer may be shown `beside` another. */
export function useQuery({ map }: Plane, request?: CensusRequest, beside?: Asked) {
  const ofThisMap = beside?.raster === map.name ? beside.asRun : undefined;
  const sent = request && requestFor("query", withLegendOf(ofThisMap, request)).request;
  const key = sent ? map.version + keyOf(sent) + keyOfInputs(beside) : "";
  return useFollowing<Shown>(key, async (signal) => {
    if (!sent) return undefined;
    const { text, answer } = await query(map, sent, signal);
    await checkSameInputs(sent, beside, answer.run.inputs);
    const { job: asRun, inputs } = answer.run;
    const inCells = { ...sent, window: asRun?.window, bbox: undefined };
    const asked = { kind: "census", raster: map.name, request: inCells, asRun, inputs };
    return { asked, result: layerOf(answer, 0), text };
  });
}

function useKeptJob(plane: Plane, request?: CensusRequest) {
  const key = request ? plane.map.version + keyOf(request) : "";
  // A saved set may be replaced, so a job holds only until the form changes.
  const form = useMemo(() => ({}), [key]);
  const [pressed, setPressed] = useState<{ form: object; once: ReturnType<typeof newKey> }>();
  const once = pressed?.form === form ? pressed.once : undefined;
  // While the cluster is out of reach, useLoad tries again, which must not make a second job.
  const started = useLoad(JSON.stringify([once]), async () => {
    if (!once) return undefined;
    const job = await submit([plane.map], requestFor("job", request!).request, once);
    keepDrawn(job.id, request!);
    return job.id;
  });
  const { job, result, error } = useJob(started.value);
  const problem = started.error ?? error ?? (job?.reason ? new Error(job.reason) : undefined);
  return {
    ...{ job, problem },
    shown: job && result && { asked: job, job, result },
    keeping: !!once && !result && !problem,
    keep: () => setPressed({ form, once: newKey() }),
  };
}

/** `request` is undefined while the form is incomplete. */
export function useLiveCensus(plane: Plane, request?: CensusRequest) {
  const isAsked = !!request && (request.kind ?? "census") === "census";
  const answered = useQuery(plane, isAsked ? request : undefined);
  const kept = useKeptJob(plane, request);
  const shown: Shown | undefined = kept.shown ?? answered.value ?? answered.last;
  const current = !!(kept.shown ?? answered.value);
  const problem = kept.problem ?? (kept.shown || kept.keeping ? undefined : answered.error);
  return {
    ...kept,
    shown,
    current,
    problem,
    running: (isAsked || kept.keeping) && !current && !problem,
  };
}
