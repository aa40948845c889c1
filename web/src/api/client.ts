// Talks to the control node that served the page. Every failure becomes a sentence to show.
import { session } from "./session";
import type { Caller, CensusRequest, Job, MapEntry, Metric, PageSettings } from "./types";

export { session };

const TRIES = 4;
const CHECK_EVERY_MS = 5000;
const SILENCE_MS = 15_000;

export class Refusal extends Error {
  /** The status is 0 if there was no answer. */
  constructor(
    sentence: string,
    readonly status: number,
    readonly mayPass = status === 0 || status === 503,
  ) {
    super(sentence);
  }
}

export function pause(milliseconds: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

function randomId(): string {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

let answers = 0;
let check: Promise<boolean> | undefined;

/** Any answer is a sign of life, since on a slow line the check may wait behind other requests. */
function isFrozen(): Promise<boolean> {
  const before = answers;
  return (check ??= fetch("/healthz", {
    cache: "no-store",
    signal: AbortSignal.timeout(SILENCE_MS),
  })
    .then(
      () => false,
      (error) => error.name === "TimeoutError" && answers === before,
    )
    .finally(() => (check = undefined)));
}

/** An upload or a query may rightly take long, so a request waits for as long as its node lives. */
async function fetchWhileAlive(path: string, init: RequestInit): Promise<Response> {
  const own = new AbortController();
  init.signal?.throwIfAborted();
  init.signal?.addEventListener("abort", () => own.abort());
  let isWaiting = true;
  const watch = setInterval(
    async () => (await isFrozen()) && isWaiting && own.abort(),
    CHECK_EVERY_MS,
  );
  try {
    const response = await fetch(path, { ...init, signal: own.signal });
    ++answers;
    return response;
  } finally {
    isWaiting = false;
    clearInterval(watch);
  }
}

async function tryOnce(path: string, init: RequestInit): Promise<Response | Refusal> {
  const headers = { Authorization: `Bearer ${session.token()}`, ...init.headers };
  const response = await fetchWhileAlive(path, { ...init, headers }).catch(() => undefined);
  if (response?.ok) return response;
  if (!response) {
    return new Refusal(
      "This control node does not answer; wait a moment, or open another one's address. Jobs go on meanwhile.",
      0,
    );
  }
  const problem = await response.json().catch(() => ({}));
  // That is how a proxy says that the control node is away.
  const isAway = [502, 504].includes(response.status) && !problem.detail;
  const advice = isAway ? "the control node behind it may be restarting" : "try again";
  return new Refusal(
    problem.detail ?? `The server answered ${response.status}; ${advice}.`,
    response.status,
    isAway || response.status === 503 || (response.status === 429 && path === "/v1/query"),
  );
}

/** Sits out an election or a restart, so whatever is sent must be safe to send twice. */
export async function send(path: string, init: RequestInit = {}): Promise<Response> {
  const call = "Idempotency-Key" in (init.headers ?? {}) && randomId();
  for (let tries = 1; ; ++tries) {
    const headers = { ...init.headers, ...(call && { "Patchcensus-Try": `${call}/${tries}` }) };
    const start = performance.now();
    const answer = await tryOnce(path, { ...init, headers });
    if (answer instanceof Response) return answer;
    if (answer.status === 401) session.end(answer.message);
    // A view asks again by itself, and says meanwhile why it waits. A change needs all its tries.
    const wasSilent = answer.status === 0 && performance.now() - start > SILENCE_MS;
    const isLast = tries === TRIES || (wasSilent && !call && init.method !== "PUT");
    if (!answer.mayPass || isLast || init.signal?.aborted) throw answer;
    await pause(300 * tries);
  }
}

export async function get<T>(path: string, signal?: AbortSignal): Promise<T> {
  return (await send(path, { signal })).json();
}

/** Null if the cluster refuses the token. That also signs the reader out. */
async function callerWith(token: string, rounds = 5): Promise<Caller | null> {
  try {
    return await (await send("/v1/me", { headers: { Authorization: `Bearer ${token}` } })).json();
  } catch (error) {
    if (error instanceof Refusal && error.status === 401) return null;
    // The link's token has left the address, so a reload could not try again.
    if (error instanceof Refusal && error.mayPass && rounds > 1)
      return callerWith(token, rounds - 1);
    throw error;
  }
}

/**
 * A stranger can send a link too, and would own what the reader then adds. So a link replaces no
 * token that works, and its own must be an admin's, who may see everything anyway.
 */
export async function signInByLink(token: string) {
  const own = session.token();
  if (own && (await callerWith(own))) return;
  if ((await callerWith(token))?.role === "admin") session.begin(token, true);
}

export function jobPath(id: string): string {
  return `/v1/jobs/${encodeURIComponent(id)}`;
}

/** With this header, a request takes effect once however often it is sent. */
export function newKey() {
  return { "Idempotency-Key": randomId() };
}

export async function post<T>(path: string, document: object, key = newKey()): Promise<T> {
  const body = JSON.stringify(document);
  return (await send(path, { method: "POST", headers: key, body })).json();
}

/** A request goes by the maps' names, which may meanwhile have passed to other maps. */
export function checkVersions(shown: MapEntry[], used: { version: string }[]) {
  const replaced = shown.find(({ version }, i) => used[i].version !== version);
  if (replaced) throw new Error(`The map ${replaced.name} has been replaced; reload the page.`);
}

/** A job that would run on another map than the one in sight is cancelled. */
export async function submit(maps: MapEntry[], request: object, key = newKey()): Promise<Job> {
  const raster = maps.length > 1 ? maps.map(({ name }) => name) : maps[0].name;
  const job = await post<Job>("/v1/jobs", { ...request, raster }, key);
  try {
    checkVersions(maps, [job, ...(job.further_rasters ?? [])]);
  } catch (error) {
    await cancel(job.id).catch(() => {});
    throw error;
  }
  return job;
}

export function cancel(id: string): Promise<unknown> {
  return send(`${jobPath(id)}/cancel`, { method: "POST" });
}

/** Waits until a job is done, and throws its reason if it fails. The signal cancels the job. */
export async function finished(job: Job, signal: AbortSignal, onProgress?: (job: Job) => void) {
  while (job.state === "pending") {
    if (signal.aborted) await cancel(job.id).catch(() => {});
    signal.throwIfAborted();
    onProgress?.(job);
    job = await get<Job>(`${jobPath(job.id)}?wait=0.3`);
  }
  if (job.reason) throw new Error(job.reason);
}

export function getPageSettings(): Promise<PageSettings> {
  return get("/v1/page");
}

export type Catalogue = Map<string, Metric>;

export async function getCatalogue(): Promise<Catalogue> {
  const { metrics } = await get<{ metrics: Metric[] }>("/v1/metrics");
  return new Map(metrics.map((metric) => [metric.name, metric]));
}

/** With the units and titles of the request's convention. */
export function inConventionOf(
  request: CensusRequest | undefined,
  catalogue: Catalogue,
): Catalogue {
  if (request?.convention !== "landscapemetrics") return catalogue;
  return new Map(
    [...catalogue].map(([name, each]) => [name, { ...each, ...each.landscapemetrics }]),
  );
}
